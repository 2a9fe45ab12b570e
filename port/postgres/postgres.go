// Package postgres connects a port to a PostgreSQL database. The database's owner writes the functions calltree_try and
// calltree_end over its own tables, as docs/connectors.md explains. This package sees to it that each runs at most once for an
// id.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"harbourline.example/calltree/internal/pgsetup"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/internal/reply"
)

// Database is a connector.Outside. It uses the first schema of the connection's search path, so each port needs a schema.
type Database struct {
	pool       *pgxpool.Pool
	searchPath string
	// place is the first that was read. Every page names it, in case the address comes to lead to another database.
	place atomic.Pointer[[]byte]
	// turn has the stride while no transaction of a page runs. They would take turns anyway, but would fail each other under a
	// stricter isolation level.
	turn chan stride
	// spent is the most that one transaction of the present turn has taken. It belongs to whoever has the turn.
	spent cost
	watch watch
}

// queryTimeout bounds a page, and an audit that is not thorough.
const queryTimeout = pgsetup.QueryTimeout

// errAddress stands in for the parser's error, which may quote a password.
var errAddress = errors.New("the address of the database is neither a URL such as postgres://user@host/name " +
	"nor key=value pairs, or it has a setting that is wrong or a file that cannot be read")

// Open takes an address as psql does, and reads the same variables and password file. It connects only when it is used.
func Open(address string) (*Database, error) {
	config, err := pgxpool.ParseConfig(address)
	if err != nil {
		return nil, errAddress
	}
	config.PingTimeout = cmp.Or(config.PingTimeout, pgsetup.PingTimeout)
	pgsetup.Prepare(config.ConnConfig)
	db := &Database{searchPath: config.ConnConfig.RuntimeParams["search_path"], turn: make(chan stride, 1)}
	db.turn <- firstOrders
	config.ConnConfig.OnNotice = heedNotice
	delete(config.ConnConfig.RuntimeParams, "search_path")
	db.pool, err = pgxpool.NewWithConfig(context.Background(), config)
	return db, err
}

// opening returns how to begin a transaction. Each sets the search path itself, since a pooler refuses that in an address.
func (db *Database) opening(modes string) pgx.TxOptions {
	return pgsetup.Transaction{Modes: modes, SearchPath: db.searchPath}.Options()
}

// Close ends the connections.
func (db *Database) Close() { db.pool.Close() }

// Pace implements connector.Outside. One page is listed while another is carried. A page is kept short because it holds its rows'
// locks to its end, and because each change to a row is slower than the one before it in the same transaction.
func (db *Database) Pace() connector.Pace {
	return connector.Pace{PageOrders: pageOrders, Pages: 2, Timeout: queryTimeout}
}

// Place implements connector.Outside.
func (db *Database) Place(ctx context.Context) ([]byte, error) {
	if known := db.place.Load(); known != nil {
		return *known, nil
	}
	var place []byte
	err := pgx.BeginTxFunc(ctx, db.pool, db.opening("read only"), func(tx pgx.Tx) error {
		return tx.QueryRow(ctx, "select place from calltree_port").Scan(&place)
	})
	if errors.Is(err, pgx.ErrNoRows) || hasCode(err, undefinedTable) {
		return nil, errors.New("no port has been deployed in this database, or in this schema of it")
	}
	if hasCode(err, badCredentials, noDatabase, notAllowed) {
		return nil, err
	}
	if err != nil {
		return nil, db.unreachable(err)
	}
	db.place.CompareAndSwap(nil, &place)
	return *db.place.Load(), nil
}

// PostgreSQL's codes for errors, and for classes of them.
const (
	readOnly       = "25006"
	badCredentials = "28"
	noDatabase     = "3D"
	notAllowed     = "42501"
	undefinedTable = "42P01"
	timedOut       = "57014"
)

func hasCode(err error, prefixes ...string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(failure.Code, prefix) })
}

// isRefusal reports whether the server has failed a statement, and goes on with the session. The error's code does not say whose
// fault that is, since the bank's functions may raise any, such as that of a lost connection to a foreign table's server.
func isRefusal(err error) bool {
	_, unconnected := errors.AsType[*pgconn.ConnectError](err)
	failure, answered := errors.AsType[*pgconn.PgError](err)
	return answered && !unconnected && cmp.Or(failure.SeverityUnlocalized, failure.Severity) == "ERROR"
}

func (db *Database) unreachable(err error) error {
	if hasCode(err, readOnly, noDatabase) { // A new connection may find the server that has taken over.
		db.pool.Reset()
	}
	return fmt.Errorf("%w: %w", connector.ErrUnreachable, err)
}

// Carry implements connector.Outside. It leaves the orders for which its time would be too short.
func (db *Database) Carry(ctx context.Context, page connector.Page) (answers []port.Answer, failure error) {
	place, err := db.Place(ctx)
	if err != nil {
		return nil, err
	}
	for rest := page.Orders; len(rest) > 0; {
		var next stride
		select {
		case next = <-db.turn:
		case <-ctx.Done():
			return answers, ctx.Err()
		}
		if deadline, limited := ctx.Deadline(); limited && len(answers) > 0 && time.Until(deadline) < pgsetup.AbandonedAfter {
			db.turn <- next
			break
		}
		size := min(int(next), len(rest))
		page.Orders, rest = rest[:size], rest[size:]
		db.spent = cost{}
		some, err := db.carrySome(ctx, place, page)
		db.spent.timedOut = hasCode(err, timedOut)
		db.turn <- next.after(size, db.spent)
		answers, failure = append(answers, some...), cmp.Or(err, failure)
		if len(some) < size {
			break
		}
		if page.Early != nil && len(rest) > 0 {
			page.Early(some)
		}
	}
	return answers, failure
}

// carrySome carries as many orders as one transaction may have.
func (db *Database) carrySome(ctx context.Context, place []byte, page connector.Page) ([]port.Answer, error) {
	rows, err := db.carry(ctx, place, page, plainly)
	repairs := slices.ContainsFunc(page.Orders, page.IsRepair)
	if isRefusal(err) && !hasCode(err, timedOut) && !repairs {
		rows, err = db.carry(ctx, place, page, carefully)
	}
	switch {
	case err == nil:
		return answersIn(rows, page.Orders)
	case ctx.Err() != nil || hasCode(err, timedOut):
		return nil, err
	case !isRefusal(err):
		return nil, db.unreachable(err)
	}
	if _, outage := db.carry(ctx, place, connector.Page{}, plainly); outage != nil { // So no order is at fault.
		return nil, db.unreachable(outage)
	}
	if len(page.Orders) > 1 || repairs {
		return nil, err
	}
	answers, unanswered := db.answerFailed(ctx, place, page)
	return answers, errors.Join(fmt.Errorf("%v %v: %w", page.Orders[0].Verb, page.Orders[0].ID, err), unanswered)
}

// answerFailed answers a page of one order that fails even if it is run carefully, as one does that breaks a deferred constraint.
func (db *Database) answerFailed(ctx context.Context, place []byte, page connector.Page) ([]port.Answer, error) {
	order := page.Orders[0]
	if order.Verb == port.Try {
		rows, err := db.carry(ctx, place, page, asBusy)
		if err != nil {
			return nil, err
		}
		return answersIn(rows, page.Orders)
	}
	var held bool
	err := pgx.BeginTxFunc(ctx, db.pool, db.opening("read only"), func(tx pgx.Tx) error {
		const query = "select exists (select from calltree_holds where id = $1 and state = 'held')"
		return tx.QueryRow(ctx, query, [16]byte(order.ID)).Scan(&held)
	})
	if err != nil || !held {
		return nil, err
	}
	return []port.Answer{{ID: order.ID, Verb: order.Verb, State: port.Held}}, nil // That closes no order, and need not be final.
}

// answersIn also returns one of the errors that the bank's functions have raised.
func answersIn(rows []carried, orders []port.Order) (answers []port.Answer, failure error) {
	for i, row := range rows {
		order := orders[i]
		row.Reply.State = cmp.Or(row.Reply.State, port.Unknown.String())
		answer, err := row.Reply.To(order)
		switch {
		case err != nil:
			failure = fmt.Errorf("%v %v: %w", order.Verb, order.ID, err)
			continue
		case order.Verb == port.Instruct:
			answer = reply.NoInstructions(order)
		case row.Failure != nil:
			failure = fmt.Errorf("%v %v: %s", order.Verb, order.ID, *row.Failure)
		}
		answers = append(answers, answer)
	}
	return answers, failure
}
