// Package delegation judges who may act for a member: its own key, or one that it has given to its staff or a program. The ledger
// and a validator's door both ask here, so that they agree.
package delegation

import (
	"bytes"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// ScopeError says that a delegate's key stands, and does not cover a call.
type ScopeError struct{ error }

// Keys are those that one ledger accepts at one time.
type Keys struct {
	Ledger  string
	Members map[string]*wire.Member
	// Delegates are by member.
	Delegates map[string][]*wire.Delegate
	Branch    uint64
	TimeMs    int64
}

// Index returns the place of a key among some delegates, or -1.
func Index(delegates []*wire.Delegate, key []byte) int {
	return slices.IndexFunc(delegates, func(d *wire.Delegate) bool { return bytes.Equal(d.PublicKey, key) })
}

// Scope returns what a key may do for a member, or why it may do nothing.
func (k Keys) Scope(member string, key []byte) (Scope, error) {
	own := k.Members[member]
	if own.HasKey(key) {
		return Scope{}, nil
	}
	nothing, place := Scope{k.Ledger, &wire.Delegate{}}, Index(k.Delegates[member], key)
	if own == nil {
		return nothing, fmt.Errorf("%s is not a member", member)
	}
	if place < 0 {
		return nothing, fmt.Errorf("key %.8x is not the key of %s, nor of a delegate that it has on %s", key, member, k.Ledger)
	}
	grant := k.Delegates[member][place]
	switch {
	case grant.ExpiresMs < k.TimeMs:
		return nothing, fmt.Errorf("the key of %s/%s has expired", member, grant.Name)
	case grant.Branch != k.Branch:
		return nothing, fmt.Errorf("the key of %s/%s is suspended since %s was recovered by a cut: see `delegate renew`",
			member, grant.Name, k.Ledger)
	}
	return Scope{k.Ledger, grant}, nil
}

// Consent returns why a signature, if it is genuine, does not bind a member to a call.
func (k Keys) Consent(member string, call *wire.Call, signature *wire.Signature) error {
	scope, err := k.Signer(member, call.Method, signature.GetPublicKey())
	if err != nil && scope.isMark(call.Method) && call.ContractVersion == request.MarkVersion && scope.callsHere() {
		err = nil // It could use up an id anyway.
	}
	switch {
	case err != nil:
	case signature.Second != nil:
		_, err = k.Signer(member, call.Method, signature.Second.PublicKey)
	case scope.grant.GetPaired() && !call.DryRun:
		err = ScopeError{fmt.Errorf("a call by %s/%s needs a second key: prepare a draft, and have a colleague sign it too",
			member, scope.grant.Name)}
	}
	return err
}

// MayAsk returns why a query's key may not make it at all.
func (k Keys) MayAsk(query *request.Query) error {
	scope, err := k.Scope(query.Signer, query.Claim.Signature.PublicKey)
	if err == nil && scope.grant != nil && query.ManagesDelegates() {
		err = fmt.Errorf("%s/%s is a delegate, and only the member's own key can add or revoke one", query.Signer, scope.grant.Name)
	}
	return err
}

// Signer is Scope for a key that must be able to sign a method.
func (k Keys) Signer(member, method string, key []byte) (Scope, error) {
	scope, err := k.Scope(member, key)
	if err == nil && !scope.Calls(method) {
		err = ScopeError{fmt.Errorf("%s/%s may not call %s", member, scope.grant.Name, method)}
	}
	return scope, err
}

// AppendActors appends the delegates that have made a signature to which Consent has agreed.
func (k Keys) AppendActors(actors []*wire.Actor, member string, signature *wire.Signature) []*wire.Actor {
	for _, key := range [][]byte{signature.PublicKey, signature.Second.GetPublicKey()} {
		if place := Index(k.Delegates[member], key); place >= 0 && !k.Members[member].HasKey(key) {
			grant := k.Delegates[member][place]
			actors = append(actors, &wire.Actor{Member: k.Members[member].Name, Name: grant.Name, PublicKey: grant.PublicKey})
		}
	}
	return actors
}
