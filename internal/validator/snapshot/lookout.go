package snapshot

import (
	"maps"
	"slices"
	"sync"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

const (
	// worthCopying is the changes of about five seconds at the full load. Opening a state again takes as long as replaying those.
	worthCopying = 8 << 20
	// blockWorth counts what a block costs to replay however little it changes.
	blockWorth = 4 << 10
	lookEvery  = 500 * time.Millisecond
)

// Lookout finds out, for a validator that is running, whether it would catch up sooner by copying changes than by replaying
// blocks. It is safe for concurrent use.
type Lookout struct {
	Config
	mu sync.Mutex
	// urgedAt is when each seat last offered changes that are worth copying.
	urgedAt map[order.NodeKey]time.Time
	askedAt time.Time
	reached uint64
}

// NewLookout returns a Lookout that has asked nobody.
func NewLookout(config Config) *Lookout {
	return &Lookout{Config: config, urgedAt: map[order.NodeKey]time.Time{}}
}

// Ask asks some seats, but not too often, for the changes since a named checkpoint. The asker has the blocks up to a height.
func (l *Lookout) Ask(since []byte, height uint64, seats ...order.NodeKey) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.askedAt) < lookEvery {
		return
	}
	l.askedAt, l.reached = time.Now(), height
	for _, seat := range seats {
		l.send(seat, &nodepb.Transfer{Step: listing.Step, Since: since, Reached: height})
	}
}

// Receive takes any message about snapshots. It reports whether more seats than may lie have now offered enough changes.
func (l *Lookout) Receive(from order.NodeKey, message []byte, set *wire.ValidatorSet) bool {
	var transfer nodepb.Transfer
	if len(message) > listBytes || untrusted.UnmarshalPeer(message, &transfer) != nil ||
		transfer.GetHeld().GetChangedBytes() == 0 || set.Seat(from[:]) < 0 {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	held := transfer.GetHeld()
	blocks := slices.Max(append(held.GetHeights(), l.reached)) - l.reached
	if held.GetChangedBytes()+blocks*blockWorth < worthCopying {
		return false
	}
	l.urgedAt[from] = time.Now()
	maps.DeleteFunc(l.urgedAt, func(_ order.NodeKey, at time.Time) bool { return time.Since(at) > 4*lookEvery })
	return len(l.urgedAt) >= set.Witnesses()
}
