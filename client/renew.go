package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client/internal/dial"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// Renew adds to each receipt whose epoch has ended, in place, the anchor that shows that it was signed before then. A
// Trust that has seen the handover demands that. Only a cut that loses the handover calls for another. Renew needs no key, and
// shows validators only the headers of their own blocks. It waits for each answer until the context's deadline, or else
// for DefaultPatience. It takes five validators to say that a receipt's epoch has not ended.
//
// A receipt that cannot be renewed is left as it was, and the others are still tried. The error is then that of the first.
func (c *Client) Renew(ctx context.Context, receipts ...*wire.Receipt) error {
	r := c.NewRenewer()
	var first *Error
	var place, failures int
	for i, saved := range receipts {
		if err := r.renew(ctx, saved); err != nil {
			failures++
			if first == nil {
				first, place = err, i+1
			}
		}
	}
	if first == nil {
		return nil
	}
	if len(receipts) > 1 {
		first.Reason = fmt.Sprintf("%d of %d receipts were not renewed; the first is number %d: %s",
			failures, len(receipts), place, first.Reason)
	}
	return first
}

// Renewer renews receipts one by one. It asks once for each ledger's handovers, and once for each block's anchor, so it is
// for one task and not for the life of a program. It is not safe for concurrent use.
type Renewer struct {
	client  *Client
	reached map[string]*Error
	settled map[ledgerEpoch]*Error
	anchors map[string][]byte // by header
}

type ledgerEpoch struct {
	ledger string
	epoch  uint64
}

// NewRenewer returns a Renewer that has asked nothing yet.
func (c *Client) NewRenewer() *Renewer {
	return &Renewer{client: c, reached: map[string]*Error{}, settled: map[ledgerEpoch]*Error{}, anchors: map[string][]byte{}}
}

// Renew is Client.Renew for one receipt.
func (r *Renewer) Renew(ctx context.Context, saved *wire.Receipt) error {
	if err := r.renew(ctx, saved); err != nil {
		return err
	}
	return nil
}

func (r *Renewer) renew(ctx context.Context, saved *wire.Receipt) *Error {
	ledger, header, trust := saved.GetLedger(), saved.GetCertificate().GetHeader(), r.client.Trust()
	unreached := r.reach(ctx, ledger)
	if err := r.lost(saved); err != nil {
		return err
	}
	if err := cmp.Or(r.client.unaccepted(ledger), unreached); err != nil {
		return err
	}
	// Slower answers are still being checked when the receipt is changed, so they must not read it.
	version, handovers, certificate, proof := saved.Version, saved.Handovers, saved.Certificate, saved.Proof
	verify := func(anchor []byte) (receipt.Statement, error) {
		return trust.Verify(&wire.Receipt{
			Version: version, Ledger: ledger, Handovers: handovers, Certificate: certificate, Proof: proof, Anchor: anchor,
		})
	}
	anchor, fetched := r.anchors[string(header)]
	if !fetched {
		anchor = saved.Anchor
	}
	statement, err := verify(anchor)
	if err == nil && len(anchor) == 0 {
		ended, failure := r.hasEnded(ctx, ledgerEpoch{ledger, statement.Header().Epoch})
		if failure != nil {
			return failure
		}
		if ended {
			statement, err = verify(anchor)
		}
	}
	if errors.Is(err, receipt.ErrUnanchored) {
		var failure *Error
		anchor, failure = askAll(ctx, r.client, ledger, func(ctx context.Context, v *Validator) ([]byte, error) {
			reply, err := v.conn.Wary.Anchor(ctx, connect.NewRequest(&wire.AnchorRequest{Header: header}))
			if err != nil {
				return nil, err
			}
			if len(reply.Msg.Anchor) == 0 {
				return nil, errors.New("it has not seen the handover yet")
			}
			_, err = verify(reply.Msg.Anchor)
			return reply.Msg.Anchor, err
		})
		if failure != nil {
			return failure
		}
		r.anchors[string(header)] = anchor
		statement, err = verify(anchor)
	}
	if err != nil {
		return rejected(contract.Invalid, ledger, err)
	}
	if renewed := statement.Receipt(); len(renewed.Anchor) > 0 && !bytes.Equal(renewed.Anchor, saved.Anchor) {
		saved.Version, saved.Handovers, saved.Anchor = renewed.Version, renewed.Handovers, renewed.Anchor
	}
	return nil
}

// lost refuses a receipt from beyond a cut. Only a ledger that has had one is worth the check.
func (r *Renewer) lost(saved *wire.Receipt) *Error {
	trust, ledger := r.client.Trust(), saved.GetLedger()
	if trust.LatestCut(ledger) == 0 && trust.Unaccepted(ledger) == nil {
		return nil
	}
	_, err := trust.Verify(saved)
	if beyond, ok := errors.AsType[*receipt.BeyondCutError](err); ok {
		return rejected(CodeBeyondCut, ledger, beyond)
	}
	return nil
}

// reach follows a ledger's handovers as far as one validator has them, which is usually enough to find who has the anchors. The
// search is short and may have heard nobody, so it does not count as an answer.
func (r *Renewer) reach(ctx context.Context, ledger string) *Error {
	err, tried := r.reached[ledger]
	if tried {
		return err
	}
	if _, err = r.client.validators(ledger); err == nil {
		r.client.discover(ctx, ledger)
		_, err = askAll(ctx, r.client, ledger, func(ctx context.Context, v *Validator) (bool, error) {
			return dial.Follow(ctx, r.client.Trust(), ledger, v.conn.Line)
		})
	}
	r.reached[ledger] = err
	return err
}

// hasEnded reports whether an epoch has ended. A handover proves itself, but that there is none takes the word of a quorum:
// f validators may have missed it, and f more may lie.
func (r *Renewer) hasEnded(ctx context.Context, at ledgerEpoch) (bool, *Error) {
	trust := r.client.Trust()
	ended := func() bool { return trust.Validators(at.ledger).Epoch > at.epoch }
	if _, tried := r.settled[at]; !tried && !ended() {
		var mu sync.Mutex
		quorum := trust.Validators(at.ledger).Quorum()
		heard := map[string]bool{} // A validator may be asked twice.
		_, failure := askAll(ctx, r.client, at.ledger, func(ctx context.Context, v *Validator) (bool, error) {
			if _, err := dial.Follow(ctx, trust, at.ledger, v.conn.Line); err != nil || ended() {
				return ended(), err
			}
			mu.Lock()
			defer mu.Unlock()
			heard[string(v.NodeKey)] = true
			if len(heard) < quorum {
				return false, errors.New("its word is not enough")
			}
			return false, nil
		})
		if failure != nil {
			mu.Lock()
			failure = refused(contract.Unavailable, at.ledger, fmt.Errorf(
				"only %d of its validators have answered, and it takes %d to know that epoch %d has not ended",
				len(heard), quorum, at.epoch))
			mu.Unlock()
		}
		r.settled[at] = failure
	}
	if ended() {
		return true, nil
	}
	return false, r.settled[at]
}

// askAll returns the first good answer from any of a known ledger's validators. If f + 1 call the question invalid, it is.
// They are asked again if this process stood still meanwhile, since they could not be heard then.
func askAll[T any](ctx context.Context, c *Client, ledger string, ask func(context.Context, *Validator) (T, error)) (T, *Error) {
	for {
		began := c.watchFromNow()
		value, err := askAllOnce(ctx, c, ledger, ask)
		if err == nil || errors.Is(err, ErrRejected) || ctx.Err() != nil || !c.vigil.stoodStillSince(began) {
			return value, err
		}
	}
}

func askAllOnce[T any](
	ctx context.Context, c *Client, ledger string, ask func(context.Context, *Validator) (T, error),
) (none T, _ *Error) {
	type answer struct {
		from  *Validator
		value T
		err   error
	}
	ctx, cancel := context.WithDeadline(ctx, c.patience(ctx).until)
	defer cancel()
	validators, _ := c.Validators(ledger)
	answers := make(chan answer, len(validators))
	for _, v := range validators {
		go func() {
			value, err := ask(ctx, v)
			answers <- answer{v, value, err}
		}()
	}
	var trouble *Error
	denials := 0
	for heard, v := range validators {
		if heard == v.set.Quorum() { // The rest may be faulty, and must not use up the time of the other receipts.
			defer time.AfterFunc(DefaultPatience, cancel).Stop()
		}
		a := <-answers
		if a.err == nil {
			return a.value, nil
		}
		if connect.CodeOf(a.err) == connect.CodeInvalidArgument {
			denials++
			if denials > v.set.Faulty() {
				return none, rejected(contract.Invalid, ledger, fmt.Errorf("%.1024s", a.err.Error()))
			}
		}
		trouble = a.from.failure(fmt.Errorf("%.1024s", a.err.Error()))
	}
	return none, trouble
}
