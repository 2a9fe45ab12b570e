package archive_test

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/archive"
	"harbourline.example/calltree/internal/certify"
	"harbourline.example/calltree/internal/certify/certifytest"
	"harbourline.example/calltree/internal/node/nodepb"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/wire"
)

const (
	blocks = 300 // more than one chunk
	roomy  = 1 << 30
)

var (
	consortium = []byte("consortium")
	founders   = certifytest.New("cash", wire.Scheme_SCHEME_ED25519)
	committees = []*certifytest.Committee{founders, founders.Rotate(0, 1, 2, 3, 4)}
)

func certifiedBlock(height uint64) *nodepb.Archived {
	block := &nodepb.Archived{Height: height, Leaves: [][]byte{leaf(height)}, Salts: [][]byte{bytes.Repeat([]byte{1}, 16)}}
	root := archive.Tree(block).Root()
	block.Certificate = committees[min(2*height/blocks, 1)].Seal(consortium, &wire.Header{Height: height, LeafRoot: root[:]})
	return block
}

// peers are backfills by the first byte of their key.
type peers map[byte]*archive.Backfill

type link struct {
	peers peers
	from  byte
}

func (l link) Send(to order.NodeKey, message []byte) {
	if peer := l.peers[to[0]]; peer != nil {
		peer.Receive(order.NodeKey{l.from}, message)
	}
}

// add starts a peer whose archive has the blocks after a height, each changed by spoil.
func (p peers) add(t testing.TB, key byte, after uint64, spoil func(*nodepb.Archived)) *archive.Backfill {
	a, err := archive.Open(t.TempDir(), after, roomy)
	must(t, err)
	t.Cleanup(func() { must(t, a.Close()) })
	for height := after + 1; height <= blocks; height++ {
		block := certifiedBlock(height)
		if spoil != nil {
			spoil(block)
		}
		must(t, a.Append(block))
	}
	p[key] = &archive.Backfill{
		Archive: a, Consortium: consortium, Verifier: certify.NewVerifier(), Network: link{p, key},
		Peers: func() []order.NodeKey { return []order.NodeKey{{2}, {3}, {4}} },
		Validators: func(epoch uint64) *wire.ValidatorSet {
			if epoch >= uint64(len(committees)) {
				return nil
			}
			return committees[epoch].Set
		},
	}
	return p[key]
}

func runFor(t *testing.T, length time.Duration, backfill *archive.Backfill) (oldest uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), length)
	defer cancel()
	must(t, backfill.Run(ctx))
	oldest, _ = backfill.Archive.Span()
	return oldest
}

func TestNewcomerGetsEveryOlderBlockAndNoForgery(t *testing.T) {
	for name, spoil := range map[string]func(*nodepb.Archived){
		"changed leaf": func(b *nodepb.Archived) { b.Leaves[0][0]++ },
		"dropped leaf": func(b *nodepb.Archived) { b.Leaves, b.Salts = nil, nil },
		"no salt":      func(b *nodepb.Archived) { b.Salts = nil },
		"shifted salt": func(b *nodepb.Archived) {
			b.Salts[0], b.Leaves[0] = append(b.Salts[0], b.Leaves[0][0]), b.Leaves[0][1:]
		},
		"four signers": func(b *nodepb.Archived) { b.Certificate = founders.Certify(b.Certificate.Header, 0, 1, 2, 3) },
		"other height": func(b *nodepb.Archived) { b.Leaves, b.Certificate = [][]byte{leaf(7)}, certifiedBlock(7).Certificate },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := peers{}
				newcomer := p.add(t, 1, blocks-10, nil)
				p.add(t, 2, 0, spoil)
				if oldest := runFor(t, time.Minute, newcomer); oldest != blocks-9 {
					t.Fatalf("it took a forgery, back to height %d", oldest)
				}
				p.add(t, 4, 0, nil)
				runFor(t, time.Minute, newcomer)
				if next, err := read(t, newcomer.Archive, 1); next != blocks+1 || err != nil {
					t.Fatalf("stopped at %d: %v", next, err)
				}
			})
		})
	}
}

func FuzzBackfill(f *testing.F) {
	block, _ := proto.Marshal(&nodepb.Archived{Height: blocks, Certificate: &wire.Certificate{Signers: 31}})
	for _, past := range []*nodepb.Past{{Before: 1}, {Before: 1<<64 - 1, Blocks: [][]byte{block}}} {
		seed, _ := proto.Marshal(past)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		synctest.Test(t, func(t *testing.T) {
			newcomer := peers{}.add(t, 1, blocks, nil)
			time.AfterFunc(time.Millisecond, func() { newcomer.Receive(order.NodeKey{2}, message) })
			if oldest := runFor(t, 2*time.Second, newcomer); oldest != blocks+1 {
				t.Fatalf("one validator's bytes were archived as height %d", oldest)
			}
		})
	})
}
