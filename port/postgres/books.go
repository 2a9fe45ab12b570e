package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/internal/reply"
)

// Books implements connector.Outside, from one snapshot. A thorough inquiry counts every row, and calls the bank's function
// calltree_audit, if it has one.
func (db *Database) Books(ctx context.Context, inquiry connector.Inquiry) (connector.Books, error) {
	place, err := db.Place(ctx)
	if err != nil {
		return connector.Books{}, err
	}
	if !inquiry.Thorough {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, queryTimeout)
		defer cancel()
	}
	r := reading{Inquiry: inquiry, place: place, found: db.watch.begin()}
	snapshot := db.opening("isolation level repeatable read read only")
	err = pgx.BeginTxFunc(ctx, db.pool, snapshot, func(tx pgx.Tx) error {
		steps := []func(context.Context, pgx.Tx) error{refuseStandby, otherPlans("off"), r.readMark, r.readTally, r.readHolds}
		if inquiry.Thorough {
			steps = append(steps, r.readGaps, otherPlans("default"), r.recount, r.askBank)
		}
		for _, step := range steps {
			if err := step(ctx, tx); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, errStandby) {
		db.pool.Reset() // A new connection may find the primary.
	}
	return r.books, err
}

var errStandby = errors.New("this server is a standby, whose books may be behind; give the primary's address")

func refuseStandby(ctx context.Context, tx pgx.Tx) error {
	var standby bool
	if err := tx.QueryRow(ctx, "select pg_is_in_recovery()").Scan(&standby); err != nil || !standby {
		return err
	}
	return errStandby
}

// otherPlans sets whether the planner may do more than scan an index. With stale statistics, it would read the whole table.
func otherPlans(value string) func(context.Context, pgx.Tx) error {
	return func(ctx context.Context, tx pgx.Tx) error {
		const settings = "set local enable_seqscan to %[1]s; set local enable_bitmapscan to %[1]s; set local jit to %[1]s"
		_, err := tx.Exec(ctx, fmt.Sprintf(settings, value))
		return err
	}
}

type reading struct {
	connector.Inquiry
	place []byte
	found func(mark, int64)
	books connector.Books
}

// tally runs a query for a count and a sum of signed weights.
func tally(ctx context.Context, tx pgx.Tx, query string, args ...any) (t port.Tally, err error) {
	query = "select n, ((total % whole + whole) % whole)::numeric(20) from (" + query + ") as tally (n, total), " +
		"(values (18446744073709551616)) as modulus (whole)"
	err = tx.QueryRow(ctx, query, args...).Scan(&t.Count, &t.Sum)
	return t, err
}

const sumConfirmed = "select count(*), coalesce(sum(calltree_weight(id)), 0) from calltree_holds where state = 'confirmed'"

func (r *reading) readMark(ctx context.Context, tx pgx.Tx) error {
	var m mark
	const query = "select pg_postmaster_start_time(), pages from calltree_port where place = $1"
	err := tx.QueryRow(ctx, query, r.place).Scan(&m.started, &m.pages)
	if errors.Is(err, pgx.ErrNoRows) || hasCode(err, undefinedTable) {
		return fmt.Errorf("%w: it is another database than the one that the port has been opened for", connector.ErrOtherPlace)
	}
	if err == nil {
		r.found(m, 0)
	}
	return err
}

func (r *reading) readTally(ctx context.Context, tx pgx.Tx) (err error) {
	const query = "select confirmed - later.n, weight - later.total " +
		"from calltree_port, (" + sumConfirmed + " and id > $1) as later (n, total)"
	r.books.Confirmed, err = tally(ctx, tx, query, [16]byte(r.Through))
	return err
}

func (r *reading) readHolds(ctx context.Context, tx pgx.Tx) error {
	ids := make([][16]byte, len(r.IDs))
	for i, id := range r.IDs {
		ids[i] = id
	}
	const query = `select id, state, terms::text from calltree_holds where state = 'held'
		union all select id, state, null from calltree_holds where id = any($1) and state <> 'held' order by id`
	rows, err := tx.Query(ctx, query, ids)
	if err != nil {
		return err
	}
	r.books.States = make(map[port.ID]port.State, len(ids))
	var id [16]byte
	var name string
	var terms []byte
	_, err = pgx.ForEachRow(rows, []any{&id, &name, &terms}, func() error {
		state, err := reply.ParseState(name)
		r.books.States[id] = state
		if state == port.Held {
			r.books.Held = append(r.books.Held, connector.Hold{ID: id, State: state, Terms: terms})
		}
		return err
	})
	return err
}

// AsKept implements connector.Recoder, since an encoding such as EUC_JP gives some characters back as others.
func (db *Database) AsKept(ctx context.Context, terms []byte) (kept []byte, _ error) {
	err := db.pool.QueryRow(ctx, "select convert_from($1::bytea, 'UTF8')::jsonb::text", terms).Scan(&kept)
	return kept, err
}

func (r *reading) readGaps(ctx context.Context, tx pgx.Tx) error {
	const query = "select id, terms::text from calltree_holds where id > $1 and id < $2 and state = 'confirmed' order by id"
	for _, gap := range r.Gaps {
		rows, err := tx.Query(ctx, query, [16]byte(gap.After), [16]byte(gap.Before))
		if err != nil {
			return err
		}
		var id [16]byte
		var terms []byte
		_, err = pgx.ForEachRow(rows, []any{&id, &terms}, func() error {
			r.books.InGaps = append(r.books.InGaps, connector.Hold{ID: id, State: port.Confirmed, Terms: terms})
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reading) recount(ctx context.Context, tx pgx.Tx) error {
	counted, err := tally(ctx, tx, sumConfirmed+" and id <= $1", [16]byte(r.Through))
	if kept := r.books.Confirmed; counted != kept {
		r.books.Confirmed = counted
		r.books.Problems = append(r.books.Problems, fmt.Sprintf(
			"calltree_holds has been changed by hand: its %d confirmed rows are not the %d that were written", counted.Count, kept.Count))
	}
	return err
}

func (r *reading) askBank(ctx context.Context, tx pgx.Tx) error {
	found, err := hasFunction(ctx, tx, "calltree_audit()")
	if !found {
		return err
	}
	var problems []string
	err = tx.QueryRow(ctx, "select array(select calltree_audit())").Scan(&problems)
	r.books.Problems = append(r.books.Problems, problems...)
	return err
}
