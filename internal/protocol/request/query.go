package request

import (
	"crypto"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Query is a well-formed query.
type Query struct {
	*wire.Query
	// Claim is the signer's signature, not yet verified. Its digest names the query in the Answer.
	Claim identity.Claim
	// Raw is the encoded SignedQuery.
	Raw []byte
}

// ParseQuery reads an encoded SignedQuery, and keeps the slice.
func ParseQuery(consortium, raw []byte) (*Query, error) {
	var signed wire.SignedQuery
	if err := OpenEnvelope("query", raw, limits.RequestBytes, &signed); err != nil {
		return nil, err
	}
	query := new(wire.Query)
	if err := Open("query", consortium, signed.Query, query); err != nil {
		return nil, err
	}
	if err := checkQuery(query); err != nil {
		return nil, err
	}
	if !wellFormed(signed.Signature) {
		return nil, errors.New("the query's signature is missing or malformed")
	}
	return &Query{Query: query, Claim: identity.Claim{Digest: QueryDigest(signed.Query), Signature: signed.Signature}, Raw: raw}, nil
}

func checkQuery(query *wire.Query) error {
	if items := len(query.Keys) + len(query.Calls); items > limits.QueryItems {
		return fmt.Errorf("the query asks for %d things, and the limit is %d", items, limits.QueryItems)
	}
	if query.ExpiresMs <= 0 {
		return errors.New("the query has no expiry")
	}
	if len(query.Nonce) > limits.NameBytes {
		return fmt.Errorf("the nonce has %d bytes, and the limit is %d", len(query.Nonce), limits.NameBytes)
	}
	for _, key := range query.Keys {
		if err := CheckKey(key); err != nil {
			return err
		}
	}
	for _, call := range query.Calls {
		if err := CheckCallRef(call); err != nil {
			return err
		}
	}
	return errors.Join(checkBooks(query), CheckName("ledger", query.Ledger), CheckName("signer", query.Signer))
}

// AsksForBooks reports whether a query is for a balance's head or for a listing.
func (q *Query) AsksForBooks() bool { return q.Head != "" || q.List != nil }

func checkBooks(query *wire.Query) error {
	switch others := len(query.Keys)+len(query.Calls) > 0; {
	case query.Delegates != nil:
		return CheckDelegates(query)
	case query.Port != nil && (others || query.Head != "" || query.List != nil || query.Inbox != nil):
		return errors.New("a query about a port can ask for nothing else")
	case query.Port != nil:
		return CheckPortQuery(query.Port)
	case query.Inbox != nil:
		return CheckInbox(query)
	case query.Head != "" && (others || query.List != nil), query.List != nil && others:
		return errors.New("a query for a head or a listing can ask for nothing else")
	case query.Head != "":
		return CheckKey(query.Head)
	case query.List != nil:
		return CheckList(query.List)
	}
	return nil
}

// CheckList refuses a listing that is past a limit.
func CheckList(list *wire.ListQuery) error {
	switch {
	case len(list.Prefix) > limits.NameBytes+len("/")+limits.KeyBytes || !utf8.ValidString(list.Prefix):
		return fmt.Errorf("prefix %.80q is longer than any key, or is not UTF-8 text", list.Prefix)
	case len(list.Cursor) > limits.ListCursorBytes:
		return fmt.Errorf("the listing's cursor has %d bytes, and the limit is %d", len(list.Cursor), limits.ListCursorBytes)
	case list.Limit > limits.ListPageKeys:
		return fmt.Errorf("the listing asks for a page of %d keys, and the limit is %d", list.Limit, limits.ListPageKeys)
	}
	return nil
}

// CheckKey refuses a key that is not contract/rest.
func CheckKey(key string) error {
	contract, rest, _ := strings.Cut(key, "/")
	switch {
	case !ValidName(contract) || rest == "" || !utf8.ValidString(rest):
		return fmt.Errorf("key %.200q must be a contract's name, a slash, and some UTF-8 text", key)
	case len(rest) > limits.KeyBytes:
		return fmt.Errorf("key %.80q has %d bytes, and the limit is %d", key, len(rest), limits.KeyBytes)
	}
	return nil
}

// CheckCallRef refuses a reference that no call could have.
func CheckCallRef(call *wire.CallRef) error {
	return errors.Join(checkSubmitter(call.GetSubmitter()), CheckID(call.GetId()))
}

// QueryDigest is what the signer of an encoded Query signs.
func QueryDigest(encoded []byte) identity.Digest {
	return identity.Hash("calltree/v1/query", encoded)
}

// SignQuery returns an encoded SignedQuery.
func SignQuery(query *wire.Query, key crypto.Signer) ([]byte, error) {
	encoded, err := proto.Marshal(query)
	if err != nil {
		return nil, err
	}
	signature, err := identity.Sign(key, QueryDigest(encoded))
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&wire.SignedQuery{Query: encoded, Signature: signature})
}
