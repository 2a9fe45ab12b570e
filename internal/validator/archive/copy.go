package archive

import (
	"context"
	"time"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/validator/nodepb"
)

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
		began, batch := time.Now(), blocks[max(end-checkedTogether, 0):end]
		if c.judge.check(c.anchors, batch, missing.end-uint64(len(blocks)-end)) != nil {
			return nil
		}
		c.pace(ctx, time.Since(began), batch[0])
	}
	return blocks
}

// join gathers the slices of a large block, each of which is proved before the next is asked for.
func (c copier) join(ctx context.Context, height uint64, run *nodepb.Run) *nodepb.Archived {
	header, _ := c.judge.open(c.anchors, run.Blocks[0], height) // It is nil on an error.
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
		} else {
			tree.Add(proof)
			if slice.Indexes[0] <= whole.Indexes[len(whole.Indexes)-1] {
				break
			}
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
