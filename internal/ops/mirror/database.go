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
	"time"

	"github.com/jackc/pgx/v5"

	"harbourline.example/calltree/internal/pgsetup"
)

//go:embed schema.sql
var schema string

// layout is the version of the tables and of the saved sieve. Members run mirrors of this one, and may replicate their tables to
// servers that a changed column would stop. testdata has such a mirror, which must go on.
const layout = 2

// errUnsuitable marks a database that cannot have this mirror.
var errUnsuitable = errors.New("the database cannot be used")

// database is one mirror's connection. Its statements are in a transaction from begin to commit.
// It runs one script in the background while the next is prepared, so a script's failure is returned by a later call.
type database struct {
	conn     *pgx.Conn
	schema   string
	patience patience
	// turn is that of the table mirror, as the statements so far will leave it.
	turn int64
	// careful is set once a row has been refused. It costs savepoints, with which such rows are found.
	careful bool
	// hasLacked is set once the table lacking may have rows.
	hasLacked bool
	// next has yet to be sent. inTransaction is as that will leave it.
	next          script
	inTransaction bool

	// grace is how long another mirror may leave a statement unfinished.
	grace time.Duration
	// These are set once a transaction has committed, and once another mirror's has been ended.
	committed, evicted bool

	// using is held while a statement of a script, or any other in its transaction, may be on the connection.
	using   sync.Mutex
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
	ends := !d.inTransaction
	d.running.Go(func() {
		d.using.Lock()
		defer d.using.Unlock()
		d.failure = sent.run(ctx, link{d.conn.PgConn(), d.patience.limit(time.Now())})
		d.committed = d.committed || ends && d.failure == nil
	})
	return nil
}

// wait returns when the connection is free.
func (d *database) wait() error {
	d.running.Wait()
	return d.failure
}

// transaction describes every one. The mirror gives a statement up just before the server does, and so learns patience.
func (d *database) transaction() pgsetup.Transaction {
	return pgsetup.Transaction{
		Modes: "ISOLATION LEVEL READ COMMITTED", SearchPath: pgx.Identifier{d.schema}.Sanitize(),
		Statement: d.patience.limit(time.Now()) + time.Second,
	}
}

// transact is for what comes before the scripts.
func (d *database) transact(ctx context.Context, do func(context.Context, pgx.Tx) error) error {
	return within(ctx, d.patience.limit(time.Now()), func(ctx context.Context) error {
		return pgx.BeginTxFunc(ctx, d.conn, d.transaction().Options(), func(tx pgx.Tx) error { return do(ctx, tx) })
	})
}

// create makes the tables, unless they are there.
func (d *database) create(ctx context.Context, consortium, member string) error {
	return d.transact(ctx, func(ctx context.Context, tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "SELECT pg_advisory_xact_lock(hashtextextended($1, 0))", "calltree "+d.schema); err != nil {
			return err
		}
		var encoding string
		var hasSchema, hasTables bool
		const look = `SELECT current_setting('server_encoding'), EXISTS (SELECT FROM pg_namespace WHERE nspname = $1),
			EXISTS (SELECT FROM pg_tables WHERE schemaname = $1 AND tablename = 'mirror')`
		if err := tx.QueryRow(ctx, look, d.schema).Scan(&encoding, &hasSchema, &hasTables); err != nil || hasTables {
			return err
		}
		if encoding != "UTF8" {
			return fmt.Errorf("%w: its encoding is %s, and must be UTF8", errUnsuitable, encoding)
		}
		statements := schema
		if !hasSchema {
			statements = "CREATE SCHEMA " + pgx.Identifier{d.schema}.Sanitize() + ";" + schema
		}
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
	err := d.transact(ctx, func(ctx context.Context, tx pgx.Tx) error {
		row := tx.QueryRow(ctx, "SELECT layout, consortium, member, turn, progress FROM mirror")
		if err := row.Scan(&version, &itsConsortium, &itsMember, &d.turn, &progress); err != nil || version != layout {
			return err
		}
		return tx.QueryRow(ctx, "SELECT EXISTS (TABLE lacking)").Scan(&d.hasLacked)
	})
	saved := &sieve{Lanes: map[string]*lane{}}
	switch {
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

// commit saves the sieve together with all that it has let through.
func (d *database) commit(ctx context.Context, s *sieve) error {
	var progress bytes.Buffer
	if err := gob.NewEncoder(&progress).Encode(s); err != nil {
		return err
	}
	d.begin()
	d.next.add("UPDATE mirror SET progress = $1", progress.Bytes())
	d.next.ledgers(s.Lanes)
	if d.hasLacked {
		d.next.forgetProved(s.Lanes)
	}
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
	for _, rows := range s.rowSets() {
		if d.careful {
			d.next = append(d.next, statement{careful: rows})
		} else {
			rows.add(&d.next, indexed, 0, rows.count)
		}
	}
	d.next.places(s.parts)
	d.next.unseen(s.unseen)
	if d.hasLacked {
		d.next.forgetFound(s.parts)
	}
	d.next.lacks(s.lacks)
	d.hasLacked = d.hasLacked || len(s.lacks) > 0
	d.next.adopt(s.parts)
}

// undo deletes what came from a ledger's blocks from a height on, and returns the sums of those postings. A deal stays if
// anything else refers to it, and then has the place of one of its other rows. The ledger's records must have been forgotten.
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
	batch.Queue(`UPDATE deals d SET (ledger, height, time) = (SELECT ledger, height, time FROM (
			SELECT 1 AS rank, ledger, height, time FROM postings WHERE deal = d.deal UNION ALL
			SELECT 2, ledger, height, time FROM events WHERE deal = d.deal UNION ALL
			SELECT 3, split_part(ltrim(key, '"'), '/', 1), height, d.time FROM records WHERE deal = d.deal) AS rest
		ORDER BY rank, ledger, height LIMIT 1) WHERE ledger = $1 AND height >= $2`, ledger, height)
	batch.Queue(`WITH lost AS (DELETE FROM parts WHERE ledger = $1 AND height >= $2 RETURNING deal)
		INSERT INTO lacking (deal, ledger, certain) SELECT DISTINCT deal, $1, true FROM lost
		ON CONFLICT (deal, ledger) DO UPDATE SET certain = true, batch = NULL`, ledger, height)
	batch.Queue(`WITH lost AS (DELETE FROM unseen WHERE ledger = $1 AND height >= $2 RETURNING deal)
		INSERT INTO lacking (deal, ledger, certain) SELECT DISTINCT deal, $1, false FROM lost
		WHERE NOT EXISTS (SELECT FROM parts WHERE deal = lost.deal AND ledger = $1) ON CONFLICT DO NOTHING`, ledger, height)
	batch.Queue("DELETE FROM lacking l WHERE NOT EXISTS (SELECT FROM parts WHERE deal = l.deal)")
	d.hasLacked = true
	d.using.Lock()
	defer d.using.Unlock()
	send := func(ctx context.Context) error { return d.conn.SendBatch(ctx, &batch).Close() }
	return sums, within(ctx, d.patience.limit(time.Now()), send)
}
