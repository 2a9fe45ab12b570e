package sim

import (
	"math/rand/v2"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// In some worlds each ledger has a replica that tries every input ahead of its turn, on threads that the seed shuffles.

func (n *node) startThreaded() {
	config := n.Config
	config.Contracts, config.Crew = n.contracts(true), testbed.Crew{Size: 3, Shuffle: rand.NewPCG(n.world.shuffle, 0)}
	var err error
	n.threaded, err = n.Replica(config)
	must(err)
}

func (n *node) checkThreaded(payload *wire.Payload, want *ledger.Result) {
	got, err := n.threaded.Repeat(payload, want)
	if err == nil && want.Checkpoint {
		err = n.threaded.Equals(n.Ledger)
	}
	if err != nil {
		n.world.violate(Durable, "%v on several threads", err)
		return
	}
	n.world.tally["trials accepted"] += got.Trials.Accepted
	n.world.tally["trials not accepted"] += got.Trials.Tried - got.Trials.Accepted
}
