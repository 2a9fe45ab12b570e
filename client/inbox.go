package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

const (
	// CodeWithdrawn rejects a call that one of its signers has withdrawn.
	CodeWithdrawn = request.Withdrawn
	// CodeOverQuota refuses a draft whose sender has too many others open on that ledger. Before format 6, or after an
	// overload, the send is not known instead, since a copy of it may yet be taken.
	CodeOverQuota = request.OverQuota
)

// SharedDraft is a draft as its root ledger keeps it for its signers, with all the signatures that they have sent.
type SharedDraft struct {
	*Draft
	// Sender is the signer who first sent it.
	Sender string
	Sent   time.Time
	// Outcome is what has become of it. Its status is unknown until it has been submitted or withdrawn.
	Outcome *Outcome
	// Outdated means that it binds a version of its contract which has been replaced. Prepare it again, under the same id if you
	// like. Submitting this one would use that up. It also means that another call has taken its id, and the outcome's Fault
	// then has CodeIDReused. Or it was prepared before the ledger's latest cut.
	Outdated bool

	rehearsal *Draft
}

// Ended reports whether the draft will never run again.
func (s *SharedDraft) Ended() bool { return request.Over(s.Outcome.Outcome) }

// Send signs a draft, agrees to its rehearsal, and puts it in the inbox of all its signers. If it is there already, that adds the
// signatures. Nothing runs until someone submits it. Sending it again is safe.
// If it fails with CodeIDReused, Recall says what became of the call that has the id.
func (c *Client) Send(ctx context.Context, signer Signer, draft *Draft) (*SharedDraft, error) {
	signed, less := draft.clone(), draft.withoutMakers(signer)
	err := c.checkMaySign(draft)
	if err == nil {
		err = signed.sign(signer, less != nil)
	}
	if err != nil {
		return nil, newError(ErrInvalid, contract.Invalid, "", err)
	}
	shared, err := c.share(ctx, signer, signed)
	if less != nil && mayBlameMaker(err) {
		return c.Send(ctx, signer, less)
	}
	return shared, err
}

// Rehearsal returns a draft's call as a dry run, ready to submit as Call.Draft. A dry run needs every signer's consent, so this
// first adds the signer's to the draft in the inbox, and puts it there if it was not. That commits the signer to nothing. If
// others have neither consented nor sent their signatures, it is refused as CodeUnsigned.
func (c *Client) Rehearsal(ctx context.Context, signer Signer, draft *Draft) (*Draft, error) {
	shared, err := c.share(ctx, signer, &Draft{call: draft.call, encoded: draft.encoded, signatures: unsigned(draft.call)})
	if err != nil {
		return nil, err
	}
	if missing := shared.rehearsal.Missing(); len(missing) > 0 {
		return nil, refused(CodeUnsigned, "", fmt.Errorf("it can be rehearsed once these have signed or rehearsed it too: %v", missing))
	}
	return shared.rehearsal, nil
}

func unsigned(call *wire.Call) []*wire.Signature { return make([]*wire.Signature, len(call.Signers)) }

func (d *Draft) asDryRun(signatures []*wire.Signature) *Draft {
	call := d.Call()
	call.DryRun = true
	return &Draft{call: call, encoded: request.Rehearsal(d.encoded), signatures: signatures}
}

func (c *Client) share(ctx context.Context, signer Signer, draft *Draft) (*SharedDraft, error) {
	rehearsal := draft.asDryRun(unsigned(draft.call))
	err := c.checkKnownCut(draft)
	if err == nil {
		err = rehearsal.sign(signer, false)
	}
	if err != nil {
		return nil, newError(ErrInvalid, contract.Invalid, "", err)
	}
	sent := &wire.SharedDraft{Call: draft.encoded, Signatures: draft.signatures, Rehearsal: rehearsal.signatures}
	answer, err := c.change(ctx, signer, draft, &wire.InboxQuery{Action: &wire.InboxQuery_Send{Send: sent}})
	if err != nil {
		return nil, err
	}
	shared, err := c.sharedDrafts(answer)
	if len(shared) != 1 {
		return nil, cmp.Or[error](err, unknown(contract.Failed, draft.ledger(), errMisfit))
	}
	return shared[0], nil
}

// Withdraw has a draft's root ledger make sure that no call with its id, method, arguments and signers commits from now on,
// whoever has signed it. Any of its signers may. That is also how one declines a draft.
//
// It returns the certified outcome that stands: a rejection, with CodeWithdrawn unless it had been rejected before, or a commit
// if the withdrawal came too late. Only for a UUIDv7 that the ledger may have forgotten can it be neither.
// The error is about asking. After an error the draft may still commit, so ask again.
func (c *Client) Withdraw(ctx context.Context, signer Signer, draft *Draft) (*Outcome, error) {
	stands, err := c.standing(ctx, signer, draft, &wire.InboxQuery{Action: &wire.InboxQuery_Withdraw{Withdraw: draft.encoded}})
	if err != nil {
		return nil, err
	}
	return c.Fate(ctx, signer, stands), nil
}

// standing returns the outcome that stands for a draft after a withdrawal or a look-up.
func (c *Client) standing(ctx context.Context, signer Signer, draft *Draft, action *wire.InboxQuery) (*Outcome, error) {
	outcomes, err := c.confirmed(ctx, func(ctx context.Context) (receipt.Statement, error) {
		return c.change(ctx, signer, draft, action)
	})
	if err != nil {
		return nil, err
	}
	return outcomes[0], nil
}

func (c *Client) change(ctx context.Context, signer Signer, draft *Draft, action *wire.InboxQuery) (receipt.Statement, error) {
	query := &wire.Query{Consortium: c.Trust().Consortium(), Ledger: draft.ledger(), Signer: signer.Name, Inbox: action}
	if err := request.CheckInbox(query); err != nil {
		return receipt.Statement{}, newError(ErrInvalid, contract.Invalid, "", err)
	}
	ask := c.query
	if action.GetSend() != nil {
		ask = c.askWhole
	}
	answer, err := ask(ctx, query.Ledger, signer, query)
	return answer, asChange(err)
}

// asChange is for a query that may change something. That never fails as rejected, which would be a verdict on a call. Nor does
// it say that nothing changed when there was no answer, since the query may yet be ordered.
func asChange(err error) error {
	if failure, ok := errors.AsType[*Error](err); ok {
		switch {
		case errors.Is(failure.Kind, ErrRejected):
			failure.Kind = ErrInvalid
		case failure.Code == contract.Unavailable:
			failure.Kind, failure.Code = ErrUnknown, CodePending
		}
	}
	return err
}

// Inbox returns the drafts on a root ledger that name the signer and have not expired, oldest first. That includes the signer's
// own. With ended, it also has those that have committed, or have been rejected or withdrawn, until their sender needs the room.
func (c *Client) Inbox(ctx context.Context, signer Signer, ledger string, ended bool) (drafts []*SharedDraft, _ error) {
	for cursor := ""; ; {
		list := &wire.InboxQuery_List{List: &wire.InboxListing{Cursor: cursor, Ended: ended}}
		answer, err := c.askWhole(ctx, ledger, signer, &wire.Query{Inbox: &wire.InboxQuery{Action: list}})
		if err != nil {
			return nil, err
		}
		page, err := c.sharedDrafts(answer)
		if err != nil {
			return nil, err
		}
		drafts, cursor = append(drafts, page...), answer.GetAnswer().GetInbox().GetCursor()
		if cursor == "" {
			slices.SortStableFunc(drafts, func(a, b *SharedDraft) int { return a.Sent.Compare(b.Sent) })
			return drafts, nil
		}
	}
}

// sharedDrafts does not check signatures, since the ledger has.
func (c *Client) sharedDrafts(statement receipt.Statement) (drafts []*SharedDraft, _ error) {
	answer, ledger := statement.GetAnswer(), statement.Header().Ledger
	for i, shared := range answer.Inbox.GetDrafts() {
		call, err := request.OpenCall(c.Trust().Consortium(), shared.Call)
		if err != nil || len(shared.Signatures) != len(call.Signers) || len(shared.Rehearsal) != len(call.Signers) {
			return nil, unknown(contract.Failed, ledger, errors.Join(errMisfit, err))
		}
		draft := &Draft{call: call, encoded: shared.Call, signatures: shared.Signatures}
		drafts = append(drafts, &SharedDraft{
			Draft: draft, rehearsal: draft.asDryRun(shared.Rehearsal), Sender: shared.Sender, Sent: time.UnixMilli(shared.SentMs).UTC(),
			Outcome:  &Outcome{Outcome: answer.Outcomes[i], Statement: statement},
			Outdated: answer.Outcomes[i].Status == wire.Status_STATUS_UNKNOWN && answer.Outcomes[i].Fault != nil,
		})
	}
	return drafts, nil
}

// Match returns nil if a certified outcome is that of a call with the draft's id, method, arguments and signers, and did not
// commit under another version of the contract than the draft names. Otherwise it says what differs.
func (d *Draft) Match(outcome *Outcome) error {
	switch intent := request.Intent(d.call); {
	case outcome.Id != d.call.Id:
		return fmt.Errorf("its id is %s, not %s", outcome.Id, d.call.Id)
	case outcome.Statement.Header().Ledger != d.ledger():
		return fmt.Errorf("it is certified by %s, and the call's root is %s", outcome.Statement.Header().Ledger, d.ledger())
	case len(outcome.Intent) == 0:
		return errors.New("it does not say which call had the id; the receipt from the deciding block does")
	case outcome.Method != d.call.Method:
		return fmt.Errorf("its method is %s, not %s", outcome.Method, d.call.Method)
	case !slices.Equal(outcome.Signers, d.call.Signers):
		return fmt.Errorf("its signers are %v, not %v", outcome.Signers, d.call.Signers)
	case string(outcome.Intent) != string(intent[:]):
		return errors.New("it has other arguments, or only one of the two is a dry run")
	case outcome.Status == wire.Status_STATUS_COMMITTED && d.call.ContractVersion != 0 &&
		outcome.ContractVersion != d.call.ContractVersion:
		err := fmt.Errorf("it does not show that version %d of the contract ran", d.call.ContractVersion)
		if outcome.Brief && outcome.ContractVersion == 0 {
			return fmt.Errorf("%w, since the id is old; check the receipt in the history of block %d", err, outcome.Height)
		}
		return err
	}
	return nil
}
