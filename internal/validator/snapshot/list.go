package snapshot

import (
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// listBytes is more than any list of checkpoints takes.
const listBytes = 192

// AskForList asks a validator which checkpoints it holds, only in order to see whether it answers.
func AskForList(network order.Network, whom order.NodeKey) {
	(&Config{Network: network}).send(whom, listing)
}

// ParseAnswer returns such an answer, which is of one of two kinds. Both are nil for any other message.
func ParseAnswer(message []byte) (*nodepb.Held, *nodepb.Stale) {
	var transfer nodepb.Transfer
	if len(message) > listBytes || untrusted.UnmarshalPeer(message, &transfer) != nil {
		return nil, nil
	}
	if len(transfer.GetSince()) > 0 { // It leaves out the checkpoints that can only be copied whole.
		return nil, transfer.GetStale()
	}
	return transfer.GetHeld(), transfer.GetStale()
}
