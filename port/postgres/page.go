package postgres

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"harbourline.example/calltree/internal/pgsetup"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/internal/reply"
)

// A page locks the bank's own rows, so the server must never wait for the connector between the first lock and the commit. No
// setting ends every such wait: not one in the middle of a message, behind a pooler or on a Unix socket. So a page has two steps.
// The first hands over the orders, and locks nothing. The second is one message, which runs them, commits, and only then sends
// the replies. Those outlast the commit in a setting of the session, which the same message empties.
const (
	handOver = `declare calltree_carry cursor for
		select set_config('calltree.replies', coalesce(json_agg(carried), '[]')::text, false) is null
		from calltree_carry($1, $2, $3, $4, $5) carried`
	runAndCommit = `move calltree_carry; commit; select current_setting('calltree.replies'); reset calltree.replies`
	// repliesAt is the place of the select in that.
	repliesAt = 2
)

// carried is a row that calltree_carry returns.
type carried struct {
	Reply   reply.Reply
	Failure *string
	Started time.Time
	Page    int64
}

func (db *Database) carry(ctx context.Context, place []byte, orders []port.Order, carefully bool) ([]carried, error) {
	conn, err := db.pool.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Release()
	found, warnings := db.watch.begin(), conn.Conn().PgConn().CustomData()
	delete(warnings, unreplicated)
	all, err := db.commitPage(ctx, conn.Conn(), place, orders, carefully)
	if conn.Conn().PgConn().TxStatus() != 'I' {
		_, _ = conn.Exec(ctx, "rollback") // If this fails, the pool drops the connection.
	}
	if err != nil || len(all) == 0 {
		return nil, err
	}
	found(mark{all[0].Started, all[0].Page}, 1)
	if warning, warned := warnings[unreplicated]; warned {
		return nil, fmt.Errorf("the synchronous standby may lack the commit: %v", warning)
	}
	return all, nil
}

func (db *Database) commitPage(
	ctx context.Context, conn *pgx.Conn, place []byte, orders []port.Order, carefully bool,
) (all []carried, _ error) {
	verbs, ids, terms := make([]string, len(orders)), make([][16]byte, len(orders)), make([][]byte, len(orders))
	for i, order := range orders {
		verbs[i], ids[i], terms[i] = order.Verb.String(), order.ID, append([]byte{}, order.Terms...) // Nil would be null.
	}
	types := []uint32{pgtype.ByteaOID, pgtype.TextArrayOID, pgtype.UUIDArrayOID, pgtype.ByteaArrayOID, pgtype.BoolOID}
	var args pgx.ExtendedQueryBuilder
	described := &pgconn.StatementDescription{ParamOIDs: types}
	if err := args.Build(conn.TypeMap(), described, []any{place, verbs, ids, terms, carefully}); err != nil {
		return nil, err
	}
	page := pgsetup.Transaction{SearchPath: db.searchPath, Statement: pgsetup.AbandonedAfter}
	if len(orders) == 1 { // It cannot be halved.
		page.Statement = queryTimeout
	}
	var first pgconn.Batch
	for _, sql := range page.Opening() {
		first.ExecParams(sql, nil, nil, nil, nil)
	}
	first.ExecParams(handOver, args.ParamValues, types, args.ParamFormats, nil)
	if err := conn.PgConn().ExecBatch(ctx, &first).Close(); err != nil {
		return nil, err
	}
	results, err := conn.PgConn().Exec(ctx, runAndCommit).ReadAll()
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(results[repliesAt].Rows[0][0], &all)
	return all, err
}
