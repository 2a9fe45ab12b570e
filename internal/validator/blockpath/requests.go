package blockpath

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/throttle"
)

const (
	// An offer is closed once it has this many requests or bytes.
	offerRequests = 1024
	offerBytes    = 256 << 10
	// offersPerGap is how many a follower sends its leader in each gap. It can save up one gap's worth.
	offersPerGap = 4
)

var errFalseRequest = errors.New("it forwarded a request whose signature is false")

// intake takes requests from clients and from other validators into the pool, and passes them on to the leader.
type intake struct {
	*core
	sifter  *sifter
	links   *links
	carrier *carrier

	admission admission
	allowance atomic.Pointer[throttle.Allowance]
	// passAt is when requests may next be passed to the leader, and showAt when late ones may be shown to the other validators.
	passAt, showAt time.Time
	// early has each seat's last offer of decrees from a block that this validator has yet to execute.
	early [limits.MostSeats]earlyOffer
}

type earlyOffer struct {
	from mesh.Peer
	*nodepb.Offer
}

func (t *intake) newLeader() {
	t.pool.NewLeader(t.now)
	t.admission.throttle.NewLeader()
}

func (t *intake) submit(requests []pool.Request) []bool {
	taken := make([]bool, len(requests))
	for i, r := range requests {
		before := t.pool.Len()
		taken[i] = t.admits(r) && t.pool.Add(t.now, pool.Client, r) || t.pool.Has(r.Raw)
		if t.pool.Len() > before && !t.isResent(r) {
			t.admission.take(r)
		}
	}
	t.tellAllowance()
	return taken
}

// admits judges a decree again, since the caller may have done so by another block than this validator's last.
func (t *intake) admits(r pool.Request) bool {
	if r.Kind == pool.Decree {
		_, ok := t.parse(r.Kind, r.Raw, t.view)
		return ok
	}
	return t.isResent(r) || t.admission.hasRoom(t.now, r)
}

// isResent reports whether a recent block has had a call. A client that loses its validator sends all such calls again, and they
// start no tree.
func (t *intake) isResent(r pool.Request) bool {
	return r.Kind == pool.Call && t.pool.DeliveredAfter(r.Raw, 0)
}

// passRequests gives the leader what a follower holds, once, and as fast as blocks take it. More would only wait there, and
// the follower's votes would wait behind it on the way.
//
// The leader checks each offer before it reads on, and that has a fixed cost. So requests that come close together share offers.
func (t *intake) passRequests() {
	for t.pool.Unproposed() && t.pool.Proposed() < t.links.window() && t.leader >= 0 && !t.leads() && t.due(t.passAt) {
		t.forward(t.pool.Propose(offerRequests, t.links.window()-t.pool.Proposed()), t.toLeader())
		t.passAt = later(t.passAt, t.now.Add(-t.pace.gap())).Add(t.pace.gap() / offersPerGap)
	}
}

func (t *intake) forward(requests []pool.Request, to []mesh.Key) {
	for len(requests) > 0 && len(to) > 0 {
		count := 0
		for size := 0; count < min(len(requests), offerRequests) && size < offerBytes; count++ {
			size += len(requests[count].Raw)
		}
		offer := &nodepb.Offer{Height: t.view.Height}
		offer.Calls, offer.Queries, offer.Decrees = byKind(requests[:count])
		t.send(to, mesh.Pool, offer)
		requests = requests[count:]
	}
}

// spread shows every validator the front of each queue that is late, since a leader is replaced only if several want that.
// One request would not do, because the leader could take each as it is shown. No leader takes a request whose keys have been
// replaced since it came, so those are dropped instead, and their senders are told.
//
// All queues are late together when a leader stalls, and the votes that would end the stall wait behind whatever is shown. So
// the oldest go first, a little at a time, and take no more than a quarter of a slow uplink.
func (t *intake) spread() {
	type lateQueue struct {
		*pool.Queue
		since time.Time
	}
	var queues []lateQueue
	for q, wait := range t.pool.Oldest {
		waited := max(wait.ShownAt.Sub(wait.Since), 0)
		if t.due(later(wait.Since.Add(2*waited+t.patience()), t.showAt)) {
			queues = append(queues, lateQueue{q, wait.Since})
		}
	}
	if len(queues) == 0 {
		return
	}
	t.sifter.beware() // The leader may have found them to be repeats.
	slices.SortStableFunc(queues, func(a, b lateQueue) int { return a.since.Compare(b.since) })
	var late []pool.Request
	bytes := 0
	for ; len(queues) > 0 && bytes < pool.LeastRoom; queues = queues[1:] {
		for _, r := range queues[0].Show(t.now, pool.LeastRoom) {
			late, bytes = append(late, r), bytes+len(r.Raw)
		}
	}
	t.showAt = t.after(time.Duration(bytes) * 2 * perLargeByte)
	outdated := func(r pool.Request) bool {
		_, ok := t.parse(r.Kind, r.Raw, t.view)
		return !ok
	}
	if slices.ContainsFunc(late, outdated) {
		t.out.Dropped = append(t.out.Dropped, t.pool.Drop(outdated)...)
	}
	late = slices.DeleteFunc(late, outdated)
	if len(late) > 0 {
		t.forward(late, t.otherSeats())
	}
}

// claimed is a request whose signatures have yet to be verified.
type claimed struct {
	pool.Request
	claims []identity.Claim
}

func (t *intake) takeOffer(from mesh.Peer, offer *nodepb.Offer) {
	origin := pool.Origin(t.view.Validators.Seat(from.Key[:]))
	if origin < 0 || countItems(offer) > offerRequests {
		return
	}
	if len(offer.Decrees) > 0 && offer.GetHeight() > t.view.Height {
		t.early[origin] = earlyOffer{from, &nodepb.Offer{Height: offer.Height, Decrees: slices.Clone(offer.Decrees)}}
	}
	known := func(raw []byte) bool { return t.pool.Has(raw) || t.pool.DeliveredAfter(raw, offer.GetHeight()) }
	kinds := [...][][]byte{
		pool.Call:   slices.DeleteFunc(offer.Calls, known),
		pool.Query:  slices.DeleteFunc(offer.Queries, known),
		pool.Decree: slices.DeleteFunc(offer.Decrees, known),
	}
	view := t.view
	var offered, forged []claimed
	t.start(func() {
		for kind, raws := range kinds {
			for _, raw := range raws {
				if c, ok := t.parse(pool.Kind(kind), raw, view); ok {
					offered = append(offered, c)
				}
			}
		}
		offered, forged = identity.Sift(t.Verifier.Signatures, offered, func(c claimed) []identity.Claim { return c.claims })
	}, func() {
		t.bill(budget.Cost(len(kinds[pool.Call])+len(kinds[pool.Query])+len(kinds[pool.Decree])-len(offered)) * budget.Signature)
		if len(forged) > 0 {
			t.shun(from, errFalseRequest)
		}
		for _, c := range offered {
			// A block may have brought it meanwhile.
			if known(c.Raw) || !t.pool.Add(t.now, origin, c.Request) {
				t.bill(budget.Cost(len(c.claims)) * budget.Signature)
			}
		}
	})
}

// takeEarlyOffers judges decrees again once this validator is level with their sender. The blocks between may have switched the
// format, or enacted the proposal before.
func (t *intake) takeEarlyOffers() {
	for seat, early := range t.early {
		if early.Offer != nil && early.Height <= t.view.Height {
			t.early[seat], t.payer = earlyOffer{}, early.from.Key
			t.takeOffer(early.from, early.Offer)
			t.payer = mesh.Key{}
		}
	}
}

// parse accepts a request that is for this ledger, and under its submitter's key or those of a quorum. A seat of an earlier
// release may offer one that this release does not take in the ledger's format.
func (t *intake) parse(kind pool.Kind, raw []byte, view *ledger.View) (claimed, bool) {
	c, name, keys := claimed{Request: pool.Request{Kind: kind, Raw: raw}}, "", view.KeysAt(0)
	switch kind {
	case pool.Call:
		call, err := view.Parsers().Call(t.Consortium, raw)
		runs := err == nil && (t.TakesAll || view.CheckRuns(call.Id) == nil)
		if runs && keys.Consent(call.Signers[0], call.Call, call.Claims[0].Signature) == nil {
			name, c.Submitter, c.claims = call.Ledger, call.Signers[0], call.Claims
		}
	case pool.Query:
		if query, err := view.Parsers().Query(t.Consortium, raw); err == nil && keys.MayAsk(query) == nil {
			name, c.Submitter, c.claims = query.Ledger, query.Share(), []identity.Claim{query.Claim}
		}
	case pool.Decree:
		decree, err := view.Parsers().Decree(t.Consortium, raw)
		if err == nil && view.Answers(decree) && decree.FitsFormat(view.Format) && (t.TakesAll || view.CheckTaken(decree) == nil) &&
			view.CheckDecree(decree, t.Speaks) == nil {
			name, c.claims = decree.Ledger, decree.Claims
		}
	}
	return c, name == t.name
}

func byKind(requests []pool.Request) (calls, queries, decrees [][]byte) {
	for _, r := range requests {
		switch r.Kind {
		case pool.Call:
			calls = append(calls, r.Raw)
		case pool.Query:
			queries = append(queries, r.Raw)
		case pool.Decree:
			decrees = append(decrees, r.Raw)
		}
	}
	return calls, queries, decrees
}

func executedRequests(b Block) []pool.Request {
	if b.Result.Skipped {
		return nil
	}
	block := b.Decoded
	requests := make([]pool.Request, 0, len(block.Calls)+len(block.Queries)+len(block.Decrees))
	for _, call := range block.Calls {
		requests = append(requests, pool.Request{Kind: pool.Call, Submitter: call.Signers[0], Raw: call.Raw})
	}
	for _, query := range block.Queries {
		requests = append(requests, pool.Request{Kind: pool.Query, Submitter: query.Share(), Raw: query.Raw})
	}
	for _, decree := range block.Decrees {
		requests = append(requests, pool.Request{Kind: pool.Decree, Raw: decree.Raw})
	}
	return requests
}
