package blockpath

import (
	"errors"
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
)

const (
	// An offer is closed once it has this many requests or bytes.
	offerRequests = 1024
	offerBytes    = 256 << 10
	// offersPerGap is how many a follower sends its leader in each gap. It can save up one gap's worth.
	offersPerGap = 4
)

var errFalseRequest = errors.New("it forwarded a request whose signature is false")

// Submit takes requests from this validator's clients, and reports for each whether there was room for it.
func (m *Machine) Submit(now time.Time, requests []pool.Request) []bool {
	m.now, m.certifier.clientsAt = now, now
	taken := make([]bool, len(requests))
	for i, r := range requests {
		if !m.admits(r) || !m.pool.Add(now, pool.Client, r) {
			continue
		}
		if taken[i] = true; r.Kind == pool.Call {
			m.admission.throttle.Take(r.Submitter)
		}
	}
	return taken
}

// admits judges a decree again, since the caller may have done so by another block than this validator's last.
func (m *Machine) admits(r pool.Request) bool {
	if r.Kind == pool.Decree {
		_, ok := m.parse(r.Kind, r.Raw, m.view)
		return ok
	}
	return r.Kind != pool.Call || m.admission.throttle.HasRoom(r.Submitter)
}

// passRequests gives the leader what a follower holds, once, and as fast as blocks take it. More would only wait there, and
// the follower's votes would wait behind it on the way.
//
// The leader checks each offer before it reads on, and that has a fixed cost. So requests that come close together share offers.
func (m *Machine) passRequests() {
	l := &m.links
	for m.pool.Unproposed() && m.pool.Proposed() < l.window() && m.leader >= 0 && !m.leads() && m.due(l.passAt) {
		m.forward(m.pool.Propose(offerRequests, l.window()-m.pool.Proposed()), m.toLeader())
		l.passAt = later(l.passAt, m.now.Add(-m.Gap())).Add(m.Gap() / offersPerGap)
	}
}

func (m *Machine) forward(requests []pool.Request, to []mesh.Key) {
	for len(requests) > 0 && len(to) > 0 {
		count := 0
		for size := 0; count < min(len(requests), offerRequests) && size < offerBytes; count++ {
			size += len(requests[count].Raw)
		}
		offer := &nodepb.Offer{Height: m.view.Height}
		offer.Calls, offer.Queries, offer.Decrees = byKind(requests[:count])
		m.send(to, mesh.Pool, offer)
		requests = requests[count:]
	}
}

// spread shows every validator the front of each queue that is late, since a leader is replaced only if several want that.
// One request would not do, because the leader could take each as it is shown. No leader takes a request whose keys have been
// replaced since it came, so those are dropped instead, and their senders are told.
//
// All queues are late together when a leader stalls, and the votes that would end the stall wait behind whatever is shown. So
// the oldest go first, a little at a time, and take no more than a quarter of a slow uplink.
func (m *Machine) spread() {
	type lateQueue struct {
		*pool.Queue
		since time.Time
	}
	var queues []lateQueue
	for q, wait := range m.pool.Oldest {
		waited := max(wait.ShownAt.Sub(wait.Since), 0)
		if m.due(later(wait.Since.Add(2*waited+m.patience()), m.links.showAt)) {
			queues = append(queues, lateQueue{q, wait.Since})
		}
	}
	if len(queues) == 0 {
		return
	}
	m.beware() // The leader may have found them to be repeats.
	slices.SortStableFunc(queues, func(a, b lateQueue) int { return a.since.Compare(b.since) })
	var late []pool.Request
	bytes := 0
	for ; len(queues) > 0 && bytes < pool.LeastRoom; queues = queues[1:] {
		for _, r := range queues[0].Show(m.now, pool.LeastRoom) {
			late, bytes = append(late, r), bytes+len(r.Raw)
		}
	}
	m.links.showAt = m.after(time.Duration(bytes) * 2 * perLargeByte)
	outdated := func(r pool.Request) bool {
		_, ok := m.parse(r.Kind, r.Raw, m.view)
		return !ok
	}
	if slices.ContainsFunc(late, outdated) {
		m.out.Dropped = append(m.out.Dropped, m.pool.Drop(outdated)...)
	}
	if late = slices.DeleteFunc(late, outdated); len(late) > 0 {
		m.forward(late, m.otherSeats())
	}
}

// claimed is a request whose signatures have yet to be verified.
type claimed struct {
	pool.Request
	claims []identity.Claim
}

func (m *Machine) takeOffer(from mesh.Peer, offer *nodepb.Offer) {
	origin := pool.Origin(m.view.Validators.Seat(from.Key[:]))
	if origin < 0 || countItems(offer) > offerRequests {
		return
	}
	if len(offer.Decrees) > 0 && offer.GetHeight() > m.view.Height {
		m.earlyOffers[origin] = earlyOffer{from, &nodepb.Offer{Height: offer.Height, Decrees: slices.Clone(offer.Decrees)}}
	}
	known := func(raw []byte) bool { return m.pool.Has(raw) || m.pool.DeliveredAfter(raw, offer.GetHeight()) }
	kinds := [...][][]byte{
		pool.Call:   slices.DeleteFunc(offer.Calls, known),
		pool.Query:  slices.DeleteFunc(offer.Queries, known),
		pool.Decree: slices.DeleteFunc(offer.Decrees, known),
	}
	view := m.view
	var offered, forged []claimed
	m.start(func() {
		for kind, raws := range kinds {
			for _, raw := range raws {
				if c, ok := m.parse(pool.Kind(kind), raw, view); ok {
					offered = append(offered, c)
				}
			}
		}
		offered, forged = identity.Sift(m.Verifier.Signatures, offered, func(c claimed) []identity.Claim { return c.claims })
	}, func() {
		m.bill(budget.Cost(len(kinds[pool.Call])+len(kinds[pool.Query])+len(kinds[pool.Decree])-len(offered)) * budget.Signature)
		if len(forged) > 0 {
			m.shun(from, errFalseRequest)
		}
		for _, c := range offered {
			// A block may have brought it meanwhile.
			if known(c.Raw) || !m.pool.Add(m.now, origin, c.Request) {
				m.bill(budget.Cost(len(c.claims)) * budget.Signature)
			}
		}
	})
}

// earlyOffer is a seat's last offer of decrees from a block that this validator had yet to execute.
type earlyOffer struct {
	from mesh.Peer
	*nodepb.Offer
}

// takeEarlyOffers judges decrees again once this validator is level with their sender. The blocks between may have switched the
// format, or enacted the proposal before.
func (m *Machine) takeEarlyOffers() {
	for seat := range m.earlyOffers {
		if offer := m.earlyOffers[seat].Offer; offer != nil && offer.Height <= m.view.Height {
			from := m.earlyOffers[seat].from
			m.earlyOffers[seat], m.payer = earlyOffer{}, from.Key
			m.takeOffer(from, offer)
			m.payer = mesh.Key{}
		}
	}
}

// parse accepts a request that is for this ledger, and under its submitter's key or those of a quorum. A seat of an earlier
// release may offer one that this release does not take in the ledger's format.
func (m *Machine) parse(kind pool.Kind, raw []byte, view *ledger.View) (claimed, bool) {
	c, name := claimed{Request: pool.Request{Kind: kind, Raw: raw}}, ""
	switch kind {
	case pool.Call:
		if call, err := view.Parsers().Call(m.Consortium, raw); err == nil && (m.TakesAll || rule.FitToRun.In(view.Format)) {
			name, c.Submitter, c.claims = call.Ledger, call.Signers[0], call.Claims
		}
	case pool.Query:
		if query, err := view.Parsers().Query(m.Consortium, raw); err == nil {
			name, c.Submitter, c.claims = query.Ledger, query.Signer, []identity.Claim{query.Claim}
		}
	case pool.Decree:
		decree, err := view.Parsers().Decree(m.Consortium, raw)
		if err == nil && view.Answers(decree) && decree.FitsFormat(view.Format) && (m.TakesAll || view.CheckTaken(decree) == nil) &&
			view.CheckDecree(decree, m.Speaks) == nil {
			name, c.claims = decree.Ledger, decree.Claims
		}
	}
	return c, name == m.name &&
		(kind == pool.Decree || view.Members[c.Submitter].HasKey(c.claims[0].Signature.PublicKey))
}

func (m *Machine) isUpgrade(raw []byte) bool {
	decree, err := request.ParseDecree(m.Consortium, raw)
	return err == nil && decree.GetUpgrade() != nil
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
		requests = append(requests, pool.Request{Kind: pool.Query, Submitter: query.Signer, Raw: query.Raw})
	}
	for _, decree := range block.Decrees {
		requests = append(requests, pool.Request{Kind: pool.Decree, Raw: decree.Raw})
	}
	return requests
}
