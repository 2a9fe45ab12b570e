package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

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

func (c *checker) noteBlock(header *wire.Header, certificate *wire.Certificate) {
	if c.answered[header.Ledger] {
		c.blocks[header.Ledger] = cmp.Or(c.blocks[header.Ledger], new(lastOfRuns))
		c.blocks[header.Ledger].add(header, certificate)
	}
}

// showBlocks fails if a ledger has lost the block of any receipt that has passed, and has had no cut for that.
func (c *checker) showBlocks(ctx context.Context) (err error) {
	for ledger, runs := range c.blocks {
		compared, failure := c.client.Compare(ctx, ledger, runs.certificates)
		if err = errors.Join(err, failure); failure == nil && !compared {
			fmt.Fprintf(c.notes, "The validators of %s no longer have some of these blocks on their disks, so they cannot show whether "+
				"the ledger has lost those by being restored from old images.\n", ledger)
		}
	}
	return err
}
