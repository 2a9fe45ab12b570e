package ledger

import (
	"fmt"
	"iter"
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A tree whose root is missing may keep thousands of holds for hours, and they would be most of every checkpoint. So the
// holds and events of a participant that has nothing left to run are written to the store once, and checkpoints leave them out.
// They stay in force meanwhile. Before they can change or end, the stored copy is deleted.

func parkedKey(p *presence) string {
	return fmt.Sprintf("%s%s/%016x", parkedPrefix, p.Tree.Root, p.Tree.Serial)
}

// pieceKey names one of the values in which a parked tree is stored.
func pieceKey(p *presence, piece int) string {
	if piece == 0 {
		return parkedKey(p)
	}
	return fmt.Sprintf("%s/%x", parkedKey(p), piece)
}

// piecesOf yields the keys and values of a parked tree, in order.
func (l *presences) piecesOf(p *presence) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for n := 0; ; n++ {
			key := pieceKey(p, n)
			if piece := l.store.Get(key); piece == nil || !yield(key, piece) {
				return
			}
		}
	}
}

// park stores a tree's holds and events, unless it still works or waits, or this sweep has stored enough.
func (l *presences) park(p *presence) {
	switch {
	case p.unfinished():
		p.ParkAtMs = l.clock.ActiveMs + limits.CheckpointEveryMs
	case l.parkedBytes < limits.ParkedBytes:
		holds, _ := p.owner.Save()
		key, stored := parkedKey(p), encode(&ledgerpb.Presence{Holds: holds, Events: p.events, Parked: true})
		pieceBytes := len(stored)
		if l.has(rule.ParkedInPieces) {
			pieceBytes = limits.ParkedPieceBytes
		}
		for n, piece := range slices.Collect(slices.Chunk(stored, pieceBytes)) {
			l.store.Set(pieceKey(p, n), piece)
		}
		l.parkedBytes += len(key) + len(stored)
		p.Parked = true
		if l.has(rule.WorkIsMetered) {
			l.meter.spent += len(stored) / bytesPerStep
		}
	}
}

// parkSoon brings the parking of a very heavy tree forward to the next sweep, since every checkpoint until then would copy it.
func (l *presences) parkSoon(p *presence) {
	if p.BytesUsed >= veryHeavyBytes && l.has(rule.HeavyTreesParked) {
		p.ParkAtMs = l.clock.ActiveMs
		l.setAlarm(p)
	}
}

const veryHeavyBytes = 1 << 20

func (l *presences) unpark(p *presence) {
	if p.Parked {
		for key := range l.piecesOf(p) {
			l.store.Delete(key)
		}
		p.Parked, p.ParkAtMs = false, l.clock.ActiveMs+limits.CheckpointEveryMs
		l.setAlarm(p)
	}
}

func (l *presences) fetchParked(p *presence) {
	var pieces [][]byte
	for _, piece := range l.piecesOf(p) {
		pieces = append(pieces, piece)
	}
	stored := decodeStored(slices.Concat(pieces...), &ledgerpb.Presence{})
	p.Holds, p.Events = stored.Holds, stored.Events
}
