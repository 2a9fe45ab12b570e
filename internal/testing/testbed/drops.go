package testbed

import (
	"fmt"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/stream"
)

// CheckNothingDropped takes the result of a sound ledger's block. It fails if the ledger has passed over anything from a sound
// peer, or has written anything that a sound peer would pass over. formatOf returns 0 for a peer that is not sound.
func (l *Ledger) CheckNothingDropped(result *ledger.Result, formatOf func(peer string) uint32) error {
	for _, batch := range result.Batches {
		format := formatOf(batch.Destination)
		if format == 0 {
			continue
		}
		if unread, read := stream.Check(format, l.Name, batch.Destination, batch.Bytes); !read {
			return fmt.Errorf("%s cannot read batch %d of %s", batch.Destination, batch.Sequence, l.Name)
		} else if unread > 0 {
			return fmt.Errorf("%s cannot read %d messages in batch %d of %s", batch.Destination, unread, batch.Sequence, l.Name)
		}
	}
	for _, other := range l.consortium {
		if peer := result.View.Peers[other.Name]; peer != nil && formatOf(other.Name) != 0 && peer.Unread != (ledger.Unread{}) {
			return fmt.Errorf("%s has passed over something from %s: %+v", l.Name, other.Name, peer.Unread)
		}
	}
	return nil
}
