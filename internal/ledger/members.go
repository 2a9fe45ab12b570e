package ledger

import (
	"bytes"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Each ledger applies its own membership, by key. A tree carries a fingerprint of the key that each signer used, and a ledger
// runs it only if its own validators have approved that very key. It never takes a root's word that one key succeeds another.
//
// Ledgers change one by one, so a member that changes its key has two for a while. Every ledger first adds the new one, the
// member then moves its programs over, and every ledger finally retires the old one. At each step, all accept the key in use.

func (l *roster) checkMember(member *wire.Member) *wire.Fault {
	known, old, stays := l.members[member.Name], member.OldKey, len(member.PublicKey) > 0
	switch {
	case len(old) > 0 && (!known.HasKey(old) || !stays || bytes.Equal(old, member.PublicKey)):
		return l.fault(contract.Invalid, reason.BadOldKey, member.Name)
	case stays && !request.ValidName(member.Name):
		return l.fault(contract.Invalid, reason.BadName, "member", member.Name, limits.NameBytes)
	case stays && identity.CheckKey(member.PublicKey) != nil:
		return l.fault(contract.Invalid, reason.BadMemberKey, member.Name)
	case !stays && known == nil && !l.revokesAbsent(member.Name):
		return l.fault(contract.Invalid, reason.NoMember, member.Name)
	}
	return nil
}

// changeMembers admits or replaces each member that has a key, and removes the others.
func (l *roster) changeMembers(changed []*wire.Member) {
	if len(changed) == 0 {
		return
	}
	names := map[string]bool{}
	for _, member := range changed {
		names[member.Name] = true
		l.noteKeyChange(l.members[member.Name], member)
	}
	members := slices.DeleteFunc(slices.Clone(l.charter.Members), func(m *wire.Member) bool { return names[m.Name] })
	for _, member := range changed {
		if len(member.PublicKey) > 0 {
			members = append(members, member)
		}
	}
	l.setMembers(members)
}

// setMembers takes a new list. Once the members are in the store, it writes those that differ.
func (l *roster) setMembers(members []*wire.Member) {
	former, known := l.charter.Members, l.members
	l.indexMembers(members)
	if !l.charter.MembersStored {
		return
	}
	for _, member := range former {
		staff{l.state, member.Name}.dropOrphans()
		if l.members[member.Name] == nil {
			l.store.Delete(memberPrefix + member.Name)
		}
	}
	slices.SortFunc(members, func(a, b *wire.Member) int { return strings.Compare(a.Name, b.Name) }) // So the store has them.
	for _, member := range members {
		if known[member.Name] != member {
			l.store.Set(memberPrefix+member.Name, encode(member))
		}
	}
}

// storeMembers moves the members into the store, at the end of the first block whose format keeps them there.
func (l *roster) storeMembers() {
	if l.has(rule.MembersStored) && !l.charter.MembersStored {
		l.charter.MembersStored, l.members = true, nil
		l.setMembers(slices.Clone(l.charter.Members))
	}
}

func (l *roster) loadMembers() {
	members := l.charter.Members
	if l.charter.MembersStored {
		l.store.Scan(memberPrefix, "", func(_ string, stored []byte) bool {
			members = append(members, decodeStored(bytes.Clone(stored), &wire.Member{}))
			return true
		})
	}
	l.indexMembers(members)
}

// indexMembers makes a new map, since views share the old one.
func (l *roster) indexMembers(members []*wire.Member) {
	known, knownPrints := l.members, l.fingerprints
	l.charter.Members, l.members = members, make(map[string]*wire.Member, len(members))
	l.fingerprints = make(map[string]fingerprints, len(members))
	for _, member := range members {
		prints := knownPrints[member.Name]
		if known[member.Name] != member {
			prints = fingerprints{key: Fingerprint(member.PublicKey)}
			if len(member.OldKey) > 0 {
				prints.oldKey = Fingerprint(member.OldKey)
			}
		}
		l.members[member.Name], l.fingerprints[member.Name] = member, prints
	}
}

// fingerprints are those of one member's keys.
type fingerprints struct{ key, oldKey []byte }

// Fingerprint stands for a signer's key in a tree.
func Fingerprint(publicKey []byte) []byte {
	digest := identity.Hash("calltree member", publicKey)
	return digest[:limits.FingerprintBytes]
}

func (l *roster) signedBy(member string, signature *wire.Signature) bool {
	return l.members[member].HasKey(signature.GetPublicKey())
}

func (l *roster) signedByOldKey(member string, signature *wire.Signature) bool {
	return l.signedBy(member, signature) && !bytes.Equal(l.members[member].PublicKey, signature.PublicKey)
}

// fingerprintOf returns the fingerprint of the key with which a member has signed, or nil for one who is no member.
func (l *roster) fingerprintOf(member string, signature *wire.Signature) []byte {
	prints := l.fingerprints[member]
	if prints.oldKey != nil && l.signedByOldKey(member, signature) {
		return prints.oldKey
	}
	return prints.key
}

// acceptsSigner reports whether one of a tree's signers is a member here, under the key that it used. A tree of format 1
// does not say which that was.
func (l *roster) acceptsSigner(t *ledgerpb.Tree, place int) bool {
	if len(t.Keys) != len(t.Signers)*limits.FingerprintBytes {
		return false
	}
	prints, used := l.fingerprints[t.Signers[place]], t.Keys[place*limits.FingerprintBytes:][:limits.FingerprintBytes]
	return bytes.Equal(prints.key, used) || bytes.Equal(prints.oldKey, used)
}

// allowForKeyChange has a root refuse a tree, and not reject it for good, if another ledger does not accept a key that is
// being replaced. One of the two is a step behind, so the same call can work later, or with the signer's other key.
func (l *roster) allowForKeyChange(p *presence, fault *wire.Fault) *wire.Fault {
	if !p.isRoot() || fault.Cause != string(reason.OtherKey) || len(fault.Details) == 0 {
		return fault
	}
	signer := fault.Details[0]
	place, member := slices.Index(p.Tree.Signers, signer), l.members[signer]
	if place < 0 || member == nil || len(member.OldKey) == 0 && l.acceptsSigner(p.Tree, place) {
		return fault
	}
	fault.Code, fault.Cause, fault.RetryAfterMs = contract.Conflict, string(reason.KeyChanging), limits.RetryAfterMs
	return fault
}
