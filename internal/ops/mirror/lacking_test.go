package mirror

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/wire"
)

// pair is a sieve of a root, title, and a holder, cash.
type pair struct{ *sieve }

func newPair() pair {
	return pair{&sieve{Lanes: map[string]*lane{"title": {Listed: true}, "cash": {Listed: true}}}}
}

func (s pair) block(name string, count *wire.StreamCount, deals ...client.Deal) *sifted {
	count.Ledger = map[string]string{"title": "cash", "cash": "title"}[name]
	height := s.Lanes[name].Cursor.Height + 1
	at := client.Moment{Height: height, Cursor: client.Cursor{Height: height}}
	s.add(name, &client.ChangedBlock{At: at, Deals: deals, Streams: []*wire.StreamCount{count}})
	return s.sift()
}

func (s pair) greeted() pair {
	s.block("title", &wire.StreamCount{Sent: 1})
	s.block("cash", &wire.StreamCount{Received: 1})
	return s
}

func said(out *sifted) string {
	var words []string
	for _, p := range out.parts {
		words = append(words, p.Ledger)
	}
	for _, lacks := range out.lacks {
		for _, l := range lacks {
			words = append(words, "without "+l.Ledger)
		}
	}
	slices.Sort(words)
	return strings.Join(words, " ")
}

var (
	saleAtRoot   = client.Deal{Root: "title", Reference: fmt.Sprintf("ab%030d", 1)}
	saleAtHolder = client.Deal{Root: "title", Reference: saleAtRoot.Reference, Batch: 2}
)

func TestADealThatIsNotProvedWholeIsNamed(t *testing.T) {
	type counts = wire.StreamCount
	restart, signed, settled := stream.Start(0, 1), saleAtRoot, saleAtHolder
	signed.Signers, signed.Ledgers, settled.Batch = []string{"alice"}, []string{"cash"}, settledBatch
	sends := func(s pair, deal client.Deal) pair {
		s.block("title", &counts{Sent: 2, Commits: 2}, deal)
		return s
	}
	for name, c := range map[string]struct {
		got  *sifted
		want string
	}{
		"it arrives": {
			sends(newPair().greeted(), saleAtRoot).block("cash", &counts{Received: 2}, saleAtHolder), "cash title",
		},
		"its part is not for this member": {sends(newPair().greeted(), saleAtRoot).block("cash", &counts{Received: 2}), "title"},
		"the holder opens without the root": {
			sends(newPair().greeted(), signed).block("cash", &counts{Received: restart, Levelling: true, Expelled: true}),
			"title without cash",
		},
		"the root expels the holder": {
			sends(newPair().greeted(), saleAtRoot).block("title", &counts{Sent: 2, Expelled: true}), "title without cash",
		},
		"the holder expels the root": {
			newPair().greeted().block("cash", &counts{Received: 2, Expelled: true}, saleAtHolder), "cash without title",
		},
		"it is settled": {newPair().greeted().block("cash", &counts{Received: 1, Expelled: true}, settled), "cash without title"},
		"a payee is told of no split": {
			sends(newPair().greeted(), saleAtRoot).block("cash", &counts{Received: restart + 3}), "title without cash",
		},
		"a signer would be told": {sends(newPair().greeted(), signed).block("cash", &counts{Received: restart + 3}), "title"},
	} {
		if got := said(c.got); got != c.want {
			t.Errorf("if %s, the mirror shows %q, and should show %q", name, got, c.want)
		}
	}
}

// Its part there shows the signers, but word of a split goes only to the root and to the ledger that has lost its part.
func TestAnAuditorOfOneParticipantIsNotTakenToBeTold(t *testing.T) {
	for received, want := range map[uint64]string{2: "a", stream.Start(0, 1) + 3: "a without b"} {
		r, seen := newReading(t, "a", "b", "c"), started(2, "sale", "c", 2)
		seen.Signers = []string{"alice"}
		r.block("c", 1, counts{{Ledger: "a", Sent: 1}, {Ledger: "b", Sent: 1}})
		r.block("a", 1, counts{{Ledger: "c", Received: 1}})
		r.block("b", 1, counts{{Ledger: "c", Received: 1}})
		r.sift()
		r.block("c", 2, counts{{Ledger: "a", Sent: 2, Commits: 2}, {Ledger: "b", Sent: 2, Commits: 2}})
		r.block("a", 2, counts{{Ledger: "c", Received: 2}}, seen)
		r.block("b", 2, counts{{Ledger: "c", Received: received}})
		if out := r.sift(); said(out) != want || len(out.unseen) != 2 {
			t.Errorf("the mirror shows %q, and should show %q. It would notice a cut of %v", said(out), want, out.unseen)
		}
	}
}

func TestAStreamsFirstBatchIsNoSettlement(t *testing.T) {
	s, first := newPair(), saleAtHolder
	first.Batch = 1
	s.block("title", &wire.StreamCount{Sent: 1, Commits: 1})
	if got := said(s.block("cash", &wire.StreamCount{Received: 1}, first)); got != "cash" {
		t.Errorf("the mirror shows %q", got)
	}
}

func TestALostBatchWithNoCommitNamesNoDeal(t *testing.T) {
	r := newReading(t, "a", "b", "c")
	r.block("a", 1, counts{{Ledger: "b", Sent: 1, Commits: 1}, {Ledger: "c", Sent: 1}}, started(1, "sale", "a", 0))
	r.block("b", 1, counts{{Ledger: "a", Received: 1}})
	r.block("c", 1, counts{{Ledger: "a", Received: stream.Start(0, 1)}})
	if got := said(r.sift()); got != "a" {
		t.Errorf("the mirror shows %q", got)
	}
}

func TestADealWithALedgerThatIsNotYetKnownIsNamed(t *testing.T) {
	for _, partial := range []bool{false, true} {
		r := newReading(t, "a")
		r.partial = partial
		r.block("a", 1, counts{{Ledger: "new", Sent: 2, Commits: 2, Received: 2}},
			started(1, "to", "a", 0), started(1, "from", "new", 2))
		if got := said(r.sift()); got != map[bool]string{false: "a a without new without new", true: "a a"}[partial] {
			t.Errorf("the mirror shows %q. It leaves ledgers out: %t", got, partial)
		}
	}
}
