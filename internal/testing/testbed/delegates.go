package testbed

import (
	"strings"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A delegate's key is KeyOf("member/name"). Two that sign a call together are written member/name+name.

// SignCallAs is SignCall with other keys than the signers' own: one member, delegate or pair for each.
func SignCallAs(call *wire.Call, attempt uint32, signers ...string) []byte {
	call.Version, call.Consortium = limits.Version, Consortium
	signed := &wire.SignedCall{Call: Encode(call), Attempt: attempt}
	digest := request.CallDigest(signed.Call)
	for i, signer := range signers {
		first, second, paired := strings.Cut(signer, "+")
		signature := must(identity.Sign(KeyOf(first), request.SignerDigest(digest, i, attempt)))
		if member, _, _ := strings.Cut(first, "/"); paired {
			signature.Second = must(identity.Sign(KeyOf(member+"/"+second), request.SignerDigest(digest, i, 1))).AsSecond()
		}
		signed.Signatures = append(signed.Signatures, signature)
	}
	return Encode(signed)
}

// SignQueryAs is SignQuery for a member or a delegate. It fills in the signer too.
func SignQueryAs(query *wire.Query, signer string) []byte {
	query.Version, query.Consortium = limits.Version, Consortium
	query.Signer, _, _ = strings.Cut(signer, "/")
	return must(request.SignQuery(query, KeyOf(signer)))
}

// Adding fills in the name and the key of the delegate member/name, and returns what adds it.
func Adding(delegate string, grant *wire.Delegate) *wire.DelegateQuery {
	_, grant.Name, _ = strings.Cut(delegate, "/")
	grant.PublicKey = KeyOf(delegate)
	return &wire.DelegateQuery{Action: &wire.DelegateQuery_Add{Add: grant}}
}

// Revoking returns what revokes the delegate member/name.
func Revoking(delegate string) *wire.DelegateQuery {
	return &wire.DelegateQuery{Action: &wire.DelegateQuery_Revoke{Revoke: KeyOf(delegate)}}
}
