package drive

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/tools/promises/record"
)

const (
	employer     = 2
	unauthorized = "unauthorized"
)

// useDelegates has one clerk after another pay for a member, until it is revoked with a payment in flight.
func (r *run) useDelegates(ctx context.Context, stop <-chan struct{}) {
	a, own := newAuthor(r.Seed, "clerk"), r.signers[member(employer)]
	for passed(time.Second, stop) {
		clerk := client.Signer{Name: own.Name, Key: identity.GenerateKey()}
		key := must(identity.PublicKey(clerk.Key))
		grant := client.Delegate{
			Name: fmt.Sprintf("%.8x", key), PublicKey: key, Methods: []string{record.BatchMethod}, Expires: time.Now().Add(24 * time.Hour),
		}
		_, err := persist(ctx, func() (receipt.Statement, error) { return r.spare.AddDelegate(ctx, own, "cash", grant) })
		if err != nil && r.Earlier != "" && answer(err) == "invalid" { // The ledger has yet to switch its format.
			continue
		}
		r.expect(record.Answered, "adding a delegate", answer(err), succeeded)
		if err == nil {
			r.workAndRevoke(ctx, a, clerk, grant)
		}
	}
}

func (r *run) workAndRevoke(ctx context.Context, a *author, clerk client.Signer, grant client.Delegate) {
	asClerk := func(call *record.Call) client.Call {
		request := r.request(call, usualPatience)
		request.Signers[0] = clerk
		return request
	}
	pay := func(call *record.Call) *record.Send { return r.await(ctx, r.main, call, asClerk(call)) }
	barred := func(what string, call *record.Call) {
		outcome, err := r.main.Submit(asClerk(call)).Saved(ctx)
		for outcome == nil && errors.Is(err, client.ErrRefused) && ctx.Err() == nil { // No validator has seen it.
			outcome, err = r.main.Submit(asClerk(call)).Saved(ctx)
		}
		r.expect(record.Scoped, what, answer(err), unauthorized)
	}
	if send := pay(a.transfer(a.paymentBy(employer))); send.Verdict == record.Accepted {
		named := strings.Contains(fmt.Sprint(send.Outcome.Actors()), grant.Name)
		r.expect(record.Scoped, "whether a delegate's commit names it", fmt.Sprint(named), "true")
	}
	other := a.transfer(a.paymentBy(employer))
	other.Method += "_all"
	barred("a delegate's call of another method", other)
	_, err := persist(ctx, func() ([]client.Value, error) {
		return r.spare.ReadValues(ctx, clerk, balances+account(employer)+"/USD")
	})
	r.expect(record.Scoped, "a delegate's read outside its prefixes", answer(err), unauthorized)

	// The member sends the racing call too, so that the record has its outcome whichever way the race goes.
	racing := a.transfer(a.paymentBy(employer))
	r.begin(racing).Abandoned = true
	pending := r.main.Submit(asClerk(racing))
	revoked, err := persist(ctx, func() (receipt.Statement, error) {
		return r.spare.RevokeDelegate(ctx, r.signers[clerk.Name], "cash", grant.PublicKey)
	})
	_, _ = pending.Saved(ctx)
	r.learn(ctx, racing)
	r.expect(record.Answered, "revoking a delegate", answer(err), succeeded)
	if err != nil {
		return
	}
	last := racing.Sends[len(racing.Sends)-1]
	late := last.Verdict == record.Accepted && len(last.Outcome.Actors()) > 0 && last.Outcome.Height > revoked.Header().Height
	r.expect(record.Scoped, "whether a delegate's call committed after its revocation", fmt.Sprint(late), "false")
	barred("a revoked delegate's call", a.transfer(a.paymentBy(employer)))
}
