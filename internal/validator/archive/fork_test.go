package archive_test

import (
	"bytes"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

func TestAnArchiveThatEndsBelowACutIsKeptOnlyIfItLeadsThere(t *testing.T) {
	const kept, own = 60, 40
	for _, common := range []uint64{own - 1, own, 10} {
		synctest.Test(t, func(t *testing.T) {
			fork, made := certifytest.NewChain(consortium, founders), []*nodepb.Archived{}
			add := func(chain *certifytest.Chain, data []byte) {
				result := executed(true, event(data), answer, event(nil))
				chain.Append(result.Header)
				made = append(made, archive.Block(result, chain.Certificates[len(made)]))
			}
			for height := uint64(1); height <= kept; height++ {
				add(fork, append(filler(height), make([]byte, max(height, common)-common)...))
			}
			n, dir := newNetwork(t), t.TempDir()
			n.chain, _ = fork.Cut(kept, new(wire.Cut), founders.Rotate())
			theirs := filled(t, t.TempDir(), 0, 0, 0, nil)
			for _, block := range made {
				must(t, theirs.Append(block))
			}
			n.add(theirs, 1)
			filled(t, dir, 0, own/2, 0, nil)
			filled(t, dir, own/2, own, 0, nil)
			mine := filled(t, dir, kept, kept, 0, nil)

			if got := runFor(t, time.Minute, n.add(mine, 0)); got.From != 1 {
				t.Fatalf("it has %+v", got)
			}
			for _, block := range made {
				if header, err := mine.Header(block.Height); err != nil || !bytes.Equal(header, block.Certificate.Header) {
					t.Fatalf("with %d blocks in common, it has another block %d: %v", common, block.Height, err)
				}
			}
			if aside, _ := filepath.Glob(filepath.Join(dir, "replaced", "*", "*")); len(aside) > 0 != (common < own) {
				t.Errorf("with %d blocks in common, it has set aside %v", common, aside)
			}
		})
	}
}
