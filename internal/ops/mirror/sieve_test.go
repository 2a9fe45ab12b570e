package mirror

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/numbered"
	"harbourline.example/calltree/wire"
)

// unsaved packs the sieve only when it is to be loaded, which saves most of a test's time.
type unsaved struct {
	*inMemory
	latest *sieve
}

func (u *unsaved) store(out *sifted, s *sieve) map[string]int64 {
	u.latest = s
	u.show(out)
	return u.tables
}

func (u *unsaved) reload() *sieve {
	u.save(u.latest)
	return u.inMemory.reload()
}

func TestNoTransactionShowsHalfADeal(t *testing.T) {
	t.Parallel()
	const steps = 1000
	for seed := range uint64(100) {
		m := newModel(seed)
		c := newLife(t, m, &unsaved{inMemory: newInMemory(t)})
		begun := 0
		for range steps {
			name := names[m.IntN(len(names))]
			m.block(name, 2)
			if m.IntN(300) == 0 {
				m.unread[name][len(m.unread[name])-1].ListAgain = client.RulesChanged
			}
			c.step(names[m.IntN(len(names))], m.IntN(6))
			if c.sieve.Begun {
				begun++
			}
		}
		if begun < steps/10 || 2*len(c.shown) < len(m.parts) {
			t.Fatalf("seed %d: under load, %d transactions showed %d of %d deals", seed, begun, len(c.shown), len(m.parts))
		}
		c.settle()
	}
}

func TestALedgerThatIsDownHoldsBackOnlyWhatWaitsForIt(t *testing.T) {
	t.Parallel()
	s := &sieve{Lanes: map[string]*lane{"a": {Listed: true}, "down": {Listed: true}}}
	add := func(name string, count *wire.StreamCount, deals ...client.Deal) int {
		height := s.Lanes[name].Cursor.Height + 1
		at := client.Moment{Height: height, Cursor: client.Cursor{Height: height}}
		s.add(name, &client.ChangedBlock{At: at, Deals: deals, Streams: []*wire.StreamCount{count}})
		return len(s.sift().parts)
	}
	writes := func(reference, key string, local bool) client.Deal {
		return client.Deal{Root: "a", Reference: reference, Local: local, Records: []client.RecordChange{{Key: key}}}
	}
	first := &wire.StreamCount{Ledger: "down", Sent: 1, Commits: 1}
	if n := add("a", first, writes("x", "hot", false), writes("y", "cold", true)); n != 1 {
		t.Fatalf("%d deals came through", n)
	}
	const mostHeld = heldBytes / partBytes
	var dependents []client.Deal
	for n := range mostHeld {
		dependents = append(dependents, writes(strconv.Itoa(n), "hot", true))
	}
	if n := add("a", &wire.StreamCount{Ledger: "down", Sent: 2}, dependents...); n != 0 || s.wants("a") || !s.wants("down") {
		t.Fatalf("%d deals came through; it wants more of the root: %t", n, s.wants("a"))
	}
	if n := add("down", &wire.StreamCount{Ledger: "a", Received: 1}); n != mostHeld+1 || !s.wants("a") {
		t.Fatalf("%d deals came through", n)
	}
}

// outage is a sieve that holds one deal of a with a ledger that is down. That has written a/hot, and paid 1,000 into a/pool.
type outage struct {
	reading
	height, sent uint64
}

func newOutage(t *testing.T, others ...string) *outage {
	o := &outage{reading: newReading(t, append(others, "a", "down")...), sent: 1}
	o.Begun = true
	first := started(1, "first", "a", 0)
	first.Records = []client.RecordChange{{Key: "a/hot"}, {Key: numbered.Entry(numbered.Head("a/l"), 1)}}
	first.Postings = []client.BalanceChange{{Key: "a/pool", Amount: 1000, Balance: 1300}}
	o.next(1, first)
	o.stores("")
	return o
}

func (o *outage) next(commits uint64, deals ...client.Deal) {
	o.height++
	o.block("a", o.height, counts{{Ledger: "down", Sent: o.sent, Commits: commits}}, deals...)
}

func (o *outage) local(id string, records []client.RecordChange, postings ...client.BalanceChange) {
	deal := started(o.height, id, "a", 0)
	deal.Local, deal.Records, deal.Postings = true, records, postings
	o.next(0, deal)
}

func TestOnlyTheDebitsThatTheShownFundsDoNotCoverAreHeld(t *testing.T) {
	o := newOutage(t)
	o.local("payout", nil, client.BalanceChange{Key: "a/pool", Amount: -999, Balance: 301})
	o.local("fee", nil, client.BalanceChange{Key: "a/pool", Amount: -1, Balance: 300})
	out := o.sift()
	require.Len(t, out.parts, 1)
	require.EqualValues(t, 299, out.balances["a/pool"].Balance)

	o.local("drain", []client.RecordChange{{Key: "a/hot"}}, client.BalanceChange{Key: "a/full", Amount: -math.MaxInt64})
	o.local("refill", nil, client.BalanceChange{Key: "a/full", Amount: 1, Balance: 1})
	o.stores("")
}

func TestTheShownFundsGoToTheDebitThatWasDecidedFirst(t *testing.T) {
	o := newOutage(t, "b")
	fee := started(1, "fee", "b", 1)
	fee.Postings = []client.BalanceChange{{Key: "a/pool", Amount: -1, Balance: 999}}
	o.block("b", 1, counts{{Ledger: "a", Sent: 1, Commits: 1}})
	o.local("payout", nil, client.BalanceChange{Key: "a/pool", Amount: -300, Balance: 1000})
	o.block("a", 3, counts{{Ledger: "down", Sent: 1}, {Ledger: "b", Received: 1}}, fee)
	o.stores("fee@a")
}

func TestALaterEntryOfALogWaitsForOneThatIsHeld(t *testing.T) {
	o := newOutage(t)
	o.local("second", []client.RecordChange{{Key: numbered.Entry(numbered.Head("a/l"), 2)}})
	o.local("other", []client.RecordChange{{Key: numbered.Entry(numbered.Head("a/m"), 1)}})
	o.stores("other@a")
	o.local("dependent", []client.RecordChange{{Key: "a/hot"}, {Key: numbered.Entry(numbered.Head("a/m"), 2)}})
	o.local("third", []client.RecordChange{{Key: numbered.Entry(numbered.Head("a/m"), 3)}})
	o.stores("")
}

// Each deal pays 1,000 into its root's account, from which 999 go out at once, and takes a fee from the other ledger's.
func TestBusyAccountsOnDistantLedgersStarveNoDeal(t *testing.T) {
	t.Parallel()
	const delay, ticks = 10, 400
	for _, float := range []int64{0, 300} {
		r, balances := newReading(t, "a", "b"), map[string]int64{"a": float, "b": float}
		for tick := uint64(1); tick <= ticks; tick++ {
			for name, peer := range map[string]string{"a": "b", "b": "a"} {
				var deals []client.Deal
				post := func(deal client.Deal, amount int64) {
					balances[name] += amount
					deal.Postings = []client.BalanceChange{{Key: name + "/funds", Amount: amount, Balance: balances[name]}}
					deals = append(deals, deal)
				}
				payout, received := started(tick, "out"+name, name, 0), max(tick, delay)-delay
				payout.Local = true
				post(started(tick, "in"+name, name, 0), 1000)
				post(payout, -999)
				if received > 0 {
					post(started(received, "in"+peer, peer, received), -1)
				}
				r.block(name, tick, counts{{Ledger: peer, Sent: tick, Commits: tick, Received: received}}, deals...)
			}
			r.sift()
			require.LessOrEqual(t, tick-r.Lanes["a"].Held[0].Height, uint64(2*delay), "with a float of %d", float)
		}
	}
}

func TestWhatIsHeldIsSavedOnce(t *testing.T) {
	t.Parallel()
	o, tables := newOutage(t), newInMemory(t)
	balance := int64(1300)
	pay := func(n int) {
		balance--
		o.local(strconv.Itoa(n), []client.RecordChange{{Key: "a/hot", JSON: make([]byte, 1000)}},
			client.BalanceChange{Key: "a/pool", Amount: -1, Balance: balance})
	}
	for n := range 1000 {
		pay(n)
	}
	tables.store(o.sift(), o.sieve)
	o.sieve, tables.written = tables.reload(), 0
	const more = 50
	for n := range more {
		pay(1000 + n)
		tables.store(o.sift(), o.sieve)
	}
	require.Less(t, tables.written, more*8<<10)

	o.sieve = tables.reload()
	o.block("down", 1, counts{{Ledger: "a", Received: 1}})
	out := o.sift()
	tables.store(out, o.sieve)
	require.Len(t, out.parts, 1001+more)
	require.Equal(t, balance, tables.tables["a/pool"])
	require.Empty(t, tables.bundles)
}

func TestWhatIsHeldIsBoundedInBytes(t *testing.T) {
	t.Parallel()
	o, large := newOutage(t), make([]byte, 1<<20)
	for n := 0; o.wants("a"); n++ {
		require.LessOrEqual(t, n*len(large), heldBytes)
		o.local(strconv.Itoa(n), []client.RecordChange{{Key: "a/hot", JSON: large}})
	}
	require.True(t, o.wants("down"))
}

func TestTwoLedgersDoNotDrawEachOtherOnWhileAThirdIsDown(t *testing.T) {
	t.Parallel()
	o := newOutage(t, "b")
	o.room = 1 << 20
	sent := map[string]uint64{}
	for turn, read := 0, true; read; turn++ {
		require.Less(t, turn, 1000)
		read = false
		for _, pair := range [][2]string{{"a", "b"}, {"b", "a"}} {
			name, peer := pair[0], pair[1]
			if !o.wants(name) {
				continue
			}
			o.height, sent[name], read = o.height+1, sent[name]+1, true
			own, theirs := started(sent[name], name, name, 0), started(sent[peer], peer, peer, sent[peer])
			own.Records, theirs.Records = []client.RecordChange{{Key: name + "/hot"}}, []client.RecordChange{{Key: name + "/hot"}}
			streams := counts{{Ledger: peer, Sent: sent[name], Commits: sent[name], Received: sent[peer]}}
			o.block(name, o.height, streams, []client.Deal{own, theirs}[:1+min(sent[peer], 1)]...)
			o.sift()
		}
	}
}

func TestDealsInBlocksOfTheirOwnDoNotFillTheSieve(t *testing.T) {
	t.Parallel()
	o := newOutage(t)
	const deals = 50_000
	for n := range deals {
		o.sent++
		o.next(o.sent, started(o.height, fmt.Sprint(n), "a", 0))
	}
	o.stores("")
	require.True(t, o.wants("a"))
	o.block("down", 1, counts{{Ledger: "a", Received: o.sent}})
	require.Len(t, o.sift().parts, deals+1)
}

func (r reading) list(ledger string) {
	l := r.Lanes[ledger]
	l.beginListing().paged = true
}

func TestAListingThatWaitsForALedgerHoldsUpNoDeal(t *testing.T) {
	o := newOutage(t)
	o.list("a")
	o.local("unrelated", []client.RecordChange{{Key: "a/cold", JSON: []byte("1")}})
	out := o.sift()
	require.Contains(t, out.records, "a/cold")
	require.Empty(t, out.listed)
	o.block("down", 1, counts{{Ledger: "a", Received: 1}})
	require.Equal(t, []string{"a"}, o.sift().listed)
}

func TestNoRecordKeepsAListingFromEnding(t *testing.T) {
	r := newReading(t, "a")
	for height, unreadable := range []bool{false, true} {
		r.list("a")
		at := client.Moment{Time: time.Unix(0, 0), Cursor: client.Cursor{Height: uint64(height + 1)}}
		r.add("a", &client.ChangedBlock{At: at, ListAgain: client.NoVerdict, OnlyUnreadable: unreadable})
		require.Equal(t, []string{"a"}, r.sift().listed)
		require.Equal(t, unreadable, r.Lanes["a"].Listed)
	}
}

func TestANewMirrorThatCanListNoLedgerShowsWhatChanges(t *testing.T) {
	r, deal := newReading(t, "a"), started(1, "note", "a", 0)
	deal.Records = []client.RecordChange{{Key: "a/new", JSON: []byte("1")}}
	r.Lanes["a"].unlistable = client.ErrRejected
	r.block("a", 1, nil, deal)
	require.Contains(t, r.sift().records, "a/new")
}

func TestLostRowsGoOnlyTogetherWithTheNextListing(t *testing.T) {
	r := newReading(t, "a", "b")
	r.Begun = true
	local := func(height uint64, id, root string) client.Deal {
		deal := started(height, id, root, 0)
		deal.Local = true
		return deal
	}
	r.block("a", 5, nil, local(5, "lost", "a"))
	r.stores("lost@a")
	r.Lanes["a"].rewind(client.Cursor{Height: 4})
	r.block("a", 4, nil, local(6, "new", "a"))
	r.block("b", 1, nil, local(6, "apart", "b"))
	out := r.sift()
	require.Empty(t, out.lost)
	require.False(t, slices.ContainsFunc(out.parts, func(p *part) bool { return p.Ledger == "a" }) || len(out.parts) != 1)

	r.list("a")
	out = r.sift()
	require.Equal(t, map[string]uint64{"a": 4}, out.lost)
	require.Equal(t, []string{"a"}, out.listed)
	require.Len(t, out.parts, 1)
}
