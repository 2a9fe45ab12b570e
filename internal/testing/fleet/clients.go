package fleet

import (
	"bytes"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// Client is shown what a client would learn from each ledger's leader.
type Client interface {
	Published(ledger string, result *ledger.Result)
	Overheard(ledger, source string, delivery *wire.Delivery)
}

// serves reports whether the fleet's client is at this validator.
func (r *replica) serves() bool { return r.Client != nil && r.followed() == r.machine }

// show gives the client a block, after any that it has missed while the lead was changing hands.
func (r *replica) show(height uint64) {
	for ; r.serves() && r.shown < height; r.shown++ {
		r.Client.Published(r.name, r.chain[r.shown+1].Result)
	}
}

func (r *replica) overhear(source string, delivery *wire.Delivery) {
	if r.serves() {
		r.Client.Overheard(r.name, source, delivery)
	}
}

// errand is a client's request that is not in a block yet. A real client would send it again after a while. This one does
// so only if the validator that took it says that it has dropped it, or if the session ends, because that validator stops, loses
// its seat or is in an outage. So the validators alone must get it past every other fault.
type errand struct {
	pool.Request
	// call is nil unless it is one.
	call   *request.Call
	since  time.Duration
	holder *replica
}

// Submit gives each of a payload's requests to some honest validator of a ledger.
func (f *Fleet) Submit(name string, requests *wire.Payload) {
	g := f.named(name)
	add := func(kind pool.Kind, submitter string, raw []byte) *errand {
		e := &errand{Request: pool.Request{Kind: kind, Submitter: submitter, Raw: raw}, since: f.Now()}
		if !g.ordered[string(raw)] { // A validator that is behind takes an earlier block for the answer to a repeat.
			g.requests = append(g.requests, e)
		}
		f.After(0, func() { g.submit(e) })
		return e
	}
	for _, raw := range requests.Calls {
		call := must(request.ParseCall(testbed.Consortium, raw))
		add(pool.Call, call.Signers[0], raw).call = call
	}
	for _, raw := range requests.Queries {
		add(pool.Query, must(request.ParseQuery(testbed.Consortium, raw)).Share(), raw)
	}
	for _, raw := range requests.Decrees {
		add(pool.Decree, "", raw)
	}
}

func (g *group) submit(errands ...*errand) {
	m := pick(g.Fleet, g.seated()...)
	for !m.honest() {
		m = pick(g.Fleet, g.seated()...)
	}
	if g.Client != nil && g.followed().outages == 0 {
		m = g.followed()
	}
	r := m.replica
	errands = slices.DeleteFunc(errands, func(e *errand) bool { return r == nil || !r.admits(e) })
	if len(errands) == 0 {
		return
	}
	r.threads.start(func() {
		requests := make([]pool.Request, len(errands))
		for i, e := range errands {
			requests[i] = e.Request
		}
		for i, taken := range r.driver.Submit(requests, true) {
			if taken {
				errands[i].holder = r
				g.noteOffered(errands[i].Raw)
			}
		}
	})
}

// admits stands for the API, which judges the approvals of a decree by the validators that it knows.
func (r *replica) admits(e *errand) bool {
	return r.pauses+r.outages == 0 && r.driver.CaughtUp() && r.driver.Seat() >= 0 && !e.denied(r.driver.View()) &&
		(e.Kind != pool.Decree || r.driver.View().Validators.Epoch == r.tip().View.Validators.Epoch)
}

// Dropped stands for the API, which tells the sender.
func (r *replica) Dropped(requests []pool.Request) {
	for _, e := range r.requests {
		if e.holder == r && slices.ContainsFunc(requests, func(dropped pool.Request) bool { return bytes.Equal(dropped.Raw, e.Raw) }) {
			e.holder = nil
		}
	}
}

// denied reports whether the API would turn a call away for its submitter's key. The client then gives it up.
func (e *errand) denied(view *ledger.View) bool {
	return e.call != nil && view.KeysAt(0).Consent(e.Submitter, e.call.Call, e.call.Claims[0].Signature) != nil
}

func (g *group) resubmit() {
	g.requests = slices.DeleteFunc(g.requests, func(e *errand) bool {
		if g.GivesUp != nil && e.call != nil && e.holder == nil && g.Now()-e.since > limits.QueueFor {
			g.GivesUp(e.call.Id)
			return true
		}
		return e.denied(g.tip().View)
	})
	var crowd []*errand
	for _, e := range g.requests {
		switch {
		case e.holder != nil && e.holder.running() && e.holder.outages == 0 && e.holder.driver.Seat() >= 0:
		case g.GivesUp != nil: // There may be tens of thousands.
			crowd = append(crowd, e)
		default:
			g.submit(e)
		}
	}
	if len(crowd) > 0 {
		g.submit(crowd...)
	}
}

func (g *group) noteOrdered(block *ledger.Block, result *ledger.Result) {
	if result.Skipped {
		g.Tally["skipped blocks"]++
		return
	}
	ordered := func(raw []byte) { g.ordered[string(raw)] = true }
	for _, call := range block.Calls {
		ordered(call.Raw)
	}
	for _, query := range block.Queries {
		ordered(query.Raw)
	}
	for _, decree := range block.Decrees {
		ordered(decree.Raw)
	}
	g.requests = slices.DeleteFunc(g.requests, func(e *errand) bool { return g.ordered[string(e.Raw)] })
}
