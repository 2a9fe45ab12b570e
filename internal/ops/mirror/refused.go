package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// Other members choose the values, and an index of the owner's may be unable to hold one: it is too long, or fails a cast. Such a
// row goes to a child of its table, which has none of the owner's indexes. Queries of the table still find it.

// shelf says whether rows go to their table, or to its child.
type shelf bool

const indexed, unindexed shelf = true, false

func (s shelf) of(table string) string {
	if s == indexed {
		return table
	}
	return table + "_unindexed"
}

// takingKeys begins an INSERT whose keys are its first parameter, and takes those off the other shelf.
func (s shelf) takingKeys(table string) string {
	return "WITH moved AS (DELETE FROM ONLY " + (!s).of(table) + " WHERE key = ANY($1::text[])) INSERT INTO " + s.of(table)
}

// rowSet is some things to store in one table. Nothing changes them any more.
type rowSet struct {
	table string
	count int
	name  func(i int) string
	bytes func(i int) int
	// add adds the statements for those from i until j.
	add func(to *script, on shelf, i, j int)
}

// store finds by halving those that the table refuses.
func (r *rowSet) store(ctx context.Context, conn link, from, to int) error {
	attempt := script{{sql: "SAVEPOINT attempt"}}
	r.add(&attempt, indexed, from, to)
	attempt.add("RELEASE attempt")
	refusal := attempt.run(ctx, conn)
	if !refusesRow(refusal) {
		return refusal
	}
	if err := (script{{sql: "ROLLBACK TO attempt"}, {sql: "RELEASE attempt"}}).run(ctx, conn); err != nil {
		return err
	}
	if to-from == 1 {
		return r.storeRefused(ctx, conn, from, refusal)
	}
	middle := (from + to) / 2
	if err := r.store(ctx, conn, from, middle); err != nil {
		return err
	}
	return r.store(ctx, conn, middle, to)
}

// triggersMatch finds no row if a table has a trigger of the owner's that its child lacks, and that would so miss a row.
const triggersMatch = `SELECT WHERE NOT EXISTS (
	SELECT tgname FROM pg_trigger WHERE tgrelid = $1::text::regclass AND NOT tgisinternal
	EXCEPT SELECT tgname FROM pg_trigger WHERE tgrelid = $2::text::regclass)`

// storeRefused never gets round a constraint or a trigger, which are the owner's own rules.
func (r *rowSet) storeRefused(ctx context.Context, conn link, i int, refusal error) error {
	if isOfClass(refusal, badData, pastLimit) {
		child := unindexed.of(r.table)
		aside := script{{
			sql: triggersMatch, parameters: [][]byte{[]byte(r.table), []byte(child)},
			ifNoRow: fmt.Errorf("%w, and %s lacks a trigger that %s has", refusal, child, r.table),
		}}
		r.add(&aside, unindexed, i, i+1)
		refusal = aside.run(ctx, conn)
	}
	if refusal != nil {
		return fmt.Errorf("storing %s: %w", r.name(i), refusal)
	}
	return nil
}

// These are classes of PostgreSQL's errors.
const badData, brokenConstraint, pastLimit, raised = "22", "23", "54", "P0"

// refusesRow reports whether an error is about some value.
func refusesRow(err error) bool { return isOfClass(err, badData, brokenConstraint, pastLimit, raised) }

func isOfClass(err error, classes ...string) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.Contains(classes, refusal.Code[:2])
}
