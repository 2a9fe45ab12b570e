package sim

import (
	"cmp"
	"math/rand/v2"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/wire"
)

// A ledger keeps much in memory that it rebuilds after a restart, and a restart at a random moment seldom meets the block in
// which the two differ. So in some worlds each ledger has a second replica, which restarts before every block.

// replicaPlan is what a seed chose for those worlds.
type replicaPlan struct {
	restarters bool
	// shuffle is the seed of the replicas with threads, or zero if there are none.
	shuffle uint64
	// queueBytes is so small that queues fill, or zero. Results are then padded, so that any one of them may fill a queue.
	queueBytes, resultPadding int
}

// drawReplicaPlan has a generator of its own, so that a seed's other choices do not depend on it. Small queues come with a
// small budget and many calls, so that work does wait in them.
func (w *world) drawReplicaPlan(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	w.restarters = random.IntN(10) == 0
	if w.restarters && random.IntN(2) == 0 {
		w.queueBytes, w.resultPadding = 5000+random.IntN(5000), 4000
		w.blockSteps, w.callCount, w.blockMs = 40, 30, 80
	}
	if random.IntN(4) == 0 {
		w.shuffle = random.Uint64()
	}
}

func (n *node) startRestarter() {
	config := n.Config
	config.Contracts = n.contracts(true)
	var err error
	n.restarter, err = n.Replica(config)
	must(err)
}

// checkRestarter demands the same header and the same state of the replica that restarts.
func (n *node) checkRestarter(payload *wire.Payload, want *ledger.Result) {
	w, r := n.world, n.restarter
	_, err := r.Repeat(payload, want)
	w.tally["blocks after a restart"]++
	if err := cmp.Or(err, r.Equals(n.Ledger), n.CheckRestored()); err != nil {
		w.violate(Durable, "%v on a replica that restarts before every block", err)
	}
	must(r.Restart(r.Checkpoint()))
}
