package mirror

import (
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

func TestANoticeIsNotShownBeforeItsDeal(t *testing.T) {
	s := &sieve{Lanes: map[string]*lane{"title": {Listed: true}, "cash": {Listed: true}, "tax": {Listed: true}}}
	want := func(shown int, name string, counts []*wire.StreamCount, deals ...client.Deal) {
		t.Helper()
		height := s.Lanes[name].Cursor.Height + 1
		at := client.Moment{Height: height, Cursor: client.Cursor{Height: height}}
		s.add(name, &client.ChangedBlock{At: at, Deals: deals, Streams: counts})
		if got := len(s.sift().parts); got != shown {
			t.Fatalf("a block of %s lets %d parts through, and should let %d", name, got, shown)
		}
	}
	sale := client.Deal{Root: "title", Reference: "sale", Submitter: "bob", ID: "INV-1"}
	booked := client.Deal{Root: "title", Reference: "0000000000001", Submitter: "bob", ID: "INV-1", Local: true}
	received := []*wire.StreamCount{{Ledger: "title", Received: 1}}
	want(0, "cash", received, booked)
	want(0, "title", []*wire.StreamCount{{Ledger: "cash", Sent: 1, Commits: 1}, {Ledger: "tax", Sent: 1, Commits: 1}}, sale)
	want(2, "tax", received)

	booked.ID = "of a deal that is not seen"
	want(1, "cash", received, booked)
}

func TestADealWaitsForACommitThatComesByLevelling(t *testing.T) {
	s := &sieve{Lanes: map[string]*lane{"title": {Listed: true}, "cash": {Listed: true}}}
	add := func(name string, count *wire.StreamCount, deals ...client.Deal) (shown int) {
		height := s.Lanes[name].Cursor.Height + 1
		at := client.Moment{Height: height, Cursor: client.Cursor{Height: height}}
		s.add(name, &client.ChangedBlock{At: at, Deals: deals, Streams: []*wire.StreamCount{count}})
		return len(s.sift().parts)
	}
	sale := client.Deal{Root: "title", Reference: "sale"}
	early := add("title", &wire.StreamCount{Ledger: "cash", Sent: 1, Commits: 1}, sale) +
		add("title", &wire.StreamCount{Ledger: "cash", Sent: 3}) +
		add("cash", &wire.StreamCount{Ledger: "title", Received: 2, Levelling: true})
	sale.Batch = 3
	if late := add("cash", &wire.StreamCount{Ledger: "title", Received: 3}, sale); early != 0 || late != 2 {
		t.Errorf("%d parts are shown during levelling, and %d after it", early, late)
	}
}
