package driver

import (
	"time"

	"harbourline.example/calltree/internal/order"
)

// lag measures in time how far a validator is behind its ledger. A count of blocks does not tell that, since a slow disk may
// take seconds for each. Nor does being at the last block that it knows of, since the news of that block may be old.
type lag struct {
	// ahead has the heights that were the ledger's last when a block was delivered, and that have yet to be reached.
	ahead []sighting
	// reached is the last of them that has been.
	reached sighting
}

type sighting struct {
	height uint64
	at     time.Time
}

// after notes a block, and returns how long ago the ledger was last seen to be no further than that.
func (l *lag) after(block order.Block, now time.Time) time.Duration {
	last := l.reached
	if len(l.ahead) > 0 {
		last = l.ahead[len(l.ahead)-1]
	}
	// Past behindBlocks it is not ready in any case, and that bounds the list.
	if tip := block.Height + min(block.Behind, behindBlocks); tip > last.height {
		l.ahead = append(l.ahead, sighting{tip, now.Add(-block.Age)})
	}
	for len(l.ahead) > 0 && l.ahead[0].height <= block.Height {
		l.reached, l.ahead = l.ahead[0], l.ahead[1:]
	}
	return now.Sub(l.reached.at)
}
