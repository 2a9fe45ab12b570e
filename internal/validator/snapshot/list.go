package snapshot

import (
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// listBytes is more than any list of checkpoints takes.
const listBytes = 128

// AskForList asks a validator which checkpoints it holds, only in order to see whether it answers.
func AskForList(network order.Network, whom order.NodeKey) {
	(&Config{Network: network}).send(whom, listing)
}

// IsList reports whether a message is such an answer.
func IsList(message []byte) bool {
	var transfer nodepb.Transfer
	return len(message) <= listBytes && untrusted.UnmarshalPeer(message, &transfer) == nil && transfer.GetHeld() != nil
}
