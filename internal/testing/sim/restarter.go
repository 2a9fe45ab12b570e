package sim

import (
	"bytes"
	"maps"
	"math/rand/v2"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// A ledger keeps much in memory that it rebuilds after a restart, and a restart at a random moment seldom meets the block in
// which the two differ. So in some worlds each ledger has a second replica, which restarts before every block.

// replicaPlan is what a seed chose for those worlds.
type replicaPlan struct {
	restarters bool
	// queueBytes is so small that queues fill, or zero. Results are then padded, so that any one of them may fill a queue.
	queueBytes, resultPadding int
}

// drawReplicaPlan has a generator of its own, so that a seed's other choices do not depend on it. Small queues come with a
// small budget and many calls, so that work does wait in them.
func (w *world) drawReplicaPlan(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	if w.restarters = random.IntN(10) == 0; w.restarters && random.IntN(2) == 0 {
		w.queueBytes, w.resultPadding = 5000+random.IntN(5000), 4000
		w.blockSteps, w.callCount, w.blockMs = 40, 30, 80
	}
}

func (n *node) startRestarter() {
	n.restarter = &testbed.Ledger{Name: n.Name, Config: n.Config}
	n.restarter.Config.Contracts = n.contracts(true)
	must(n.restarter.Restart(n.Checkpoint()))
}

// checkRestarter demands the same header and the same state of the replica that restarts.
func (n *node) checkRestarter(payload *wire.Payload, want *ledger.Result) {
	w, r := n.world, n.restarter
	got, err := r.Replay(payload)
	must(err)
	w.tally["blocks after a restart"]++
	after := r.Checkpoint()
	if !bytes.Equal(got.HeaderBytes, want.HeaderBytes) || got.View.WakeAtMs != want.View.WakeAtMs ||
		!bytes.Equal(after.Saved, n.Save()) || !maps.EqualFunc(after.Store, n.Store, bytes.Equal) {
		w.violate(Durable, "block %d of %s has another result on a replica that restarts before every block",
			want.Header.Height, n.Name)
	}
	must(r.Restart(after))
}
