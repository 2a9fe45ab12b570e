package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/wire"
)

// putBackMs is less than it takes to put a ledger's machines back and start them.
const putBackMs = 2500

// lastOfRuns keeps few of a ledger's certificates, however many receipts there are. Each block vouches for all those before it,
// and blocks that follow each other closely are of one history, so the last of each such run stands for the rest.
type lastOfRuns struct {
	certificates []*wire.Certificate
	last         *wire.Header
}

func (r *lastOfRuns) add(header *wire.Header, certificate *wire.Certificate) {
	switch last := r.last; {
	case last == nil || last.Cuts != header.Cuts || max(header.TimeMs-last.TimeMs, last.TimeMs-header.TimeMs) >= putBackMs:
		r.last, r.certificates = header, append(r.certificates, certificate)
	case header.Height > last.Height:
		r.last, r.certificates[len(r.certificates)-1] = header, certificate
	}
}

func (c *checker) noteBlock(header *wire.Header, evidence *wire.Receipt) {
	if !c.answered[header.Ledger] {
		return
	}
	c.blocks[header.Ledger] = cmp.Or(c.blocks[header.Ledger], new(lastOfRuns))
	if !view.IsAnchored(c.client.Trust(), header, evidence) {
		c.blocks[header.Ledger].add(header, evidence.Certificate)
	}
}

// showBlocks fails if a ledger has lost the block of any receipt that has passed, and has had no cut for that, or if it cannot
// tell.
func (c *checker) showBlocks(ctx context.Context) (err error) {
	for ledger, runs := range c.blocks {
		failure := c.client.Show(ctx, ledger, runs.certificates)
		if pruned, ok := errors.AsType[*client.Error](failure); ok && pruned.Code == client.CodePruned {
			// The exit code of a rejection would say that the call has not committed.
			failure = fmt.Errorf("%s.\nTo check only the receipts' signatures, give --trust the folder's %s",
				pruned.Reason, config.CheckpointFile)
		}
		err = errors.Join(err, failure)
	}
	return err
}
