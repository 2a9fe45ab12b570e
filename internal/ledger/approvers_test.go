package ledger_test

import (
	"crypto"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// approversOf gives each of some validators the approver whose key is that of its name with a suffix.
func approversOf(suffix string, validators ...*wire.Validator) *wire.Proposal {
	change := new(wire.Approvers)
	for _, v := range validators {
		change.Seats = append(change.Seats, &wire.Approver{Validator: v.Name, Key: testbed.KeyOf(v.Name + suffix)})
	}
	return &wire.Proposal{Change: &wire.Proposal_Approvers{Approvers: change}}
}

// newWorldWithApprovers has an approver for each seat of ledger a.
func newWorldWithApprovers(t *testing.T) (cutWorld, *testbed.Ledger) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	w.run()
	w.decree(a, approversOf("/first", a.View().Validators.Validators...))
	w.run()
	require.Empty(t, a.View().Validators.WithoutApprover(), w.log)
	return w, a
}

// refusals returns the cause of each answer to some decrees of one block, which is empty for one that is enacted.
func (w *world) refusals(l *testbed.Ledger, decrees ...[]byte) (causes []reason.Cause) {
	for _, leaf := range w.block(l, &wire.Payload{Decrees: decrees}).Leaves {
		if answer := leaf.GetAnswer(); answer != nil {
			causes = append(causes, reason.Cause(answer.Fault.GetCause()))
		}
	}
	return causes
}

func approvedBy(l *testbed.Ledger, proposal *wire.Proposal, keys ...[]byte) []byte {
	l.Decree(proposal)
	var signers []crypto.Signer
	for _, key := range keys {
		signers = append(signers, testbed.Key(key))
	}
	return must(request.SignDecree(proposal, signers...))
}

func keysOfSeats(l *testbed.Ledger) (nodes, approvers [][]byte) {
	for _, v := range l.View().Validators.Validators {
		nodes, approvers = append(nodes, v.NodeKey), append(approvers, v.ApproverKey)
	}
	return nodes, approvers
}

func withoutBob() *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: "bob"}}}
}

func TestANodeKeyHasNoSayOnceItsSeatHasAnApprover(t *testing.T) {
	w, a := newWorldWithApprovers(t)
	nodes, approvers := keysOfSeats(a)
	require.Empty(t, w.refusals(a,
		approvedBy(a, withoutBob(), nodes...),
		approvedBy(a, withoutBob(), slices.Concat(nodes, approvers[:4])...),
		approvedBy(a, approversOf("/thief", a.View().Validators.Validators...), slices.Concat(nodes, approvers[:2])...)))
	require.Contains(t, a.View().Members, "bob")

	// The others replace a lost key, which then counts no more.
	require.Equal(t, []reason.Cause{""}, w.refusals(a, approvedBy(a, approversOf("/second", a.View().Validators.Validators[0]),
		approvers[2:]...)))
	w.run()
	require.Empty(t, w.refusals(a, approvedBy(a, withoutBob(), approvers[:5]...)))
	w.decree(a, withoutBob())
	require.NotContains(t, a.View().Members, "bob")

	w.submit(w.call("sale", "a", "put k 1 call b [ put k 1 ]"))
	w.run()
	require.Equal(t, 0, w.ledger("b").View().Peers["a"].Validators.ApprovingSeat(testbed.KeyOf("a-0/second")))
}

func TestAReplacedApproverHasNoSayInTheRestOfItsBlock(t *testing.T) {
	w, a := newWorldWithApprovers(t)
	removal := withoutBob()
	removal.ExpiresMs, removal.Epoch = w.nowMs+60_000, a.View().Validators.Epoch
	late := a.Decree(removal)
	require.Equal(t, []reason.Cause{"", reason.ApproversChanged},
		w.refusals(a, a.Decree(approversOf("/second", a.View().Validators.Validators[0])), late))
	w.run()
	require.Empty(t, w.refusals(a, late))
	require.Contains(t, a.View().Members, "bob")
}

func TestApproversAreSoundAndAreNeverGivenUp(t *testing.T) {
	w, a := newWorldWithApprovers(t)
	set, newcomer := a.View().Validators, testbed.Validator("new")
	enrol := func(name string, key []byte) *wire.Proposal {
		change := &wire.Approvers{Seats: []*wire.Approver{{Validator: name, Key: key}}}
		return &wire.Proposal{Change: &wire.Proposal_Approvers{Approvers: change}}
	}
	rotate := func(r *wire.Rotation) *wire.Proposal {
		return &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: r}}
	}
	first, second := set.Validators[0], set.Validators[1]
	for _, step := range []struct {
		change *wire.Proposal
		want   reason.Cause
	}{
		{enrol(first.Name, nil), reason.BadApprover},
		{enrol(first.Name, []byte{1}), reason.BadApprover},
		{enrol(first.Name, first.NodeKey), reason.BadApprover},
		{enrol(first.Name, second.ApproverKey), reason.BadApprover},
		{enrol(first.Name, first.ApproverKey), reason.NoChange},
		{approversOf("/second", newcomer), reason.NotSeated},
		{approversOf("/second", first, first), reason.NotSeated},
		{rotate(&wire.Rotation{Newcomer: newcomer}), reason.NeedsApprover},
		{rotate(&wire.Rotation{Newcomer: first.WithApprover(nil)}), reason.NeedsApprover},
		{rotate(set.Growth(newcomer)), reason.NeedsApprover},
		{rotate(&wire.Rotation{Newcomer: newcomer.WithApprover(second.ApproverKey)}), reason.UnsoundSet},
		{rotate(&wire.Rotation{Newcomer: newcomer.WithApprover(testbed.KeyOf("new/first"))}), ""},
		{approversOf("/second", second), reason.SeatIsChanging},
	} {
		require.Equal(t, []reason.Cause{step.want}, w.refusals(a, a.Decree(step.change)), step.change)
	}
	w.block(a, &wire.Payload{Readings: []*wire.Reading{a.Reading(newcomer, w.nowMs)}})
	require.Equal(t, -1, a.View().Validators.ApprovingSeat(first.ApproverKey))
	require.Equal(t, 0, a.View().Validators.ApprovingSeat(testbed.KeyOf("new/first")))
}

func TestTheFirstApproverWaitsForEveryLedgerToSwitch(t *testing.T) {
	w := newCutWorldOfFormatSix(t)
	a := w.ledger("a")
	enrolment := func() []byte { return a.Decree(approversOf("/first", a.View().Validators.Validators...)) }
	require.Empty(t, w.refusals(a, enrolment()))
	w.switchFormat("a")
	require.Equal(t, []reason.Cause{reason.PeersLackApprovers}, w.refusals(a, enrolment()))
	for _, name := range []string{"b", "c", "d"} {
		w.switchFormat(name)
	}
	require.Equal(t, []reason.Cause{""}, w.refusals(a, enrolment()))
}

func TestACutNeedsApproversEvenIfItLosesTheirEnrolment(t *testing.T) {
	w := newCutWorld(t, nil)
	a, b := w.ledger("a"), w.ledger("b")
	w.run()
	before, founders := a.Checkpoint(), a.View().Validators
	w.decree(a, approversOf("/first", founders.Validators...))
	w.run()
	w.submit(w.call("sale", "a", "put k 1 call b [ put k 1 ]"))
	w.run()
	terms := ledger.CutTerms{Handovers: a.View().Handovers}

	// Whoever has all the node keys can cut neither the epoch before the approvers, nor theirs.
	thief := must(a.Twin())
	require.Equal(t, []reason.Cause{reason.CutIsBehind},
		w.refusals(b, b.Decree(testbed.Acceptance(must(thief.Cut(before, ledger.CutTerms{}))))))
	require.NoError(t, thief.Restart(before))
	forged := must(thief.DraftCut(terms))
	draft := must(cut.Open(testbed.Verifier{}, testbed.Consortium, founders, forged))
	require.Error(t, draft.Sign(testbed.Key(founders.Validators[0].NodeKey)))
	draft.Ending = founders
	for _, v := range founders.Validators[:certify.Majority(founders)] {
		draft.Next = founders
		require.NoError(t, draft.Sign(testbed.Key(v.NodeKey)))
	}
	_, err := thief.EnterCut(forged)
	require.ErrorContains(t, err, "is false")
	require.Equal(t, []reason.Cause{reason.BadCut}, w.refusals(b, b.Decree(testbed.Acceptance(forged))))
	_, err = thief.DraftCut(ledger.CutTerms{Handovers: terms.Handovers, Next: founders.Validators})
	require.ErrorContains(t, err, "a seat without one")

	w.accept(must(a.Cut(before, terms)), "b", "c", "d")
	require.False(t, a.View().Cut.Closed)
	require.Empty(t, a.View().Validators.WithoutApprover())
	require.Subset(t, a.Grants(), []string{fmt.Sprintf("the approver of a-0, of key %x", []byte(testbed.KeyOf("a-0/first")))})
}

func TestACutBringsBackNoApproverOfANewcomerThatHasBeenReplaced(t *testing.T) {
	w, a := newWorldWithApprovers(t)
	seat := func(approver string) {
		w.wantAnswer("a", rotation(0, testbed.Validator("new").WithApprover(testbed.KeyOf(approver))), "")
		w.submit(w.call(approver, "a", "call b [ put k 1 ]"))
		w.run()
	}
	seat("stolen")
	kept := a.Checkpoint()
	seat("renewed")
	w.accept(must(a.Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	require.False(t, a.View().Cut.Closed)
	require.Nil(t, a.View().Rotation)
}

func TestALedgerListsWhatItHasEnactedAndWhoApproved(t *testing.T) {
	w, a := newWorldWithApprovers(t)
	nodes, approvers := keysOfSeats(a)
	w.decree(a, approversOf("/first", a.View().Validators.Validators[0])) // It is refused.
	removal := withoutBob()
	decree := approvedBy(a, removal, slices.Concat(nodes[:1], approvers[2:])...)
	w.refusals(a, decree, decree)
	list := func(member string) (all []*wire.Enactment) {
		for asked := (&wire.ListQuery{Prefix: request.EnactedPrefix, Limit: 1}); ; {
			answer := w.answerAtA(&wire.Query{Ledger: "a", Signer: member, ExpiresMs: w.nowMs + 1000, List: asked})
			if all, asked.Cursor = append(all, answer.Enactments...), answer.Page.Cursor; asked.Cursor == nil {
				return all
			}
		}
	}
	records := list(testbed.Auditor)
	require.Len(t, records, 2)
	require.True(t, records[0].Approvals[0].ByNodeKey)
	require.Equal(t, testbed.Encode(removal), records[1].Proposal)
	require.Equal(t, []string{"member bob"}, records[1].Subjects)
	var keys [][]byte
	for _, approval := range records[1].Approvals {
		require.False(t, approval.ByNodeKey)
		keys = append(keys, approval.Signature.PublicKey)
	}
	require.Equal(t, approvers[2:], keys)
	require.Empty(t, list("alice")[1].Proposal)
}
