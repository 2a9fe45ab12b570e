package sim

import (
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func allSeats(set *wire.ValidatorSet) uint32 { return 1<<set.Seats() - 1 }

func oneShort(set *wire.ValidatorSet) uint32 { return testbed.QuorumOf(set) >> 1 }

// forge offers a ledger a few things that are right in every way but one.
func (w *world) forge() {
	for range 4 {
		w.after(w.Int64N(w.loadMs), func() {
			from, to := w.pair()
			l := from.links[to]
			if forged := pick(w, l.shortOfQuorum, l.padded, l.retired, l.usurped, l.altered, l.misaddressed)(); forged != nil {
				w.tally["forged deliveries"]++
				to.offer(&wire.Payload{Deliveries: []*wire.Delivery{forged}})
			}
		})
	}
	w.impersonate(pick(w, w.nodes...))
}

// impersonate submits a call in one member's name, signed by another.
func (w *world) impersonate(n *node) {
	root := script{node: n}
	signed, err := request.SignCall(&wire.Call{
		Version: limits.Version, Consortium: testbed.Consortium, Method: root.method(), Args: root.args(),
		Signers: members[:1], Id: "impostor", ExpiresMs: n.clockMs() + dayMs,
	}, 1, testbed.KeyOf(members[1]))
	must(err)
	n.offer(&wire.Payload{Calls: [][]byte{signed}})
}

func (l *link) shortOfQuorum() *wire.Delivery {
	return l.invent(l.trusted(), oneShort(l.trusted()), l.to)
}

// padded names a quorum of signers, of whom only the liars have signed.
func (l *link) padded() *wire.Delivery {
	forged := l.invent(l.trusted(), 1<<l.trusted().Faulty()-1, l.to)
	forged.Certificate.Signers = testbed.QuorumOf(l.trusted())
	return forged
}

func (l *link) retired() *wire.Delivery {
	if epoch := l.trusted().Epoch; epoch > 0 {
		set := l.from.epochs[l.from.world.Uint64N(epoch)]
		return l.invent(set, allSeats(set), l.to)
	}
	return nil
}

// usurped comes from impostors, with a handover to them that is one signer short.
func (l *link) usurped() *wire.Delivery {
	usurpers := proto.CloneOf(l.trusted())
	usurpers.Epoch++
	for seat, validator := range usurpers.Validators {
		usurpers.Validators[seat] = testbed.Validator("not-" + validator.Name)
	}
	forged, handover := l.invent(usurpers, allSeats(usurpers), l.to), l.header(l.trusted())
	handover.Next = usurpers
	forged.Handovers = []*wire.Certificate{testbed.Certify(l.trusted(), oneShort(l.trusted()), testbed.Encode(handover))}
	return forged
}

// altered is a true delivery with another batch in it.
func (l *link) altered() *wire.Delivery {
	next := l.to.Received(l.from.Name) + 1
	if next > l.sent() {
		return nil
	}
	forged := l.from.Delivery(l.to.Ledger, next, next)
	forged.Batches = [][]byte{inventedBatch}
	return forged
}

// misaddressed is well certified, but for another destination.
func (l *link) misaddressed() *wire.Delivery {
	return l.invent(l.trusted(), allSeats(l.trusted()), l.from)
}

var inventedBatch = testbed.Encode(&ledgerpb.Batch{Version: limits.Version, Aborts: []uint64{1}})

// invent returns a batch that would come next in the stream, certified by some seats of a set.
func (l *link) invent(set *wire.ValidatorSet, signers uint32, addressee *node) *wire.Delivery {
	received, digest := l.to.Received(l.from.Name), sha256.Sum256(inventedBatch)
	head := &wire.StreamHead{
		Destination: addressee.Name, Sequence: received + 1, Chain: stream.Link(l.from.Chain(l.to.Name, received), digest[:]),
	}
	return l.sign(set, signers, head, [][]byte{inventedBatch})
}
