package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// An observer is sent every block, and so sees all that a validator does. That is why it takes a proposal to admit one. The
// ledger only keeps the list, and no rule of execution looks at it. A rotation may give an observer a seat, which takes it off
// the list.

// changeObserver admits an observer, replaces the one of its name, or removes that one if there is no node key.
func (l *seating) changeObserver(observer *wire.Validator) *wire.Fault {
	if !l.has(rule.Observers) {
		return l.fault(contract.Invalid, reason.NoChange)
	}
	c := l.charter
	others := slices.DeleteFunc(slices.Clone(c.Observers), func(o *wire.Validator) bool { return o.Name == observer.GetName() })
	if len(observer.GetNodeKey()) == 0 {
		return l.dismiss(observer.GetName(), others)
	}
	if fault := l.checkObserver(observer, others); fault != nil {
		return fault
	}
	if known := nodeNamed(c.Observers, observer.Name); !bytes.Equal(known.GetNodeKey(), observer.NodeKey) {
		l.callOffSeatFor(known)
	}
	others = append(others, observer)
	slices.SortFunc(others, func(a, b *wire.Validator) int { return strings.Compare(a.Name, b.Name) })
	c.Observers = others
	return nil
}

// dismiss leaves only the other observers, and calls off a rotation that waits for this one. A dismissal never takes a seat away,
// so one that names a validator is refused.
func (l *seating) dismiss(name string, others []*wire.Validator) *wire.Fault {
	c := l.charter
	known := nodeNamed(c.Observers, name)
	if known == nil && (!l.revokesAbsent(name) || nodeNamed(c.Validators.Validators, name) != nil) {
		return l.fault(contract.NotFound, reason.NoObserver, name)
	}
	if newcomer := c.Rotation.GetNewcomer(); newcomer.GetName() == name {
		l.callOffSeatFor(newcomer)
	}
	l.callOffSeatFor(known)
	c.Observers = others
	return nil
}

// callOffSeatFor calls off a rotation that waits for a node's key. The node may be nil.
func (l *seating) callOffSeatFor(node *wire.Validator) {
	c := l.charter
	if l.has(rule.RevocationsCount) && node != nil && bytes.Equal(c.Rotation.GetNewcomer().GetNodeKey(), node.NodeKey) {
		c.Rotation, c.ResizingFrom = nil, 0
	}
}

func nodeNamed(nodes []*wire.Validator, name string) *wire.Validator {
	if i := slices.IndexFunc(nodes, func(node *wire.Validator) bool { return node.Name == name }); i >= 0 {
		return nodes[i]
	}
	return nil
}

// nodeSubjects names whoever a change of seats or observers lets in or shuts out. A seat and a place as an observer give the same
// access, so the two kinds of change conflict if they have a name or a key in common.
func (l *seating) nodeSubjects(part *wire.Proposal) (subjects []string) {
	node := cmp.Or(part.GetObserver(), part.GetRotation().GetNewcomer())
	if node == nil {
		return nil
	}
	for _, each := range append([]*wire.Validator{node, l.charter.Rotation.GetNewcomer()}, l.charter.Observers...) {
		if each.GetName() == node.Name && len(each.GetNodeKey()) > 0 {
			subjects = append(subjects, request.NodeKeySubject(each.NodeKey))
		}
	}
	return slices.Insert(subjects, 0, request.ObserverSubject(node.Name))
}

func (l *seating) checkObserver(observer *wire.Validator, others []*wire.Validator) *wire.Fault {
	if request.CheckName("name", observer.Name) != nil || certify.CheckAddresses(observer) != nil ||
		l.config.Verifier.Validator(observer) != nil {
		return l.fault(contract.Invalid, reason.BadObserver)
	}
	for _, other := range slices.Concat(l.charter.Validators.Validators, others) {
		if other.Name == observer.Name || bytes.Equal(other.NodeKey, observer.NodeKey) {
			return l.fault(contract.Invalid, reason.ObserverClashes, other.Name)
		}
	}
	if l.hasLeft(observer.NodeKey) {
		return l.fault(contract.Invalid, reason.HasLeft, observer.Name)
	}
	if len(others) >= limits.Observers {
		return l.fault(contract.Invalid, reason.TooManyObservers, limits.Observers)
	}
	return nil
}

// unseated returns the observers that have no seat in a set.
func unseated(observers []*wire.Validator, set *wire.ValidatorSet) []*wire.Validator {
	return slices.DeleteFunc(slices.Clone(observers), func(o *wire.Validator) bool { return set.Seat(o.NodeKey) >= 0 })
}

// IsObserver reports whether a node key is on the list of observers, and has no seat.
func (v *View) IsObserver(key []byte) bool {
	listed := slices.ContainsFunc(v.Observers, func(o *wire.Validator) bool { return bytes.Equal(o.NodeKey, key) })
	return listed && v.Validators.Seat(key) < 0
}

// OnlyObserves reports whether a node key is that of an observer which no rotation waits for. Such a one may ask for blocks,
// certificates, snapshots and history. Nothing else that it says is heard.
func (v *View) OnlyObserves(key []byte) bool {
	return v.IsObserver(key) && !bytes.Equal(v.Rotation.GetNewcomer().GetNodeKey(), key)
}
