package ledger

import (
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A contract that ran before ids were escaped can have keys in both forms, as facts.go explains. A method that passes over a
// key in the other form is stopped, since it might pay an invoice twice.
//
// No ledger can tell a key that was made from the id LC1/approved from the approval of LC1. Only the contract's owners know.
// So governance says under which prefixes ids were stored, and the ledger looks nowhere else. Until it has, every key counts,
// and no version of the contract can be activated. A call that would have to look at a hidden key, then or later, is refused,
// whether the key is there or not.

// isUnlocated reports whether governance has yet to say where a contract has keys from raw ids.
func (l *catalogue) isUnlocated(name string) bool {
	old := l.oldContract(name)
	return l.has(rule.RawIDsLocated) && old != nil && !old.Located
}

func (l *catalogue) checkRawIDs(activation *wire.Activation) *wire.Fault {
	name, prefixes := activation.Contract.Name, activation.RawIds.GetPrefixes()
	tooLong := func(prefix string) bool { return len(name)+len("/")+len(prefix) > limits.KeyBytes }
	switch {
	case activation.RawIds == nil && l.isUnlocated(name):
		return l.fault(contract.Invalid, reason.RawIDsUnlocated, name)
	case len(prefixes) > limits.RawIDPrefixes || slices.ContainsFunc(prefixes, tooLong):
		return l.fault(contract.Invalid, reason.BadRawIDPrefixes, limits.RawIDPrefixes, limits.KeyBytes)
	}
	return nil
}

// locateRawIDs takes effect at once, for every version, since it is about the keys that are there already.
func (l *catalogue) locateRawIDs(name string, located *wire.RawIds) {
	if located == nil {
		return
	}
	r := l.retention
	i := slices.IndexFunc(r.OldContracts, func(old *ledgerpb.OldContract) bool { return old.Name == name })
	if i < 0 { // It may be a predecessor's.
		i, r.OldContracts = len(r.OldContracts), append(r.OldContracts, &ledgerpb.OldContract{Name: name})
	}
	r.OldContracts[i].Located, r.OldContracts[i].RawPrefixes = true, located.Prefixes
}

// mayBeTwins reports whether two keys, which differ in the form of an id, lie where a contract stored raw ids. The prefix must be
// common to both, or else the id could supply it.
func mayBeTwins(old *ledgerpb.OldContract, key, otherKey string) bool {
	return !old.Located || slices.ContainsFunc(old.RawPrefixes, func(prefix string) bool {
		return strings.HasPrefix(key, prefix) && strings.HasPrefix(otherKey, prefix)
	})
}

// checkOldKeys returns a fault if a method that has ended made a key from its id, found nothing there, and did not look under
// the id's other form, where there is something.
func (h *host) checkOldKeys() *wire.Fault {
	l, s := h.ledger, h.segment
	old := l.oldContract(s.contract)
	if old == nil || old.Located && len(old.RawPrefixes) == 0 {
		return nil
	}
	told, other := l.idForms(s)
	if told == other {
		return nil
	}
	l.inTurn()
	owner, base := &s.presence.owner, s.contract+"/"
	read := h.keysRead() // A peek leaves no hold.
	l.meter.spent += len(owner.Holds()) + len(read)
	var looked []hold.Target
	for _, held := range owner.Holds() {
		if held.TouchedBy(s.path) {
			looked = append(looked, held.Target())
		}
	}
	asked := map[hold.Target]bool{}
	for _, key := range read {
		if target := (hold.Target{Key: base + key}); !asked[target] {
			looked, asked[target] = append(looked, target), true
		}
	}
	for _, used := range looked {
		key, ours := strings.CutPrefix(used.Key, base)
		if !ours || !strings.Contains(key, told) {
			continue
		}
		otherKey := strings.ReplaceAll(key, told, other)
		switch twin := (hold.Target{Key: base + otherKey, Prefix: used.Prefix}); {
		case !mayBeTwins(old, key, otherKey) || owner.Has(twin) || asked[twin] || l.isStored(used):
		case !old.Located && other == h.RawID() && l.has(rule.OldKeysNotProbed) && h.isHidden(twin.Key):
			return l.fault(contract.Conflict, reason.RawIDsUnlocated, s.contract)
		case other == h.RawID() && l.has(rule.HiddenIDsRefused) && h.isHidden(twin.Key):
			return l.fault(contract.Conflict, reason.IDSpellsHidden, s.contract)
		case l.isStored(twin):
			return l.fault(contract.Invalid, reason.KeyMissed, key, otherKey)
		case l.holds.IsHeld(twin):
			return l.fault(contract.Conflict, reason.KeyMissed, key, otherKey)
		}
	}
	return nil
}

// keysRead returns the key of each record that a segment has asked for, in this run or an earlier one.
func (h *host) keysRead() (keys []string) {
	for _, log := range [][]byte{h.segment.Log, h.written} {
		for len(log) > 0 {
			key, rest := cutField(log[1:])
			if log[0] == 'g' {
				keys = append(keys, string(key))
			}
			_, log = cutField(rest)
		}
	}
	return keys
}

func (l *catalogue) isStored(target hold.Target) (found bool) {
	l.meter.spent += operationSteps
	if target.Prefix {
		l.store.Scan(target.Key, "", func(string, []byte) bool { found = true; return false })
		return found
	}
	return l.store.Get(target.Key) != nil
}
