package cli

import (
	"slices"

	"harbourline.example/calltree/internal/ops/watch"
)

// checkFollowedBy refuses to register a ledger whose format cannot follow this one's handovers. The format is the last that is
// known, so the peer is asked whether it has switched since.
func (now standing) checkFollowedBy(peer string, format uint32) error {
	trust := now.session.Trust()
	epochs, _ := trust.Epochs(now.Ledger)
	if watch.CheckFollows(peer, format, epochs...) != nil && slices.Contains(trust.Ledgers(), peer) {
		format = watch.Ledger(now.ctx, now.session.Client, watch.Asker{}, peer).Format
	}
	return watch.CheckFollows(peer, format, epochs...)
}
