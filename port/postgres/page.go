package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"harbourline.example/calltree/internal/pgsetup"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/internal/reply"
)

// A page locks the bank's own rows, so the server must never wait for the connector between the first lock and the commit. No
// setting ends every such wait: not one in the middle of a message, behind a pooler or on a Unix socket. So a page has two steps.
// The first hands over the orders, and locks nothing. The second is one message, which runs them, commits, and only then sends
// the replies. Those outlast the commit in a setting of the session, which the same message empties.
//
// The server sends each notice at once, and would wait for room to send it. So notices are off while the bank's code runs, which
// includes its deferred triggers. Only the commit may warn, for heedNotice.
const (
	handOver = `declare calltree_carry cursor for
		select set_config('calltree.replies', coalesce(json_agg(carried), '[]')::text, false) is null
		from calltree_carry($1, $2, $3, $4, $5) carried`
	clock  = `select extract(epoch from clock_timestamp()); `
	lock   = `select from calltree_port for update; ` + clock
	hush   = `set local client_min_messages = error; `
	run    = hush + `move calltree_carry; ` + hush + `set constraints all immediate; `
	commit = clock + `set local client_min_messages = warning; commit;
		select current_setting('calltree.replies'); reset calltree.replies`
	// These are the places of the two clocks and of the replies in the results, the last two counted from the end.
	beganAt, endedBefore, repliesBefore = 1, 5, 2

	// refuseBusy undoes a page that has left a repair's id busy.
	refuseBusy = `do $$ begin if exists (select from calltree_holds where id = '%v' and state = 'busy') then
		raise 'a repair waits until calltree_try no longer answers busy'; end if; end $$; `
	// makeBusy gives an id its row before the page runs, so that the bank's function is not called.
	makeBusy = `insert into calltree_holds (id, state, tried_at) values ('%v', 'busy', now()) on conflict do nothing; `
)

// manner is how a page is run.
type manner int

const (
	plainly manner = iota
	// carefully turns an error in one of the bank's functions into an answer.
	carefully
	// asBusy answers a page of one try without the bank's function.
	asBusy
)

// carried is a row that calltree_carry returns.
type carried struct {
	Reply   reply.Reply
	Failure *string
	Started time.Time
	Page    int64
}

func (db *Database) carry(ctx context.Context, place []byte, page connector.Page, how manner) ([]carried, error) {
	conn, err := db.pool.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Release()
	found, warnings := db.watch.begin(), conn.Conn().PgConn().CustomData()
	delete(warnings, unreplicated)
	delete(warnings, noticed)
	all, err := db.commitPage(ctx, conn.Conn(), place, page, how)
	notices, _ := warnings[noticed].(int)
	db.spent.notices = max(db.spent.notices, notices)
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
	ctx context.Context, conn *pgx.Conn, place []byte, page connector.Page, how manner,
) (all []carried, _ error) {
	orders := page.Orders
	verbs, ids, terms := make([]string, len(orders)), make([][16]byte, len(orders)), make([][]byte, len(orders))
	for i, order := range orders {
		verbs[i], ids[i], terms[i] = order.Verb.String(), order.ID, append([]byte{}, order.Terms...) // Nil would be null.
	}
	types := []uint32{pgtype.ByteaOID, pgtype.TextArrayOID, pgtype.UUIDArrayOID, pgtype.ByteaArrayOID, pgtype.BoolOID}
	var args pgx.ExtendedQueryBuilder
	described := &pgconn.StatementDescription{ParamOIDs: types}
	if err := args.Build(conn.TypeMap(), described, []any{place, verbs, ids, terms, how == carefully}); err != nil {
		return nil, err
	}
	limits := pgsetup.Transaction{SearchPath: db.searchPath, Statement: pgsetup.AbandonedAfter}
	if len(orders) == 1 { // It cannot be halved.
		limits.Statement = queryTimeout
	}
	var first pgconn.Batch
	for _, sql := range limits.Opening() {
		first.ExecParams(sql, nil, nil, nil, nil)
	}
	first.ExecParams(handOver, args.ParamValues, types, args.ParamFormats, nil)
	if err := conn.PgConn().ExecBatch(ctx, &first).Close(); err != nil {
		return nil, err
	}
	results, err := conn.PgConn().Exec(ctx, secondStep(page, how)).ReadAll()
	if err != nil {
		return nil, err
	}
	var began, ended float64
	err = errors.Join(
		json.Unmarshal(results[beganAt].Rows[0][0], &began),
		json.Unmarshal(results[len(results)-endedBefore].Rows[0][0], &ended),
		json.Unmarshal(results[len(results)-repliesBefore].Rows[0][0], &all))
	db.spent.running = max(db.spent.running, time.Duration((ended-began)*float64(time.Second)))
	return all, err
}

func secondStep(page connector.Page, how manner) string {
	if at := slices.IndexFunc(page.Orders, page.IsRepair); at >= 0 {
		return lock + run + fmt.Sprintf(refuseBusy, page.Orders[at].ID) + commit
	}
	if how == asBusy {
		return lock + fmt.Sprintf(makeBusy, page.Orders[0].ID) + run + commit
	}
	return lock + run + commit
}
