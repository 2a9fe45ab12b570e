package ledger

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/rule"
)

// Serials, tokens, shares and secrets come from the block's seed, which only this ledger's validators know. With one sequence for
// the block, what an input drew would depend on how much all those before it had drawn. So each input has a sequence of its own,
// which is AES in counter mode from the encrypted name of the input. No name comes twice in a block.

// generator gives the random numbers of one block.
type generator struct {
	// whole is the block's only sequence, before format 7.
	whole          *rand.ChaCha8
	starts, stream cipher.Block
	// numbered counts the inputs that have been named by their places in the block.
	numbered uint64

	draws
	// The start of the present sequence, if started is set, and its latest two words.
	start, words [aes.BlockSize]byte
	started      bool
}

// draws says how far a sequence has got.
type draws struct {
	name  inputName
	drawn uint64
}

// inputName is only a number for an input that has a fixed place in its block. A queued segment has none, so it goes by its
// tree's root and serial, and by how many turns the tree has had in the block.
type inputName struct {
	number      uint64
	root, turns uint32
}

func newGenerator(format uint32, seed []byte) generator {
	key := identity.Hash("calltree random", seed)
	if !rule.IndependentInputs.In(format) {
		return generator{whole: rand.NewChaCha8(key)}
	}
	other := identity.Hash("calltree starts", seed)
	stream, _ := aes.NewCipher(key[:]) // It fails only for a key of another size.
	starts, _ := aes.NewCipher(other[:])
	return generator{starts: starts, stream: stream, numbered: 1}
}

// number sets aside the names of some inputs, and returns the first.
func (g *generator) number(inputs int) uint64 {
	g.numbered += uint64(inputs)
	return g.numbered - uint64(inputs)
}

func (g *generator) turnTo(d draws) { g.draws, g.started = d, false }

// turnToNext begins a sequence for whatever comes next in the block.
func (g *generator) turnToNext() { g.turnTo(draws{name: inputName{number: g.number(1)}}) }

// Uint64 returns the next word of the present sequence.
func (g *generator) Uint64() uint64 {
	if g.whole != nil {
		return g.whole.Uint64()
	}
	order := binary.LittleEndian
	if !g.started {
		order.PutUint64(g.start[:], g.name.number)
		order.PutUint64(g.start[8:], uint64(g.name.root)<<32|uint64(g.name.turns))
		g.starts.Encrypt(g.start[:], g.start[:])
	}
	if !g.started || g.drawn%2 == 0 {
		g.words, g.started = g.start, true
		order.PutUint64(g.words[:], order.Uint64(g.start[:])+g.drawn/2)
		g.stream.Encrypt(g.words[:], g.words[:])
	}
	g.drawn++
	return order.Uint64(g.words[(g.drawn-1)%2*8:])
}

// nextTurnOf names a tree's next turn. While the queues are run, a tree begins only to run another again, and
// draws a new serial.
func (l *shared) nextTurnOf(p *presence) inputName {
	name := inputName{number: p.owner.Serial, root: uint32(slices.Index(l.peers, p.forest.root) + 2)}
	if p.turnsAt == l.chain.Height {
		name.turns = p.turns
	}
	return name
}

func (l *state) randomBytes(size int) []byte { return appendRandom(nil, &l.random, size) }

// appendRandom uses only the generator's words, whose sequence is specified. The size is a multiple of eight.
func appendRandom(to []byte, from *generator, size int) []byte {
	to = slices.Grow(to, size)
	for range size / 8 {
		to = binary.LittleEndian.AppendUint64(to, from.Uint64())
	}
	return to
}
