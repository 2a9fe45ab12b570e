package ledger

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Sealing is the hashing that ends a block. Nothing in the next block depends on it, so the two may run side by side. It
// has the chain's StateDigest and EpochPeaks to itself, and whatever else needs those calls sealAll first.

const saltBytes = 16

// usualWrites is the most room for a block's writes that is kept for a later block, unless much of it was needed.
const usualWrites = 1 << 20

// seal is what a block has handed over to be hashed.
type seal struct {
	once         sync.Once
	done         atomic.Bool
	ledger       *Ledger
	previous     *Result
	random       *rand.ChaCha8
	seed, writes []byte
	// mark is set if all of the block's checks passed, format from format 5 on, and cut from format 6 on.
	mark, cut, format []byte
}

func (l *Ledger) beginSeal(result *Result, next *wire.ValidatorSet) {
	result.Header = &wire.Header{
		Version: limits.Version, Consortium: l.config.Consortium, Ledger: l.name, Epoch: l.charter.Validators.Epoch,
		Height: l.chain.Height, TimeMs: l.clock.TimeMs, Next: next, Setbacks: l.clock.Setbacks, Cuts: l.charter.Cuts,
	}
	writes := l.store.writes
	result.seal = &seal{ledger: l, previous: l.store.last, random: l.random.whole, seed: l.chain.Seed, writes: writes}
	if l.has(rule.SaltSeeds) {
		seed := identity.Hash("calltree salts", l.chain.Seed)
		result.SaltSeed = &seed
	}
	if l.has(rule.EnactedFormats) {
		result.seal.format = []byte{byte(l.version)}
	}
	if l.has(rule.CutsNamed) {
		result.seal.cut = l.cutDigest
	}
	l.chain.BytesSinceCheckpoint += uint64(len(writes))
	l.store.last, l.store.writes = result, nil
	if spare := l.store.spare.Swap(nil); spare != nil {
		l.store.writes = (*spare)[:0]
	}
}

func (l *state) sealAll() { l.store.last.Seal() }

// Seal completes a result that Run returned, and all before it. It may be called more than once, and on any goroutine.
func (r *Result) Seal() {
	if r == nil || r.seal == nil {
		return
	}
	s := r.seal
	s.once.Do(func() {
		s.previous.Seal()
		s.commitToLeaves(r)
		l, header := s.ledger, r.Header
		digest := identity.Hash("calltree state", l.chain.StateDigest, s.seed, s.writes, header.LeafRoot)
		l.chain.StateDigest, header.StateDigest = digest[:], slices.Concat(digest[:], s.mark, s.cut, s.format)
		l.anchor(header)
		r.HeaderBytes = encode(header)
		l.accumulate(r.HeaderBytes)
		if writes := s.writes; cap(writes) <= max(usualWrites, 4*len(writes)) {
			l.store.spare.Store(&writes)
		}
		s.ledger, s.previous, s.random, s.writes = nil, nil, nil, nil
		s.done.Store(true)
	})
}

// Sealed reports whether Seal would return at once. Until then another goroutine may be writing what Seal completes.
func (r *Result) Sealed() bool { return r.seal == nil || r.seal.done.Load() }

// Salts returns the salts of a block's first leaves, by their places in it.
func Salts(seed [32]byte, leaves int) func(place int) []byte {
	return drawSalts(rand.NewChaCha8(seed), leaves)
}

func drawSalts(random *rand.ChaCha8, leaves int) func(place int) []byte {
	salts := appendRandom(nil, &generator{whole: random}, saltBytes*leaves)
	return func(place int) []byte { return salts[place*saltBytes:][:saltBytes:saltBytes] }
}

func (s *seal) commitToLeaves(r *Result) {
	if r.SaltSeed != nil {
		s.random = rand.NewChaCha8(*r.SaltSeed)
	}
	salt := drawSalts(s.random, len(r.Leaves))
	var listed uint32
	hashes := make([][32]byte, len(r.Leaves))
	for i := range r.Leaves {
		leaf := &r.Leaves[i]
		leaf.Salt = salt(i)
		hashes[i] = merkle.LeafHash(leaf.Salt, leaf.Bytes)
		if request.Kept(leaf.Leaf) {
			listed++
		}
	}
	r.Tree = merkle.New(hashes)
	root := r.Tree.Root()
	r.Header.LeafRoot, r.Header.Listed = root[:], &listed
}
