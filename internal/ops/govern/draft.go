package govern

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/wire"
)

// DefaultLifetime is how long a proposal stays open, unless its proposer says otherwise.
const DefaultLifetime = 14 * 24 * time.Hour

// Join makes one proposal of several changes. It has no ledger or number yet.
func Join(parts ...*wire.Proposal) *wire.Proposal {
	var bare []*wire.Proposal
	for _, joined := range parts {
		for _, part := range joined.Parts() {
			bare = append(bare, &wire.Proposal{Change: part.Change})
		}
	}
	if len(bare) == 1 {
		return bare[0]
	}
	return &wire.Proposal{Change: &wire.Proposal_Changes{Changes: &wire.Changes{Parts: bare}}}
}

// Draft makes the motion for some changes to a ledger as it is now.
func Draft(consortium []byte, now *wire.Inspection, changes *wire.Proposal, expires time.Time) (*Motion, error) {
	if err := released.CheckTaken(now.Format, now.Ledger, changes); err != nil {
		return nil, err
	}
	basis := &wire.Proposal{Ledger: now.Ledger, Number: now.NextProposal, Era: now.Era, Change: changes.Change}
	if changes.GetUpgrade() == nil {
		basis.ExpiresMs, basis.Epoch = expires.UnixMilli(), now.Validators.GetEpoch()
	}
	return Propose(consortium, basis)
}

// Together joins motions of one ledger, and drops their approvals. The result has the earliest count and expiry.
func Together(motions []*Motion) (*Motion, error) {
	first := motions[0]
	basis := &wire.Proposal{
		Ledger: first.Ledger, Number: first.Number, ExpiresMs: first.ExpiresMs, Epoch: first.Epoch, Era: first.Era,
	}
	var changes []*wire.Proposal
	for _, m := range motions {
		if m.StaysOpen() != first.StaysOpen() || !bytes.Equal(m.Era, first.Era) || m.GetUpgrade() != nil && len(motions) > 1 {
			return nil, errors.New("proposals cannot be joined across a change of format or a cut")
		}
		basis.Number, basis.Epoch = min(basis.Number, m.Number), min(basis.Epoch, m.Epoch)
		basis.ExpiresMs = min(basis.ExpiresMs, m.ExpiresMs)
		changes = append(changes, m.Proposal)
	}
	basis.Change = Join(changes...).Change
	return Propose(first.Consortium, basis)
}

// Name tells a motion from its ledger's others. Proposals that are open together may have the same number.
func (m *Motion) Name() string {
	if m.StaysOpen() {
		return fmt.Sprintf("%.4x", m.Digest())
	}
	return fmt.Sprint(m.Number)
}
