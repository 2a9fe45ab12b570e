package archive_test

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

const (
	blocks = 300 // more than one piece
	roomy  = 1 << 30
)

var (
	consortium = []byte("consortium")
	founders   = certifytest.New("cash", wire.Scheme_SCHEME_ED25519)
	committees = []*certifytest.Committee{founders, founders.Rotate(0, 1, 2, 3, 4)}
)

func certifiedBlock(height uint64, leaves ...[]byte) *nodepb.Archived {
	salts := slices.Repeat([][]byte{bytes.Repeat([]byte{1}, 16)}, len(leaves))
	block := &nodepb.Archived{Height: height, Leaves: leaves, Salts: salts}
	root := archive.Tree(block).Root()
	block.Certificate = committees[min(2*height/blocks, 1)].Seal(consortium, &wire.Header{Height: height, LeafRoot: root[:]})
	return block
}

// network joins seven seats, numbered from 1, and the validator under test, which is 0.
type network struct {
	t       testing.TB
	members map[byte]*archive.Backfill
	// tamper changes what a seat says.
	tamper map[byte]func(*nodepb.Past) *nodepb.Past
}

func newNetwork(t testing.TB) *network {
	return &network{t, map[byte]*archive.Backfill{}, map[byte]func(*nodepb.Past) *nodepb.Past{}}
}

type link struct {
	*network
	from byte
}

func (l link) Send(to order.NodeKey, message []byte) {
	if tamper := l.tamper[l.from]; tamper != nil {
		var past nodepb.Past
		must(l.t, proto.Unmarshal(message, &past))
		message, _ = proto.Marshal(tamper(&past))
	}
	if member := l.members[to[0]]; member != nil {
		member.Receive(order.NodeKey{l.from}, message)
	}
}

// filled opens an archive after one height, and appends certified blocks up to another, each changed by spoil.
func filled(t testing.TB, dir string, after, last uint64, limit int64, spoil func(*nodepb.Archived)) *archive.Archive {
	a, err := archive.Open(dir, after, limit)
	must(t, err)
	t.Cleanup(func() { must(t, a.Close()) })
	for height := after + 1; height <= last; height++ {
		block := certifiedBlock(height, leaf(height))
		if spoil != nil {
			spoil(block)
		}
		must(t, a.Append(block))
	}
	return a
}

// holding returns an archive of the blocks after a height.
func holding(t testing.TB, after uint64) *archive.Archive {
	return filled(t, t.TempDir(), after, blocks, roomy, nil)
}

func (n *network) add(a *archive.Archive, keys ...byte) *archive.Backfill {
	for _, key := range keys {
		n.members[key] = archive.NewBackfill(archive.BackfillConfig{
			Archive: a, Consortium: consortium, Verifier: certify.NewVerifier(), Network: link{n, key}, Log: slog.New(slog.DiscardHandler),
			Peers: func() []order.NodeKey { return []order.NodeKey{{1}, {2}, {3}, {4}, {5}, {6}, {7}} },
			Validators: func(epoch uint64) *wire.ValidatorSet {
				if epoch >= uint64(len(committees)) {
					return nil
				}
				return committees[epoch].Set
			},
		})
	}
	return n.members[keys[0]]
}

func runFor(t *testing.T, length time.Duration, backfill *archive.Backfill) (oldest uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), length)
	defer cancel()
	must(t, backfill.Run(ctx))
	oldest, _ = backfill.Archive.Span()
	return oldest
}

// wantHistory runs a backfill, which must finish with every block from a height on.
func wantHistory(t *testing.T, backfill *archive.Backfill, from uint64) {
	t.Helper()
	if oldest := runFor(t, time.Minute, backfill); oldest != from || !backfill.Done() {
		t.Fatalf("it goes back to height %d, not %d; done: %v", oldest, from, backfill.Done())
	}
	if next, err := read(t, backfill.Archive, from); next != blocks+1 || err != nil {
		t.Fatalf("stopped at %d: %v", next, err)
	}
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
		"other height": func(b *nodepb.Archived) {
			b.Leaves, b.Certificate = [][]byte{leaf(7)}, certifiedBlock(7, leaf(7)).Certificate
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNetwork(t)
				newcomer := n.add(holding(t, blocks-10), 0)
				n.add(filled(t, t.TempDir(), 0, blocks, roomy, spoil), 1)
				if oldest := runFor(t, 10*time.Second, newcomer); oldest != blocks-9 || newcomer.Done() {
					t.Fatalf("it took a forgery, back to height %d; done: %v", oldest, newcomer.Done())
				}
				n.add(holding(t, 0), 4)
				wantHistory(t, newcomer, 1)
			})
		})
	}
}

func TestTwoLiarsNeitherHideNorHoldUpHistory(t *testing.T) {
	for name, tamper := range map[string]func(*nodepb.Past) *nodepb.Past{
		"silence": func(*nodepb.Past) *nodepb.Past { return &nodepb.Past{} },
		"denial": func(p *nodepb.Past) *nodepb.Past {
			p.Piece = []byte{}
			return p
		},
		"endless pieces": func(p *nodepb.Past) *nodepb.Past {
			p.Piece = make([]byte, 4<<20)
			return p
		},
		"a block at a time": func(p *nodepb.Past) *nodepb.Past {
			p.Piece, _ = proto.Marshal(&nodepb.Run{Blocks: []*nodepb.Archived{certifiedBlock(p.Before-1, leaf(p.Before-1))}})
			return p
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNetwork(t)
				n.tamper[1], n.tamper[2] = tamper, tamper
				n.add(holding(t, blocks-10), 3, 4)
				n.add(holding(t, 0), 1, 2, 5, 6, 7)
				wantHistory(t, n.add(holding(t, blocks-10), 0), 1)
			})
		})
	}
}

func TestNewcomerWaitsForHistoryThatThreeMayHave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		newcomer := n.add(holding(t, blocks-10), 0)
		n.add(holding(t, blocks-10), 1, 2, 3, 4)
		n.add(filled(t, t.TempDir(), 0, 100, roomy, nil), 5) // It lags, and so cannot tell.
		if runFor(t, time.Hour, newcomer); newcomer.Done() {
			t.Fatal("it took the word of four")
		}
		n.add(holding(t, 0), 7)
		wantHistory(t, newcomer, 1)
	})
}

func TestHistoryEndsWhereFiveHaveDroppedItWhileTwoAreDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.add(holding(t, 200), 3, 4, 5, 6)
		n.add(holding(t, 50), 7)
		wantHistory(t, n.add(holding(t, blocks-10), 0), 51)
	})
}

func TestNewcomerKeepsAsMuchAsItsLimitAndStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.add(holding(t, 0), 1)
		newcomer := n.add(filled(t, t.TempDir(), blocks-10, blocks, limit, nil), 0)
		if oldest := runFor(t, time.Minute, newcomer); oldest == 1 || oldest > blocks-limit/leafBytes || !newcomer.Done() {
			t.Fatalf("it goes back to height %d; done: %v", oldest, newcomer.Done())
		}
	})
}

func TestGapsLeftBySnapshotsAreFilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, dir := newNetwork(t), t.TempDir()
		n.add(holding(t, 0), 1)
		filled(t, dir, 3, 5, roomy, nil)
		filled(t, dir, 20, 20, roomy, nil)
		filled(t, dir, 40, 45, roomy, nil)
		wantHistory(t, n.add(filled(t, dir, blocks-10, blocks, roomy, nil), 0), 1)
		wantHistory(t, newNetwork(t).add(filled(t, dir, blocks, blocks, roomy, nil), 0), 1)
	})
}

func TestBlockLargerThanAMessageIsCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, large := newNetwork(t), make([]byte, 11<<20)
		n.add(filled(t, t.TempDir(), 0, blocks, roomy, func(b *nodepb.Archived) {
			if b.Height == 100 {
				whole := certifiedBlock(100, leaf(100), large)
				b.Leaves, b.Salts, b.Certificate = whole.Leaves, whole.Salts, whole.Certificate
			}
		}), 1)
		wantHistory(t, n.add(holding(t, blocks-10), 0), 1)
	})
}

func FuzzBackfill(f *testing.F) {
	run, _ := proto.Marshal(&nodepb.Run{Blocks: []*nodepb.Archived{{Height: blocks, Certificate: &wire.Certificate{Signers: 31}}}})
	for _, past := range []*nodepb.Past{{Before: 1}, {Before: 1<<64 - 1, Offset: 1}, {Before: blocks + 1, Piece: run}} {
		seed, _ := proto.Marshal(past)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		synctest.Test(t, func(t *testing.T) {
			newcomer := newNetwork(t).add(holding(t, blocks), 0)
			time.AfterFunc(time.Millisecond, func() { newcomer.Receive(order.NodeKey{1}, message) })
			if oldest := runFor(t, 2*time.Second, newcomer); oldest != blocks+1 {
				t.Fatalf("one validator's bytes were archived as height %d", oldest)
			}
		})
	})
}
