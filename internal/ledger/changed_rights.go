package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/changelog"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// rights is what decides who may read a key, apart from its value. The ledger replaces each of these, and changes none in place.
type rights struct {
	contracts, stopped []*wire.ContractVersion
	roll               []*wire.Member
	members            map[string]*wire.Member
}

func (l *books) rightsNow() rights {
	return rights{l.charter.Contracts, l.charter.Cut.GetStopped(), l.charter.Members, l.members}
}

// noteRights comes before anything else in a block.
func (l *books) noteRights() { l.rightsBefore = l.rightsNow() }

// logRights says in the change log whose rights the block has changed. A reader cannot tell that from a listing's cursor, nor
// from the fingerprints of its pages if a role has come and gone between two of them.
func (l *books) logRights() {
	before, now := l.rightsBefore, l.rightsNow()
	l.rightsBefore = rights{}
	if !l.has(rule.RightsLogged) {
		return
	}
	same := func(a, b *wire.ContractVersion) bool { return a.Name == b.Name && a.Version == b.Version }
	if !slices.EqualFunc(before.contracts, now.contracts, same) || !slices.EqualFunc(before.stopped, now.stopped, same) {
		l.changes.Rights(changelog.Everybody)
	}
	if slices.Equal(before.roll, now.roll) {
		return
	}
	for _, member := range now.roll {
		if member.Auditor != before.members[member.Name].GetAuditor() {
			l.changes.Rights(member.Name)
		}
	}
	for _, member := range before.roll {
		if member.Auditor && now.members[member.Name] == nil {
			l.changes.Rights(member.Name)
		}
	}
}
