package fleet

import (
	"bytes"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// errand is a client's request that is not in a block yet. A real client would send it again after a while. This one does
// so only if the validator that took it says that it has dropped it, or stops or loses its seat, which ends a client's session.
// So the validators alone must get it past every other fault.
type errand struct {
	pool.Request
	since  time.Duration
	holder *replica
}

// Submit gives each of a payload's requests to some honest validator of a ledger.
func (f *Fleet) Submit(name string, requests *wire.Payload) {
	g := f.named(name)
	add := func(kind pool.Kind, submitter string, raw []byte) {
		e := &errand{Request: pool.Request{Kind: kind, Submitter: submitter, Raw: raw}, since: f.Now()}
		if !g.ordered[string(raw)] { // A validator that is behind takes an earlier block for the answer to a repeat.
			g.requests = append(g.requests, e)
		}
		f.After(0, func() { g.submit(e) })
	}
	for _, raw := range requests.Calls {
		add(pool.Call, must(request.ParseCall(testbed.Consortium, raw)).Signers[0], raw)
	}
	for _, raw := range requests.Queries {
		add(pool.Query, must(request.ParseQuery(testbed.Consortium, raw)).Signer, raw)
	}
	for _, raw := range requests.Decrees {
		add(pool.Decree, "", raw)
	}
}

func (g *group) submit(e *errand) {
	m := pick(g.Fleet, g.seated()...)
	for !m.honest() {
		m = pick(g.Fleet, g.seated()...)
	}
	if r := m.replica; r != nil && r.admits(e) {
		r.threads.start(func() {
			if r.driver.Submit([]pool.Request{e.Request}, true)[0] {
				e.holder = r
				g.noteOffered(e.Raw)
			}
		})
	}
}

// admits stands for the API, which judges the approvals of a decree by the validators that it knows.
func (r *replica) admits(e *errand) bool {
	return r.pauses == 0 && r.driver.CaughtUp() && r.driver.Seat() >= 0 &&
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

func (g *group) resubmit() {
	for _, e := range g.requests {
		if e.holder == nil || !e.holder.running() || e.holder.driver.Seat() < 0 {
			g.submit(e)
		}
	}
}

func (g *group) noteOrdered(block *ledger.Block, result *ledger.Result) {
	if result.Skipped {
		g.Tally["skipped blocks"]++
		return
	}
	ordered := func(raw []byte) {
		g.ordered[string(raw)] = true
		g.requests = slices.DeleteFunc(g.requests, func(e *errand) bool { return bytes.Equal(e.Raw, raw) })
	}
	for _, call := range block.Calls {
		ordered(call.Raw)
	}
	for _, query := range block.Queries {
		ordered(query.Raw)
	}
	for _, decree := range block.Decrees {
		ordered(decree.Raw)
	}
}
