package mirror

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"harbourline.example/calltree/internal/pgsetup"
)

// The mirror whose transaction has changed the one row of the table mirror has the turn. No other waits for that lock: it becomes
// a spare, and watches. A turn lasts only while its mirror shows that it is at work:
//
//   - No transaction is open while a mirror waits for a ledger, and the server ends one whose client has fallen silent.
//   - The server waits longer for the rest of a large statement, so a spare ends the session of a client that has frozen in one.
//   - A mirror that waits for a listing's next page commits all the same, but not for long, since a spare may be better placed.

const (
	// A mirror that another has overtaken tries again once that one has saved nothing for this long.
	takeOverAfter = 3 * time.Second
	cutOffAfter   = 8 * time.Second
)

// errOvertaken means that the tables are not as a mirror has left them, so that it must load them again.
var errOvertaken = errors.New("another mirror has written to this schema")

// begin locks out every other mirror until the commit, and fails unless the tables are as this one has loaded or left them.
func (d *database) begin() {
	if d.inTransaction {
		return
	}
	for _, sql := range d.transaction().Opening() {
		d.next.add(sql)
	}
	// Planning for the values at hand would go through every element of every array.
	d.next.add("SET LOCAL plan_cache_mode = force_generic_plan")
	last := d.turn
	d.turn, d.inTransaction = rand.Int64(), true
	d.next.add("UPDATE mirror SET turn = $2 WHERE turn = $1 AND EXISTS (SELECT FROM mirror FOR NO KEY UPDATE SKIP LOCKED)",
		fields{}.bigint(last).bigint(d.turn).parameters()...)
	d.next[len(d.next)-1].ifNoRow = errOvertaken
}

const (
	// The row's xmax is the transaction that has changed it last. That has a lock on its own number for as long as it is open.
	lookAtTurn = "SELECT turn, EXISTS (SELECT FROM pg_locks WHERE transactionid = mirror.xmax) FROM mirror"
	evict      = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity JOIN mirror ON backend_xid = mirror.xmax
		WHERE usename = current_user AND wait_event_type = 'Client' AND state_change < now() - $1::interval`
)

// awaitRest returns once no other mirror has the turn, or has committed for a while.
func (d *database) awaitRest(ctx context.Context) error {
	for since := time.Now(); ; sleep(ctx, retryAfter/2) {
		last, taken := d.turn, false
		err := d.transact(ctx, func(ctx context.Context, tx pgx.Tx) error {
			if err := tx.QueryRow(ctx, lookAtTurn).Scan(&d.turn, &taken); err != nil || !taken {
				return err
			}
			ended, err := tx.Exec(ctx, evict, d.grace)
			d.evicted = d.evicted || ended.RowsAffected() > 0
			return err
		})
		if d.turn != last {
			since = time.Now()
		}
		if err != nil || !taken && time.Since(since) >= takeOverAfter {
			return err
		}
	}
}

// nextGrace keeps two mirrors whose links are only slow from ending each other's every transaction.
func (d *database) nextGrace() time.Duration {
	switch {
	case d.committed:
		return pgsetup.AbandonedAfter
	case d.evicted:
		return 2 * d.grace
	}
	return d.grace
}
