package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/flat"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/reuse"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/warm"
	"harbourline.example/calltree/wire"
)

// A block states what it did to each balance in one leaf, a posting, which the archive keeps. Statements are made of those.
//
// An index from balances to blocks would cost a key for every change. Instead, the balance's own value, which is written
// anyway, ends with its links: how many postings it has had, and the heights of some of them. Each posting carries the links
// as they were before it. The numbers show a client that a run of postings has no gap, and the heights show a validator
// where the run is.
//
// With a link only to the posting before, an old statement would have to walk back through all that came after it. So a balance
// with n postings links to the nth, then to the one whose number is n without its lowest set bit, and so on down, as a Fenwick
// tree does. That is one link for each bit that is set in n, and any posting can be reached in about log n steps.

// links are the end of a balance's stored value. They are empty until it has a posting.
type links struct {
	count uint64
	// heights are oldest first.
	heights []uint64
}

func (k *links) read(stored []byte) {
	k.count, k.heights = 0, k.heights[:0]
	for first := true; len(stored) > 0; first = false {
		number, size := binary.Uvarint(stored)
		stored = stored[size:]
		if first {
			k.count = number
		} else {
			k.heights = append(k.heights, number)
		}
	}
}

func (k *links) add(height uint64) {
	k.count++
	k.heights = append(k.heights[:len(k.heights)-bits.TrailingZeros64(k.count)], height)
}

func (k *links) appendTo(stored []byte) []byte {
	stored = binary.AppendUvarint(stored, k.count)
	for _, height := range k.heights {
		stored = binary.AppendUvarint(stored, height)
	}
	return stored
}

// postings are those that the block has begun. Every deal passes through here, so they are only listed, and are encoded side by
// side at the end of the block.
type postings struct {
	// deal is the tree that is being committed.
	deal      *ledgerpb.Tree
	begun     []posting
	movements []movement
	// open has the place in begun of each balance's latest, counted from 1.
	open flat.Map[string, int]

	links  links
	stored []byte
}

type posting struct {
	key    string
	before hold.Value
	// last is the place of the last of its movements.
	last, movements int
}

type movement struct {
	amount              int64
	root, submitter, id string
	// previous is the place of the one before it in its posting.
	previous int
}

var (
	movementsField = new(wire.Posting).ProtoReflect().Descriptor().Fields().ByName("movements").Number()
	// postingLeaf stands for every posting in a Result, since no part of a validator needs a new one decoded.
	postingLeaf = &wire.Leaf{Statement: &wire.Leaf_Posting{Posting: &wire.Posting{}}}
)

// post notes a committed change to a balance, and returns the balance's new value.
func (l *books) post(key string, before hold.Value, amount int64) hold.Value {
	if !l.has(rule.Postings) {
		return hold.Balance(before.Amount() + amount)
	}
	ps, linked := l.postings, before.Links()
	at := ps.open.Get(key)
	if at == 0 || ps.begun[at-1].movements == limits.PostingMovements {
		ps.begun = append(ps.begun, posting{key: key, before: before})
		at = len(ps.begun)
		ps.open.Set(key, at)
		ps.links.read(linked)
		ps.links.add(l.chain.Height)
		ps.stored = ps.links.appendTo(ps.stored[:0])
		linked = ps.stored
	}
	l.changes.Post(at - 1)
	p := &ps.begun[at-1]
	ps.movements = append(ps.movements, movement{amount, ps.deal.Root, ps.deal.Signers[0], ps.deal.Id, p.last})
	p.last, p.movements = len(ps.movements)-1, p.movements+1
	return hold.LinkedBalance(before.Amount()+amount, linked)
}

// postingsTogether is how many one thread encodes at a time.
const postingsTogether = 128

// emitPostings puts the block's postings before its other leaves. So the cursor of an answer or of an event comes after
// all the changes that it reflects.
func (l *waves) emitPostings() {
	ps := l.postings
	count, others := len(ps.begun), len(l.leaves)
	if count == 0 {
		return
	}
	l.leaves = slices.Grow(l.leaves, count)[:others+count]
	copy(l.leaves[count:], l.leaves[:others])
	l.spreadOver(count, postingsTogether, func(from, to int) { ps.encode(ps.begun[from:to], l.leaves[from:to]) })
	ps.open.Clear()
	ps.begun, ps.movements = reuse.Emptied(ps.begun), reuse.Emptied(ps.movements)
}

// usualMovementBytes is about what one takes in its leaf, and so is the rest of a posting.
const usualMovementBytes = 40

func (ps *postings) encode(some []posting, leaves []Leaf) {
	var (
		linked links
		head   wire.Posting
		moved  wire.Movement
		text   []byte
		places []int
	)
	size := len(some)
	for _, p := range some {
		size += p.movements
	}
	room := make([]byte, 0, size*usualMovementBytes)
	for i, p := range some {
		warm.Record(&ps.movements[some[min(i+partsLead, len(some)-1)].last])
		ps.warm(&some[min(i+textsLead, len(some)-1)])
		linked.read(p.before.Links())
		head.Key, head.Number, head.Earlier, head.Opening = p.key, linked.count, linked.heights, uint64(p.before.Amount())
		text, places = appendEncoded(text[:0], &head), places[:0]
		for at := p.last; len(places) < p.movements; at = ps.movements[at].previous {
			warm.String(ps.movements[at].id)
			places = append(places, at)
		}
		for _, at := range slices.Backward(places) {
			m := &ps.movements[at]
			moved.Amount, moved.Root, moved.Submitter, moved.Id = m.amount, m.root, m.submitter, m.id
			text = protowire.AppendVarint(protowire.AppendTag(text, movementsField, protowire.BytesType), uint64(moved.SizeVT()))
			text = appendEncoded(text, &moved)
		}
		leaf := protowire.AppendBytes(protowire.AppendTag(room, request.PostingField, protowire.BytesType), text)
		leaves[i], room = Leaf{Leaf: postingLeaf, Bytes: slices.Clip(leaf)}, leaf[len(leaf):]
	}
}

func (ps *postings) warm(p *posting) {
	warm.String(p.key)
	warm.Bytes(p.before)
	warm.String(ps.movements[p.last].id)
}

// readHead tells a member where a balance's postings have got to, which lets it ask any validator for them.
func (l *queries) readHead(member, key string) *wire.Answer {
	if fault := l.withheld(member, key, l.maySeeStatement(member, key), reason.StatementBarred); fault != nil {
		return &wire.Answer{Fault: fault}
	}
	value := hold.Value(l.store.Get(key))
	switch {
	case value == nil:
		return &wire.Answer{Fault: l.fault(contract.NotFound, reason.NoBalance, key)}
	case !value.IsBalance():
		return &wire.Answer{Fault: l.fault(contract.Invalid, reason.NotABalance, key)}
	}
	var linked links
	linked.read(value.Links())
	return &wire.Answer{Head: &wire.BalanceHead{
		Member: member, Key: key, Balance: uint64(value.Amount()),
		Postings: linked.count, Earlier: linked.heights, KeptFrom: l.chain.PostingsFrom,
	}, SetBackFromMs: l.setBackFrom()}
}
