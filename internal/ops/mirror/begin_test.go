package mirror

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

// reading gives a sieve blocks by hand, a minute apart.
type reading struct {
	*testing.T
	*sieve
}

func newReading(t *testing.T, ledgers ...string) reading {
	r := reading{t, &sieve{Lanes: map[string]*lane{}}}
	for _, name := range ledgers {
		r.Lanes[name] = newLane()
	}
	return r
}

type counts = []*wire.StreamCount

func (r reading) block(ledger string, height uint64, streams counts, deals ...client.Deal) {
	at := client.Moment{Height: height, Time: time.Unix(60*int64(height), 0), Cursor: client.Cursor{Height: height}}
	r.add(ledger, &client.ChangedBlock{At: at, Deals: deals, Streams: streams})
}

// started returns a deal that began at the time of a height.
func started(height uint64, id, root string, batch uint64, ledgers ...string) client.Deal {
	return client.Deal{Root: root, ID: id, Reference: fmt.Sprintf("%012x%020x", 60_000*height, id), Batch: batch, Ledgers: ledgers}
}

func (r reading) stores(want string) {
	r.Helper()
	var got []string
	out := r.sift()
	for _, p := range out.parts {
		if unread := out.leftOut[p.Reference]; unread != nil {
			got = append(got, fmt.Sprint(p.ID, "-without", unread))
		} else {
			got = append(got, p.ID+"@"+p.Ledger)
		}
	}
	slices.Sort(got)
	if strings.Join(got, " ") != want {
		r.Errorf("it stores %q, and should store %q", got, want)
	}
}

func TestADealFromBeforeOneOfItsLedgersBeginsIsLeftOut(t *testing.T) {
	r := newReading(t, "a", "b", "c")
	r.block("a", 10, counts{{Ledger: "b", Sent: 2, Received: 2}, {Ledger: "c", Sent: 2}})
	r.block("c", 10, counts{{Ledger: "a", Received: 2}})
	r.block("a", 11, counts{{Ledger: "b", Sent: 3, Commits: 3, Received: 3}, {Ledger: "c", Sent: 3, Commits: 3}},
		started(11, "to-b", "a", 0), started(11, "from-b", "b", 3), started(11, "signed", "a", 0, "c"))
	r.block("a", 12, counts{{Ledger: "b", Sent: 3, Received: 3}, {Ledger: "c", Sent: 4, Commits: 4}}, started(12, "to-c", "a", 0))
	r.block("c", 12, counts{{Ledger: "a", Received: 4}}, started(11, "signed", "a", 3), started(12, "to-c", "a", 4))
	r.stores("signed@a signed@c to-c@a to-c@c")
	r.block("b", 20, counts{{Ledger: "a", Sent: 3, Received: 3}})
	r.stores("from-b-without[b] to-b-without[b]")

	r.block("a", 21, counts{{Ledger: "b", Sent: 4, Commits: 4, Received: 3}, {Ledger: "c", Sent: 4}}, started(21, "later", "a", 0))
	r.block("b", 21, counts{{Ledger: "a", Sent: 3, Received: 4}})
	r.stores("later@a")
}

func TestABeginningAtACutHasTheCountsOfTheNextBlock(t *testing.T) {
	r := newReading(t, "a", "b")
	r.block("b", 1, counts{{Ledger: "a", Received: 5}}, started(1, "old", "a", 5))
	r.block("a", 10, nil)
	r.block("a", 11, counts{{Ledger: "b", Sent: 5}})
	r.stores("old-without[a]")
}

func TestPruningLosesNoPartThatIsHeld(t *testing.T) {
	r := newReading(t, "a", "b", "c")
	writes := func(deal client.Deal) client.Deal {
		deal.Records = []client.RecordChange{{Key: "a/hot"}}
		return deal
	}
	r.block("a", 1, counts{{Ledger: "c", Sent: 1, Commits: 1}}, writes(started(1, "first", "a", 0)))
	r.block("a", 2, counts{{Ledger: "b", Sent: 1, Commits: 1}, {Ledger: "c", Sent: 1}}, writes(started(2, "second", "a", 0)))
	r.block("b", 1, counts{{Ledger: "a", Received: 1}}, started(2, "second", "a", 1))
	r.stores("")
	r.Lanes["b"].skip()
	r.block("c", 1, counts{{Ledger: "a", Received: 1}})
	r.stores("first@a second@a second@b")
}

func TestAPartThatIsAppliedAgainIsNeverLeftOut(t *testing.T) {
	r := newReading(t, "a", "b")
	r.block("a", 10, counts{{Ledger: "b", Sent: 9}})
	r.block("b", 10, counts{{Ledger: "a", Received: 8, Levelling: true}})
	r.block("b", 11, counts{{Ledger: "a", Received: 9}}, started(10, "again", "a", 9))
	if got := said(r.sift()); got != "b without a" {
		t.Errorf("the mirror shows %q", got)
	}
}
