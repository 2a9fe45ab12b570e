package intake

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/limits"
	"harbourline.example/calltree/internal/mesh"
	"harbourline.example/calltree/internal/node/nodepb"
	"harbourline.example/calltree/internal/pool"
	"harbourline.example/calltree/internal/request"
	"harbourline.example/calltree/wire"
)

// An offer is closed once it has this many requests or bytes.
const (
	offerRequests = 1024
	offerBytes    = 256 << 10
)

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
	if len(message) > 2*offerBytes+limits.DecreeBytes || proto.Unmarshal(message, &offer) != nil {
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

	requests := in.check(&offer, members)
	if len(requests) == 0 {
		return
	}
	in.step(func(now time.Time) {
		origin := pool.Origin(in.seat(from))
		added := slices.DeleteFunc(requests, func(request pool.Request) bool {
			return origin < 0 || known(request.Raw) || !in.pool.Add(now, origin, request)
		})
		in.forward(added, in.toLeader())
	})
}

// check returns the requests that a block would not pass over, and whose submitters are who they say.
func (in *Intake) check(offer *nodepb.Offer, members map[string]*wire.Member) []pool.Request {
	var requests []pool.Request
	var claims []identity.Claim
	var counts []int
	add := func(request pool.Request, signed ...identity.Claim) {
		if request.Kind == pool.Decree || bytes.Equal(members[request.Submitter].GetPublicKey(), signed[0].Signature.GetPublicKey()) {
			requests, claims, counts = append(requests, request), append(claims, signed...), append(counts, len(signed))
		}
	}
	for _, raw := range offer.GetCalls() {
		if call, err := request.ParseCall(in.Consortium, raw); err == nil && call.Ledger == in.Ledger {
			add(pool.Request{Kind: pool.Call, Submitter: call.GetSigners()[0], Raw: raw}, call.Claims...)
		}
	}
	for _, raw := range offer.GetQueries() {
		if query, err := request.ParseQuery(in.Consortium, raw); err == nil && query.GetLedger() == in.Ledger {
			add(pool.Request{Kind: pool.Query, Submitter: query.GetSigner(), Raw: raw}, query.Claim)
		}
	}
	for _, raw := range offer.GetDecrees() {
		if decree, err := request.ParseDecree(in.Consortium, raw); err == nil && decree.GetLedger() == in.Ledger {
			add(pool.Request{Kind: pool.Decree, Raw: raw}, decree.Claims...)
		}
	}
	verdicts := in.Verifier.Signatures(claims)
	checked := requests[:0]
	for i, count := range counts {
		if !slices.Contains(verdicts[:count], false) {
			checked = append(checked, requests[i])
		}
		verdicts = verdicts[count:]
	}
	return checked
}
