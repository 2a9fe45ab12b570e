package blockpath

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// wantReplaced keeps a ledger busy until its first leader has gone.
func (l *toy) wantReplaced(within time.Duration, work func()) {
	l.w.t.Helper()
	for began := l.w.now; l.changes == 0; work() {
		if l.w.now.Sub(began) > within {
			l.w.t.Fatalf("after %v the leader stays", within)
		}
	}
}

func TestABatchThatWaitsForItsStampExcusesNoPadding(t *testing.T) {
	for _, padding := range []string{"old batches", "the batch that waits"} {
		t.Run(padding, func(t *testing.T) {
			w := newWorld(t)
			l := w.cash
			w.fx.each(func(v *validator) { v.dead = true }) // It is faulty, and says only what follows.
			deliver := func(stamp int64) *wire.Delivery {
				batch := &ledgerpb.Batch{Version: limits.Version, Stamp: stamp, Results: []*ledgerpb.Result{{Value: make([]byte, 500_000)}}}
				delivery := l.Forged("fx", [][]byte{testbed.Encode(batch)})
				l.censor = func(p *wire.Payload) { p.Deliveries = append(p.Deliveries, delivery) }
				l.block()
				return delivery
			}
			again, waiting := deliver(0), deliver(w.now.Add(365*24*time.Hour).UnixMilli())
			if l.View().Peers["fx"].WaitsUntilMs == 0 {
				t.Fatal("no batch waits")
			}
			if padding == "old batches" {
				l.censor = func(p *wire.Payload) { p.Deliveries = append(p.Deliveries, again) }
			} else {
				l.censor = func(p *wire.Payload) { p.Deliveries = append(p.Deliveries, waiting) }
			}
			l.wantReplaced(2*time.Second, func() { l.load(5*ms, "put") })
		})
	}
}

// leaveOut has the first leader leave one request out of its blocks.
func (l *toy) leaveOut(request pool.Request) {
	l.censor = func(p *wire.Payload) {
		p.Calls = slices.DeleteFunc(p.Calls, func(raw []byte) bool { return slices.Equal(raw, request.Raw) })
	}
	v := l.seat(3)
	v.step(func() { v.Submit(l.w.now, []pool.Request{request}) })
}

func TestLateCertificatesDoNotExcuseCensorshipForEver(t *testing.T) {
	for _, stall := range []time.Duration{300 * ms, 400 * ms} {
		w := newWorld(t)
		l := w.cash
		l.load(time.Second, "put")
		began := w.now
		w.tamper = func(from, _ *validator, m proto.Message) bool {
			return from.l != l || sharesIn(m) == nil || w.now.Sub(began)%(stall+250*ms) >= stall
		}
		request, id := l.call("carol", "put")
		l.leaveOut(request)
		l.wantReplaced(10*time.Second, func() {
			l.seat(0).submit("alice", "put")
			w.run(20 * ms)
		})
		l.await(id, 5*time.Second)
	}
}

func TestOtherRepeatsDoNotExcuseLeavingOneOutForEver(t *testing.T) {
	w := newWorld(t)
	l := w.cash
	leader := l.seat(0)
	send := func(requests ...pool.Request) { leader.step(func() { leader.Submit(w.now, requests) }) }
	starved, id := l.call("carol", "put")
	other, _ := l.call("alice", "put")
	send(starved, other)
	w.run(time.Second)
	delete(l.outcomes, id)
	l.leaveOut(starved)
	l.wantReplaced(40*time.Second, func() {
		send(other)
		w.run(100 * ms)
	})
	l.await(id, 5*time.Second)
}
