package documents

import (
	"bytes"
	"context"
	"slices"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/delegation"
	"harbourline.example/calltree/wire"
)

// scopeName stands for a member's documents in a delegate's scope, where a contract's name would.
const scopeName = "documents"

// MayGet is for a service that holds a member's document keys on behalf of its delegates. It fails unless the ledger now has the
// signer as the member's own key, or as a delegate that may read ledger/documents/.
func (s *Store) MayGet(ctx context.Context, signer client.Signer) error {
	_, err := s.readingScope(ctx, signer)
	return err
}

// MayShare is MayGet, and a delegate also needs the method ledger/documents.share.
func (s *Store) MayShare(ctx context.Context, signer client.Signer) error {
	scope, err := s.readingScope(ctx, signer)
	if method := s.config.Ledger + "/" + scopeName + ".share"; err == nil && !scope.Calls(method) {
		return outOfScope("share", "--method "+method)
	}
	return err
}

func (s *Store) readingScope(ctx context.Context, signer client.Signer) (scope delegation.Scope, _ error) {
	key, err := identity.PublicKey(signer.Key)
	if err != nil {
		return scope, invalid("%v", err)
	}
	ledger := s.config.Ledger
	members, err := s.config.Client.Members(ctx, signer, ledger)
	if err != nil || slices.ContainsFunc(members, func(m *wire.Member) bool { return m.Name == signer.Name && m.HasKey(key) }) {
		return scope, err
	}
	delegates, err := s.config.Client.Delegates(ctx, signer, ledger)
	if err != nil {
		return scope, err
	}
	grant := new(wire.Delegate)
	if n := slices.IndexFunc(delegates, func(d client.Delegate) bool { return bytes.Equal(d.PublicKey, key) }); n >= 0 {
		grant.Methods, grant.Reads = delegates[n].Methods, delegates[n].Reads
	}
	scope = delegation.Granted(ledger, grant)
	if !scope.Reads(scopeName + "/") {
		return scope, outOfScope("read", "--read "+ledger+"/"+scopeName+"/")
	}
	return scope, nil
}

func outOfScope(verb, needs string) error {
	return failure(client.ErrRejected, contract.Unauthorized, "a delegate may %s its member's documents only with %s", verb, needs)
}
