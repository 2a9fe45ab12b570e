package validator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/snapshot"
	"harbourline.example/calltree/wire"
)

const (
	impasseCheckEvery = 5 * time.Second
	// quietChecks is how many checks ask nothing once a snapshot is on offer. A question keeps this validator's pins at the
	// others, and the pause is long enough for those to lapse.
	quietChecks = 12
)

// impasse is when a quorum is in touch, and so few of it share any later checkpoint that they could all be lying. Only operators
// can choose to believe those. A validator that gets no further finds that out by asking the seats for their checkpoints.
type impasse struct {
	reached atomic.Bool

	mu sync.Mutex
	// checkpoints has the list of each seat that has answered since the last check. A stale seat's is empty.
	checkpoints map[mesh.Key][]uint64
	quietFor    int
}

func (i *impasse) hear(from mesh.Key, message []byte) {
	held, stale := snapshot.ParseAnswer(message)
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.checkpoints != nil && (held != nil || stale != nil) {
		i.checkpoints[from] = held.GetHeights()
	}
}

func (i *impasse) forget() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.checkpoints, i.quietFor = map[mesh.Key][]uint64{}, 0
	i.reached.Store(false)
}

// judge uses up the answers, and returns the seats to ask before the next check.
func (i *impasse) judge(height uint64, self mesh.Key, set *wire.ValidatorSet) []mesh.Key {
	i.mu.Lock()
	defer i.mu.Unlock()
	defer clear(i.checkpoints)
	others := driver.Others(self, set.GetValidators())
	sharedBy := func(seats int) bool { return len(snapshot.CommonHeights(i.checkpoints, others, seats, height+1)) > 0 }
	inTouch, offered := set.Seats(), sharedBy(set.Witnesses())
	for _, seat := range others {
		if _, answered := i.checkpoints[seat]; !answered {
			inTouch--
		}
	}
	i.reached.Store(inTouch >= set.Quorum() && sharedBy(1) && !offered)
	if offered {
		i.quietFor = quietChecks
	}
	if i.quietFor > 0 {
		i.quietFor--
		return nil
	}
	return others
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
