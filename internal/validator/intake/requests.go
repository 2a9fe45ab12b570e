package intake

import (
	"bytes"
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/throttle"
	"harbourline.example/calltree/wire"
)

// An offer is closed once it has this many requests or bytes.
const (
	offerRequests = 1024
	offerBytes    = 256 << 10
)

// Submit takes requests from this validator's clients, and reports for each whether there was room for it.
func (in *Intake) Submit(requests []pool.Request) []bool {
	taken := make([]bool, len(requests))
	in.step(func(now time.Time) {
		var added []pool.Request
		for i, request := range requests {
			isCall := request.Kind == pool.Call
			if isCall {
				in.admission.calledAt = now
			}
			if isCall && !in.hasRoom(now, request) || !in.pool.Add(now, pool.Client, request) {
				continue
			}
			if isCall {
				in.admission.eachThrottle(func(t *throttle.Throttle) { t.Take(request.Submitter) })
			}
			taken[i], added = true, append(added, request)
		}
		in.forward(added, in.toLeader())
	})
	return taken
}

// Connected sends the leader again what it may have missed.
func (in *Intake) Connected(peer mesh.Key) {
	in.step(func(time.Time) {
		if leader := in.toLeader(); slices.Contains(leader, peer) {
			in.forward(in.pool.Waiting(), leader)
		}
	})
}

func (in *Intake) forward(requests []pool.Request, to []mesh.Key) {
	for len(requests) > 0 && len(to) > 0 {
		count := 0
		for size := 0; count < min(len(requests), offerRequests) && size < offerBytes; count++ {
			size += len(requests[count].Raw)
		}
		offer := &nodepb.Offer{Height: in.view.Height}
		offer.Calls, offer.Queries, offer.Decrees = byKind(requests[:count])
		in.send(to, mesh.Pool, offer)
		requests = requests[count:]
	}
}

// ReceiveOffer takes a message from the mesh's Pool channel.
func (in *Intake) ReceiveOffer(from mesh.Key, message []byte) {
	var offer nodepb.Offer
	if len(message) > 2*offerBytes+limits.DecreeBytes || untrusted.Unmarshal(message, &offer) != nil {
		return
	}
	if len(offer.GetCalls())+len(offer.GetQueries())+len(offer.GetDecrees()) > offerRequests {
		return
	}
	// The lock is not held while signatures are checked, so a block may bring a request meanwhile.
	known := func(raw []byte) bool { return in.pool.Has(raw) || in.pool.DeliveredAfter(raw, offer.GetHeight()) }
	in.mu.Lock()
	members := in.view.Members
	offer.Calls = slices.DeleteFunc(offer.Calls, known)
	offer.Queries = slices.DeleteFunc(offer.Queries, known)
	offer.Decrees = slices.DeleteFunc(offer.Decrees, known)
	in.mu.Unlock()

	offered := in.open(&offer, members)
	genuine, _ := identity.Sift(in.Verifier.Signatures, offered, func(c claimed) []identity.Claim { return c.claims })
	if len(genuine) == 0 {
		return
	}
	in.step(func(now time.Time) {
		origin := pool.Origin(in.seat(from))
		var added []pool.Request
		for _, c := range genuine {
			if origin >= 0 && !known(c.Raw) && in.pool.Add(now, origin, c.Request) {
				added = append(added, c.Request)
			}
		}
		in.forward(added, in.toLeader())
	})
}

// claimed is a request whose signatures have yet to be verified.
type claimed struct {
	pool.Request
	claims []identity.Claim
}

func (in *Intake) open(offer *nodepb.Offer, members map[string]*wire.Member) (requests []claimed) {
	for kind, raws := range [...][][]byte{pool.Call: offer.Calls, pool.Query: offer.Queries, pool.Decree: offer.Decrees} {
		for _, raw := range raws {
			if c, ok := in.parse(pool.Kind(kind), raw, members); ok {
				requests = append(requests, c)
			}
		}
	}
	return requests
}

// parse accepts a request that is for this ledger, and under its submitter's key.
func (in *Intake) parse(kind pool.Kind, raw []byte, members map[string]*wire.Member) (claimed, bool) {
	c, ledger := claimed{Request: pool.Request{Kind: kind, Raw: raw}}, ""
	switch kind {
	case pool.Call:
		if call, err := request.ParseCall(in.Consortium, raw); err == nil {
			ledger, c.Submitter, c.claims = call.Ledger, call.Signers[0], call.Claims
		}
	case pool.Query:
		if query, err := request.ParseQuery(in.Consortium, raw); err == nil {
			ledger, c.Submitter, c.claims = query.Ledger, query.Signer, []identity.Claim{query.Claim}
		}
	case pool.Decree:
		if decree, err := request.ParseDecree(in.Consortium, raw); err == nil {
			ledger, c.claims = decree.Ledger, decree.Claims
		}
	}
	return c, ledger == in.Ledger &&
		(kind == pool.Decree || bytes.Equal(members[c.Submitter].GetPublicKey(), c.claims[0].Signature.PublicKey))
}

// review shows every validator the requests that are late, and reports whether the leader keeps leaving one out. No
// leader takes a request whose key has been replaced since it came, so those are dropped instead.
func (in *Intake) review(now time.Time) (censored bool) {
	outdated := func(r pool.Request) bool {
		_, ok := in.parse(r.Kind, r.Raw, in.view.Members)
		return !ok
	}
	spread, censored := in.pool.Review(now)
	if slices.ContainsFunc(spread, outdated) {
		in.pool.Drop(outdated)
		spread, censored = slices.DeleteFunc(spread, outdated), false
	}
	in.forward(spread, in.others())
	return censored
}
