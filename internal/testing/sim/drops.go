package sim

import "harbourline.example/calltree/internal/ledger"

// Read is broken by any message, batch or commit that is lost between two healthy ledgers, even if no deal suffers.
const Read Promise = "a healthy ledger reads all that another writes"

func (n *node) checkDrops(result *ledger.Result) {
	err := n.CheckNothingDropped(result, func(name string) uint32 {
		if peer := n.world.nodeNamed(name); peer != nil && peer.healthy() {
			return peer.View().Format
		}
		return 0
	})
	if err != nil {
		n.world.violate(Read, "%v", err)
	}
}
