package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestLedgersSwitchApartWithTreesInFlight(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	w.upgrade(limits.SharedFormat)
	a, b := w.ledger("a"), w.ledger("b")
	wantWaiting := func(want ...string) {
		t.Helper()
		if w.settle(); !slices.Equal(a.PeersWithout(rule.EnactedFormats), want) {
			t.Errorf("a takes %v for format 4, want %v", a.PeersWithout(rule.EnactedFormats), want)
		}
	}
	w.submit(w.call("out", "a", "put k 1 call b [ put k 1 call a [ put l 1 ] ]"))
	w.submit(w.call("in", "b", "put m 1 call a [ put m 1 ]"))
	must(0, a.Upgrade(w.nowMs))
	wantWaiting("b", "c", "d")
	w.wantCommitted("out", "in")
	if w.block(a, &wire.Payload{}).Header.Format() != limits.Format || w.block(b, &wire.Payload{}).Header.Format() != 0 {
		t.Error("the headers do not tell the formats")
	}
	must(0, b.Upgrade(w.nowMs))
	wantWaiting("c", "d")
	if known := b.View().Peers; known["a"].Format != limits.Format || known["c"].Format != limits.SharedFormat {
		t.Errorf("b takes a for format %d, and c for format %d", known["a"].Format, known["c"].Format)
	}
	w.expel("a", "d")
	must(0, w.ledger("c").Upgrade(w.nowMs))
	wantWaiting()
}

func TestOnlyAProposalTakesALedgerOutOfFormatFour(t *testing.T) {
	w := newWorld(t, "", nil)
	w.upgrade(limits.SharedFormat)
	a := w.ledger("a")
	w.block(a, &wire.Payload{})
	must(a.Replay(&wire.Payload{Version: limits.Format, Readings: a.Readings(w.nowMs + 1)}))
	early := &wire.Proposal{Change: &wire.Proposal_Upgrade{Upgrade: &wire.Upgrade{}}}
	if must(a.Execute(&wire.Payload{Decrees: [][]byte{a.Decree(early)}})).Skipped {
		t.Error("a block with no readings, which 397c831 runs as an empty one, is skipped")
	}
	for _, format := range []uint32{0, limits.SharedFormat, limits.Format + 1, limits.Format} {
		if view := a.View(); view.Format != limits.SharedFormat || view.Enacted != 0 {
			t.Fatalf("before the proposal of format %d, the ledger is in format %d and has enacted %d", format, view.Format, view.Enacted)
		}
		proposal := &wire.Proposal{Change: &wire.Proposal_Upgrade{Upgrade: &wire.Upgrade{Format: format}}}
		result := w.block(a, &wire.Payload{Decrees: [][]byte{a.Decree(proposal)}})
		if switched := format == limits.Format; result.Checkpoint != switched || (result.View.Format == limits.Format) != switched {
			t.Errorf("a proposal of format %d gave format %d, and a checkpoint: %v", format, result.View.Format, result.Checkpoint)
		}
	}
	if !must(a.Replay(&wire.Payload{Version: limits.SharedFormat, Readings: a.Readings(w.nowMs + 2)})).Skipped {
		t.Error("a payload of format 4 has run after the switch")
	}
}

func TestASwitchThatWouldStrandAValidatorIsRefusedWithItsName(t *testing.T) {
	w := newWorld(t, "", nil)
	w.upgrade(limits.SharedFormat)
	a, newcomer := w.ledger("a"), testbed.Validator("new")
	w.decree(a, &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Newcomer: newcomer}}})
	for _, c := range []struct{ old, down, without, want string }{
		{"", "", "", ""},
		{"a-3", "", "", "a-3, whose binary knows only format 4"},
		{"", "a-1", "a-2", "a-1, which is not running"},
		{"", "new", "", "new, which is not running"},
		{"a-3", "a-1 new", "a-1 a-3 new", ""},
		{"a-3", "a-1 a-2", "a-1 a-2 a-3", "leave out 3 seats"},
	} {
		proposal := testbed.UpgradeProposal()
		proposal.Number, proposal.GetUpgrade().Without = 1, strings.Fields(c.without)
		err := a.View().CheckUpgrade(proposal, func(key []byte) uint32 {
			holds := func(name string) bool { return slices.Equal(testbed.KeyOf(name), key) }
			switch {
			case slices.ContainsFunc(strings.Fields(c.old), holds):
				return limits.SharedFormat
			case slices.ContainsFunc(strings.Fields(c.down), holds):
				return 0
			}
			return limits.Format
		})
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}

func TestASwitchWaitsForAnObserverUnlessItIsLeftOut(t *testing.T) {
	w := newWorld(t, "", nil)
	w.upgrade(7)
	a, observer := w.ledger("a"), testbed.Validator("standby")
	w.decree(a, observation(observer))
	speaks := func(key []byte) uint32 {
		if slices.Equal(key, observer.NodeKey) {
			return 7
		}
		return limits.Format
	}
	proposal := testbed.UpgradeProposal()
	proposal.Number = a.View().Enacted
	if err := a.View().CheckUpgrade(proposal, speaks); err == nil || !strings.Contains(err.Error(), "standby, whose binary") {
		t.Error("with an old observer, it gives", err)
	}
	proposal.GetUpgrade().Without = []string{"standby"}
	if err := a.View().CheckUpgrade(proposal, speaks); err != nil {
		t.Error(err)
	}
}
