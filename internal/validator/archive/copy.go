package archive

import (
	"context"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// checkedTogether is how many certificates are verified in one batch, which costs far less than one at a time.
const checkedTogether = 16

// copier checks what one source says of the end of a gap. It holds nothing but certified leaves, however large the block.
type copier struct {
	*Backfill
	anchors *anchor.Prover
	// ask returns nil if no answer comes.
	ask func(context.Context, *nodepb.Past) *nodepb.Run
}

// fetch returns the last blocks of a gap, or none unless they are all certified and complete.
func (c copier) fetch(ctx context.Context, missing gap) []*nodepb.Archived {
	run := c.ask(ctx, &nodepb.Past{Before: missing.end})
	blocks := run.GetBlocks()
	if run.GetMore() && len(blocks) == 1 {
		blocks[0] = c.join(ctx, missing.end-1, run)
	}
	blocks = blocks[len(blocks)-int(min(uint64(len(blocks)), missing.end-missing.first)):]
	for end := len(blocks); end > 0; end -= checkedTogether {
		began := time.Now()
		if !c.check(blocks[max(end-checkedTogether, 0):end], missing.end-uint64(len(blocks)-end)) {
			return nil
		}
		c.rest(ctx, time.Since(began), 0)
	}
	return blocks
}

// check reports whether some blocks are the certified and complete ones that end just below a height.
func (c copier) check(blocks []*nodepb.Archived, end uint64) bool {
	var claims []certify.Claim
	for _, block := range blocks {
		if set := c.signers(block); set != nil {
			claims = append(claims, certify.Claim{Set: set, Certificate: block.GetCertificate()})
		}
	}
	c.Verifier.Certificates(claims) // The verifier remembers its verdicts.
	for i, block := range slices.Backward(blocks) {
		if header := c.open(block, end-uint64(len(blocks)-i)); header == nil || !complete(block, header) {
			return false
		}
	}
	return true
}

// signers returns the set of the epoch that a block claims to be from, or nil.
func (c copier) signers(block *nodepb.Archived) *wire.ValidatorSet {
	var claimed wire.Header
	if untrusted.Unmarshal(block.GetCertificate().GetHeader(), &claimed) != nil {
		return nil
	}
	return c.Validators(claimed.GetEpoch())
}

// join gathers the slices of a large block, each of which is proved before the next is asked for.
func (c copier) join(ctx context.Context, height uint64, run *nodepb.Run) *nodepb.Archived {
	header := c.open(run.Blocks[0], height)
	whole := &nodepb.Archived{Height: height, Certificate: run.Blocks[0].GetCertificate()}
	var tree *merkle.Part
	for header != nil && len(run.GetBlocks()) == 1 && salted(run.Blocks[0]) {
		slice := run.Blocks[0]
		proof := provenPart(slice, header)
		if proof == nil || run.GetMore() && weight(slice.Leaves...) < runBytes {
			break
		}
		if tree == nil {
			tree = proof
		} else if tree.Add(proof); slice.Indexes[0] <= whole.Indexes[len(whole.Indexes)-1] {
			break
		}
		whole.Leaves, whole.Salts = append(whole.Leaves, slice.Leaves...), append(whole.Salts, slice.Salts...)
		switch whole.Indexes = append(whole.Indexes, slice.Indexes...); {
		case run.GetMore():
			run = c.ask(ctx, &nodepb.Past{Before: height + 1, Skip: uint32(len(whole.Leaves))})
		case header.Listed == nil:
			whole.Indexes = nil
			return whole
		default:
			return proven(whole, tree)
		}
	}
	return nil
}

// open returns the header of a block that the ledger certified at a height, or nil.
func (c copier) open(block *nodepb.Archived, height uint64) *wire.Header {
	set := c.signers(block)
	if block.GetHeight() != height || !salted(block) || set == nil {
		return nil
	}
	header, err := certify.Open(c.Verifier, c.Consortium, set, block.GetCertificate())
	if err != nil {
		header = c.anchors.ByCut(block.GetCertificate().GetHeader())
	}
	if header == nil || header.GetHeight() != height {
		return nil
	}
	if _, err := c.anchors.Anchor(block.Certificate.Header); err != nil {
		return nil
	}
	return header
}
