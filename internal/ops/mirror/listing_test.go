//go:build outside

package mirror

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
)

func (ts tables) beginListing(ledger string) {
	ts.begin()
	ts.next.beginListing(ledger)
}

func (ts tables) takePage(ledger string, page *client.Page) {
	ts.begin()
	ts.next.stage(ledger, stateOf(page), yielding)
}

func (ts tables) store(out *sifted, s *sieve) map[string]int64 {
	ts.Helper()
	ts.write(out)
	require.NoError(ts, cmp.Or(ts.commit(ts.Context(), s), ts.wait()))
	var key string
	var value int64
	all := map[string]int64{}
	rows, _ := ts.reader.Query(ts.Context(), "SELECT key, value::bigint FROM records WHERE jsonb_typeof(value) = 'number' "+
		"UNION ALL TABLE balances")
	_, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error { all[key] = value; return nil })
	require.NoError(ts, err)
	return all
}

func (ts tables) reload() *sieve {
	s, err := ts.load(ts.Context(), "consortium", "alice")
	require.NoError(ts, err)
	return s
}

func TestOutsideTheTablesEqualANewMirrorsAfterOutagesUpgradesAndChangesOfRole(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			liveThrough(t, seed, 300, newTables(t))
		})
	}
}

func TestOutsideAListingOfAnySizeWritesOnlyWhatDiffers(t *testing.T) {
	t.Parallel()
	ts, page := newTables(t), pageAt(1, "cash/gone\x00")
	ts.run("CREATE INDEX ON records (value)")
	config, replies := ts.conn.Config(), new(replyMeter)
	config.DialFunc = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		replies.Conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return replies, err
	}
	var err error
	ts.conn, err = pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	ts.careful = true
	const small, large = 5000, 40
	for n := range small + large {
		value := []byte("1.0")
		if n >= small {
			value = fmt.Appendf(nil, `%s%s"`, longText()[:8000], strings.Repeat("x", 60_000))
		}
		page.Values = append(page.Values, client.Value{Key: fmt.Sprint("cash/", n), JSON: value})
	}
	list := func() {
		ts.beginListing("cash")
		ts.takePage("cash", page)
		ts.write(&sifted{listed: []string{"cash"}})
		ts.saveParts()
	}
	list()
	page.At.Height, page.Values = 2, page.Values[1:]
	page.Values[0].JSON = []byte("1.00")
	list()
	ts.expect("SELECT height, tableoid::regclass, count(*) FROM records GROUP BY 1, 2",
		fmt.Sprintf("(1,records,%d) (1,records_unindexed,%d) (2,records,1)", small-1, large))
	require.Less(t, replies.largest.Load(), int64(2*quickBytes), "the server would wait for ever to send that to a frozen mirror")
}

// replyMeter finds the most that is read between two writes.
type replyMeter struct {
	net.Conn
	since, largest atomic.Int64
}

func (m *replyMeter) Read(into []byte) (int, error) {
	n, err := m.Conn.Read(into)
	m.largest.Store(max(m.largest.Load(), m.since.Add(int64(n))))
	return n, err
}

func (m *replyMeter) Write(data []byte) (int, error) {
	m.since.Store(0)
	return m.Conn.Write(data)
}

func TestOutsideAListingThatACrashHasEmptiedIsNotShown(t *testing.T) {
	t.Parallel()
	ts := newTables(t)
	ts.beginListing("cash")
	ts.saveParts()
	ts.run("TRUNCATE mirror_listed")
	ts.write(&sifted{listed: []string{"cash"}})
	require.ErrorIs(t, cmp.Or(ts.commit(t.Context(), new(sieve)), ts.wait()), errListingLost)
}

// unjudged is ledgers of format 7, of which cash has a record on which the read rule fails.
type unjudged struct{ idle }

func (unjudged) List(_ context.Context, _ client.Signer, asked client.Listing) iter.Seq2[*client.Page, error] {
	return func(yield func(*client.Page, error) bool) {
		if asked.Prefix == "cash/" {
			yield(nil, &client.Error{Kind: client.ErrRejected, Code: contract.Failed})
		} else {
			yield(pageAt(1, "title/a"), nil)
		}
	}
}

func TestOutsideAListingThatFailsStopsNoOtherLedger(t *testing.T) {
	t.Parallel()
	ts := newTables(t)
	err := once(t.Context(), ts.conn.Config().ConnString(), unjudged{}, func(string) {}, "cash", "title")
	require.ErrorContains(t, err, "listing cash")
	ts.expect("SELECT key FROM calltree.records", "(title/a)")
	ts.expect("SELECT ledger, listed FROM calltree.ledgers", "(cash,f) (title,t)")
}

func TestOutsideADealThatIsLeftOutIsInSplits(t *testing.T) {
	t.Parallel()
	ts, r := newTables(t), newReading(t, "a", "b")
	sale := started(11, "sale", "a", 0)
	sale.Postings = []client.BalanceChange{{Key: "a/bank/a", Amount: 1, Balance: 1}}
	r.block("a", 10, counts{{Ledger: "b", Sent: 2}})
	r.block("a", 11, counts{{Ledger: "b", Sent: 3, Commits: 3}}, sale)
	r.block("b", 20, counts{{Ledger: "a", Received: 3}})
	ts.store(r.sift(), r.sieve)
	ts.cut("b", 21)
	ts.cut("a", 11) // Its part on b may still be there.
	ts.expect("SELECT id, dropped_by, certain, (SELECT count(*) FROM postings) FROM splits JOIN deals USING (deal)", "(sale,b,f,0)")
}

func TestOutsideNoticesTakeNoStatementsOfTheirOwn(t *testing.T) {
	t.Parallel()
	ts := newTables(t)
	var parts []*part
	for n := range int64(300) {
		sale := &part{Ledger: "title", Deal: nthSale(n, "title")}
		notice := &part{Ledger: "title", Deal: client.Deal{
			Reference: fmt.Sprintf("%032d", n), Root: sale.Root, Submitter: sale.Submitter, ID: sale.ID, Local: true,
			Events: []client.DealEvent{{Name: "booked", Data: fmt.Appendf(nil, "%q", sale.ID)}},
		}}
		parts = append(parts, sale, notice)
	}
	ts.write(&sifted{parts: parts})
	require.Less(t, len(ts.next), 20)
	ts.saveParts()
	ts.expect("SELECT (SELECT count(*) FROM deals), count(*) FROM deals JOIN events USING (deal) WHERE data #>> '{}' = id",
		"(300,300)")
}
