package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// An activation that is still to come takes something away too: the running version's right to run from that height on. So it is
// deposited, and if a cut loses it the contract stops at that height, unless a proposal has named the contract since.
//
// The lost version does not start. Its source may be gone, and a block that no peer heard of may have called it off.

// stillToCome returns the earliest activations, lost ones too, for a deposit.
func (l *losses) stillToCome() []*wire.Activation {
	if !l.has(rule.GrantsRevoked) {
		return nil
	}
	all := slices.Concat(l.charter.Activations, l.charter.LostSchedule.GetActivations())
	slices.SortStableFunc(all, func(a, b *wire.Activation) int { return cmp.Compare(a.Height, b.Height) })
	return all[:min(len(all), limits.DepositedActivations)]
}

// awaitLostSchedule comes with a cut. A closed ledger has made no deposit, so what it has enacted is still later than any.
func (l *revocations) awaitLostSchedule(cut *wire.Header) {
	if !rule.GrantsRevoked.In(cut.Format()) {
		return
	}
	last := l.charter.LostSchedule
	l.charter.LostSchedule = &ledgerpb.LostSchedule{Activations: last.GetActivations(), Kept: slices.Clone(l.charter.Activations)}
	next := l.charter.LostSchedule
	next.KeptRotation = l.charter.Rotation != nil
	if l.closed() {
		next.Named, next.Carried, next.CarriedCuts = last.GetNamed(), slices.Clone(last.GetNamed()), l.charter.Cuts
		next.Kept = slices.DeleteFunc(next.Kept, func(a *wire.Activation) bool { return enactedSinceCut(last, a.Contract) })
	}
}

// yieldToDeposit forgets what was enacted on the closed ledger that a cut has kept, if a deposit is from after that had opened.
func (l *revocations) yieldToDeposit(deposit *ledgerpb.Deposit) {
	if lost := l.charter.LostSchedule; lost != nil && deposit.Version >= firstDepositAfter(lost.CarriedCuts) {
		lost.Named = slices.DeleteFunc(lost.Named, func(name string) bool { return slices.Contains(lost.Carried, name) })
		lost.Carried = nil
	}
}

// enactedSinceCut reports whether a version that waits is later than any lost block.
func enactedSinceCut(lost *ledgerpb.LostSchedule, v *wire.ContractVersion) bool {
	return slices.Contains(lost.GetNamed(), v.Name) && !slices.ContainsFunc(lost.Kept, isActivationOf(v))
}

func isActivationOf(v *wire.ContractVersion) func(*wire.Activation) bool {
	return func(a *wire.Activation) bool { return a.Contract.Name == v.Name && a.Contract.Version == v.Version }
}

// holdsVersions reports whether no version may start or stop, since a deposit may yet change the schedule. The ledger runs no
// calls meanwhile.
func (l *losses) holdsVersions() bool { return l.closed() && l.has(rule.GrantsRevoked) }

// holdsRotation reports whether a deposit may yet call off the rotation that waits. One that is enacted after the cut goes ahead,
// so that a closed ledger can replace a dead seat.
func (l *losses) holdsRotation() bool {
	return l.closed() && l.charter.Rotation != nil && l.charter.LostSchedule.GetKeptRotation()
}

func (l *revocations) overruleKeptRotation() {
	if lost := l.charter.LostSchedule; lost != nil {
		lost.KeptRotation = false
	}
}

// regainSchedule goes by the latest of the deposits from lost blocks.
func (l *revocations) regainSchedule(deposit *ledgerpb.Deposit) {
	c, lost := l.charter, l.charter.LostSchedule
	if lost == nil || deposit.Version <= lost.Version || len(deposit.Activations) > limits.DepositedActivations {
		return
	}
	lost.Version, lost.Activations = deposit.Version, nil
	for _, due := range deposit.Activations {
		same := func(a *wire.Activation) bool { return proto.Equal(a, due) }
		kept := slices.ContainsFunc(c.Activations, same) || due.Height <= l.chain.Height && slices.ContainsFunc(lost.Kept, same)
		if name := due.Contract.GetName(); !kept && l.activeVersion(name) != nil && !slices.Contains(lost.Named, name) {
			lost.Activations = append(lost.Activations, &wire.Activation{Contract: due.Contract, Height: due.Height})
		}
	}
	l.stopSuperseded()
}

func (l *revocations) overruleLostSchedule(v *wire.ContractVersion) {
	lost := l.charter.LostSchedule
	if lost == nil {
		return
	}
	lost.Carried = slices.DeleteFunc(lost.Carried, func(name string) bool { return name == v.Name })
	lost.Kept = slices.DeleteFunc(lost.Kept, isActivationOf(v))
	if !slices.Contains(lost.Named, v.Name) {
		lost.Named = append(lost.Named, v.Name)
		lost.Activations = slices.DeleteFunc(lost.Activations, func(a *wire.Activation) bool { return a.Contract.Name == v.Name })
	}
}

// stopSuperseded stops the contracts whose lost successors are due.
func (l *revocations) stopSuperseded() {
	lost := l.charter.LostSchedule
	due := func(a *wire.Activation) bool { return a.Height <= l.chain.Height }
	if l.holdsVersions() || !slices.ContainsFunc(lost.GetActivations(), due) {
		return
	}
	defer l.noteRevoked(l.grants())
	for _, a := range lost.Activations {
		if active := l.activeVersion(a.Contract.Name); due(a) && active.Version != a.Contract.Version && !l.isStopped(active.Name) {
			l.stop(active)
		}
	}
	lost.Activations, l.charter.DepositChecked = slices.DeleteFunc(lost.Activations, due), 0
}

func describeEnd(lost *wire.Activation) string {
	return fmt.Sprintf("the running version of contract %s from height %d on (its successor, version %d, needs a new proposal)",
		lost.Contract.Name, lost.Height, lost.Contract.Version)
}
