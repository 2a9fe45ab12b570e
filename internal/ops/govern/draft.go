package govern

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"harbourline.example/calltree/internal/protocol/rule"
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

// Round is what can be proposed to one ledger now.
type Round struct {
	*Motion
	// Remaining are the changes that must wait until the motion has been enacted.
	Remaining []*wire.Proposal
}

// Draft makes the motion for some changes to a ledger as it is now.
//
// A ledger of format 4 takes one change in a proposal, so the others remain. They cannot be given the following numbers: any
// other proposal that took the first number would make the second valid, whatever it had changed.
func Draft(consortium []byte, now *wire.Inspection, changes *wire.Proposal, expires time.Time) (Round, error) {
	basis := &wire.Proposal{Ledger: now.Ledger, Number: now.NextProposal, Era: now.Era}
	if rule.OpenProposals.In(now.Format) && changes.GetUpgrade() == nil {
		basis.ExpiresMs, basis.Epoch = expires.UnixMilli(), now.Validators.GetEpoch()
	}
	return draft(consortium, basis, changes)
}

func draft(consortium []byte, basis, changes *wire.Proposal) (round Round, err error) {
	basis.Change = changes.Change
	if parts := changes.Parts(); !basis.StaysOpen() && len(parts) > 0 {
		basis.Change, round.Remaining = parts[0].Change, parts[1:]
	}
	round.Motion, err = Propose(consortium, basis)
	return round, err
}

// Together joins motions of one ledger, and drops their approvals. The result has the earliest count and expiry.
func Together(motions []*Motion) (Round, error) {
	first := motions[0]
	basis := &wire.Proposal{
		Ledger: first.Ledger, Number: first.Number, ExpiresMs: first.ExpiresMs, Epoch: first.Epoch, Era: first.Era,
	}
	var changes []*wire.Proposal
	for _, m := range motions {
		if m.StaysOpen() != first.StaysOpen() || !bytes.Equal(m.Era, first.Era) || m.GetUpgrade() != nil && len(motions) > 1 {
			return Round{}, errors.New("proposals cannot be joined across a change of format or a cut")
		}
		basis.Number, basis.Epoch = min(basis.Number, m.Number), min(basis.Epoch, m.Epoch)
		basis.ExpiresMs = min(basis.ExpiresMs, m.ExpiresMs)
		changes = append(changes, m.Proposal)
	}
	return draft(first.Consortium, basis, Join(changes...))
}

// Name tells a motion from its ledger's others. Proposals that are open together may have the same number.
func (m *Motion) Name() string {
	if m.StaysOpen() {
		return fmt.Sprintf("%.4x", m.Digest())
	}
	return fmt.Sprint(m.Number)
}
