package archive_test

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

const (
	blocks   = 300 // more than one run
	handover = blocks / 2
)

var (
	consortium     = []byte("consortium")
	founders       = certifytest.New("cash", wire.Scheme_SCHEME_ED25519)
	answer         = &wire.Leaf{Statement: &wire.Leaf_Answer{Answer: &wire.Answer{Digest: make([]byte, 1000)}}}
	chain, results = history(true, nil)
)

func event(data []byte) *wire.Leaf {
	return &wire.Leaf{Statement: &wire.Leaf_Event{Event: &wire.Event{Signers: []string{"alice"}, Data: data}}}
}

// executed makes a block. Unless its header counts the listed leaves, it is as format 1 made them.
func executed(counted bool, leaves ...*wire.Leaf) *ledger.Result {
	result := &ledger.Result{}
	var hashes [][32]byte
	var listed uint32
	for _, leaf := range leaves {
		encoded, _ := proto.Marshal(leaf)
		salt := bytes.Repeat([]byte{1}, 16)
		result.Leaves = append(result.Leaves, ledger.Leaf{Leaf: leaf, Bytes: encoded, Salt: salt})
		if hashes = append(hashes, merkle.LeafHash(salt, encoded)); leaf.GetEvent() != nil {
			listed++
		}
	}
	result.Tree = merkle.New(hashes)
	root := result.Tree.Root()
	if result.Header = (&wire.Header{LeafRoot: root[:]}); counted {
		result.Header.Listed = &listed
	}
	return result
}

// history makes two epochs of blocks, each with two events and a read. Block 100 has more leaves.
func history(counted bool, more []*wire.Leaf) (c *certifytest.Chain, made []*ledger.Result) {
	c = certifytest.NewChain(consortium, founders)
	for height := uint64(1); height <= blocks; height++ {
		leaves := []*wire.Leaf{event(filler(height)), answer, event(nil)}
		if height == 100 {
			leaves = append(leaves, more...)
		}
		result := executed(counted, leaves...)
		if made = append(made, result); height == handover {
			c.HandOver(result.Header, founders.Rotate(0, 1, 2, 3, 4))
		} else {
			c.Append(result.Header)
		}
	}
	return c, made
}

func block(height uint64) *nodepb.Archived {
	return proto.CloneOf(archive.Block(results[height-1], chain.Certificates[height-1]))
}

// network joins seven seats, numbered from 1, keepers, numbered from 8, and the validator under test, which is 0.
type network struct {
	t       testing.TB
	chain   *certifytest.Chain
	members map[byte]*archive.Backfill
	// tamper changes what a seat says.
	tamper map[byte]func(*nodepb.Past) *nodepb.Past
}

func newNetwork(t testing.TB) *network {
	return &network{t, chain, map[byte]*archive.Backfill{}, map[byte]func(*nodepb.Past) *nodepb.Past{}}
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
	if len(message) > 6<<20 {
		l.t.Errorf("a message has %d bytes", len(message))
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
		next := block(height)
		if spoil != nil {
			spoil(next)
		}
		must(t, a.Append(next))
	}
	return a
}

// holding returns an archive of the blocks after a height.
func holding(t testing.TB, after uint64) *archive.Archive {
	return filled(t, t.TempDir(), after, blocks, 0, nil)
}

func become(block, other *nodepb.Archived) {
	proto.Reset(block)
	proto.Merge(block, other)
}

func (n *network) add(a *archive.Archive, keys ...byte) *archive.Backfill {
	for _, key := range keys {
		n.members[key] = archive.NewBackfill(archive.BackfillConfig{
			Archive: a, Consortium: consortium, Verifier: certify.NewVerifier(), Network: link{n, key}, Log: slog.New(slog.DiscardHandler),
			Peers:   func() []order.NodeKey { return []order.NodeKey{{1}, {2}, {3}, {4}, {5}, {6}, {7}} },
			Keepers: func() []order.NodeKey { return []order.NodeKey{{8}, {9}} },
			AskKeeper: func(_ context.Context, keeper order.NodeKey, asked *nodepb.Past) *nodepb.Run {
				if n.members[keeper[0]] == nil {
					return nil
				}
				run, _ := (&archive.Lender{Archive: n.members[keeper[0]].Archive}).Answer(asked)
				return run
			},
			Handovers: func() []*wire.Certificate { return n.chain.Handovers },
			Validators: func(epoch uint64) *wire.ValidatorSet {
				if epoch >= uint64(len(n.chain.Committees)) {
					return nil
				}
				return n.chain.Committees[epoch].Set
			},
			Full: func() bool { return false }, Filled: func(order.NodeKey) {},
		})
	}
	return n.members[keys[0]]
}

func runFor(t *testing.T, length time.Duration, backfill *archive.Backfill) archive.Holding {
	ctx, cancel := context.WithTimeout(t.Context(), length)
	defer cancel()
	must(t, backfill.Run(ctx))
	return backfill.Holding()
}

// wantHistory runs a backfill, which must come to rest with every block from a height on.
func wantHistory(t *testing.T, backfill *archive.Backfill, from uint64) {
	t.Helper()
	if got := runFor(t, time.Minute, backfill); got != (archive.Holding{From: from, Whole: from == 1}) {
		t.Fatalf("it has %+v, and should go back to height %d", got, from)
	}
	if next, err := read(t, backfill.Archive, from); next != blocks+1 || err != nil {
		t.Fatalf("stopped at %d: %v", next, err)
	}
}

// only keeps some of a block's leaves, with a true proof of them.
func only(b *nodepb.Archived, indexes ...uint32) {
	result := results[b.Height-1]
	b.Leaves, b.Salts, b.Indexes, b.Siblings = nil, nil, indexes, merkle.Siblings(result.Tree, indexes)
	for _, index := range indexes {
		b.Leaves, b.Salts = append(b.Leaves, result.Leaves[index].Bytes), append(b.Salts, result.Leaves[index].Salt)
	}
}

var forgeries = map[string]func(*nodepb.Archived){
	"changed leaf":              func(b *nodepb.Archived) { b.Leaves[0][100]++ },
	"no leaves":                 func(b *nodepb.Archived) { only(b) },
	"event passed off as read":  func(b *nodepb.Archived) { only(b, 0) },
	"read in place of an event": func(b *nodepb.Archived) { only(b, 0, 1) },
	"no salt":                   func(b *nodepb.Archived) { b.Salts = nil },
	"no indexes":                func(b *nodepb.Archived) { b.Indexes, b.Siblings = nil, nil },
	"shifted salt": func(b *nodepb.Archived) {
		b.Salts[0], b.Leaves[0] = append(b.Salts[0], b.Leaves[0][0]), b.Leaves[0][1:]
	},
	"four signers": func(b *nodepb.Archived) { b.Certificate = founders.Certify(b.Certificate.Header, 0, 1, 2, 3) },
	"other height": func(b *nodepb.Archived) {
		height := b.Height
		become(b, block(7))
		b.Height = height
	},
	"signed after the epoch's end": func(b *nodepb.Archived) {
		forged := executed(true, event([]byte("backdated")))
		forged.Header.Height = b.Height
		become(b, archive.Block(forged, founders.Seal(consortium, forged.Header)))
	},
}

func TestNewcomerGetsEveryOlderBlockAndNoForgery(t *testing.T) {
	for name, spoil := range forgeries {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNetwork(t)
				newcomer := n.add(holding(t, handover-10), 0)
				n.add(filled(t, t.TempDir(), 0, blocks, 0, spoil), 1)
				if got := runFor(t, 10*time.Second, newcomer); got.From != handover-9 {
					t.Fatalf("it took a forgery, back to height %d", got.From)
				}
				n.add(holding(t, 0), 4)
				wantHistory(t, newcomer, 1)
			})
		})
	}
}

func TestTwoLiarsNeitherHideNorHoldUpHistory(t *testing.T) {
	for name, run := range map[string]func(before uint64) *nodepb.Run{
		"silence": func(uint64) *nodepb.Run { return nil },
		"denial":  func(uint64) *nodepb.Run { return &nodepb.Run{} },
		"endless slices": func(before uint64) *nodepb.Run {
			return &nodepb.Run{Blocks: []*nodepb.Archived{block(before - 1)}, More: true}
		},
		"a block at a time": func(before uint64) *nodepb.Run { return &nodepb.Run{Blocks: []*nodepb.Archived{block(before - 1)}} },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNetwork(t)
				n.tamper[1] = func(p *nodepb.Past) *nodepb.Past {
					if p.Run = run(p.Before); p.Run == nil {
						p.DiskFull = true
					}
					return p
				}
				n.tamper[2] = n.tamper[1]
				n.add(holding(t, blocks-10), 3, 4)
				n.add(holding(t, 0), 1, 2, 5, 6, 7)
				wantHistory(t, n.add(holding(t, blocks-10), 0), 1)
			})
		})
	}
}

func TestNewcomerGoesOnAskingAndTurnsToThoseWhoHaveLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		newcomer := n.add(holding(t, blocks-10), 0)
		if !newcomer.Holding().Copying {
			t.Fatal("it calls history gone before it has asked")
		}
		n.add(holding(t, 200), 1, 2, 3, 4, 5, 6)
		n.add(holding(t, 50), 7)
		if got := runFor(t, time.Minute, newcomer); got != (archive.Holding{From: 51, Copying: true}) {
			t.Fatalf("with both keepers down, it has %+v", got)
		}
		if next, err := read(t, newcomer.Archive, 51); next != blocks+1 || err != nil {
			t.Fatalf("with both keepers down, reading stopped at %d: %v", next, err)
		}
		n.add(holding(t, 0), 9)
		wantHistory(t, newcomer, 1)
	})
}

func TestNewcomerKeepsAsMuchAsItsLimitAndStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.add(holding(t, 100), 1)
		got := runFor(t, time.Minute, n.add(filled(t, t.TempDir(), blocks-10, blocks, limit, nil), 0))
		if got.From > blocks-limit/leafBytes || !got.Whole {
			t.Fatalf("it has %+v", got)
		}
	})
}

func TestGapsLeftBySnapshotsAreFilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, dir := newNetwork(t), t.TempDir()
		n.add(holding(t, 0), 1)
		filled(t, dir, 3, 5, 0, nil)
		filled(t, dir, 20, 20, 0, nil)
		filled(t, dir, 40, 45, 0, nil)
		wantHistory(t, n.add(filled(t, dir, blocks-10, blocks, 0, nil), 0), 1)
		wantHistory(t, newNetwork(t).add(filled(t, dir, blocks, blocks, 0, nil), 0), 1)
	})
}

func TestDamageThatAReaderFindsIsCopiedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, dir := newNetwork(t), t.TempDir()
		n.add(holding(t, 0), 1)
		filled(t, dir, 0, 200, 0, nil)
		a := filled(t, dir, 200, blocks, 0, nil)
		paths, _ := filepath.Glob(filepath.Join(dir, "0*"))
		must(t, os.Truncate(paths[0], 50*leafBytes))
		if _, err := read(t, a, 1); err == nil {
			t.Fatal("the damage went unnoticed")
		}
		wantHistory(t, n.add(a, 0), 1)
	})
}

func TestNoBlockIsTooLargeToCopy(t *testing.T) {
	more := slices.Repeat([]*wire.Leaf{event(make([]byte, 64<<10)), answer}, 1100)
	more = append(more, &wire.Leaf{Statement: &wire.Leaf_Answer{Answer: &wire.Answer{Digest: make([]byte, 4<<20)}}})
	for name, counted := range map[string]bool{"format 1": false, "format 2": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNetwork(t)
				var made []*ledger.Result
				n.chain, made = history(counted, more)
				want := func(height uint64) *nodepb.Archived {
					return archive.Block(made[height-1], n.chain.Certificates[height-1])
				}
				swap := func(b *nodepb.Archived) { become(b, want(b.Height)) }
				n.add(filled(t, t.TempDir(), 0, blocks, 0, swap), 1)
				n.add(filled(t, t.TempDir(), blocks, blocks, 0, nil), 2, 3, 4, 5, 6, 7)
				newcomer := n.add(filled(t, t.TempDir(), blocks-10, blocks, 0, swap), 0)
				wantHistory(t, newcomer, 1)
				must(t, newcomer.Archive.Read(100, func(got *nodepb.Archived) bool {
					if !proto.Equal(got, want(100)) {
						t.Error("the large block differs")
					}
					return false
				}))
			})
		})
	}
}

func TestReadsAndEmptyBlocksCostAlmostNothing(t *testing.T) {
	certificate, reads := chain.Certificates[0], slices.Repeat([]*wire.Leaf{answer}, 3000)
	repeated := &wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: &wire.Outcome{Signers: []string{"alice"}, Repeated: true}}}
	if size := proto.Size(archive.Block(executed(true, append(reads, repeated)...), certificate)); size > proto.Size(certificate)+8 {
		t.Errorf("a block that lists nothing takes %d bytes", size)
	}
	result := executed(true, slices.Concat(reads, []*wire.Leaf{event(nil)}, reads)...)
	kept := archive.Block(result, certificate)
	size := proto.Size(kept)
	if size > proto.Size(certificate)+512 || !bytes.Equal(archive.Tree(kept).Path(3000), result.Tree.Path(3000)) {
		t.Errorf("one event among reads takes %d bytes, or has lost its proof", size)
	}
}

func FuzzBackfill(f *testing.F) {
	run := &nodepb.Run{Blocks: []*nodepb.Archived{{Height: blocks, Certificate: &wire.Certificate{Signers: 31}}}, More: true}
	for _, past := range []*nodepb.Past{{}, {Before: 1}, {Before: 1<<64 - 1, Skip: 1}, {Before: blocks + 1, Run: run}} {
		seed, _ := proto.Marshal(past)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		synctest.Test(t, func(t *testing.T) {
			newcomer := newNetwork(t).add(holding(t, blocks), 0)
			time.AfterFunc(time.Millisecond, func() { newcomer.Receive(order.NodeKey{1}, message) })
			if got := runFor(t, 2*time.Second, newcomer); got.From != blocks+1 {
				t.Fatalf("one validator's bytes were archived as height %d", got.From)
			}
		})
	})
}

func TestHistoryIsNotGoneWhileASeatThatMayHaveItIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		newcomer := n.add(holding(t, 200), 0, 1, 2, 3, 4, 5, 6, 8, 9)
		if got := runFor(t, time.Minute, newcomer); !got.Copying {
			t.Fatalf("with seat 7 down, it has %+v", got)
		}
		n.add(holding(t, 200), 7)
		wantHistory(t, newcomer, 201)
	})
}

// pruned returns an archive that has had every block, and has dropped those up to a height.
func pruned(t *testing.T, upTo uint64) *archive.Archive {
	dir := t.TempDir()
	filled(t, dir, 0, upTo, 0, nil)
	filled(t, dir, upTo, blocks, 0, nil)
	paths, _ := filepath.Glob(filepath.Join(dir, "0*"))
	must(t, os.Remove(paths[0]))
	must(t, archive.Forget(dir, t.TempDir(), upTo+1))
	return filled(t, dir, blocks, blocks, 0, nil)
}

func TestHistoryIsNotGoneWhileAKeeperThatMayHaveItIsSilent(t *testing.T) {
	for name, settle := range map[string]func(*network){
		"the keeper lacks it too":    func(n *network) { n.add(holding(n.t, 200), 9) },
		"a fifth seat has pruned it": func(n *network) { n.add(n.members[1].Archive, 5) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, dir := newNetwork(t), t.TempDir()
				n.add(pruned(t, 200), 1, 2, 3, 4)
				n.add(holding(t, 200), 5, 6, 7, 8)
				must(t, filled(t, dir, 200, blocks, 0, nil).NoteNewcomer())
				restarted := n.add(filled(t, dir, blocks, blocks, 0, nil), 0)
				if got := runFor(t, time.Hour, restarted); !got.Copying {
					t.Fatalf("with a keeper down, it has %+v", got)
				}
				settle(n)
				wantHistory(t, restarted, 201)

				// It remembers that when the keepers have gone, and the seats have all changed hands.
				n = newNetwork(t)
				n.add(holding(t, 200), 1, 2, 3, 4, 5, 6, 7)
				wantHistory(t, n.add(filled(t, dir, blocks, blocks, 0, nil), 0), 201)
			})
		})
	}
}

func TestAValidatorWhoseRetentionIsLiftedWaitsForNoKeeper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, dir := newNetwork(t), t.TempDir()
		held := n.add(filled(t, dir, 100, blocks, limit, nil), 0).Holding()
		n.add(holding(t, blocks), 1, 2, 3, 4, 5, 6, 7)
		wantHistory(t, n.add(filled(t, dir, blocks, blocks, 0, nil), 0), held.From)
	})
}

func TestAValidatorThatHasLostItsDiskBelievesThreeSurvivorsOfWhatIsPruned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.add(pruned(t, 200), 1, 2)
		emptied := n.add(holding(t, 200), 0, 3, 4, 5, 6, 7)
		if got := runFor(t, time.Hour, emptied); !got.Copying {
			t.Fatalf("on the word of two, it has %+v", got)
		}
		n.add(n.members[1].Archive, 3)
		wantHistory(t, emptied, 201)
	})
}
