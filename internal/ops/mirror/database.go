package mirror

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"encoding/gob"
	"errors"
	"fmt"
	"sync"

	"github.com/jackc/pgx/v5"
)

//go:embed schema.sql
var schema string

// layout is the version of the tables and of the saved sieve.
const layout = 1

// errUnsuitable marks a database that cannot have this mirror.
var errUnsuitable = errors.New("the database cannot be used")

// database is the one connection that may write a schema. Its statements are in a transaction from begin to commit.
// It runs one script in the background while the next is prepared, so a script's failure is returned by a later call.
type database struct {
	conn *pgx.Conn
	// next has yet to be sent. inTransaction is as that will leave it.
	next          script
	inTransaction bool

	running sync.WaitGroup
	failure error
}

// send waits for the last script, and starts the next. None runs after one has failed.
func (d *database) send(ctx context.Context) error {
	if err := d.wait(); err != nil {
		return err
	}
	sent := d.next
	d.next = nil
	d.running.Go(func() { d.failure = sent.run(ctx, d.conn.PgConn()) })
	return nil
}

// wait returns when the connection is free.
func (d *database) wait() error {
	d.running.Wait()
	return d.failure
}

// lock waits until no other mirror has the schema. The server ends a session whose client has vanished within a minute.
func (d *database) lock(ctx context.Context, name string, waits func()) error {
	const keepAlive = "SET tcp_keepalives_idle = 20; SET tcp_keepalives_interval = 10; SET tcp_keepalives_count = 3;"
	if _, err := d.conn.Exec(ctx, keepAlive+"SET search_path = "+pgx.Identifier{name}.Sanitize()); err != nil {
		return err
	}
	var locked bool
	err := d.conn.QueryRow(ctx, "SELECT pg_try_advisory_lock(hashtextextended($1, 0))", "calltree "+name).Scan(&locked)
	if err == nil && !locked {
		waits()
		_, err = d.conn.Exec(ctx, "SELECT pg_advisory_lock(hashtextextended($1, 0))", "calltree "+name)
	}
	return err
}

// create makes the tables, unless they are there.
func (d *database) create(ctx context.Context, name, consortium, member string) error {
	var encoding string
	var hasSchema, hasTables bool
	const look = "SELECT current_setting('server_encoding'), current_schema() IS NOT NULL, to_regclass('mirror') IS NOT NULL"
	if err := d.conn.QueryRow(ctx, look).Scan(&encoding, &hasSchema, &hasTables); err != nil || hasTables {
		return err
	}
	if encoding != "UTF8" {
		return fmt.Errorf("%w: its encoding is %s, and must be UTF8", errUnsuitable, encoding)
	}
	statements := schema
	if !hasSchema {
		statements = "CREATE SCHEMA " + pgx.Identifier{name}.Sanitize() + ";" + schema
	}
	return pgx.BeginFunc(ctx, d.conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, statements); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, "INSERT INTO mirror VALUES ($1, $2, $3)", layout, consortium, member)
		return err
	})
}

func (d *database) load(ctx context.Context, consortium, member string) (*sieve, error) {
	var (
		version                  int
		itsConsortium, itsMember string
		progress                 []byte
	)
	row := d.conn.QueryRow(ctx, "SELECT layout, consortium, member, progress FROM mirror")
	saved := &sieve{Lanes: map[string]*lane{}}
	switch err := row.Scan(&version, &itsConsortium, &itsMember, &progress); {
	case err != nil:
		return nil, err
	case version != layout:
		return nil, fmt.Errorf("%w: its tables have layout %d, and this release writes %d", errUnsuitable, version, layout)
	case itsConsortium != consortium:
		return nil, fmt.Errorf("%w: the schema mirrors another consortium; choose another schema", errUnsuitable)
	case itsMember != member:
		return nil, fmt.Errorf("%w: the schema is the mirror of %s, not %s; choose another schema", errUnsuitable, itsMember, member)
	case progress != nil && gob.NewDecoder(bytes.NewReader(progress)).Decode(saved) != nil:
		return nil, fmt.Errorf("%w: its table mirror is damaged", errUnsuitable)
	}
	return saved, nil
}

func (d *database) begin() {
	if !d.inTransaction {
		d.next.add("BEGIN")
	}
	d.inTransaction = true
}

// commit saves the sieve together with all that it has let through.
func (d *database) commit(ctx context.Context, s *sieve) error {
	var progress bytes.Buffer
	if err := gob.NewEncoder(&progress).Encode(s); err != nil {
		return err
	}
	d.next.add("UPDATE mirror SET progress = $1", progress.Bytes())
	d.next.ledgers(s.Lanes)
	d.next.add("COMMIT")
	d.inTransaction = false
	return d.send(ctx)
}

// forgetState deletes a ledger's records and balances, including those whose keys are quoted.
func (d *database) forgetState(ledger string) {
	d.begin()
	for _, table := range []string{"records", "balances"} {
		d.next.add(`DELETE FROM `+table+` WHERE starts_with(ltrim(key, '"'), $1)`, []byte(ledger+"/"))
	}
}

// write adds what has been sifted to the tables.
func (d *database) write(s *sifted) {
	d.begin()
	d.next.deals(s.parts)
	d.next.records(s.records)
	d.next.balances(s.balances)
	d.next.eventsAndPostings(s.parts)
	d.next.adopt(s.parts)
}

// undo deletes what came from a ledger's blocks from a height on, and returns the sums of those postings. A deal stays if
// anything else refers to it. The ledger's records must have been forgotten.
func (d *database) undo(ctx context.Context, ledger string, height uint64) (map[string]int64, error) {
	if err := cmp.Or(d.send(ctx), d.wait()); err != nil {
		return nil, err
	}
	var batch pgx.Batch
	sums := map[string]int64{}
	batch.Queue("DELETE FROM events WHERE ledger = $1 AND height >= $2", ledger, height)
	batch.Queue(`WITH lost AS (DELETE FROM postings WHERE ledger = $1 AND height >= $2 RETURNING key, amount)
		SELECT key, sum(amount)::bigint FROM lost GROUP BY key`, ledger, height).Query(func(rows pgx.Rows) error {
		var key string
		var sum int64
		_, err := pgx.ForEachRow(rows, []any{&key, &sum}, func() error { sums[fromText(key)] = sum; return nil })
		return err
	})
	batch.Queue(`DELETE FROM deals d WHERE ledger = $1 AND height >= $2 AND NOT EXISTS (SELECT FROM events WHERE deal = d.deal)
		AND NOT EXISTS (SELECT FROM postings WHERE deal = d.deal) AND NOT EXISTS (SELECT FROM records WHERE deal = d.deal)`,
		ledger, height)
	return sums, d.conn.SendBatch(ctx, &batch).Close()
}
