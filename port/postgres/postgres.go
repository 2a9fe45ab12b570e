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
	"sync"
	"sync/atomic"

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
	// turn is held for each page. They would take turns anyway, but would fail each other under a stricter isolation level.
	turn  sync.Mutex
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
	config.ConnConfig.OnNotice = heedNotice
	db := &Database{searchPath: config.ConnConfig.RuntimeParams["search_path"]}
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
	return connector.Pace{PageOrders: 1000, Pages: 2, Timeout: queryTimeout}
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
	badConnection  = "08"
	readOnly       = "25006"
	abandoned      = "25P03"
	badCredentials = "28"
	noDatabase     = "3D"
	notAllowed     = "42501"
	undefinedTable = "42P01"
	diskFull       = "53100"
	tooManyClients = "53300"
	timedOut       = "57014"
	shutDown       = "57P"
	badSystem      = "58"
)

func hasCode(err error, prefixes ...string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(failure.Code, prefix) })
}

// isOutage reports whether a smaller page would fail too. Whatever else a server that answers says may be one order's doing, or
// come of the page's size.
func isOutage(err error) bool {
	_, unconnected := errors.AsType[*pgconn.ConnectError](err)
	return err != nil && !hasCode(err, "") || unconnected ||
		hasCode(err, badConnection, readOnly, abandoned, noDatabase, diskFull, tooManyClients, shutDown, badSystem)
}

func (db *Database) unreachable(err error) error {
	if hasCode(err, readOnly, noDatabase) { // A new connection may find the server that has taken over.
		db.pool.Reset()
	}
	return fmt.Errorf("%w: %w", connector.ErrUnreachable, err)
}

// Carry implements connector.Outside, with one transaction for the page.
func (db *Database) Carry(ctx context.Context, page connector.Page) ([]port.Answer, error) {
	place, err := db.Place(ctx)
	if err != nil {
		return nil, err
	}
	db.turn.Lock()
	defer db.turn.Unlock()
	rows, err := db.carry(ctx, place, page.Orders, false)
	if err != nil && !isOutage(err) && !hasCode(err, timedOut) {
		rows, err = db.carry(ctx, place, page.Orders, true)
	}
	switch {
	case err == nil:
		return answersIn(rows, page.Orders)
	case isOutage(err) && ctx.Err() == nil:
		return nil, db.unreachable(err)
	}
	return nil, err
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
