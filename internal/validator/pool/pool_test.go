package pool_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/validator/pool"
)

const plenty = 1 << 30

var start = time.Unix(1000, 0)

func call(submitter string, n int) pool.Request {
	return pool.Request{Kind: pool.Call, Submitter: submitter, Raw: fmt.Append(nil, submitter, n)}
}

func raws(requests ...pool.Request) (all [][]byte) {
	for _, request := range requests {
		all = append(all, request.Raw)
	}
	return all
}

func want(t *testing.T, got []pool.Request, names string) {
	t.Helper()
	if text := fmt.Sprintf("%s", raws(got...)); text != "["+names+"]" {
		t.Fatalf("got %s, want [%s]", text, names)
	}
}

func flood(p *pool.Pool, origin pool.Origin, submitter string) (taken int) {
	for p.Add(start, origin, call(submitter, taken)) {
		taken++
	}
	return taken
}

func TestSubmittersTakeTurnsAcrossProposals(t *testing.T) {
	p := pool.New(0)
	for n := range 5 {
		p.Add(start, pool.Client, call("a", n))
	}
	p.Add(start, pool.Client, call("b", 0))
	p.Add(start, pool.Client, call("c", 0))
	p.Add(start, pool.Client, call("a", 0))
	want(t, p.Propose(2, plenty), "a0 b0")
	want(t, p.Propose(3, plenty), "c0 a1 a2")
	want(t, p.Propose(plenty, 0), "")
	want(t, p.Propose(plenty, 1), "a3")
	want(t, p.Propose(plenty, plenty), "a4")
	if p.Unproposed() || p.Len() != 7 {
		t.Fatalf("unproposed %v, waiting %d", p.Unproposed(), p.Len())
	}
}

func TestOnlyDeliveryRemovesARequest(t *testing.T) {
	p := pool.New(0)
	for n := range 6 {
		p.Add(start, pool.Client, call("a", n))
	}
	want(t, p.Propose(3, plenty), "a0 a1 a2")
	p.Delivered(start, 1, []pool.Request{call("a", 1), call("a", 3), call("stranger", 0)})
	if want(t, p.Propose(1, plenty), "a4"); p.Proposed() != len("a0a2a4") {
		t.Fatalf("%d bytes are under way", p.Proposed())
	}
	p.Reoffer()
	want(t, p.Propose(plenty, plenty), "a0 a2 a4 a5")
	want(t, p.Waiting(), "a0 a2 a4 a5")
}

func TestLateForwardIsToldFromAResend(t *testing.T) {
	p := pool.New(0)
	raw := call("a", 0).Raw
	p.Delivered(start, 5, []pool.Request{{Raw: raw}})
	if !p.DeliveredAfter(raw, 4) || p.DeliveredAfter(raw, 5) || p.DeliveredAfter(call("a", 1).Raw, 0) {
		t.Fatal("only a peer below height 5 can have missed the block")
	}
}

func TestFloodsLeaveRoomForOthers(t *testing.T) {
	p := pool.New(0)
	taken := flood(p, pool.Client, "flooder")
	flood(p, 3, "victim")
	if !p.Add(start, pool.Client, call("victim", -1)) || !p.Add(start, 4, call("victim", -2)) {
		t.Fatal("a flood by another member, or a replay through another validator, made the pool busy")
	}
	if !p.Add(start, pool.Client, pool.Request{Kind: pool.Query, Submitter: "flooder", Raw: []byte("q")}) {
		t.Fatal("calls crowded out a query")
	}
	p.Delivered(start, 1, p.Waiting())
	if again := flood(p, pool.Client, "flooder"); again != taken {
		t.Fatalf("room for %d after delivery, and %d at first", again, taken)
	}
}

func TestRoomThatOthersDoNotUseGoesToTheLargestSubmitter(t *testing.T) {
	alone, p := flood(pool.New(0), pool.Client, "large"), pool.New(0)
	for n := range 40 {
		p.Add(start, pool.Client, call(fmt.Sprint("small", n, "-"), 0))
	}
	if taken := flood(p, pool.Client, "large"); taken < alone-40 {
		t.Fatalf("room for %d beside 40 single calls, and for %d alone", taken, alone)
	}
}

func TestOneSubmittersQueriesFillOnlyPartOfABlock(t *testing.T) {
	p := pool.New(0)
	for n := 0; p.Add(start, pool.Client, pool.Request{Kind: pool.Query, Submitter: "a", Raw: fmt.Appendf(nil, "%10000d", n)}); {
		n++
	}
	if proposed := len(p.Propose(plenty, plenty)); proposed == 0 || proposed > p.Len()/3 || !p.Unproposed() {
		t.Fatalf("%d of %d proposed at once", proposed, p.Len())
	}
}

func TestOneSubmittersLargeCallsFillOnlyPartOfABlock(t *testing.T) {
	p := pool.New(0)
	for n := range 20 {
		p.Add(start, pool.Client, pool.Request{Kind: pool.Call, Submitter: "a", Raw: fmt.Append(make([]byte, 64<<10), n)})
	}
	for block := range 5 {
		taken, now := p.Propose(plenty, plenty), start.Add(time.Duration(block+1)*time.Second)
		if len(taken) != 4 {
			t.Fatalf("block %d took %d large calls", block, len(taken))
		}
		p.Delivered(now, uint64(block+1), taken)
		for _, wait := range p.Oldest {
			if !wait.Since.Equal(now) {
				t.Fatalf("after block %d, the leader is blamed for the calls that had no room", block)
			}
		}
	}
}

func TestQueuesShareABlockByBytes(t *testing.T) {
	p, bytes := pool.New(0), map[string]int{}
	for n := range 500 {
		p.Add(start, pool.Client, pool.Request{Submitter: "large", Raw: fmt.Appendf(nil, "%60000d", n)})
		p.Add(start, pool.Client, pool.Request{Submitter: "small", Raw: fmt.Appendf(nil, "%1000d", n)})
	}
	for range 8 {
		for _, request := range p.Propose(plenty, pool.LeastRoom) {
			bytes[request.Submitter] += len(request.Raw)
		}
	}
	if bytes["small"] < bytes["large"]/2 || bytes["large"] < bytes["small"]/2 {
		t.Fatal(bytes)
	}
}

func TestOnlyItsSubmittersNewRequestsInAFullBlockExcuseAWait(t *testing.T) {
	large := func(submitter string) pool.Request {
		return pool.Request{Submitter: submitter, Raw: make([]byte, pool.LeastRoom)}
	}
	for name, c := range map[string]struct {
		served         pool.Request
		old, isExcused bool
	}{
		"a new one":           {served: large("a"), isExcused: true},
		"delivered before":    {served: large("a"), old: true},
		"another submitter's": {served: large("b")},
		"with room left":      {served: call("a", 1)},
	} {
		p := pool.New(0)
		if c.old {
			p.Delivered(start, 1, []pool.Request{c.served})
		}
		p.Add(start, pool.Client, call("a", 0))
		p.Delivered(start.Add(time.Second), 2, []pool.Request{c.served})
		for _, wait := range p.Oldest {
			if (wait.Since.Sub(start) > time.Millisecond) != c.isExcused {
				t.Errorf("%s: the wait is shorter by %v", name, wait.Since.Sub(start))
			}
		}
	}
}

func TestALargeCallMayWaitForItsTurnButNoLonger(t *testing.T) {
	p, now := pool.New(0), start
	p.Add(start, pool.Client, pool.Request{Submitter: "a", Raw: make([]byte, 60_000)})
	for n := range uint64(300) {
		now = now.Add(30 * time.Millisecond)
		p.Delivered(now, n+1, []pool.Request{{Submitter: fmt.Sprint("b", n), Raw: fmt.Appendf(nil, "%60000d", n)}})
		for _, wait := range p.Oldest {
			if waited := now.Sub(wait.Since); n < 120 && waited > 0 || n == 299 && waited < 5*time.Second {
				t.Fatalf("after %d others' calls, %v counts against the leader", n+1, waited)
			}
		}
	}
}

func TestABusySubmittersRequestIsNotExcusedForEver(t *testing.T) {
	p, now := pool.New(0), start
	p.Add(start, pool.Client, call("a", 0))
	for n := range uint64(60) {
		now = now.Add(time.Second)
		p.Delivered(now, n+1, []pool.Request{{Submitter: "a", Raw: fmt.Appendf(nil, "%70000d", n)}})
	}
	for _, wait := range p.Oldest {
		if waited := now.Sub(wait.Since); waited != 30*time.Second {
			t.Errorf("%v of a minute counts against the leader", waited)
		}
	}
}

func TestMemoryIsBoundedHoweverManySubmit(t *testing.T) {
	p, total := pool.New(0), 0
	for n := range 2000 {
		request := pool.Request{Submitter: fmt.Sprint(n), Raw: fmt.Append(nil, n, strings.Repeat("x", 64<<10))}
		if p.Add(start, pool.Client, request) {
			total += len(request.Raw)
		}
	}
	if total == 0 || total > 8<<20 {
		t.Fatalf("took %d bytes", total)
	}
}

func TestFewRepeatsAreUnderWayAndFewerIfTheyAreLarge(t *testing.T) {
	for bytes, want := range map[int]int{100: pool.Repeats, 60_000: 3} {
		p := pool.New(0)
		for n := range 200 {
			p.Add(start, pool.Origin(n%7), pool.Request{Submitter: "a", Raw: fmt.Appendf(nil, "%*d", bytes, n)})
		}
		p.Sift(p.Unsifted(plenty))
		if got := len(p.Propose(plenty, plenty)); got != want || p.Unproposed() {
			t.Errorf("%d repeats of %d bytes are under way, want %d", got, bytes, want)
		}
	}
}
