package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/sites"
	"harbourline.example/calltree/wire"
)

// Sites are kept beside the set of validators and not in it, since that set goes into headers, and older clients refuse a header
// with a field that they do not know. No rule of execution looks at them.

func (l *seating) place(placement *wire.Placement) *wire.Fault {
	switch {
	case !l.isPlaceable(placement.GetValidator()):
		return l.fault(contract.Invalid, reason.NoValidator, placement.GetValidator())
	case placement.Site != "" && !request.ValidName(placement.Site):
		return l.fault(contract.Invalid, reason.BadName, "site", placement.Site, limits.NameBytes)
	}
	l.charter.Sites = sites.With(l.charter.Sites, placement)
	return nil
}

// isPlaceable reports whether a name is that of a validator, a newcomer or an observer.
func (l *seating) isPlaceable(name string) bool {
	c := l.charter
	named := func(v *wire.Validator) bool { return v != nil && v.Name == name }
	return slices.ContainsFunc(c.Validators.Validators, named) || named(c.Rotation.GetNewcomer()) ||
		slices.ContainsFunc(c.Observers, named)
}

// forgetSites drops the sites of those who have left.
func (l *seating) forgetSites() {
	gone := func(p *wire.Placement) bool { return !l.isPlaceable(p.Validator) }
	l.charter.Sites = slices.DeleteFunc(slices.Clone(l.charter.Sites), gone)
}
