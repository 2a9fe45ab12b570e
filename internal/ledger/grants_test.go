package ledger_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func bobsRole(auditor bool) *wire.Proposal {
	proposal := bobsKey("bob")
	proposal.GetMember().Auditor = auditor
	return proposal
}

func builtInVersion(version uint32, height uint64) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Activation{Activation: activation(version, height, "")}}
}

func (w cutWorld) enactAtA(proposals ...*wire.Proposal) {
	w.t.Helper()
	for _, proposal := range proposals {
		w.wantAnswer("a", proposal, "")
	}
	w.run()
}

func TestNoCutGivesBackAGrantWhoseRevocationAPeerHasHeardOf(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{Trees: 500, LocksPerRoot: 100, IdRetentionMs: 60_000})
	a, observer, other := w.ledger("a"), testbed.Validator("observer"), testbed.Validator("other")
	newcomer := testbed.Validator("newcomer")
	w.enactAtA(observation(observer), observation(other), bobsRole(true), rotation(0, newcomer))
	kept := a.Checkpoint()
	tighter := &wire.Limits{Trees: 50, LocksPerRoot: 200, IdRetentionMs: 90_000}
	w.enactAtA(observation(&wire.Validator{Name: observer.Name}), observation(&wire.Validator{Name: newcomer.Name}),
		bobsRole(false), &wire.Proposal{Change: &wire.Proposal_Limits{Limits: tighter}})
	var file *wire.Succession
	for n := range 2 {
		file = must(a.Cut(kept, ledger.CutTerms{Handovers: file.GetHandovers()}))
		w.accept(file, "b", "c", "d")
		view, set := a.View(), a.Inspect().Limits
		if view.IsObserver(observer.NodeKey) || !view.IsObserver(other.NodeKey) || view.Members["bob"].Auditor || view.Rotation != nil {
			t.Errorf("after cut %d, a has %v, %v and %v", n+1, view.Observers, view.Members["bob"], view.Rotation)
		}
		if set.Trees != 50 || set.LocksPerRoot != 100 || set.IdRetentionMs != 90_000 || len(view.Cut.Revoked) != 5 {
			t.Errorf("after cut %d, the limits are %v, and a names %q", n+1, set, view.Cut.Revoked)
		}
	}
}

func TestACutTakesNoGrantThatWasGivenAgain(t *testing.T) {
	w := newCutWorld(t, nil)
	w.enactAtA(bobsRole(true))
	kept := w.ledger("a").Checkpoint()
	w.enactAtA(bobsRole(false))
	w.enactAtA(bobsRole(true))
	if w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d"); !w.ledger("a").View().Members["bob"].Auditor {
		t.Error("bob is no auditor")
	}
}

func TestAVersionThatALostBlockReplacedRefusesCallsUntilItHasASuccessor(t *testing.T) {
	w := newCutWorld(t, nil)
	kept := w.ledger("a").Checkpoint()
	w.enactAtA(builtInVersion(2, 0))
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	for root, steps := range map[string]string{"a": "put k 1", "b": "call c [ call a [ put k 1 ] ]"} {
		w.submit(w.call(root, root, steps))
		w.run()
		if o := w.outcomes[root]; o.Status != wire.Status_STATUS_REFUSED || o.Fault.Cause != string(reason.ContractStopped) {
			t.Error(describe(o))
		}
	}
	read := &wire.Query{Ledger: "a", Signer: "alice", ExpiresMs: w.nowMs + 1000, Keys: []string{"s/k"}}
	if value := w.answerTo(testbed.SignQuery(read)).Values[0]; value.Fault.GetCause() != string(reason.ContractStopped) {
		t.Error("the replaced version's rule has answered a read:", value)
	}
	w.enactAtA(builtInVersion(2, 0))
	w.submit(w.call("after", "a", "put k 1"))
	w.wantEnding("after", "committed")
}

func TestARootHearsThatAVersionIsStoppedWhicheverLedgersAreInFormatFive(t *testing.T) {
	for _, switched := range [][]string{{"a", "d"}, {"a", "d", "b"}, {"a", "d", "c"}} {
		w := newCutWorldOfFormatFive(t, nil)
		for _, name := range switched {
			w.switchToFormatSix(name)
		}
		kept := w.ledger("a").Checkpoint()
		w.enactAtA(builtInVersion(2, 0))
		w.accept(must(w.ledger("a").CutInFormat6(kept, ledger.CutTerms{}, false)), "b", "c", "d")
		w.submit(w.call("sale", "b", "call c [ put k 1 call a [ put k 1 ] ]"))
		w.run()
		if o := w.outcomes["sale"]; o.Fault.GetCause() != string(reason.ContractStopped) || o.Fault.Method != "a/s.run" {
			t.Errorf("with %v in format 6: %s", switched, describe(o))
		}
		if holds := w.holds(); len(holds) > 0 {
			t.Errorf("with %v in format 6, still held: %v", switched, holds)
		}
	}
}

func TestACutNeitherPutsOffNorRevivesAScheduledVersion(t *testing.T) {
	for _, want := range []uint32{1, 2} {
		w := newCutWorld(t, nil)
		a := w.ledger("a")
		due := a.View().Height + 50
		w.enactAtA(builtInVersion(2, due))
		kept := a.Checkpoint()
		if want == 1 {
			w.enactAtA(builtInVersion(1, 0))
		}
		for a.View().Height < due+5 {
			w.run()
		}
		w.accept(must(a.Cut(kept, ledger.CutTerms{})), "b", "c", "d")
		for range 6 {
			if got := a.Inspect(); got.Contracts[0].Version != want || len(got.Cut.Stopped) > 0 {
				t.Fatalf("block %d should run version %d, and has %v with %v stopped", got.Height, want, got.Contracts, got.Cut.Stopped)
			}
			w.run()
		}
	}
}

func TestAFaultyPeerRevokesNoGrant(t *testing.T) {
	w := newCutWorld(t, nil)
	a, saved := w.ledger("a"), new(ledgerpb.Saved)
	w.enactAtA(bobsRole(true), bobsRole(false))
	must(0, proto.Unmarshal(a.Save(), saved))
	w.enactAtA(bobsRole(true))
	outdated := saved.Charter.Deposit
	outdated.Version += 100
	w.cutBesideLiar(a.Checkpoint(), &ledgerpb.Levelling{Standing: &ledgerpb.Standing{Deposit: outdated}})
	if len(outdated.Revoked) == 0 || !a.View().Members["bob"].Auditor {
		t.Errorf("%v has had %q revoked", outdated, a.View().Cut.Revoked)
	}
}

func TestACutActivatesNoVersionThatWasStillWaiting(t *testing.T) {
	const near, far = 200, 1_000_000
	type proposals = []*wire.Proposal
	for name, c := range map[string]struct{ kept, lost, closed proposals }{
		"proposed again": {lost: proposals{builtInVersion(2, 0)}, closed: proposals{builtInVersion(2, far)}},
		"after another":  {kept: proposals{builtInVersion(3, far)}, lost: proposals{builtInVersion(2, 0), builtInVersion(3, far)}},
		"put off":        {kept: proposals{builtInVersion(2, near)}, lost: proposals{builtInVersion(2, far)}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCutWorld(t, nil)
			a := w.ledger("a")
			w.enactAtA(c.kept...)
			kept := a.Checkpoint()
			w.enactAtA(c.lost...)
			file := must(a.Cut(kept, ledger.CutTerms{}))
			for _, proposal := range c.closed {
				w.wantAnswer("a", proposal, "")
			}
			for w.accept(file, "b", "c", "d"); a.View().Height <= near; {
				w.block(a, &wire.Payload{})
			}
			if running := a.Inspect().Contracts[0]; running.Version != 1 {
				t.Errorf("%v runs", running)
			}
		})
	}
}

func TestNoProposalFromBeforeADepositUndoesItsLimits(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{Trees: 500})
	a := w.ledger("a")
	trees := func(n uint32) *wire.Proposal {
		return &wire.Proposal{Change: &wire.Proposal_Limits{Limits: &wire.Limits{Trees: n}}}
	}
	kept := a.Checkpoint()
	w.enactAtA(trees(50))
	file := must(a.Cut(kept, ledger.CutTerms{}))
	stale := w.open(a, trees(500))
	w.accept(file, "b", "c", "d")
	if cause := w.verdict(a, stale); cause != reason.ChangedSince || a.Inspect().Limits.Trees != 50 {
		t.Errorf("it is answered %q, and a has %v", cause, a.Inspect().Limits)
	}
	if cause := w.verdict(a, w.open(a, trees(500))); cause != "" || a.Inspect().Limits.Trees != 500 {
		t.Errorf("a new one is answered %q, and a has %v", cause, a.Inspect().Limits)
	}
}

func TestNoProposalFromBeforeADepositRestoresAMember(t *testing.T) {
	for _, lost := range []*wire.Proposal{removing("bob"), bobsRole(false)} {
		w := newCutWorld(t, nil)
		a := w.ledger("a")
		w.enactAtA(bobsRole(true))
		kept := a.Checkpoint()
		w.enactAtA(lost)
		file := must(a.Cut(kept, ledger.CutTerms{}))
		stale := w.open(a, bobsRole(true))
		w.accept(file, "b", "c", "d")
		fresh := w.open(a, bobsRole(true))
		if cause := w.verdict(a, stale); cause != reason.ChangedSince || a.View().Members["bob"].GetAuditor() {
			t.Errorf("it is answered %q, and a has %v", cause, a.View().Members["bob"])
		}
		if cause := w.verdict(a, fresh); cause != "" {
			t.Errorf("one from just after the deposit is answered %q", cause)
		}
	}
}
