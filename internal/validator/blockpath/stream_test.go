package blockpath

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// slowCrossing allows one crossing on the slow path.
const slowCrossing = 600 * ms

func partition(from, to *validator, _ proto.Message) bool { return from.l == to.l }

func deliveryIn(message proto.Message) *wire.Delivery {
	relayed, _ := message.(*relaypb.Message)
	return relayed.GetDelivery()
}

func positioned(position *relaypb.Position) []byte {
	return encode(&relaypb.Message{Body: &relaypb.Message_Position{Position: position}})
}

func TestTheFastPathTakesFewMessagesAndChecks(t *testing.T) {
	w := newWorld(t)
	w.cash.load(100*ms, "fx put")
	w.forget()
	before := len(w.cash.blocks) + len(w.fx.blocks)
	w.cash.load(time.Second, "fx put")
	blocks := len(w.cash.blocks) + len(w.fx.blocks) - before + 2 // One of each ledger may have been under way.
	// Each block has one delivery, six shares and six certificates. Its leader checks deliveries once, and shares once.
	m := w.messages
	if m[mesh.Relay] > blocks || m[mesh.Shares] > 12*blocks || m[mesh.Clock]+m[mesh.Pool] > 0 || w.checks > 2*blocks {
		t.Errorf("%d blocks took %d checks, and these messages: %v", blocks, w.checks, m)
	}
	w.settle()
	w.wantNoComplaint()
}

func TestAnAcknowledgementWaitsForALaterDeliveryButNotForLong(t *testing.T) {
	w := newWorld(t)
	w.cross(crossing)
	acknowledged := func() bool { return w.fx.View().Peers["cash"].Received == w.cash.View().Peers["fx"].Sent }
	w.until("fx has the commit", crossing, acknowledged)
	height := len(w.cash.blocks)
	if w.run(3 * leastGap / 2); len(w.cash.blocks) != height {
		t.Fatal("the acknowledgement caused a block at once")
	}
	if w.cash.block(); len(w.cash.blocks[height].Decoded.Deliveries) > 0 {
		t.Fatal("it has cost a certificate of its own")
	}
	w.until("cash has it", limits.PatienceMs*ms, func() bool { return w.cash.Received("fx") == w.fx.View().Peers["cash"].Sent })
}

func TestSlowLinksBetweenLedgersAreNoReasonForTheSlowPathOrAComplaint(t *testing.T) {
	w := newWorld(t)
	w.crossDelay = 300 * ms
	w.cash.load(3*time.Second, "fx put")
	w.forget()
	before := len(w.cash.blocks) + len(w.fx.blocks)
	w.cash.load(2*time.Second, "fx put")
	if blocks := len(w.cash.blocks) + len(w.fx.blocks) - before; w.messages[mesh.Relay] > blocks+2 {
		t.Errorf("%d blocks took %d messages", blocks, w.messages[mesh.Relay])
	}
	w.settle()
	w.wantNoComplaint()
}

func TestDistantValidatorsTakeFourDelaysForABlockAndItsCrossingBesideALiar(t *testing.T) {
	w := newWorld(t)
	w.delay = 40 * ms
	w.tamper = func(from, to *validator, message proto.Message) bool {
		if relayed, _ := message.(*relaypb.Message); relayed.GetShare() != nil {
			delivery := &relaypb.Message_Delivery{Delivery: &wire.Delivery{Certificate: &wire.Certificate{Header: []byte("false")}}}
			to.hearFrom(from.l.seat(6), mesh.Relay, encode(&relaypb.Message{Share: relayed.GetShare(), Body: delivery}))
		}
		return true
	}
	w.cash.load(3*time.Second, "fx put")
	var id string
	w.after(0, func() { id = w.cash.seat(0).submit("alice", "fx put") })
	w.cash.load(time.Second, "fx put")
	outcome := w.cash.outcomes[id]
	if took := time.Duration(outcome.GetDecidedMs()-outcome.GetStartedMs()) * ms; outcome == nil || took > 9*w.delay {
		t.Errorf("two crossings took %v", took)
	}
	w.settle()
	w.wantNoComplaint()
}

func TestTwoDeadFollowersCostNoTime(t *testing.T) {
	w := newWorld(t)
	for _, l := range []*toy{w.cash, w.fx} {
		l.seat(1).dead, l.seat(2).dead = true, true
	}
	w.cross(crossing)
	w.settle()
}

func TestTwoForgingCarriersCostNoTime(t *testing.T) {
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, limits.PayloadBytes))
	for name, forge := range map[string]func(*wire.ValidatorSet, *wire.Delivery){
		"a changed byte":   func(_ *wire.ValidatorSet, d *wire.Delivery) { d.Batches[0][3]++ },
		"another position": func(_ *wire.ValidatorSet, d *wire.Delivery) { d.First-- },
		"an extra batch":   func(_ *wire.ValidatorSet, d *wire.Delivery) { d.Batches = append(d.Batches, d.Batches[0]) },
		"no certificate":   func(_ *wire.ValidatorSet, d *wire.Delivery) { d.Certificate = nil },
		"padding":          func(_ *wire.ValidatorSet, d *wire.Delivery) { d.Certificate.ProtoReflect().SetUnknown(padding) },
		"four signatures": func(set *wire.ValidatorSet, d *wire.Delivery) {
			d.Certificate = testbed.Certify(set, 0b1111, d.Certificate.Header)
		},
		"a handover of their own": func(set *wire.ValidatorSet, d *wire.Delivery) {
			next := proto.CloneOf(set)
			next.Epoch++
			header := &wire.Header{Version: limits.Version, Consortium: testbed.Consortium, Ledger: "cash", Next: next}
			d.Handovers = []*wire.Certificate{testbed.Certify(set, 0b11, encode(header))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.tamper = func(from, to *validator, message proto.Message) bool {
				if deliveryIn(message) != nil && from.l == w.cash {
					forged := proto.Clone(message)
					forge(from.view.Validators, deliveryIn(forged))
					to.hearFrom(w.cash.seat(5), mesh.Relay, encode(forged))
					to.hearFrom(w.cash.seat(6), mesh.Relay, encode(forged))
				}
				return true
			}
			for range 3 {
				w.cross(crossing)
			}
			w.settle()
			if w.fx.seat(0).Budget.Owes(w.cash.seat(0).peer.Key) || w.bytes[mesh.Relay] > 0 {
				t.Error("the honest carrier was blamed")
			}
		})
	}
}

func TestALeaderThatCarriesNothingCostsTimeOnce(t *testing.T) {
	w := newWorld(t)
	w.tamper = func(from, to *validator, _ proto.Message) bool {
		return from.l == to.l || from != w.cash.seat(0) && from != w.cash.seat(1)
	}
	w.cross(slowCrossing)
	w.run(slowCrossing)
	for range 3 {
		w.cross(crossing)
	}
}

func TestALeaderThatCensorsAStreamIsReplaced(t *testing.T) {
	w := newWorld(t)
	w.fx.censor = func(p *wire.Payload) { p.Deliveries = nil }
	w.after(0, func() { w.cash.seat(0).submit("alice", "fx put") })
	sent := w.fx.Received("cash")
	w.fx.load(limits.SuspectAfterMs*ms, "put")
	if w.fx.changes != 1 || w.fx.Received("cash") == sent {
		t.Fatalf("%d changes of leader", w.fx.changes)
	}
	w.settle()
}

func TestCarriersFollowANewLeaderAtOnce(t *testing.T) {
	w := newWorld(t)
	for _, l := range []*toy{w.fx, w.cash} {
		l.seat(0).dead = true
		l.elect(5)
		w.cross(crossing)
	}
	w.settle()
}

// Nobody tells a ledger that has sent nothing yet who leads, and a newcomer may have no links yet.
func TestACarrierDoesNotTakeANewcomerForTheLeader(t *testing.T) {
	w := newWorld(t)
	w.fx.rotate(3)
	w.run(time.Second)
	out := &w.cash.seat(0).carrier.peer("fx").out
	out.follow(w.fx.View().Previous)
	out.leader = 3
	w.tamper = func(from, to *validator, _ proto.Message) bool { return from.l == to.l || to != w.fx.seat(3) }
	w.cross(crossing)
}

func TestTwoLiarsCannotDivertOrStopAStream(t *testing.T) {
	w := newWorld(t)
	lie := func() {
		position := &relaypb.Position{Leader: 5, Received: &relaypb.Progress{Sequence: 1 << 60, Epoch: 1 << 60}}
		for _, liar := range []*validator{w.fx.seat(5), w.fx.seat(6)} {
			liar.dead = true
			w.cash.each(func(v *validator) { v.hearFrom(liar, mesh.Relay, positioned(position)) })
		}
	}
	lie()
	w.cross(crossing)

	w.tamper = partition
	id := w.cash.seat(0).submit("alice", "fx put")
	w.run(crossing)
	lie()
	w.tamper = nil
	w.cash.await(id, slowCrossing)
	w.settle()
}

func TestFalseOffersGetOneAnswerEachAndHoldNoBatchBack(t *testing.T) {
	w := newWorld(t)
	const offers = 20
	lie := positioned(&relaypb.Position{Offer: &relaypb.Progress{Sequence: 1 << 60}})
	for range 10 {
		for l, other := range map[*toy]*toy{w.cash: w.fx, w.fx: w.cash} {
			l.each(func(v *validator) {
				w.forget()
				for range offers {
					v.hearFrom(other.seat(3), mesh.Relay, lie)
				}
				if answers := w.messages[mesh.Relay]; answers != offers {
					t.Fatalf("%s answered %d offers with %d messages", v.peer.Name, offers, answers)
				}
			})
		}
		w.cross(crossing)
	}
	w.settle()
}

func TestABacklogArrivesInPartsAfterAPartition(t *testing.T) {
	w := newWorld(t)
	w.tamper = partition
	for range 100 {
		w.cash.seat(0).submit("alice", "fx put "+noise(60_000))
		w.run(ms)
	}
	w.run(3 * time.Second)
	w.forget()
	const silence = 10 * time.Second
	w.run(silence)
	// The ledger's own probes are pushed too.
	messages := w.messages[mesh.Relay]
	if w.bytes[mesh.Relay] > 300*messages || messages > (seven.Seats+1)*int(silence/silentEvery) {
		t.Errorf("a silent ledger was sent %d messages, of %d bytes", messages, w.bytes[mesh.Relay])
	}
	sent := w.cash.View().Peers["fx"].Sent
	if w.tamper = nil; w.cash.Inspect().GetPeers()[0].GetBacklogBytes() < 2*pushBytes {
		t.Fatal("the backlog would fit in two deliveries")
	}
	w.until("all has arrived", time.Second, func() bool { return w.fx.Received("cash") >= sent })
	w.settle()
}

func TestADeliveryOfALostProposalIsProposedAgain(t *testing.T) {
	w := newWorld(t)
	w.fx.censor = func(p *wire.Payload) { p.Deliveries, w.fx.censor = nil, nil }
	w.cross(crossing + 2*leastGap)
	w.settle()
}

func TestAnIdlePeerHearsOfEveryRotationThatItMissed(t *testing.T) {
	w := newWorld(t)
	w.tamper = partition
	const rotations = deliveryHandovers + 5
	for epoch := range rotations {
		w.cash.rotate(epoch % seven.Seats)
	}
	w.tamper = nil
	w.settle()
	if got := w.fx.View().Peers["cash"].Validators.GetEpoch(); got != rotations {
		t.Fatalf("fx knows epoch %d, want %d", got, rotations)
	}
	w.cross(crossing)
}

func TestARotationOnEitherSideCostsLittleTime(t *testing.T) {
	w := newWorld(t)
	for seat := range seven.Seats {
		for _, l := range []*toy{w.cash, w.fx} {
			l.rotate(seven.Seats - 1 - seat)
			w.cross(2 * crossing)
		}
		if seat < seven.Seats-1 { // The leader's seat is the last.
			w.wantNoComplaint()
		}
	}
	// Other ledgers have no links to a newcomer yet, so it does not inherit the lead.
	if w.settle(); w.cash.changes != 1 || w.fx.changes != 1 {
		t.Fatalf("the leaders changed %d and %d times, want once each\n%s", w.cash.changes, w.fx.changes, &w.log)
	}
}

// rollBack returns a function that puts a ledger back to where it is now.
func (l *toy) rollBack() func() {
	backup, blocks := l.Checkpoint(), len(l.blocks)
	return func() {
		l.each(func(v *validator) { v.dead = true })
		l.w.run(3 * time.Second)
		l.w.must(l.Restart(backup))
		l.blocks = l.blocks[:blocks]
	}
}

func TestALedgerThatWasRolledBackStops(t *testing.T) {
	w := newWorld(t)
	rollBack := w.cash.rollBack()
	for range 3 {
		w.cross(crossing)
	}
	w.settle()
	w.cash.restart()
	w.settle()
	w.cash.each(func(v *validator) { w.must(v.err) })
	w.cross(crossing)

	rollBack()
	w.cash.restart()
	w.run(2 * time.Second)
	for seat := range seven.Seats {
		if v := w.cash.seat(seat); !errors.Is(v.err, ErrRolledBack) {
			t.Errorf("%s has certified block %d, and ended with %v", v.peer.Name, v.certified, v.err)
		}
	}
}

func TestOnlyACertificateCanStopALedger(t *testing.T) {
	w := newWorld(t)
	retired := w.cash.View().Validators
	for seat := range seven.Quorum - seven.Faulty { // The keys that have retired then make a quorum with those of two liars.
		w.cash.rotate(seat)
		w.settle()
	}
	header := func(set *wire.ValidatorSet, timeMs int64) []byte {
		return encode(&wire.Header{
			Version: limits.Version, Consortium: testbed.Consortium, Ledger: "cash", Epoch: set.GetEpoch(), Height: 1000, TimeMs: timeMs,
		})
	}
	set, v := w.cash.View().Validators, w.cash.seat(5)
	for seat, latest := range []*wire.Certificate{
		testbed.Certify(set, 0b1111, header(set, 0)),
		testbed.Certify(retired, testbed.Quorum, header(retired, 0)),
		testbed.Certify(set, testbed.Quorum, header(set, w.now.UnixMilli())),
		testbed.Certify(set, testbed.Quorum, header(set, 0)),
	} {
		w.must(v.err)
		v.hearFrom(w.fx.seat(seat), mesh.Relay, positioned(&relaypb.Position{Latest: latest}))
		w.run(ms)
	}
	if !errors.Is(v.err, ErrRolledBack) {
		t.Fatalf("a true certificate gave %v", v.err)
	}
}

func TestEverythingArrivesThroughRandomFaults(t *testing.T) {
	long.Test(t)
	for seed := range uint64(20) {
		t.Log("seed", seed)
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		w.delay = []time.Duration{w.delay, 10 * ms}[seed%2]
		loss := random.Float64()
		w.tamper = func(from, to *validator, _ proto.Message) bool {
			return random.Float64() > loss || from.l == to.l && random.IntN(10) > 0
		}
		for range 200 {
			l, seat := []*toy{w.cash, w.fx}[random.IntN(2)], random.IntN(seven.Seats)
			switch random.IntN(30) {
			case 0:
				l.elect(seat)
			case 1:
				l.rotate(seat)
			case 2:
				if l.certificates[l.View().Height] != nil {
					l.start(l.seat(seat).peer.Name)
				}
			}
			l.seat(seat).submit("alice", map[*toy]string{w.cash: "fx put", w.fx: "cash put"}[l])
			w.run(leastGap)
		}
		w.tamper = nil
		w.settle()
		for _, v := range slices.Concat(w.cash.all, w.fx.all) {
			if w.must(v.err); !v.dead && (v.Load().Waiting > 0 || v.certified+1 < v.l.View().Height) {
				t.Fatalf("%s has %d requests waiting, and has certified %d of %d",
					v.peer.Name, v.Load().Waiting, v.certified, v.l.View().Height)
			}
		}
	}
}

func FuzzALiarInEachLedger(f *testing.F) {
	f.Add([]byte{}, uint16(0), false)
	f.Add([]byte{1}, uint16(200), false)
	wild := &relaypb.Position{WantsAfter: new(uint64(1 << 63)), Offer: &relaypb.Progress{Sequence: 9}, Leader: 6}
	f.Add(positioned(wild), uint16(0), true)
	f.Add([]byte("\x10\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x0a\x04\x08\x01\x28\x01"), uint16(0), true)
	f.Fuzz(func(t *testing.T, noise []byte, offset uint16, alone bool) {
		w := newWorld(t)
		w.tamper = func(from, to *validator, message proto.Message) bool {
			lie := noise
			if !alone {
				lie = append(encode(message), 0)
				copy(lie[int(offset)%len(lie):], noise)
				lie = lie[:len(lie)-1]
			}
			for _, channel := range []mesh.Channel{mesh.Pool, mesh.Clock, mesh.Shares, mesh.Relay} {
				if from.seat == 0 && (channel == mesh.Relay || from.l == to.l) {
					to.hearFrom(from.l.seat(6), channel, lie)
				}
			}
			return true
		}
		w.cash.seat(6).dead, w.fx.seat(6).dead = true, true
		w.cross(crossing)
		w.cross(crossing)
	})
}
