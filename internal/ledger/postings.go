package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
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
		if stored = stored[size:]; first {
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

// postings are those that the block has begun. Every deal passes through here, so all their memory is used again.
type postings struct {
	// deal is the tree that is being committed.
	deal  *ledgerpb.Tree
	begun []posting
	// open has the place in begun of each balance's latest.
	open map[string]int

	links    links
	stored   []byte
	head     wire.Posting
	movement wire.Movement
}

// posting is an encoded wire.Posting, to which movements can be appended.
type posting struct {
	text      []byte
	movements int
}

var (
	movementsField = new(wire.Posting).ProtoReflect().Descriptor().Fields().ByName("movements").Number()
	// postingLeaf stands for every posting in a Result, since no part of a validator needs a new one decoded.
	postingLeaf = &wire.Leaf{Statement: &wire.Leaf_Posting{Posting: &wire.Posting{}}}
)

// post notes a committed change to a balance, and returns the balance's new value.
func (l *Ledger) post(key string, before hold.Value, amount int64) hold.Value {
	if !l.has(rule.Postings) {
		return hold.Balance(before.Amount() + amount)
	}
	ps, linked := &l.postings, before.Links()
	at, open := ps.open[key]
	if !open || ps.begun[at].movements == limits.PostingMovements {
		at = ps.begin(key, before)
		ps.links.add(l.chain.Height)
		ps.stored = ps.links.appendTo(ps.stored[:0])
		linked = ps.stored
	}
	p, m := &ps.begun[at], &ps.movement
	m.Amount, m.Root, m.Submitter, m.Id = amount, ps.deal.Root, ps.deal.Signers[0], ps.deal.Id
	p.text = protowire.AppendVarint(protowire.AppendTag(p.text, movementsField, protowire.BytesType), uint64(m.SizeVT()))
	p.text = appendEncoded(p.text, m)
	p.movements++
	return hold.LinkedBalance(before.Amount()+amount, linked)
}

func (ps *postings) begin(key string, before hold.Value) (at int) {
	if ps.open == nil {
		ps.open = map[string]int{}
	}
	at = len(ps.begun)
	ps.open[key], ps.begun = at, slices.Grow(ps.begun, 1)[:at+1]
	ps.links.read(before.Links())
	h := &ps.head
	h.Key, h.Number, h.Earlier, h.Opening = key, ps.links.count, ps.links.heights, uint64(before.Amount())
	ps.begun[at] = posting{text: appendEncoded(ps.begun[at].text[:0], h)}
	return at
}

// Memory beyond these is given back after an unusual block.
const (
	keptPostings     = 8192
	keptPostingBytes = 1024
)

// emitPostings puts the block's postings before its other leaves. So the cursor of an answer or of an event comes after
// all the changes that it reflects.
func (l *Ledger) emitPostings() {
	ps, size := &l.postings, 0
	if len(ps.begun) == 0 {
		return
	}
	for _, p := range ps.begun {
		size += protowire.SizeTag(request.PostingField) + protowire.SizeBytes(len(p.text))
	}
	others := len(l.leaves)
	l.leaves = slices.Grow(l.leaves, len(ps.begun))[:others+len(ps.begun)]
	copy(l.leaves[len(ps.begun):], l.leaves[:others])
	room := make([]byte, 0, size)
	for i, p := range ps.begun {
		leaf := protowire.AppendBytes(protowire.AppendTag(room, request.PostingField, protowire.BytesType), p.text)
		l.leaves[i], room = Leaf{Leaf: postingLeaf, Bytes: slices.Clip(leaf)}, leaf[len(leaf):]
		if cap(p.text) > keptPostingBytes && 4*len(p.text) < cap(p.text) {
			ps.begun[i].text = nil
		}
	}
	if clear(ps.open); len(ps.begun) > keptPostings {
		*ps = postings{}
	}
	ps.begun = ps.begun[:0]
}

// readHead tells a member where a balance's postings have got to, which lets it ask any validator for them.
func (l *Ledger) readHead(member, key string) *wire.Answer {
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
	}}
}
