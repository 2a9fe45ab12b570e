//go:build outside

package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/pgsetup"
	"harbourline.example/calltree/internal/testing/postgres"
)

// once mirrors some ledgers until they are up to date, and tells a function what it notes.
func once(ctx context.Context, url string, source Source, note func(string), ledgers ...string) error {
	connection, err := pgx.ParseConfig(url)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return Run(ctx, Config{
		Source: source, Member: client.Signer{Name: "alice", Key: identity.GenerateKey()}, Postgres: connection, Schema: "calltree",
		Ledgers: func() []string { return ledgers }, Once: true,
		Note: func(format string, args ...any) { note(fmt.Sprintf(format, args...)) },
	})
}

// listed is a ledger whose listing is whatever a function returns.
type listed struct {
	idle
	page func() *client.Page
}

func (l listed) List(context.Context, client.Signer, client.Listing) iter.Seq2[*client.Page, error] {
	return func(yield func(*client.Page, error) bool) { _ = yield(new(client.Page), nil) && yield(l.page(), nil) }
}

func pageAt(height uint64, key string) *client.Page {
	return &client.Page{At: client.Moment{Height: height}, Values: []client.Value{{Key: key, JSON: []byte("1")}}}
}

func TestOutsideASpareTakesOverFromAFrozenMirror(t *testing.T) {
	t.Parallel()
	for name, text := range map[string]string{"between statements": "UPDATE mirror SET progress", "within one": "cash/frozen"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			url := postgres.For(t).URL
			address, frozen := postgres.FreezeAt(t, url, text)
			first, stop := context.WithCancel(t.Context())
			ended := make(chan error, 1)
			go func() {
				ended <- once(first, address, listed{page: func() *client.Page { return pageAt(1, "cash/frozen") }}, func(string) {}, "cash")
			}()
			select {
			case <-frozen:
			case err := <-ended:
				t.Fatal(err)
			}
			stop()
			if <-ended == nil {
				t.Fatal("the frozen mirror has finished")
			}
			if err := once(t.Context(), url, make(idle), func(string) {}, "cash"); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestOutsideAMirrorThatWaitsForAListingKeepsItsTurn(t *testing.T) {
	t.Parallel()
	url := postgres.For(t).URL
	watcher, err := pgx.Connect(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	// The page comes once the transaction is older than an abandoned one gets, or has gone.
	slow := listed{page: func() *client.Page {
		const age = `SELECT count(*), count(*) FILTER (WHERE xact_start < now() - $1::interval) FROM pg_stat_activity
			WHERE backend_xid IS NOT NULL`
		for seen := false; ; time.Sleep(beat) {
			var open, old int
			err := watcher.QueryRow(t.Context(), age, pgsetup.AbandonedAfter+2*time.Second).Scan(&open, &old)
			if err != nil || old > 0 || seen && open == 0 {
				return pageAt(1, "cash/a")
			}
			seen = open > 0
		}
	}}
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	err = once(ctx, url, slow, func(note string) {
		if strings.Contains(note, "Trying again") {
			cancel(errors.New(note))
		}
	}, "cash")
	if err := cmp.Or(context.Cause(ctx), err); err != nil {
		t.Error(err)
	}
}

func TestOutsideAMirrorThatHearsFromNoLedgerGivesUpItsTurn(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ahead := listed{page: func() *client.Page { return pageAt(99, "cash/a") }}
	err := once(ctx, postgres.For(t).URL, ahead, func(note string) {
		if strings.Contains(note, errCutOff.Error()) {
			cancel()
		}
	}, "cash")
	if ctx.Err() == nil {
		t.Errorf("the mirror has kept its transaction, and ended with %v", err)
	}
}
