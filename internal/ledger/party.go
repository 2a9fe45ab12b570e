package ledger

import (
	"cmp"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/request"
)

// Most ids are counters or times, each higher than all that its submitter has used before. Such an id is known to be
// new without a search of the store, which is slowest for a key that is not there. UUIDv7s are counted apart, so that
// one long or random id does not slow down every later call that has a default id.

// lowestID is the highest id of a submitter that has used none.
const lowestID = " "

func (l *ids) findParty(name string) (place int, found bool) {
	return slices.BinarySearchFunc(l.retention.Parties, name, func(p *ledgerpb.Party, name string) int {
		return strings.Compare(p.Name, name)
	})
}

// party returns nil for a member that nothing is kept for.
func (l *ids) party(name string) *ledgerpb.Party {
	if place, found := l.findParty(name); found {
		return l.retention.Parties[place]
	}
	return nil
}

func (l *ids) enrolParty(name string) *ledgerpb.Party {
	place, found := l.findParty(name)
	if !found {
		l.retention.Parties = slices.Insert(l.retention.Parties, place, &ledgerpb.Party{Name: name, Highest: lowestID})
	}
	party := l.retention.Parties[place]
	party.HighestDated = cmp.Or(party.HighestDated, party.Highest)
	return party
}

// unprecedented reports whether an id is higher than all of its kind that the submitter has had a memo for.
func unprecedented(submitter *ledgerpb.Party, id string) bool {
	highest := submitter.GetHighest()
	if _, dated := request.IDDate(id); dated {
		highest = cmp.Or(submitter.GetHighestDated(), highest)
	}
	return higherID(id, highest)
}

func higherID(id, than string) bool { return len(id) > len(than) || len(id) == len(than) && id > than }

func (l *ids) noteHighest(submitter, id string) {
	party := l.enrolParty(submitter)
	if !unprecedented(party, id) {
		return
	}
	if _, dated := request.IDDate(id); dated {
		party.HighestDated = id
	} else {
		party.Highest = id
	}
}
