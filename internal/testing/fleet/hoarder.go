package fleet

import (
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

const (
	// A liar keeps this many bytes of old requests, and sends them all again this often, once it has enough to pad a block.
	hoardedBytes = 100 << 10
	resendEvery  = 25 * time.Millisecond
	resendings   = 60
	padding      = 3 * pool.Repeats / 2
)

// hoarder is the requests that a liar has seen in blocks.
type hoarder struct {
	requests []pool.Request
	bytes    int
	resends  bool
}

// keep is shown each block that a liar executes.
func (l *liar) keep(block *ledger.Block) {
	h := &l.hoarder
	for _, call := range block.Calls {
		isKept := func(r pool.Request) bool { return slices.Equal(r.Raw, call.Raw) }
		if h.bytes < hoardedBytes && l.ordered[string(call.Raw)] && !slices.ContainsFunc(h.requests, isKept) {
			h.requests, h.bytes = append(h.requests, pool.Request{Submitter: call.Signers[0], Raw: call.Raw}), h.bytes+len(call.Raw)
		}
	}
	if l.does(resendsHoard) && !h.resends && len(h.requests) >= padding {
		h.resends = true
		l.Tally["hoards that were sent again"]++
		victims, asClient := pick(l.Fleet, l.seated(), l.some()), l.chance(50)
		for n := range resendings {
			l.After(time.Duration(n)*resendEvery, func() { l.resend(victims, asClient) })
		}
	}
}

// resend forwards the hoard to some validators, or gives it to them as any member could.
func (l *liar) resend(victims []*machine, asClient bool) {
	requests := slices.Clone(l.hoarder.requests)
	offer := &nodepb.Offer{Height: l.tip().View.Height}
	for _, r := range requests {
		offer.Calls = append(offer.Calls, r.Raw)
	}
	encoded := testbed.Encode(offer)
	for _, victim := range victims {
		if !asClient {
			l.send(mesh.Message{To: victim.key, Channel: mesh.Pool, Bytes: encoded})
		} else if r := victim.replica; r != nil && r.admits(&errand{}) {
			for _, request := range requests {
				l.noteOffered(request.Raw)
			}
			r.threads.start(func() { r.driver.Submit(requests, true) })
		}
	}
}

// stuff pads a payload with copies of an old call.
func (l *liar) stuff(payload *wire.Payload) {
	if old := l.hoarder.requests; len(old) > 0 && len(old[0].Raw) < smallBytes {
		payload.Calls = append(payload.Calls, slices.Repeat([][]byte{old[0].Raw}, padding)...)
	}
}
