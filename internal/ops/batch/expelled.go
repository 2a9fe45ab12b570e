package batch

import (
	"context"
	"fmt"

	"harbourline.example/calltree/internal/ops/watch"
)

// expelled returns the ledgers that some root of a file has expelled, and that none of its roots still deals with. No root
// is among them, since the file believes its roots anyway.
func (s Sender) expelled(ctx context.Context, p Prefix) (map[string]bool, error) {
	ctx, cancel := s.untilSilence(ctx)
	defer cancel()
	expelled, asked := map[string]bool{}, map[string]bool{}
	for owner := range p.made {
		if asked[owner.ledger] {
			continue
		}
		asked[owner.ledger] = true
		charter, err := watch.Charter(ctx, s.Client, s.Keys[owner.submitter], owner.ledger)
		if err != nil {
			return nil, fmt.Errorf("asking %s which ledgers it has expelled: %w", owner.ledger, err)
		}
		for _, peer := range charter.Peers {
			soFar, seen := expelled[peer.Ledger]
			expelled[peer.Ledger] = peer.Expelled && (soFar || !seen)
		}
	}
	for root := range asked {
		delete(expelled, root)
	}
	return expelled, nil
}
