package blockpath

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// oldRequests returns, for each way in which a request of alice's can be old, a function that makes the nth such request.
func oldRequests(w *world) map[string]func(n int) pool.Request {
	expiresMs := w.now.Add(time.Hour).UnixMilli()
	call := func(id, args string, dryRun bool, attempt int) pool.Request {
		call := &wire.Call{
			Method: "cash/s.run", Args: []byte(args), Signers: []string{"alice"}, Id: id, DryRun: dryRun, ExpiresMs: expiresMs,
		}
		return pool.Request{Submitter: "alice", Raw: testbed.SignCall(call, uint32(attempt))}
	}
	query := func(n int, expiresMs int64) pool.Request {
		query := &wire.Query{Ledger: "cash", Signer: "alice", ExpiresMs: expiresMs, Keys: []string{fmt.Sprint("s/", n)}}
		return pool.Request{Kind: pool.Query, Submitter: "alice", Raw: testbed.SignQuery(query)}
	}
	const stock = 500
	return map[string]func(int) pool.Request{
		"calls":           func(n int) pool.Request { return call(fmt.Sprint("old", n%stock), "put", false, 1) },
		"dry runs":        func(n int) pool.Request { return call(fmt.Sprint("old", n%stock), "put", true, 1) },
		"queries":         func(n int) pool.Request { return query(n%stock, expiresMs) },
		"expired queries": func(n int) pool.Request { return query(n, 1) },
		// No validator has seen any of these before, and the id is new when they come.
		"calls with one id":    func(n int) pool.Request { return call(fmt.Sprint("old", n/stock), fmt.Sprint("put ", n), false, 1) },
		"attempts of one call": func(n int) pool.Request { return call(fmt.Sprint("old", n/stock), "put", false, 1+n) },
	}
}

func TestOldRequestsDeposeNobodyAndDelayNoNewOne(t *testing.T) {
	long.Test(t)
	forward := func(v *validator, requests []pool.Request) {
		offer := &nodepb.Offer{Height: 1 << 40}
		offer.Calls, offer.Queries, offer.Decrees = byKind(requests)
		v.hearFrom(v.l.seat(6), mesh.Pool, encode(offer))
	}
	submit := func(v *validator, requests []pool.Request) { v.step(func() { v.Submit(v.l.w.now, requests) }) }
	for _, c := range []struct {
		kind  string
		send  func(*validator, []pool.Request)
		seats []int
	}{
		{"calls", forward, []int{0}}, {"calls", forward, []int{1, 2, 3}}, {"calls", submit, []int{0, 1, 2, 3}},
		{"dry runs", forward, []int{0}}, {"queries", submit, []int{0, 1}}, {"expired queries", forward, []int{0, 1, 2}},
		{"calls with one id", submit, []int{0}}, {"attempts of one call", submit, []int{0}},
	} {
		t.Run(fmt.Sprint(c.kind, c.seats), func(t *testing.T) {
			w := newWorld(t)
			l, old, sent := w.cash, oldRequests(w)[c.kind], 0
			for range 40 {
				requests := make([]pool.Request, 500)
				for i := range requests {
					requests[i], sent = old(sent), sent+1
				}
				for _, seat := range c.seats {
					c.send(l.seat(seat), requests)
				}
				id := l.seat(c.seats[0]).submit("alice", "put")
				w.run(2 * leastGap)
				l.await(id, crossing)
			}
			w.wantNoComplaint()
		})
	}
}

// A member submits a whole file again, to learn what has become of its calls.
func TestEveryRepeatIsAnswered(t *testing.T) {
	for _, seat := range []int{0, 3} {
		w := newWorld(t)
		l, v := w.cash, w.cash.seat(seat)
		var calls []pool.Request
		var ids []string
		for range 3000 {
			call, id := l.call("alice", "put")
			calls, ids = append(calls, call), append(ids, id)
		}
		for range 2 {
			clear(l.outcomes)
			for part := range slices.Chunk(calls, 300) {
				v.step(func() { v.Submit(w.now, part) })
				w.run(leastGap)
			}
			w.until("all have outcomes", time.Second, func() bool { return len(l.outcomes) == len(ids) })
		}
		w.wantNoComplaint()
	}
}

func TestALeaderThatLeavesOutARepeatIsReplaced(t *testing.T) {
	w := newWorld(t)
	l, v := w.cash, w.cash.seat(3)
	call, id := l.call("bob", "put")
	v.step(func() { v.Submit(w.now, []pool.Request{call}) })
	l.await(id, crossing)
	w.run(crossing)
	l.censor = func(p *wire.Payload) { takeCallsOf("bob", p) }
	v.step(func() { v.Submit(w.now, []pool.Request{call}) })
	w.until("another leads", 1500*ms, func() bool { return l.changes > 0 && strings.Contains(w.log.String(), censoring) })
}

// It never orders a call a third time, so only the ledger's state shows that they are old.
func TestALeaderThatReplaysEachCallOnlyOnceGoes(t *testing.T) {
	const each = 2 * pool.Repeats
	w := newWorld(t)
	l, first := w.cash, len(w.cash.blocks)
	for range 2 * mostPadded {
		for range each {
			l.seat(0).submit("alice", "put")
		}
		w.run(2 * leastGap)
	}
	var old [][]byte
	for _, b := range l.blocks[first:] {
		for _, call := range b.Decoded.Calls {
			old = append(old, call.Raw)
		}
	}
	l.censor = func(p *wire.Payload) { p.Calls, old = append(p.Calls, old[:each]...), old[each:] }
	if l.load(2*(mostPadded-2)*leastGap, "put"); l.changes != 1 || !strings.Contains(w.log.String(), replaying) {
		t.Fatalf("%d changes of leader\n%s", l.changes, &w.log)
	}
}

func TestALeaderThatReplaysAFewLargeInputsGoes(t *testing.T) {
	large := "put " + strings.Repeat("x", 60_000)
	for name, old := range map[string]func(*world) *wire.Payload{
		"calls": func(w *world) *wire.Payload {
			call, _ := w.cash.call("alice", large)
			return &wire.Payload{Calls: [][]byte{call.Raw}}
		},
		"queries": func(*world) *wire.Payload {
			query := &wire.Query{Ledger: "cash", Signer: "alice", ExpiresMs: 1, Keys: slices.Repeat([]string{"s/" + large[4:200]}, 100)}
			return &wire.Payload{Queries: [][]byte{testbed.SignQuery(query)}}
		},
		"batches": func(w *world) (old *wire.Payload) {
			w.cash.censor = func(p *wire.Payload) {
				if p.SizeVT() > len(large) {
					old = &wire.Payload{Deliveries: p.Deliveries}
				}
			}
			w.fx.await(w.fx.seat(0).submit("alice", "cash "+large), time.Second)
			return old
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			l, old := w.cash, old(w)
			l.censor = func(p *wire.Payload) {
				for range 20 {
					p.Calls, p.Queries = append(p.Calls, old.Calls...), append(p.Queries, old.Queries...)
					p.Deliveries = append(p.Deliveries, old.Deliveries...)
				}
			}
			if l.load(3*mostPadded*leastGap, "put"); l.changes != 1 || !strings.Contains(w.log.String(), replaying) {
				t.Fatalf("%d changes of leader\n%s", l.changes, &w.log)
			}
		})
	}
}

func TestLargeOldCallsDeposeNobodyAndAreRationed(t *testing.T) {
	w := newWorld(t)
	l, v := w.cash, w.cash.seat(0)
	var calls []pool.Request
	for range 20 {
		call, _ := l.call("alice", "put "+strings.Repeat("x", 60_000))
		calls = append(calls, call)
	}
	resend := func() (largest int) {
		first := len(l.blocks)
		for range 2 * mostPadded {
			v.step(func() { v.Submit(w.now, calls) })
			w.run(leastGap)
		}
		for _, b := range l.blocks[first:] {
			largest = max(largest, b.Result.RepeatedBytes)
		}
		return largest
	}
	resend()
	largest := resend()
	if w.wantNoComplaint(); largest == 0 || largest > pool.RepeatedBytes {
		t.Errorf("a block has %d bytes of old calls", largest)
	}
}
