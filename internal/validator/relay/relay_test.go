package relay

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// warm lets each side find the other's leader.
func warm(w *world) {
	w.t.Helper()
	w.deliver(hop)
	w.settle()
}

func partition(*validator, *validator, *relaypb.Message) bool { return false }

func TestTheFastPathSendsThreeCopiesAndNothingElse(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		warm(w)
		const blocks = 100
		for range blocks {
			w.cash.send(1000)
			w.run(blockEvery)
		}
		w.run(hop)
		if w.fx.got != 1+blocks || w.messages != 2*carriers*blocks {
			t.Errorf("%d batches took %d messages, acknowledgements included", w.fx.got-1, w.messages)
		}
		w.settle()
	})
}

func TestASlowLinkIsNoReasonForTheSlowPath(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.delay = 300 * time.Millisecond
		const blocks = 300
		for range 2 {
			w.messages = 0
			for range blocks {
				w.cash.send(1000)
				w.fx.send(1000)
				w.run(blockEvery)
			}
		}
		if w.messages > 2*carriers*blocks {
			t.Errorf("%d batches each way took %d messages", blocks, w.messages)
		}
		w.settle()
	})
}

func TestTwoDeadCarriersCostNoTime(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		w.cash.elect(slices.Index(w.cash.seats[:], w.cash.carriers()[2]))
		warm(w)
		w.cash.carriers()[0].dead, w.cash.carriers()[1].dead = true, true
		w.deliver(hop)
		w.settle()
	})
}

func TestTwoForgingCarriersCostNoTime(t *testing.T) {
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, limits.PayloadBytes))
	for name, forge := range map[string]func(*world, *wire.Delivery){
		"a changed byte":   func(_ *world, d *wire.Delivery) { d.Batches[0][100]++ },
		"another position": func(_ *world, d *wire.Delivery) { d.First-- },
		"an extra batch":   func(_ *world, d *wire.Delivery) { d.Batches = append(d.Batches, d.Batches[0]) },
		"no certificate":   func(_ *world, d *wire.Delivery) { d.Certificate = nil },
		"padding":          func(_ *world, d *wire.Delivery) { d.Certificate.ProtoReflect().SetUnknown(padding) },
		"four signatures": func(w *world, d *wire.Delivery) {
			d.Certificate = w.cash.committee.Certify(d.Certificate.Header, 0, 1, 2, 3)
		},
		"a handover of their own": func(w *world, d *wire.Delivery) {
			header := w.cash.committee.Seal(consortium, &wire.Header{Next: w.cash.committee.Rotate(0).Set}).Header
			d.Handovers = []*wire.Certificate{w.cash.committee.Certify(header, 0, 1)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(_ *testing.T, w *world) {
				warm(w)
				w.tamper = func(from, _ *validator, message *relaypb.Message) bool {
					if d := message.GetDelivery(); d != nil && slices.Contains(w.cash.carriers()[:2], from) {
						forge(w, d)
					}
					return true
				}
				for range 3 {
					w.deliver(hop)
				}
				w.settle()
			})
		})
	}
}

func TestTheSlowPathNeedsNoCarrier(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		warm(w)
		w.tamper = func(from, _ *validator, _ *relaypb.Message) bool { return !slices.Contains(w.cash.carriers(), from) }
		w.deliver((offerAfter+1)*tickEvery + hop)
		w.tamper = nil
		w.settle()
	})
}

func TestALeaderThatCensorsAStreamIsReplaced(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		warm(w)
		w.fx.censor, w.fx.ticking = w.fx.leading(), true
		w.deliver(limits.SuspectAfterMs * time.Millisecond)
		w.settle()
	})
}

func TestNobodyComplainsOfAnHonestLeaderOverSlowLinks(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.delay, w.fx.ticking = 400*time.Millisecond, true
		for range 300 {
			w.cash.send(1000)
			w.run(blockEvery)
		}
		w.settle()
		if w.fx.leading() != 3 || len(w.fx.complaints) > 0 {
			t.Error("there were complaints")
		}
	})
}

func TestCarriersFollowANewLeaderAtOnce(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		warm(w)
		w.fx.seats[w.fx.leading()].dead = true
		w.fx.elect(5)
		w.fx.ticking = true
		w.deliver(2 * hop)
		w.deliver(hop)
		w.settle()
	})
}

func TestTwoLiarsCannotDivertOrStopAStream(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		warm(w)
		lie := func() {
			position := &relaypb.Position{Leader: 0, Received: &relaypb.Progress{Sequence: 1 << 60, Epoch: 1 << 60}}
			for _, liar := range w.fx.seats[:2] {
				liar.dead = true
				for _, v := range w.cash.seats {
					v.Receive(liar.peer, encode(&relaypb.Message{Body: &relaypb.Message_Position{Position: position}}))
				}
			}
		}
		lie()
		w.deliver(hop)

		w.tamper = partition
		w.cash.send(1000)
		w.run(hop)
		lie()
		w.tamper = nil
		w.settle()
	})
}

func TestFalseOffersGetOneAnswerEachAndHoldNoBatchBack(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		warm(w)
		const blocks, offers = 50, 20
		for range blocks {
			for _, l := range []*toy{w.cash, w.fx} {
				position := &relaypb.Position{Leader: uint32(l.other.leading()), Offer: &relaypb.Progress{Sequence: 1 << 60}}
				lie := encode(&relaypb.Message{Body: &relaypb.Message_Position{Position: position}})
				for _, v := range l.seats {
					before := len(w.flying)
					for range offers {
						v.Receive(l.other.seats[0].peer, lie)
					}
					if answers := len(w.flying) - before; answers != offers {
						t.Fatalf("%s answered %d offers with %d messages", v.peer.Name, offers, answers)
					}
				}
			}
			w.deliver(hop)
		}
		w.settle()
	})
}

func TestABacklogArrivesInPartsAfterAPartition(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		warm(w)
		w.tamper = partition
		const batches = 12
		for range batches {
			w.cash.send(limits.BatchBytes)
			w.run(blockEvery)
		}
		w.run(2 * time.Second)
		w.messages, w.delivered = 0, 0
		const silence = 10 * time.Second
		if w.run(silence); w.delivered > 0 || w.messages > limits.Seats*int(silence/tickEvery/silentEvery) {
			t.Errorf("a silent ledger was sent %d messages, and %d bytes of batches", w.messages, w.delivered)
		}
		w.tamper = nil
		if w.run(time.Second); w.fx.got != 1+batches {
			t.Errorf("%d of %d batches arrived", w.fx.got-1, batches)
		}
		w.settle()
	})
}

func TestALostProposalIsMadeAgain(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		warm(w)
		leader := w.fx.seats[w.fx.leading()]
		w.cash.send(1000)
		w.run(blockEvery + step)
		if len(leader.Take(100)) != 0 || len(leader.Take(limits.PayloadBytes)) != 1 || leader.Pending() {
			t.Fatal("a delivery should be taken once, and only if it fits")
		}
		if leader.Reoffer(); len(leader.Take(limits.PayloadBytes)) != 1 {
			t.Fatal("it was not offered again")
		}
		w.settle()
	})
}

func TestAnIdlePeerHearsOfEveryRotationThatItMissed(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.tamper = partition
		const rotations = deliveryHandovers + 5
		for epoch := range rotations {
			w.cash.next = w.cash.committee.Rotate(epoch % limits.Seats)
			w.run(2 * blockEvery)
		}
		w.tamper = nil
		w.settle()
		if got := w.fx.stream.Validators.Epoch; got != rotations {
			t.Fatalf("fx knows epoch %d, want %d", got, rotations)
		}
		w.deliver(hop)
	})
}

func TestARotationOnEitherSideCostsNoTime(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		warm(w)
		for seat := range limits.Seats {
			w.cash.next, w.fx.next = w.cash.committee.Rotate(seat), w.fx.committee.Rotate(seat)
			w.deliver(2 * hop)
			w.deliver(2 * hop)
		}
		w.settle()
	})
}

func TestALedgerThatWasRolledBackStops(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		warm(w)
		backup, height := proto.CloneOf(w.cash.stream.Stream), w.cash.height
		restart := func() {
			for seat := range w.cash.seats {
				w.cash.start(seat)
			}
			w.run(time.Second)
			w.cash.opened = true
			w.settle()
		}
		for range 3 {
			w.deliver(hop)
		}
		restart()
		for _, v := range w.cash.seats {
			if len(v.halted) > 0 {
				t.Fatalf("a plain restart: %v", <-v.halted)
			}
		}

		w.cash.stream, w.cash.height = stream.Restore(backup), height
		for seat := range w.cash.seats {
			w.cash.start(seat)
		}
		w.run(time.Second)
		w.cash.opened = true
		w.run(time.Second)
		for _, v := range w.cash.seats {
			if len(v.halted) == 0 || !errors.Is(<-v.halted, ErrRolledBack) {
				t.Errorf("%s carries on", v.peer.Name)
			}
		}
	})
}

func TestOnlyACertificateCanStopALedger(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		retired := w.cash.committee
		w.cash.next = retired.Rotate(0)
		w.settle()
		forged := w.cash.committee.Seal(consortium, &wire.Header{Height: 1000})
		for seat, latest := range []*wire.Certificate{
			w.cash.committee.Certify(forged.Header, 0, 1, 2, 3),
			retired.Seal(consortium, &wire.Header{Height: 1000}),
			w.cash.committee.Seal(consortium, &wire.Header{Height: 1000, TimeMs: time.Now().UnixMilli()}),
		} {
			position := &relaypb.Message_Position{Position: &relaypb.Position{Latest: latest}}
			w.cash.seats[1].Receive(w.fx.seats[seat].peer, encode(&relaypb.Message{Body: position}))
		}
		if w.run(step); len(w.cash.seats[1].halted) > 0 {
			t.Fatal(<-w.cash.seats[1].halted)
		}
	})
}

func TestEverythingArrivesThroughRandomFaults(t *testing.T) {
	for seed := range uint64(20) {
		simulate(t, func(t *testing.T, w *world) {
			t.Log("seed", seed)
			random := rand.New(rand.NewPCG(seed, 0))
			loss := random.Float64()
			w.tamper = func(*validator, *validator, *relaypb.Message) bool { return random.Float64() > loss }
			for range 200 {
				l, seat := []*toy{w.cash, w.fx}[random.IntN(2)], random.IntN(limits.Seats)
				switch random.IntN(30) {
				case 0:
					l.elect(seat)
				case 1:
					l.next = l.committee.Rotate(seat)
				case 2:
					l.start(seat)
				}
				l.send(random.IntN(2000))
				w.run(blockEvery)
			}
			w.tamper = nil
			w.settle()
		})
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{}, uint16(0), false)
	f.Add([]byte{1}, uint16(200), false)
	f.Add(encode(&relaypb.Message{Body: &relaypb.Message_Position{Position: &relaypb.Position{
		WantsAfter: new(uint64(1 << 63)), Offer: &relaypb.Progress{Sequence: 9}, Leader: 6,
	}}}), uint16(0), true)
	f.Fuzz(func(t *testing.T, noise []byte, offset uint16, alone bool) {
		simulate(t, func(_ *testing.T, w *world) {
			w.tamper = func(from, to *validator, message *relaypb.Message) bool {
				if from != w.cash.carriers()[0] && from != w.fx.seats[0] {
					return true
				}
				lie := noise
				if !alone {
					lie = encode(message)
					copy(lie[int(offset)%len(lie):], noise)
				}
				to.Receive(from.peer, lie)
				return false
			}
			w.deliver(hop)
			w.deliver(hop)
		})
	})
}
