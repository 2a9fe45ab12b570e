package mirror

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"harbourline.example/calltree/internal/pgsetup"
)

//go:embed schema.sql
var schema string

//go:embed working.sql
var workingTables string

// layout is the version of the tables and of the saved sieve. The released one lacks the working tables, and has all that is held
// in its progress. Members may replicate their tables to servers that a changed column would stop, so no column has changed.
// testdata has a released mirror, which must go on.
const releasedLayout, layout = 2, 3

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
	// careful is set once a row has been refused.
	careful bool
	// isReleased is set if the tables had the released layout when they were loaded.
	isReleased bool
	// hasLacked is set once the table lacking may have rows.
	hasLacked bool
	// next has yet to be sent. inTransaction is as that will leave it.
	next          script
	inTransaction bool

	// grace is how long another mirror may leave a statement unfinished.
	grace time.Duration
	// These are set once a transaction has committed, and once another mirror's has been ended.
	committed, evicted bool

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
		var hasSchema, hasTables, hasWorking bool
		const look = `SELECT current_setting('server_encoding'), EXISTS (SELECT FROM pg_namespace WHERE nspname = $1),
			EXISTS (SELECT FROM pg_tables WHERE schemaname = $1 AND tablename = 'mirror'),
			EXISTS (SELECT FROM pg_tables WHERE schemaname = $1 AND tablename = 'mirror_held')`
		if err := tx.QueryRow(ctx, look, d.schema).Scan(&encoding, &hasSchema, &hasTables, &hasWorking); err != nil || hasWorking {
			return err
		}
		if hasTables {
			_, err := tx.Exec(ctx, workingTables)
			return err
		}
		if encoding != "UTF8" {
			return fmt.Errorf("%w: its encoding is %s, and must be UTF8", errUnsuitable, encoding)
		}
		statements := schema + workingTables
		if !hasSchema {
			statements = "CREATE SCHEMA " + pgx.Identifier{d.schema}.Sanitize() + ";" + statements
		}
		if _, err := tx.Exec(ctx, statements); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, "INSERT INTO mirror VALUES ($1, $2, $3)", layout, consortium, member)
		return err
	})
}

func (d *database) load(ctx context.Context, consortium, member string) (loaded *sieve, err error) {
	err = d.transact(ctx, func(ctx context.Context, tx pgx.Tx) error {
		var (
			version                  int
			itsConsortium, itsMember string
			progress                 []byte
		)
		row := tx.QueryRow(ctx, "SELECT layout, consortium, member, turn, progress FROM mirror")
		switch err := row.Scan(&version, &itsConsortium, &itsMember, &d.turn, &progress); {
		case err != nil:
			return err
		case version != layout && version != releasedLayout:
			return fmt.Errorf("%w: its tables have layout %d, and this release writes %d", errUnsuitable, version, layout)
		case itsConsortium != consortium:
			return fmt.Errorf("%w: the schema mirrors another consortium; choose another schema", errUnsuitable)
		case itsMember != member:
			return fmt.Errorf("%w: the schema is the mirror of %s, not %s; choose another schema", errUnsuitable, itsMember, member)
		}
		d.isReleased = version == releasedLayout
		loaded, err = d.loadHeld(ctx, tx, progress)
		return err
	})
	return loaded, err
}

func (d *database) loadHeld(ctx context.Context, tx pgx.Tx, progress []byte) (*sieve, error) {
	rows, _ := tx.Query(ctx, "SELECT number, content FROM mirror_held") // Its failure is that of the rows.
	bundles, err := pgx.CollectRows(rows, pgx.RowToStructByPos[packed])
	if err != nil {
		return nil, err
	}
	var turn int64
	if err := tx.QueryRow(ctx, "SELECT turn, EXISTS (TABLE lacking) FROM mirror").Scan(&turn, &d.hasLacked); err != nil {
		return nil, err
	}
	if turn != d.turn {
		return nil, errOvertaken
	}
	loaded, err := unpack(progress, bundles)
	if err != nil {
		return nil, fmt.Errorf("%w: its table mirror or mirror_held is damaged: %w", errUnsuitable, err)
	}
	return loaded, nil
}

// commit saves the sieve together with all that it has let through.
func (d *database) commit(ctx context.Context, s *sieve) error {
	progress, added, dropped, err := s.pack()
	if err != nil {
		return err
	}
	d.begin()
	d.next.bundles(added, dropped)
	d.next.add("UPDATE mirror SET progress = $1, layout = "+strconv.Itoa(layout), progress)
	d.next.ledgers(s.Lanes)
	if d.hasLacked {
		d.next.forgetProved(s.Lanes)
	}
	d.next.add("COMMIT")
	d.inTransaction = false
	return d.send(ctx)
}

func (s *script) bundles(added []packed, dropped []int64) {
	var gone fields
	for _, number := range dropped {
		gone = gone.bigint(number)
	}
	if len(dropped) > 0 {
		s.add("DELETE FROM mirror_held WHERE number = ANY($1::bigint[])", gone.array(bigints, len(dropped)))
	}
	for i, j := range stretches(len(added), func(i int) int { return len(added[i].Content) }) {
		s.encode(func(to *script) {
			var numbers, contents fields
			for _, b := range added[i:j] {
				numbers, contents = numbers.bigint(b.Number), contents.bytes(b.Content)
			}
			to.insert("mirror_held", j-i, column{bigints, numbers}, column{byteas, contents})
		})
	}
}

// write adds what has been sifted to the tables.
func (d *database) write(s *sifted) {
	d.begin()
	for ledger, height := range s.lost {
		d.next.undo(ledger, height, slices.Contains(s.listed, ledger))
	}
	d.next.store(s.rowSets(), d.careful)
	d.next.places(s.parts, s.leftOut)
	d.next.locate("unseen", s.unseen)
	d.hasLacked = d.hasLacked || len(s.lost) > 0
	if d.hasLacked {
		d.next.forgetFound(s.parts)
	}
	lacks := s.allLacks()
	d.next.lacks(lacks)
	d.hasLacked = d.hasLacked || len(lacks) > 0
	d.next.adopt(s.parts)
	for ledger, changes := range s.staged {
		d.next.stage(ledger, changes, replacing)
	}
	for _, ledger := range s.listed {
		d.next.publish(ledger, d.careful)
	}
}
