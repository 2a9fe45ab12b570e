package ledger

import (
	"fmt"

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

// park stores a tree's holds and events, unless it still works or waits, or this sweep has stored enough.
func (l *presences) park(p *presence) {
	switch {
	case p.unfinished():
		p.ParkAtMs = l.clock.ActiveMs + limits.CheckpointEveryMs
	case l.parkedBytes < limits.ParkedBytes:
		holds, _ := p.owner.Save()
		key, stored := parkedKey(p), encode(&ledgerpb.Presence{Holds: holds, Events: p.events, Parked: true})
		l.store.Set(key, stored)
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
		l.store.Delete(parkedKey(p))
		p.Parked, p.ParkAtMs = false, l.clock.ActiveMs+limits.CheckpointEveryMs
		l.setAlarm(p)
	}
}

func (l *presences) fetchParked(p *presence) {
	stored := decodeStored(l.store.Get(parkedKey(p)), &ledgerpb.Presence{})
	p.Holds, p.Events = stored.Holds, stored.Events
}
