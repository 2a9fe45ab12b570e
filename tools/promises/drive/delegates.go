package drive

import (
	"context"
	"fmt"
	"strings"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/tools/promises/record"
)

const (
	employer     = 2
	unauthorized = "unauthorized"
)

// useDelegates has one clerk after another pay for a member, until it is revoked with a payment in flight.
func (r *run) useDelegates(ctx context.Context, stop <-chan struct{}) {
	a := newAuthor(r.Seed, "clerk")
	for passed(time.Second, stop) {
		c := newClerk(record.BatchMethod)
		err := r.add(ctx, "cash", c)
		if err != nil && r.Earlier != "" && answer(err) == "invalid" { // The ledger has yet to switch its format.
			continue
		}
		r.expect(record.Answered, "adding a delegate", answer(err), succeeded)
		if err == nil {
			r.workAndRevoke(ctx, a, c)
		}
	}
}

func (r *run) workAndRevoke(ctx context.Context, a *author, c clerk) {
	pay := func(call *record.Call) *record.Send { return r.await(ctx, r.main, call, r.asClerk(c, call)) }
	if send := pay(a.transfer(a.paymentBy(employer))); send.Verdict == record.Accepted {
		named := strings.Contains(fmt.Sprint(send.Outcome.Actors()), c.grant.Name)
		r.expect(record.Scoped, "whether a delegate's commit names it", fmt.Sprint(named), "true")
	}
	other := a.transfer(a.paymentBy(employer))
	other.Method += "_all"
	r.expectBarred(ctx, "a delegate's call of another method", c, other)
	_, err := persist(ctx, func() ([]client.Value, error) {
		return r.spare.ReadValues(ctx, c.Signer, balances+account(employer)+"/USD")
	})
	r.expect(record.Scoped, "a delegate's read outside its prefixes", answer(err), unauthorized)

	// The member sends the racing call too, so that the record has its outcome whichever way the race goes.
	racing := a.transfer(a.paymentBy(employer))
	r.begin(racing).Abandoned = true
	pending := r.main.Submit(r.asClerk(c, racing))
	revoked, err := r.revoke(ctx, "cash", c)
	_, _ = pending.Saved(ctx)
	r.learn(ctx, racing)
	r.expect(record.Answered, "revoking a delegate", answer(err), succeeded)
	if err != nil {
		return
	}
	last := racing.Sends[len(racing.Sends)-1]
	late := last.Verdict == record.Accepted && len(last.Outcome.Actors()) > 0 && last.Outcome.Height > revoked.Header().Height
	r.expect(record.Scoped, "whether a delegate's call committed after its revocation", fmt.Sprint(late), "false")
	r.expectBarred(ctx, "a revoked delegate's call", c, a.transfer(a.paymentBy(employer)))
}
