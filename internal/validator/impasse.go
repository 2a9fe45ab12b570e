package validator

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/snapshot"
	"harbourline.example/calltree/wire"
)

const impasseCheckEvery = 5 * time.Second

// impasse is when a quorum is in touch, and so few of it have the ledger's state that they could all be lying. Only operators
// can choose to believe those. A validator that gets no further finds that out by asking the seats for their checkpoints.
type impasse struct {
	reached atomic.Bool

	mu sync.Mutex
	// checkpoints has the latest of each seat that has answered since this validator's last block, or zero if that seat is stale.
	checkpoints map[mesh.Key]uint64
}

func (i *impasse) hear(from mesh.Key, message []byte) {
	held, stale := snapshot.ParseAnswer(message)
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.checkpoints != nil && (held != nil || stale != nil) {
		i.checkpoints[from] = slices.Max(append(held.GetHeights(), 0))
	}
}

func (i *impasse) forget() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.checkpoints = map[mesh.Key]uint64{}
	i.reached.Store(false)
}

// judge returns the seats that have yet to answer. The others are not asked again, which would keep this validator's pins there.
func (i *impasse) judge(height uint64, self mesh.Key, set *wire.ValidatorSet) (silent []mesh.Key) {
	i.mu.Lock()
	defer i.mu.Unlock()
	var ahead int
	for _, seat := range driver.Others(self, set.GetValidators()) {
		if checkpoint, answered := i.checkpoints[seat]; !answered {
			silent = append(silent, seat)
		} else if checkpoint > height {
			ahead++
		}
	}
	i.reached.Store(set.Seats()-len(silent) >= set.Quorum() && 0 < ahead && ahead < set.Witnesses())
	return silent
}

func (n *node) watchForImpasse(ctx context.Context) error {
	n.impasse.forget()
	var highest uint64
	for ticks := time.Tick(impasseCheckEvery); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		height := n.stoppedAt.Load()
		if r := n.current.Load(); r != nil {
			height = r.driver.View().Height
		}
		if height > highest || n.keepsUp() {
			highest = height
			n.impasse.forget()
			continue
		}
		for _, seat := range n.impasse.judge(highest, n.self, n.newestValidators()) {
			snapshot.AskForList(n.channel(mesh.Snapshot), seat)
		}
	}
}
