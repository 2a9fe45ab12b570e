package mirror

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
)

// feed has the blocks of one ledger that have been read, and not yet taken.
type feed struct {
	// prefixes are those that the key may read. They are set before the first block is added.
	prefixes []string
	// named is set once the user has been told of its silence.
	named bool

	mu     sync.Mutex
	blocks []*client.ChangedBlock
	bytes  int
	// latest is when a block was last offered, or the reading began.
	latest time.Time
	// err is why no more will come.
	err error
}

// follow begins to read a ledger. It waits by itself for a cut to be accepted, so that the other ledgers go on meanwhile.
func (p *pass) follow(ctx context.Context, ledger string, from client.Cursor) *feed {
	f := &feed{latest: time.Now()}
	span := client.ChangeRange{From: from, Follow: true, Streams: true, ObserverAlone: slices.Contains(p.Alone, ledger)}
	if from.Mark != "" {
		span.FromTime = p.sieve.Lanes[ledger].Time
	}
	scoped := false
	read := func() error {
		span.FromNow = p.FromNow && span.From == client.Cursor{}
		for block, err := range p.Source.Changes(ctx, p.Member, ledger, span) {
			if err == nil && !scoped {
				f.prefixes, err = p.prefixes(ctx, ledger)
				scoped = err == nil
			}
			if err != nil {
				return err
			}
			for !f.add(block) {
				sleep(ctx, beat/2)
				if ctx.Err() != nil {
					return ctx.Err()
				}
			}
			span.From, span.FromTime = block.At.Cursor, block.At.Time
		}
		return nil
	}
	p.readers.Go(func() {
		err := read()
		if codeOf(err) == client.CodeUnacceptedCut {
			p.Note("Waiting: %v", err)
		}
		for ; codeOf(err) == client.CodeUnacceptedCut && ctx.Err() == nil; err = read() {
			sleep(ctx, retryAfter)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.err = err
	})
	return f
}

// prefixes returns what the mirror's key may read of a ledger, which is all of it unless that is a delegate.
func (p *pass) prefixes(ctx context.Context, ledger string) ([]string, error) {
	key, err := identity.PublicKey(p.Member.Key)
	if err != nil {
		return nil, err
	}
	delegates, err := p.Source.Delegates(ctx, p.Member, ledger)
	for _, d := range delegates {
		if bytes.Equal(d.PublicKey, key) {
			return slices.DeleteFunc(d.Reads, func(prefix string) bool { return !strings.HasPrefix(prefix, ledger+"/") }), nil
		}
	}
	return []string{ledger + "/"}, err
}

// add reports false if there is no room.
func (f *feed) add(block *client.ChangedBlock) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.latest = time.Now()
	if len(f.blocks) >= aheadBlocks || f.bytes >= aheadBytes {
		return false
	}
	f.blocks, f.bytes = append(f.blocks, block), f.bytes+memoryOf(block)
	return true
}

// silence is how long the mirror has been waiting for a block.
func (f *feed) silence() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.blocks) > 0 {
		return 0
	}
	return time.Since(f.latest)
}

func (f *feed) take() ([]*client.ChangedBlock, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	blocks := f.blocks
	f.blocks, f.bytes = nil, 0
	return blocks, f.err
}
