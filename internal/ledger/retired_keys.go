package ledger

import (
	"bytes"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A cut can undo the proposal that replaced a stolen key. Members change their keys on every ledger, so each remembers those that
// it has retired, and a ledger that may have lost blocks stops accepting any that a peer has. It never takes a peer's word for a
// new key, so the member is then without one until a proposal of this ledger's own names it again.

// noteKeyChange follows a proposal that has changed a member, who was nil if it is new.
func (l *roster) noteKeyChange(was, is *wire.Member) {
	if !l.has(rule.Cuts) {
		return
	}
	keys := slices.DeleteFunc(append(l.charter.RetiredKeys, was.GetPublicKey(), was.GetOldKey()), func(key []byte) bool {
		return len(key) == 0 || is.HasKey(key)
	})
	l.keepRetired(keys)
	if len(l.charter.Cut.GetBarred()) > 0 {
		state := l.changeCut()
		state.Barred = slices.DeleteFunc(state.Barred, func(barred *wire.BarredKey) bool { return barred.Member == is.Name })
	}
}

// barKeys stops accepting some keys, on the word of a peer or of the cut itself.
func (l *revocations) barKeys(keys [][]byte, peer string) {
	var members []*wire.Member
	for _, member := range l.charter.Members {
		switch {
		case listsKey(keys, member.PublicKey):
			state := l.changeCut()
			state.Barred = append(state.Barred, &wire.BarredKey{Member: member.Name, Key: member.PublicKey, Peer: peer})
			l.retireBarred(member.PublicKey)
			if peer != "" && l.has(rule.DepositsKept) {
				l.voidProposalsOf(request.MemberSubject(member.Name))
			}
		case listsKey(keys, member.OldKey): // Its new key is here already.
			members = append(members, &wire.Member{Name: member.Name, PublicKey: member.PublicKey, Auditor: member.Auditor})
			l.retireBarred(member.OldKey)
		default:
			members = append(members, member)
		}
	}
	l.setMembers(members)
}

// retireBarred puts a key into the next deposit, since another cut may go back to a state that still has it.
func (l *roster) retireBarred(key []byte) {
	if l.has(rule.DepositsKept) && !listsKey(l.charter.RetiredKeys, key) {
		l.keepRetired(append(l.charter.RetiredKeys, key))
	}
}

// regainRetired does so for the other keys of a returned deposit. They count as the oldest, so made-up ones push out none.
func (l *roster) regainRetired(keys [][]byte) {
	known := l.charter.RetiredKeys
	l.keepRetired(append(slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
		return listsKey(known, key) || identity.CheckKey(key) != nil
	}), known...))
}

func (l *roster) keepRetired(keys [][]byte) {
	l.charter.RetiredKeys = keys[max(len(keys)-limits.RetiredKeys, 0):]
}

func listsKey(keys [][]byte, key []byte) bool {
	return len(key) > 0 && slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(key, other) })
}
