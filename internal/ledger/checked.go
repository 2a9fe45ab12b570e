package ledger

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/wire"
)

// A final block can hold forgeries, so being final excuses none of its checks. But if every signature and every delivery's
// certificate in it holds, its header says so, by a mark of the payload that follows the state's digest. Three honest
// validators have made those checks before that header is certified. A validator that has fallen behind them can then check
// the one certificate in place of all the rest, and computes the same header.

// Mark binds a header to the block's payload.
func (b *Block) Mark() []byte {
	mark := identity.Hash("calltree checked payload", b.Hash[:])
	return mark[:]
}

// PassedIn reports whether a header is of this block's payload, and says that all its checks passed.
func (b *Block) PassedIn(header *wire.Header) bool {
	digest := header.GetStateDigest()
	return len(digest) >= 2*sha256.Size && bytes.HasPrefix(digest[sha256.Size:], b.Mark())
}

// Credulous is the Verifier for a payload whose checks others have made. A block that is decoded with it may be executed
// only if it has PassedIn a certified header of that height.
type Credulous struct{ Verifier }

// Signatures implements Verifier.
func (Credulous) Signatures(claims []identity.Claim) []bool {
	return slices.Repeat([]bool{true}, len(claims))
}

// Certificates implements Verifier.
func (Credulous) Certificates(claims []certify.Claim) []bool {
	return slices.Repeat([]bool{true}, len(claims))
}

// deliveryChecker checks the certificates of a block's deliveries, and notes whether any fails.
type deliveryChecker struct {
	Verifier
	block  *Block
	passed *bool
}

func (c deliveryChecker) Certificates(claims []certify.Claim) []bool {
	if c.block.Unchecked {
		return Credulous{}.Certificates(claims)
	}
	verdicts := c.Verifier.Certificates(claims)
	*c.passed = *c.passed && !slices.Contains(verdicts, false)
	return verdicts
}
