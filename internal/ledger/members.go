package ledger

import (
	"bytes"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Each ledger applies its own membership, by key. A tree carries a fingerprint of the key that each signer used, and a ledger
// runs it only if its own validators have approved that very key. It never takes a root's word that one key succeeds another.
//
// Ledgers change one by one, so a member that changes its key has two for a while. Every ledger first adds the new one, the
// member then moves its programs over, and every ledger finally retires the old one. At each step, all accept the key in use.

func (l *Ledger) changeMember(member *wire.Member) *wire.Fault {
	known, old := l.members[member.Name], member.OldKey
	if len(old) > 0 && (!known.HasKey(old) || len(member.PublicKey) == 0 || bytes.Equal(old, member.PublicKey)) {
		return l.fault(contract.Invalid, reason.BadOldKey, member.Name)
	}
	others := slices.DeleteFunc(slices.Clone(l.charter.Members), func(m *wire.Member) bool { return m.Name == member.Name })
	if len(member.PublicKey) > 0 {
		if !request.ValidName(member.Name) {
			return l.fault(contract.Invalid, reason.BadName, "member", member.Name, limits.NameBytes)
		}
		if identity.CheckKey(member.PublicKey) != nil {
			return l.fault(contract.Invalid, reason.BadMemberKey, member.Name)
		}
		others = append(others, member)
	} else if known == nil {
		return l.fault(contract.Invalid, reason.NoMember, member.Name)
	}
	l.setMembers(others)
	l.noteKeyChange(known, member)
	return nil
}

// setMembers makes a new map, since views share the old one.
func (l *Ledger) setMembers(members []*wire.Member) {
	l.charter.Members, l.members = members, make(map[string]*wire.Member, len(members))
	l.fingerprints = make(map[string]fingerprints, len(members))
	for _, member := range members {
		prints := fingerprints{key: Fingerprint(member.PublicKey)}
		if len(member.OldKey) > 0 {
			prints.oldKey = Fingerprint(member.OldKey)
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

func (l *Ledger) signedBy(member string, signature *wire.Signature) bool {
	return l.members[member].HasKey(signature.GetPublicKey())
}

func (l *Ledger) signedByOldKey(member string, signature *wire.Signature) bool {
	return l.signedBy(member, signature) && !bytes.Equal(l.members[member].PublicKey, signature.PublicKey)
}

// fingerprintOf returns the fingerprint of the key with which a member has signed, or nil for one who is no member.
func (l *Ledger) fingerprintOf(member string, signature *wire.Signature) []byte {
	prints := l.fingerprints[member]
	if prints.oldKey != nil && l.signedByOldKey(member, signature) {
		return prints.oldKey
	}
	return prints.key
}

// acceptsSigner reports whether one of a tree's signers is a member here, under the key that it used. A tree of format 1
// does not say which that was.
func (l *Ledger) acceptsSigner(t *ledgerpb.Tree, place int) bool {
	if len(t.Keys) != len(t.Signers)*limits.FingerprintBytes {
		return false
	}
	prints, used := l.fingerprints[t.Signers[place]], t.Keys[place*limits.FingerprintBytes:][:limits.FingerprintBytes]
	return bytes.Equal(prints.key, used) || bytes.Equal(prints.oldKey, used)
}

// allowForKeyChange has a root refuse a tree, and not reject it for good, if another ledger does not accept a key that is
// being replaced. One of the two is a step behind, so the same call can work later, or with the signer's other key.
func (l *Ledger) allowForKeyChange(p *presence, fault *wire.Fault) *wire.Fault {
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
