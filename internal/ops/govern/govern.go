// Package govern takes a change to a ledger from a proposal, through its validators' approvals, to a decree.
package govern

import (
	"bytes"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Motion is a well-formed proposal with the valid approvals that it has gathered so far.
type Motion struct {
	*wire.Proposal
	decree *wire.Decree
}

// approvalsBytes is more than the approvals of the largest ledger take.
const approvalsBytes = 8 << 10

// Propose makes a motion of a proposal, in which it fills in the version and the consortium.
func Propose(consortium []byte, proposal *wire.Proposal) (*Motion, error) {
	proposal.Version, proposal.Consortium = limits.Version, consortium
	encoded, err := proto.Marshal(proposal)
	if err != nil {
		return nil, err
	}
	motion, err := open(consortium, &wire.Decree{Proposal: encoded})
	if most := limits.DecreeBytes - approvalsBytes; err == nil && len(encoded) > most {
		return nil, fmt.Errorf("the proposal for %s has %d bytes, and the limit is %d", proposal.Ledger, len(encoded), most)
	}
	return motion, err
}

// Parse reads what Marshal wrote.
func Parse(consortium, file []byte) (*Motion, error) {
	decree := new(wire.Decree)
	if err := request.OpenEnvelope("proposal", file, limits.DecreeBytes, decree); err != nil {
		return nil, fmt.Errorf("not a proposal: %w", err)
	}
	if len(decree.Proposal) == 0 {
		return nil, errors.New("not a proposal")
	}
	return open(consortium, decree)
}

func open(consortium []byte, decree *wire.Decree) (*Motion, error) {
	proposal, err := request.OpenProposal(consortium, decree.Proposal)
	if err != nil {
		return nil, err
	}
	m := &Motion{Proposal: proposal, decree: &wire.Decree{Proposal: decree.Proposal}}
	digest := m.Digest()
	for _, approval := range decree.Approvals {
		if !(identity.Claim{Digest: digest, Signature: approval}).Valid() {
			return nil, errors.New("an approval does not match: the proposal has been changed since")
		}
		m.add(approval)
	}
	return m, nil
}

// Marshal returns the motion as an encoded Decree.
func (m *Motion) Marshal() ([]byte, error) { return proto.Marshal(m.decree) }

// Digest identifies what is approved, so that operators can compare their copies.
func (m *Motion) Digest() identity.Digest { return request.ProposalDigest(m.decree.Proposal) }

// Approve adds the approval of a node key.
func (m *Motion) Approve(key crypto.Signer) error {
	approval, err := identity.Sign(key, m.Digest())
	if err == nil {
		m.add(approval)
	}
	return err
}

// Merge adds the approvals of another copy.
func (m *Motion) Merge(other *Motion) error {
	if m.Digest() != other.Digest() {
		return errors.New("they are different proposals")
	}
	for _, approval := range other.decree.Approvals {
		m.add(approval)
	}
	return nil
}

func (m *Motion) add(approval *wire.Signature) {
	if m.approvalBy(approval.PublicKey) == nil {
		m.decree.Approvals = append(m.decree.Approvals, approval)
	}
}

func (m *Motion) approvalBy(key []byte) *wire.Signature {
	i := slices.IndexFunc(m.decree.Approvals, func(approval *wire.Signature) bool { return bytes.Equal(approval.PublicKey, key) })
	if i < 0 {
		return nil
	}
	return m.decree.Approvals[i]
}

// Approvers returns the validators of a set that have approved.
func (m *Motion) Approvers(set *wire.ValidatorSet) []*wire.Validator {
	silent := func(v *wire.Validator) bool { return m.approvalBy(v.NodeKey) == nil }
	return slices.DeleteFunc(slices.Clone(set.GetValidators()), silent)
}

func (m *Motion) approvedBy(set *wire.ValidatorSet) bool {
	return set != nil && len(m.Approvers(set)) >= set.Quorum()
}

// Strangers counts the approvals of keys that have no seat in a set.
func (m *Motion) Strangers(set *wire.ValidatorSet) int {
	return len(m.decree.Approvals) - len(m.Approvers(set))
}

// Enact submits the approvals of the ledger's current validators, and waits for its certified answer.
func (m *Motion) Enact(ctx context.Context, c *client.Client) error {
	if !m.approvedBy(c.Trust().Validators(m.Ledger)) {
		c.RefreshLedgers(ctx, m.Ledger)
	}
	for {
		set := c.Trust().Validators(m.Ledger)
		err := m.submit(ctx, c, set)
		if failure, ok := errors.AsType[*client.Error](err); !ok || failure.Code != contract.Unauthorized {
			return err
		}
		// Validators turn down the approvals of an earlier epoch, whether or not the proposal was enacted in it.
		c.RefreshLedgers(ctx, m.Ledger)
		if c.Trust().Validators(m.Ledger).GetEpoch() == set.GetEpoch() {
			return err
		}
	}
}

func (m *Motion) submit(ctx context.Context, c *client.Client, set *wire.ValidatorSet) error {
	if !m.approvedBy(set) {
		return m.askAfter(ctx, c, set)
	}
	if err := m.recheckToEnact(ctx, c); err != nil {
		return err
	}
	return m.send(ctx, c, set)
}

// send submits the approvals of one epoch's validators.
func (m *Motion) send(ctx context.Context, c *client.Client, set *wire.ValidatorSet) error {
	decree := &wire.Decree{Proposal: m.decree.Proposal}
	for _, approver := range m.Approvers(set) {
		decree.Approvals = append(decree.Approvals, m.approvalBy(approver.NodeKey))
	}
	encoded, err := proto.Marshal(decree)
	if err != nil {
		return err
	}
	return c.Enact(ctx, encoded)
}

// askAfter finds out what became of a proposal that too few of the present validators have approved. If they were enough in an
// earlier epoch, it may be in force. From format 5, a ledger repeats its answer for those, and turns them down if it has none.
func (m *Motion) askAfter(ctx context.Context, c *client.Client, set *wire.ValidatorSet) error {
	approvals := len(m.Approvers(set))
	tooFew := fmt.Errorf("%d of the validators of %s have approved, and it takes %d", approvals, m.Ledger, set.Quorum())
	sets, _ := c.Trust().Epochs(m.Ledger)
	sufficed := slices.IndexFunc(sets, m.approvedBy)
	if sufficed < 0 {
		return tooFew
	}
	err := m.send(ctx, c, sets[sufficed])
	failure, ok := errors.AsType[*client.Error](err)
	switch {
	case !ok || failure.Code != contract.Unauthorized:
		return err
	case m.StaysOpen() && errors.Is(err, client.ErrRejected):
		return fmt.Errorf("it was not enacted before one of its approvers was replaced. Now %w", tooFew)
	}
	reason := fmt.Sprintf("proposal %s may have been enacted before one of its approvers was replaced. "+
		"%d of the present validators have approved, and the ledger answers only if %d have: add approvals, and enact it again",
		m.Name(), approvals, set.Quorum())
	return &client.Error{Kind: client.ErrUnknown, Code: contract.Unauthorized, Ledger: m.Ledger, Reason: reason}
}

// startingTime is how long EnactAlone waits for a ledger whose validators may only just have been started.
const startingTime = time.Minute

// EnactAlone numbers, approves and enacts a proposal, for someone who holds a quorum of the node keys.
func EnactAlone(ctx context.Context, c *client.Client, proposal *wire.Proposal, approvers []client.Signer) error {
	inspection, err := watch.Inspect(ctx, c, approvers[0], proposal.Ledger)
	for until := time.Now().Add(startingTime); errors.Is(err, client.ErrRefused) && ctx.Err() == nil && time.Now().Before(until); {
		time.Sleep(startingTime / 500)
		inspection, err = watch.Inspect(ctx, c, approvers[0], proposal.Ledger)
	}
	if err != nil {
		return err
	}
	motion, err := Draft(c.Trust().Consortium(), inspection.Inspection, proposal, time.Now().Add(DefaultLifetime))
	if err != nil {
		return err
	}
	for _, approver := range approvers {
		if err := motion.Approve(approver.Key); err != nil {
			return err
		}
	}
	return motion.Enact(ctx, c)
}
