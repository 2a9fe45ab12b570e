package validator_test

import (
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
)

// snapshotCut keeps a validator from talking of snapshots with those for which a function holds.
type snapshotCut struct {
	mesh.Sender
	from func(mesh.Key) bool
}

func (s snapshotCut) Send(to mesh.Key, channel mesh.Channel, message []byte) {
	if channel != mesh.Snapshot || !s.from(to) {
		s.Sender.Send(to, channel, message)
	}
}

// Two seats have missed a handover, and the blocks that they lack are pruned. Of the three others that are up, one is the
// newcomer, so only two seats that they know can say so. All three make their links before they have read their states.
func TestLaggardsHearOfAHandoverOnLinksThatWereMadeWithoutIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "comet") // Simplex drops only whole files, and would find its pruned blocks again at a restart.
	var lead atomic.Int64       // Clocks that run fast bring checkpoints sooner.
	clock := func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
	passCheckpoints := func(count int) {
		for range count {
			lead.Add(int64(limits.CheckpointEveryMs * time.Millisecond))
			c.add(60 << 10)
		}
	}
	for _, v := range c.seats {
		v.Clock = clock
	}
	// A founder that is slow to replay the handover asks for a snapshot. Its pin would keep the laggards' blocks at the newcomer.
	var level atomic.Bool
	founders := map[mesh.Key]bool{}
	for _, v := range c.seats[:5] {
		founders[mesh.Key(v.public.GetNodeKey())] = true
		v.WrapNetwork = func(network mesh.Sender) mesh.Sender {
			return snapshotCut{network, func(to mesh.Key) bool { return level.Load() && founders[to] }}
		}
	}
	c.start(c.seats...)
	c.ready(c.seats...)
	leaver, newcomer, laggards := c.seats[0], c.approve(0), c.seats[5:]
	passCheckpoints(5) // The laggards save the approval, so they admit the newcomer whatever it shows.
	c.stop(laggards...)
	c.add(0) // Every block now needs all five, so none of them can come to need a snapshot.
	level.Store(true)
	c.seats[0], newcomer.Clock = newcomer, clock
	c.start(newcomer)
	c.ready(newcomer)
	c.stop(c.seats[3:5]...) // That ends the newcomer's pin, which keeps old blocks.
	c.start(c.seats[3:5]...)
	passCheckpoints(16)
	ahead := []*seated{newcomer, c.seats[3], c.seats[4]}
	c.stop(leaver, c.seats[1], c.seats[2])
	c.stop(ahead...)
	c.watchdog.Reset(patience)

	c.start(laggards...)
	for _, v := range laggards {
		c.until(v.Name+" has read its state", func() bool { return v.health().Height > 0 })
	}
	disk := make(chan struct{})
	for _, v := range ahead {
		c.delayState(v, disk)
	}
	c.start(ahead...)
	time.Sleep(2 * time.Second)
	close(disk)
	c.add(0)
	for _, v := range laggards {
		c.wantInstalls(v, 1)
	}
}
