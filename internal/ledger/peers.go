package ledger

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

func (l *cuts) checkPeer(validators *wire.ValidatorSet) *wire.Fault {
	misaddressed := func(v *wire.Validator) bool { return certify.CheckAddresses(v) != nil }
	if certify.CheckSetIn(l.format(), l.config.Verifier, validators) != nil ||
		slices.ContainsFunc(validators.Validators, misaddressed) {
		return l.unsoundSet()
	}
	if fault := l.checkPeersSize(validators); fault != nil {
		return fault
	}
	known := l.streams[validators.Ledger]
	switch {
	case validators.Ledger == l.name:
		return l.fault(contract.Invalid, reason.OwnPeer)
	case known == nil:
	case known.trees.fences > 0:
		return l.fault(contract.Invalid, reason.StillFenced, validators.Ledger)
	case validators.Epoch > known.Validators.Epoch:
	case !known.Expelled:
		return l.fault(contract.Invalid, reason.Registered, validators.Ledger, known.Validators.Epoch)
	case l.has(rule.ReadmissionsChecked) && !proto.Equal(validators, known.Validators):
		return l.fault(contract.Invalid, reason.OtherPeer, validators.Ledger, known.Validators.Epoch)
	}
	return nil
}

// registerPeer admits another ledger, brings its validators up to date, or lets it back after an expulsion.
func (l *governance) registerPeer(validators *wire.ValidatorSet) {
	l.notePeerChange(validators.Ledger)
	known := l.streams[validators.Ledger]
	switch {
	case known == nil:
		fresh := stream.New(validators)
		fresh.Ask() // The greeting that outOfReach waits for.
		l.announceRegistration()
		l.addPeer(fresh)
	case validators.Epoch > known.Validators.Epoch:
		known.Validators, known.Handovers, known.Expelled = validators, nil, false
	default:
		known.Expelled = false
	}
	l.trust(validators.Ledger)
	if known != nil && !l.charter.ChecksTags && l.has(rule.ReopeningsConfirmed) {
		known.DepositedCuts = 0 // That count may be a faulty peer's, and the operators have now said which validators they trust.
	}
	if f := &l.streams[validators.Ledger].fates; l.has(rule.ReadmissionsChecked) {
		f.AdmittedMs = max(f.AdmittedMs, l.clock.TimeMs)
	}
	if known != nil && l.has(rule.EnactedFormats) && !known.has(rule.EnactedFormats) && !l.unheard(known) && !known.Jammed() {
		known.Ask() // It may have switched while it was expelled.
	}
	if l.has(rule.SettlementsChecked) {
		l.streams[validators.Ledger].fates.Admitted = validators
		isIt := func(name string) bool { return name == validators.Ledger }
		l.charter.Barred = slices.DeleteFunc(slices.Clone(l.charter.Barred), isIt)
	}
}

func (l *governance) checkExpulsion(name string) *wire.Fault {
	if l.streams[name] == nil && (!l.has(rule.SettlementsChecked) || name == l.name || !request.ValidName(name)) {
		return l.fault(contract.Invalid, reason.Unregistered, l.name, name)
	}
	return nil
}

// expel stops all business with a ledger. It decides none of that ledger's trees, since it may have committed them
// elsewhere. Their holds stay until its decision comes, or until a settlement.
func (l *cuts) expel(name string) {
	l.notePeerChange(name)
	other := l.streams[name]
	if other == nil {
		// A settlement would wait for the word of a ledger that a tree names, even if that was never registered here.
		l.charter.Barred = slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(l.charter.Barred), name))))
		return
	}
	other.Expelled = true
	l.lose(other)
}
