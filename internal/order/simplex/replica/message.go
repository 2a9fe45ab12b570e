package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/untrusted"
)

const (
	notarize = simplexpb.Kind_KIND_NOTARIZE
	finalize = simplexpb.Kind_KIND_FINALIZE
	skip     = simplexpb.Kind_KIND_SKIP
	kinds    = skip + 1
)

// Message is a peer's message that is well formed. Nothing in it has been verified.
type Message struct {
	*simplexpb.Message
	// hash is that of the message's proposed or fetched block.
	hash blocklog.Hash
}

// Decode checks the form of a message, and hashes its block. It may be called from any goroutine.
func Decode(encoded []byte) (*Message, error) {
	m := &Message{Message: new(simplexpb.Message)}
	if err := untrusted.UnmarshalPeer(encoded, m.Message); err != nil {
		return nil, err
	}
	if m.Version != limits.OrderVersion {
		return nil, fmt.Errorf("the message is version %d, and this program speaks %d", m.Version, limits.OrderVersion)
	}
	if !isCertificate(m.Finalized, finalize) || !isCertificate(m.Skipped, skip) ||
		!isCertificate(m.Notarized, notarize) && !isCertificate(m.Notarized, finalize) {
		return nil, errors.New("the message has a malformed certificate")
	}
	if !isVote(m.Notarize, notarize) || !isVote(m.Finalize, finalize) || !isVote(m.Skip, skip) {
		return nil, errors.New("the message has a malformed vote")
	}
	if !isBlock(m.Proposal) || !isBlock(m.Fetched) || m.Proposal != nil && m.Fetched != nil {
		return nil, errors.New("the message has a malformed block")
	}
	if !isOptionalHash(m.Fetch.GetGapHash()) {
		return nil, errors.New("the message has a malformed fetch")
	}
	trips := len(m.Survey.GetTripsMs())
	if trips%2 != 0 || trips > 2*limits.MostSeats || m.Transfer.GetCause() >= uint32(order.Causes) {
		return nil, errors.New("the message has a malformed survey or transfer")
	}
	switch {
	case m.Proposal != nil:
		m.hash = hashBlock(m.Proposal)
	case m.Fetched != nil:
		m.hash = hashBlock(m.Fetched)
	}
	return m, nil
}

// isCertificate leaves the number of signers to whoever knows the set of the certificate's epoch.
func isCertificate(c *simplexpb.Certificate, kind simplexpb.Kind) bool {
	return c == nil || isStatement(c.Statement, kind) && len(c.Signatures) == bits.OnesCount32(c.Signers)*identity.SignatureBytes
}

func isVote(v *simplexpb.Vote, kind simplexpb.Kind) bool {
	return v == nil || isStatement(v.Statement, kind) && len(v.Signature) == identity.SignatureBytes
}

func isStatement(s *simplexpb.Statement, kind simplexpb.Kind) bool {
	if s.GetKind() != kind || s.Slot == 0 {
		return false
	}
	if kind == skip {
		return s.Since < s.Slot && s.Height == 0 && len(s.Hash) == 0
	}
	return s.Since == 0 && s.Height > 0 && len(s.Hash) == len(blocklog.Hash{})
}

func isBlock(b *simplexpb.Block) bool {
	return b == nil || b.Slot > 0 && b.Height > 0 && isOptionalHash(b.Parent) && len(b.Payload) <= limits.PayloadBytes
}

func isOptionalHash(hash []byte) bool {
	return len(hash) == 0 || len(hash) == len(blocklog.Hash{})
}

// hashBlock returns the hash by which votes and children name a block.
func hashBlock(b *simplexpb.Block) blocklog.Hash {
	domain := "simplex block"
	if b.Compressed {
		domain = "simplex compressed block"
	}
	return identity.Hash(domain, numbers(limits.OrderVersion, b.Epoch, b.Slot, b.Height), b.Parent, b.Payload)
}

// Digest returns what a validator of a ledger signs to make a statement.
func Digest(consortium []byte, ledger string, s *simplexpb.Statement) identity.Digest {
	fields := numbers(limits.OrderVersion, uint64(s.Kind), s.Epoch, s.Slot, s.Height, s.Since)
	return identity.Hash("simplex vote", consortium, []byte(ledger), fields, s.Hash)
}

func numbers(values ...uint64) []byte {
	encoded := make([]byte, 0, 8*len(values))
	for _, value := range values {
		encoded = binary.BigEndian.AppendUint64(encoded, value)
	}
	return encoded
}

// statement is a well-formed Statement of the current epoch, as a value that can be compared.
type statement struct {
	kind                simplexpb.Kind
	slot, height, since uint64
	hash                blocklog.Hash
}

func statementOf(s *simplexpb.Statement) statement {
	value := statement{kind: s.GetKind(), slot: s.GetSlot(), height: s.GetHeight(), since: s.GetSince()}
	copy(value.hash[:], s.GetHash())
	return value
}

// certificate is a statement that a quorum is known to have signed. The zero value stands for the start of the epoch.
type certificate struct {
	statement
	proof *simplexpb.Certificate
}

func trusted(proof *simplexpb.Certificate) certificate {
	return certificate{statementOf(proof.GetStatement()), proof}
}
