package drive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/tools/promises/record"
)

// staff are a member's two delegates on a ledger that will be cut. One is revoked in the blocks that are about to be lost.
type staff struct {
	*author
	loyal, dismissed clerk
}

type clerk struct {
	client.Signer
	grant client.Delegate
}

// newClerk returns a key that has yet to be added.
func newClerk(method string) clerk {
	signer := client.Signer{Name: member(employer), Key: identity.GenerateKey()}
	key := must(identity.PublicKey(signer.Key))
	return clerk{signer, client.Delegate{
		Name: fmt.Sprintf("%.8x", key), PublicKey: key, Methods: []string{method}, Expires: time.Now().Add(24 * time.Hour),
	}}
}

// add uses the client that will send the clerk's calls. Another could be denied by validators that are a block behind.
func (r *run) add(ctx context.Context, ledger string, c clerk) error {
	_, err := persist(ctx, func() (receipt.Statement, error) { return r.main.AddDelegate(ctx, r.signers[c.Name], ledger, c.grant) })
	return err
}

func (r *run) revoke(ctx context.Context, ledger string, c clerk) (receipt.Statement, error) {
	return persist(ctx, func() (receipt.Statement, error) {
		return r.spare.RevokeDelegate(ctx, r.signers[c.Name], ledger, c.grant.PublicKey)
	})
}

// asClerk is a call that a delegate signs for its member.
func (r *run) asClerk(c clerk, call *record.Call) client.Call {
	request := r.request(call, usualPatience)
	request.Signers[0] = c.Signer
	return request
}

func (r *run) expectBarred(ctx context.Context, what string, c clerk, call *record.Call) {
	outcome, err := r.main.Submit(r.asClerk(c, call)).Saved(ctx)
	for outcome == nil && errors.Is(err, client.ErrRefused) && ctx.Err() == nil { // No validator has seen it.
		outcome, err = r.main.Submit(r.asClerk(c, call)).Saved(ctx)
	}
	r.expect(record.Scoped, what, answer(err), unauthorized)
}

// hire adds the loyal clerk of each ledger, or renews it, and adds a new one to be dismissed.
func (r *run) hire(ctx context.Context, among []string) error {
	if r.staff == nil {
		r.staff = map[string]*staff{}
	}
	for _, ledger := range among {
		method := ledger + "/probe.run"
		if r.staff[ledger] == nil {
			r.staff[ledger] = &staff{author: newAuthor(r.Seed, "staff-"+ledger), loyal: newClerk(method)}
		}
		s := r.staff[ledger]
		s.dismissed = newClerk(method)
		if err := errors.Join(r.add(ctx, ledger, s.loyal), r.add(ctx, ledger, s.dismissed)); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) dismiss(ctx context.Context, ledger string) error {
	_, err := r.revoke(ctx, ledger, r.staff[ledger].dismissed)
	return err
}

// review tries the clerks of ledgers that have been cut. None may work until it is renewed.
func (r *run) review(ctx context.Context, opened []string) error {
	for _, ledger := range opened {
		s := r.staff[ledger]
		errand := func() *record.Call {
			call := s.call(s.marked(ledger))
			call.ID, call.Signers = s.label(), []string{member(employer)}
			return call
		}
		dismissed := s.dismissed
		r.expectBarred(ctx, "a call of a delegate from before a cut", s.loyal, errand())
		if err := r.hire(ctx, []string{ledger}); err != nil {
			return err
		}
		r.expectBarred(ctx, "a call of a delegate that was revoked just before a cut", dismissed, errand())
		call := errand()
		send := r.await(ctx, r.main, call, r.asClerk(s.loyal, call))
		r.expect(record.Scoped, "a call of a delegate that was renewed after a cut", string(send.Verdict), string(record.Accepted))
	}
	return nil
}
