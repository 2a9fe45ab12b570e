//go:build outside

package mirror

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/testing/postgres"
)

const smallRoom = 512 << 10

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
		Ledgers: func() []string { return ledgers }, Once: true, room: smallRoom,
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

func TestOutsideAMirrorThatFreezesWithinAStatementLosesItsLocksWithNoSpare(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 2 * quickBytes} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			ts := newTables(t)
			address, frozen := postgres.FreezeAt(t, ts.conn.Config().ConnString(), "frozen")
			through := tablesAt(t, address)
			ctx, stop := context.WithCancel(t.Context())
			defer through.running.Wait()
			defer stop()
			event := client.DealEvent{Name: "frozen", Data: bytes.Repeat([]byte("1"), size)}
			through.write(&sifted{parts: []*part{{Deal: client.Deal{Reference: saleAtRoot.Reference, Events: []client.DealEvent{event}}}}})
			require.NoError(t, through.commit(ctx, new(sieve)))
			<-frozen
			ts.awaitTrue(isIdle)
		})
	}
}

// awaitTrue polls a query, which may fail until the tables are there.
func (ts tables) awaitTrue(query string) {
	ts.Helper()
	require.Eventually(ts, func() (yes bool) {
		return ts.reader.QueryRow(ts.Context(), query).Scan(&yes) == nil && yes
	}, time.Minute, beat, query)
}

// These hold for a mirror that has committed a page, and for one that has no transaction open.
const (
	hasPage = "SELECT EXISTS (SELECT FROM calltree.mirror_listed WHERE key = 'cash/a')"
	isIdle  = `SELECT NOT EXISTS (SELECT FROM pg_stat_activity
		WHERE datname = current_database() AND xact_start IS NOT NULL AND backend_type = 'client backend' AND pid <> pg_backend_pid())`
)

// paused is a ledger whose listing has one page, and ends when it is told to.
type paused struct {
	idle
	end chan struct{}
}

func (p paused) List(ctx context.Context, _ client.Signer, _ client.Listing) iter.Seq2[*client.Page, error] {
	return func(yield func(*client.Page, error) bool) {
		yield(pageAt(2, "cash/a"), nil)
		select {
		case <-p.end:
		case <-ctx.Done():
		}
	}
}

func TestOutsideAMirrorThatWaitsHasNoTransactionOpen(t *testing.T) {
	t.Parallel()
	ts, source, ended := newTables(t), paused{make(idle, 1), make(chan struct{})}, make(chan error, 1)
	go func() { ended <- once(t.Context(), ts.conn.Config().ConnString(), source, func(string) {}, "cash") }()
	ts.awaitTrue(hasPage)
	ts.awaitTrue(isIdle)

	close(source.end) // It now waits for the page's block.
	ts.awaitTrue(isIdle)
	ts.expect("SELECT count(*) FROM calltree.records", "(0)")
	source.idle <- struct{}{}
	require.NoError(t, <-ended)
	ts.expect("SELECT key FROM calltree.records", "(cash/a)")
}

func TestOutsideAMirrorThatWaitsForAListingKeepsItsTurnForAWhile(t *testing.T) {
	t.Parallel()
	for heard, commits := range map[time.Duration]bool{time.Hour: true, -cutOffAfter: false} {
		p := &pass{sieve: newReading(t, "cash").sieve}
		p.sieve.Lanes["cash"].beginListing().heard = time.Now().Add(heard)
		require.NoError(t, p.list(t.Context(), "cash"))
		require.Equal(t, commits, p.unsaved)
	}
}

func TestOutsideASpareTakesOverFromAMirrorThatHearsFromNoLedger(t *testing.T) {
	t.Parallel()
	ts, ended := newTables(t), make(chan error, 1)
	url := ts.conn.Config().ConnString()
	first, stop := context.WithCancel(t.Context())
	go func() { ended <- once(first, url, paused{}, func(string) {}, "cash") }()
	ts.awaitTrue(hasPage)
	require.NoError(t, once(t.Context(), url, make(idle), func(string) {}, "cash"))
	stop()
	require.Error(t, <-ended)
}
