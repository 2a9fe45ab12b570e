package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/wire"
)

// Recall returns what has become of a call, without signing or submitting it. Its first signer asks. Unlike Status, it is about
// this very call, however old the id is: if another call has the id, the outcome's Err has CodeIDReused. A dry run takes no
// notice of its id, so for one it returns what has become of the real call. The error is about asking.
func (c *Client) Recall(ctx context.Context, call Call) (*Outcome, error) {
	askers := call.Signers
	if call.Draft != nil && len(askers) > 0 {
		terms := call.Draft.call
		call = Call{ID: terms.Id, Method: terms.Method, Args: terms.Args}
		for _, name := range terms.Signers {
			call.Signers = append(call.Signers, Signer{Name: name})
		}
	}
	call.DryRun, call.Expires = false, time.Now().Add(DefaultLifetime)
	draft, err := newDraft(c.Trust().Consortium(), nil, call, 0)
	if err != nil {
		return nil, newError(ErrInvalid, contract.Invalid, "", err)
	}
	return c.recall(ctx, askers[0], draft)
}

// recall asks for the status of the id first, which is all that a ledger of format 3 will tell. That shows no withdrawal, nor
// which call had an old id, so the draft is then looked up.
func (c *Client) recall(ctx context.Context, asker Signer, draft *Draft) (*Outcome, error) {
	known, err := c.Statuses(ctx, asker, draft.ledger(), draft.call.Signers[0], draft.call.Id)
	if err != nil {
		return nil, err
	}
	ofID := known[0]
	if draft.endedAs(ofID) {
		return ofID, nil
	}
	own, err := c.standing(ctx, asker, draft, &wire.InboxQuery{Action: &wire.InboxQuery_LookUp{LookUp: draft.encoded}})
	if err != nil || own.Status != wire.Status_STATUS_UNKNOWN || ofID.Status == wire.Status_STATUS_UNKNOWN {
		return own, err
	}
	clash := proto.CloneOf(own.Outcome) // The id was asked about first, so this is no race.
	clash.Standing = ofID.Outcome
	return &Outcome{Outcome: clash, Statement: own.Statement}, nil
}
