package cli

import (
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/wire"
)

// registerInFormat6 is only for a new ledger of format 6, which trusts every founder that its first proposal does not expel.
func (now standing) registerInFormat6(proposal *wire.Proposal, parts []*wire.Proposal, heard opinions) error {
	expulsions, err := now.expelShunned(heard, nil)
	if len(expulsions) > 0 && err != nil {
		return err
	}
	if parts = append(parts, expulsions...); len(parts) == 0 && now.lacksFoundersWord() {
		parts = append(parts, now.restateLimits())
	}
	if len(parts) == 0 {
		return errOwnPeer
	}
	proposal.Change = govern.Join(parts...).Change
	return nil
}
