package blockpath

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// deliveryFromFx returns batches that follow what cash has executed, under a header that some of fx's seats have signed.
func (w *world) deliveryFromFx(signers uint32, batches ...[]byte) *wire.Delivery {
	known := w.cash.View().Peers["fx"]
	head := &wire.StreamHead{Destination: "cash", Sequence: known.Received + uint64(len(batches)), Chain: known.Chain}
	for _, batch := range batches {
		digest := sha256.Sum256(batch)
		head.Chain = stream.Link(head.Chain, digest[:])
	}
	leaf := encode(&wire.Leaf{Statement: &wire.Leaf_StreamHead{StreamHead: head}})
	root := merkle.LeafHash(nil, leaf)
	header := &wire.Header{Version: limits.Version, Consortium: testbed.Consortium, Ledger: "fx", LeafRoot: root[:]}
	return &wire.Delivery{
		Certificate: testbed.Certify(known.Validators, signers, encode(header)),
		Head:        &wire.Proof{Leaf: leaf}, First: known.Received + 1, Batches: batches,
	}
}

func fromFx(d *wire.Delivery) []byte {
	return encode(&relaypb.Message{Source: "fx", Body: &relaypb.Message_Delivery{Delivery: d}})
}

func TestEveryCostlyMessageIsChargedToItsSender(t *testing.T) {
	w := newWorld(t)
	spoiled, _ := w.cash.call("alice", "put")
	spoiled.Raw[len(spoiled.Raw)-5] ^= 1
	tiny := w.deliveryFromFx(1, slices.Repeat([][]byte{{1}}, 10_000)...)
	tiny.First += 2 // Nothing of it can be checked yet.
	for name, c := range map[string]struct {
		channel mesh.Channel
		message []byte
		costs   budget.Cost
	}{
		"tiny batches":        {mesh.Relay, fromFx(tiny), 10_000 * budget.Item},
		"a false certificate": {mesh.Relay, fromFx(w.deliveryFromFx(1, []byte{1})), budget.Certificate},
		"a false request":     {mesh.Pool, encode(&nodepb.Offer{Calls: [][]byte{spoiled.Raw}}), budget.Forgery},
		"malformed requests":  {mesh.Pool, encode(&nodepb.Offer{Calls: slices.Repeat([][]byte{{1}}, 100)}), 100 * budget.Signature},
		"a call for readings": {mesh.Clock, encode(&nodepb.Pulse{WantsReadings: true}), budget.Signing},
		"old certificates":    {mesh.Shares, encode(&nodepb.Notice{Wanted: 1}), budget.Lookup},
	} {
		mark, liar, heard := w.cash.seat(3), w.cash.seat(6), 0
		for range 1000 {
			if !mark.Budget.Owes(liar.Self) {
				heard++
			}
			mark.hearFrom(liar, c.channel, c.message)
			w.run(ms)
		}
		if spent := time.Duration(budget.Cost(heard) * c.costs); spent > 300*ms {
			t.Errorf("%s: %d were heard in a second, which is %v of work", name, heard, spent)
		}
		w.run(2 * time.Second)
	}
}

func TestCertificatesFromTheArchiveCostWhatTheirBlocksTakeToRead(t *testing.T) {
	const blockBytes = 200 << 10
	w := newWorld(t)
	w.cash.start(w.cash.seat(3).peer.Name) // It has none in memory.
	mark, read := w.cash.seat(3), 0
	mark.Archived = func(uint64, int) ([]*wire.Certificate, int) {
		read += Window * blockBytes
		return nil, Window * blockBytes
	}
	for range 1000 {
		mark.hearFrom(w.cash.seat(6), mesh.Shares, encode(&nodepb.Notice{Wanted: 1}))
		w.run(ms)
	}
	if read == 0 || read > 150<<20 {
		t.Errorf("one peer had %d MiB read in a second", read>>20)
	}
}

func TestAFaultyLedgersSharesAreJoinedOnlyWithinItsBudget(t *testing.T) {
	for name, genuine := range map[string]bool{"true shares": true, "false shares": false} {
		w := newWorld(t)
		mark, joins := w.cash.seat(w.cash.leader), 0
		gather := mark.Gather
		mark.Gather = func(set *wire.ValidatorSet, header []byte) Gathering { joins++; return gather(set, header) }
		for n := range 5000 {
			header := binary.AppendUvarint(nil, uint64(n))
			digest := certify.HeaderDigest(header)
			delivery := &relaypb.Message_Delivery{Delivery: &wire.Delivery{Certificate: &wire.Certificate{Header: header}}}
			for seat := range seven.Quorum {
				from, share := w.fx.seat(seat), &relaypb.Share{Digest: digest[:], Signature: []byte("false")}
				if genuine {
					share.Signature, _ = from.Keys.Sign(from.view.Validators.GetScheme(), header)
				}
				mark.hearFrom(from, mesh.Relay, encode(&relaypb.Message{Share: share, Body: delivery}))
			}
			w.run(ms / 5)
		}
		// No door has told it that they are not seats of its own ledger. A false share makes a join take several pairings.
		if most := map[bool]int{true: 1400, false: 3 * shortcuts}[genuine]; joins == 0 || joins > most {
			t.Errorf("%s: it began %d joins in a second", name, joins)
		}
	}
}

func TestAnHonestCarrierOfManyBlocksStaysInCredit(t *testing.T) {
	w := newWorld(t)
	mark, carrier := w.fx.seat(w.fx.leader), w.cash.seat(w.cash.leader).Self
	mark.Budget.Admit(carrier, budget.Foreign, 0)
	for range 200 {
		w.cash.load(5*ms, "fx put "+noise(2000))
		if mark.Budget.Owes(carrier) {
			t.Fatalf("its messages are dropped after %d blocks", len(w.cash.blocks))
		}
	}
}

// Every check that has deliveries in it takes longer than a reading stays fresh.
func TestSlowChecksOfDeliveriesStopNoLeader(t *testing.T) {
	w := newWorld(t)
	leader, junk := w.cash.seat(0), fromFx(w.deliveryFromFx(1, []byte{1}))
	leader.checkTakes = 100 * ms
	id := leader.submit("alice", "put")
	w.until("the call has an outcome", time.Second, func() bool {
		leader.hearFrom(w.cash.seat(6), mesh.Relay, junk)
		return w.cash.outcomes[id] != nil
	})
}

// The certificate that comes with the handover is true, and says nothing of the forged batch that came before it.
func TestBatchesFromBeforeAHandoverAreCheckedThemselves(t *testing.T) {
	w := newWorld(t)
	set, v := w.fx.View().Validators, w.cash.seat(3)
	header := &wire.Header{Version: limits.Version, Consortium: testbed.Consortium, Ledger: "fx", Next: set.Successors(set.Scheme)}
	next := w.deliveryFromFx(testbed.Quorum, []byte{2})
	next.Handovers = []*wire.Certificate{testbed.Certify(set, testbed.Quorum, encode(header))}
	later := &wire.Header{}
	w.must(proto.Unmarshal(next.Certificate.Header, later))
	later.Epoch++
	next.Certificate = testbed.Certify(header.Next, testbed.Quorum, encode(later))

	forged, honest := &arrival{Delivery: w.deliveryFromFx(1, []byte{1}), from: w.fx.seat(6).peer}, &arrival{Delivery: next}
	at := standing{v.carrier.peer("fx").in.executed.Received, v.carrier.peer("fx").in.chain()}
	v.carrier.checkStreams([]*streamCheck{{
		arrivals: []*arrival{forged, honest}, validators: set, executed: at, held: at, view: v.view,
	}})
	if forged.err == nil || honest.err != nil || len(honest.found.batches) != 1 {
		t.Fatalf("the forgery gave %v, and the true delivery %v", forged.err, honest.err)
	}
}

// fx is wholly faulty. It shows cash's followers other batches than their leader, and keeps adding to them.
func TestAFaultyLedgerCannotTurnALeaderAgainstItsFollowers(t *testing.T) {
	w := newWorld(t)
	w.fx.each(func(v *validator) { v.dead = true })
	leader, follower := w.cash.seat(0), w.cash.seat(1)
	leader.hearFrom(w.fx.seat(0), mesh.Relay, fromFx(w.deliveryFromFx(testbed.Quorum, []byte{1})))
	leader.hearFrom(follower, mesh.Relay, fromFx(w.deliveryFromFx(testbed.Quorum, []byte{2}, []byte{3})))
	if w.run(crossing); leader.Budget.Owes(follower.Self) {
		t.Fatal("the follower was fined for what it had been given")
	}
	large := make([]byte, 200<<10)
	for round := range 20 {
		w.cash.seat(0).hearFrom(w.fx.seat(0), mesh.Relay, fromFx(w.deliveryFromFx(testbed.Quorum, []byte{byte(round)})))
		w.forget()
		for batches := [][]byte{large}; len(batches) < 10; batches = append(batches, []byte{1}) {
			fork := fromFx(w.deliveryFromFx(testbed.Quorum, batches...))
			for seat := 1; seat < seven.Seats; seat++ {
				w.cash.seat(seat).hearFrom(w.fx.seat(seat), mesh.Relay, fork)
			}
			w.run(ms / 2)
		}
		if sent := w.bytes[mesh.Relay]; sent > seven.Seats*len(large) {
			t.Fatalf("the followers passed on %d bytes", sent)
		}
		w.cash.await(w.cash.seat(3).submit("alice", "put"), crossing)
	}
	w.wantNoComplaint()
}
