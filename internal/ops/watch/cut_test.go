package watch

import (
	"strings"
	"testing"

	"harbourline.example/calltree/wire"
)

func TestLedgersThatDisagreeAboutEachOtherAreNamed(t *testing.T) {
	entered := []byte{1, 2, 3, 4, 5, 6, 7, 8}
	knowsB := []*wire.PeerState{{Ledger: "b"}}
	expelledB := []*wire.PeerState{{Ledger: "b", Expelled: true}}
	for _, c := range []struct {
		ofA, ofB         []*wire.PeerState
		problem, warning string
	}{
		{knowsB, []*wire.PeerState{{Ledger: "a", Cuts: 1, Cut: entered}}, "", ""},
		{knowsB, []*wire.PeerState{{Ledger: "a", Cuts: 1, Cut: []byte("another")}}, "a rival", ""},
		{nil, []*wire.PeerState{{Ledger: "a", Cuts: 1, Cut: entered, Levelling: true}}, "has not registered it", "cannot deal"},
		{knowsB, []*wire.PeerState{{Ledger: "a", Cuts: 1, Cut: entered, Levelling: true}}, "yet level", ""},
		{knowsB, []*wire.PeerState{{Ledger: "a"}}, "has not accepted cut", ""},
		{expelledB, []*wire.PeerState{{Ledger: "a", Cuts: 1, Cut: entered, Levelling: true}}, "", "while it is expelled there"},
		{[]*wire.PeerState{{Ledger: "c", Expelled: true}}, []*wire.PeerState{{Ledger: "c"}}, "", "c, which is expelled on a"},
		{nil, []*wire.PeerState{{Ledger: "c", Received: 1, Unvouched: true}}, "", "takes no calls from c until"},
		{nil, []*wire.PeerState{{Ledger: "c", Unvouched: true}}, "", ""},
	} {
		report := []Health{
			{Ledger: "a", Cut: &Cut{Name: "0102030405060708", Number: 1, Accepted: true}, Inspection: &wire.Inspection{Peers: c.ofA}},
			{Ledger: "b", Inspection: &wire.Inspection{Peers: c.ofB}},
		}
		Compare(report)
		says := func(lines []string, want string) bool {
			return (len(lines) == 0) == (want == "") && strings.Contains(strings.Join(lines, "\n"), want)
		}
		if b := report[1]; !says(b.Problems, c.problem) || !says(b.Warnings, c.warning) {
			t.Errorf("want %q and %q, and got %q and %q", c.problem, c.warning, b.Problems, b.Warnings)
		}
	}
}

func TestAHolderInFormatFiveIsToldToSwitchOnceItsRootIsOpen(t *testing.T) {
	old := stuckAfter.Milliseconds() + 1
	for _, c := range []struct {
		format         uint32
		oldestMs       int64
		closed, advise bool
	}{{0, old, false, true}, {5, old, false, true}, {5, 1, false, false}, {5, old, true, false}, {6, old, false, false}} {
		report := []Health{
			{Ledger: "a", Cut: &Cut{Name: "01", Number: 1, Loss: true, Accepted: true, Closed: c.closed}},
			{Ledger: "b", Inspection: &wire.Inspection{
				Format: c.format, Peers: []*wire.PeerState{{Ledger: "a", Cuts: 1, Cut: []byte{1}}},
				Roots: []*wire.RootHolds{{Root: "a", OldestMs: c.oldestMs}},
			}},
		}
		if Compare(report); strings.Contains(strings.Join(report[1].Problems, "\n"), "switch b with `propose format`") != c.advise {
			t.Errorf("with %+v, it says %q", c, report[1].Problems)
		}
	}
}

func TestAWholeCutIsGivenAsItsSignersWord(t *testing.T) {
	if text := new(Cut).String(); !strings.Contains(text, "no proof") {
		t.Error(text)
	}
}
