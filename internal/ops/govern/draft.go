package govern

import (
	"errors"
	"fmt"
	"slices"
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

// Draft makes the motion for some changes to a ledger as it is now. A ledger of format 4 needs a series, with one change in each.
func Draft(consortium []byte, now *wire.Inspection, changes *wire.Proposal, expires time.Time) ([]*Motion, error) {
	basis := &wire.Proposal{Ledger: now.Ledger, Number: now.NextProposal}
	if rule.OpenProposals.In(now.Format) && changes.GetUpgrade() == nil {
		basis.ExpiresMs, basis.Epoch = expires.UnixMilli(), now.Validators.GetEpoch()
	}
	return draft(consortium, basis, changes)
}

func draft(consortium []byte, basis, changes *wire.Proposal) (motions []*Motion, err error) {
	parts := changes.Parts()
	if basis.StaysOpen() {
		parts = []*wire.Proposal{changes}
	}
	for i, part := range parts {
		motion, err := Propose(consortium, &wire.Proposal{
			Ledger: basis.Ledger, Number: basis.Number + uint64(i), ExpiresMs: basis.ExpiresMs, Epoch: basis.Epoch, Change: part.Change,
		})
		if err != nil {
			return nil, err
		}
		motions = append(motions, motion)
	}
	return motions, nil
}

// Together joins motions of one ledger, and drops their approvals. The result has the earliest count and expiry.
func Together(motions []*Motion) ([]*Motion, error) {
	first := motions[0]
	basis := &wire.Proposal{Ledger: first.Ledger, Number: first.Number, ExpiresMs: first.ExpiresMs, Epoch: first.Epoch}
	var changes []*wire.Proposal
	for _, m := range motions {
		if m.StaysOpen() != first.StaysOpen() || m.GetUpgrade() != nil && len(motions) > 1 {
			return nil, errors.New("proposals cannot be joined across a change of format")
		}
		basis.Number, basis.Epoch = min(basis.Number, m.Number), min(basis.Epoch, m.Epoch)
		basis.ExpiresMs = min(basis.ExpiresMs, m.ExpiresMs)
		changes = append(changes, m.Proposal)
	}
	return draft(first.Consortium, basis, Join(changes...))
}

// IsSeries reports whether motions of one ledger, in the order of their numbers, are such as Draft makes for format 4.
func IsSeries(motions []*Motion) bool {
	for i, m := range motions {
		if m.Number != motions[0].Number+uint64(i) {
			return false
		}
	}
	return !slices.ContainsFunc(motions, (*Motion).StaysOpen)
}

// Name tells a motion from its ledger's others. Proposals that are open together may have the same number.
func (m *Motion) Name() string {
	if m.StaysOpen() {
		return fmt.Sprintf("%.4x", m.Digest())
	}
	return fmt.Sprint(m.Number)
}
