package ledger

import (
	"bytes"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/delegation"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A tree names the delegates that signed it, which are its actors. As with members' keys, each ledger runs it only if it
// knows those very keys itself. It looks again whenever a segment goes on, and the root before it commits. Whoever has
// voted obeys the root.
//
// An actor that is not accepted has the tree refused, and not rejected. Ledgers take a change one by one, and the id is
// the member's.

// asker is the signer of a query, with what its key may see.
type asker struct {
	member string
	delegation.Scope
}

// String is member, or member/delegate.
func (a asker) String() string {
	if a.Delegate() == nil {
		return a.member
	}
	return a.member + "/" + a.Delegate().Name
}

// askerOf reports false if the query's key may not act for its signer now. Its scope then covers nothing.
func (l *roster) askerOf(query *request.Query) (asker, bool) {
	scope, err := l.keys().Scope(query.Signer, query.Claim.Signature.PublicKey)
	return asker{query.Signer, scope}, err == nil
}

func (l *roster) outOfScope(who asker, what string) *wire.Fault {
	return l.fault(contract.Unauthorized, reason.OutOfScope, who.member, who.Delegate().Name, what)
}

// consents reports whether a signature binds one of a call's signers.
func (l *roster) consents(member string, call *wire.Call, signature *wire.Signature) bool {
	return signature.Second == nil && l.signedBy(member, signature) || l.keys().Consent(member, call, signature) == nil
}

// noteSigner adds to a tree the keys of a signer that consents. A delegate's member is known by the key that granted it.
func (l *roster) noteSigner(t *ledgerpb.Tree, member string, signature *wire.Signature) {
	if len(l.delegates) > 0 && (signature.Second != nil || !l.signedBy(member, signature)) {
		keys := l.keys()
		t.Actors = keys.AppendActors(t.Actors, member, signature)
		if scope, _ := keys.Scope(member, signature.PublicKey); scope.Delegate() != nil {
			signature = &wire.Signature{PublicKey: scope.Delegate().GrantedBy}
		}
	}
	t.Keys = append(t.Keys, l.fingerprintOf(member, signature)...)
}

// checkActors returns why a tree may go no further here, if one of its delegates is not accepted.
func (l *shared) checkActors(t *ledgerpb.Tree) *wire.Fault {
	for _, actor := range t.Actors {
		if _, err := l.keys().Scope(actor.Member, actor.PublicKey); err != nil {
			return l.refuseActors(reason.DelegateUnknown, actor.Member, actor.Name, l.name)
		}
	}
	return nil
}

func (l *shared) refuseActors(cause reason.Cause, details ...any) *wire.Fault {
	fault := l.fault(contract.Conflict, cause, details...)
	fault.RetryAfterMs = limits.RetryAfterMs
	return fault
}

// signerMayRead reports whether one of a dry run's signers may read a key, under every key with which it has signed.
func (l *catalogue) signerMayRead(t *ledgerpb.Tree, signer, key string) bool {
	barred := func(actor *wire.Actor) bool {
		scope, _ := l.keys().Scope(actor.Member, actor.PublicKey) // After an error it covers nothing.
		return actor.Member == signer && !scope.Reads(key)
	}
	return l.members[signer] != nil && !slices.ContainsFunc(t.Actors, barred) && l.mayRead(signer, key)
}

// actorsSee reports whether every key that has signed a call may see its member's calls of a method.
func (l *shared) actorsSee(call *request.Call, method string) bool {
	for i, member := range call.Signers {
		for _, actor := range l.keys().AppendActors(nil, member, call.Claims[i].Signature) {
			if scope, _ := l.keys().Scope(member, actor.PublicKey); !scope.SeesCall(method) {
				return false
			}
		}
	}
	return true
}

func sameActor(a, b *wire.Actor) bool {
	return a.Member == b.Member && a.Name == b.Name && bytes.Equal(a.PublicKey, b.PublicKey)
}

// ownActors copies the actors of another ledger's tree.
func (p *presence) ownActors(lent []*wire.Actor) {
	for _, actor := range lent {
		own := &wire.Actor{Member: strings.Clone(actor.Member), Name: strings.Clone(actor.Name)}
		own.PublicKey = bytes.Clone(actor.PublicKey)
		p.Tree.Actors, p.BytesKept = append(p.Tree.Actors, own), p.BytesKept+uint32(2*hopBytes+own.SizeVT())
	}
}
