package blockpath

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

func addForgery(p *wire.Payload) { p.Calls = append(p.Calls, []byte{1}) }

// replayer adds a ledger's earlier calls to each block.
func replayer() func(*wire.Payload) {
	var old [][]byte
	return func(p *wire.Payload) {
		p.Calls = append(p.Calls, old...)
		old = slices.Clone(p.Calls[:min(len(p.Calls), 200)])
	}
}

func TestWastefulLeadersGoWithinSeconds(t *testing.T) {
	for name, c := range map[string]struct {
		misbehave func(*toy)
		fault     string
		within    time.Duration
	}{
		"dawdles":                 {func(l *toy) { l.pause = 150 * ms }, dawdling, 1500 * ms},
		"dawdles over slow links": {func(l *toy) { l.w.delay, l.pause = 40*ms, 400*ms }, dawdling, 1500 * ms},
		"holds the votes back":    {func(l *toy) { l.ordering = 130 * ms }, dawdling, 1500 * ms},
		"replays":                 {func(l *toy) { l.censor, l.work = replayer(), 45*ms }, replaying, 1500 * ms},
		"forges":                  {func(l *toy) { l.censor = addForgery }, forging, 100 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			for leader, within := range []time.Duration{c.within, 2 * c.within} { // Its accomplice is next.
				w.cash.load(time.Second, "put")
				c.misbehave(w.cash)
				for ; within > 0 && w.cash.leader == leader; within -= 5 * ms {
					w.cash.load(5*ms, "put")
				}
				if w.cash.ordering, w.cash.work = ms, 0; w.cash.leader != leader+1 || !strings.Contains(w.log.String(), c.fault) {
					t.Fatalf("seat %d leads\n%s", w.cash.leader, &w.log)
				}
			}
		})
	}
}

func TestHonestLeadersStay(t *testing.T) {
	long.Test(t)
	random := rand.New(rand.NewPCG(1, 0))
	about := func(mean time.Duration) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
	for name, step := range map[string]func(*toy){
		"40 ms links":  func(l *toy) { l.w.delay = 40 * ms },
		"400 ms links": func(l *toy) { l.w.delay = 400 * ms },
		"slow disks":   func(l *toy) { l.each(func(v *validator) { v.slow = 130 * ms }) },
		"starved machines": func(l *toy) {
			l.ordering = 60 * ms
			l.each(func(v *validator) { v.slow, v.contention = about(40*ms), ms })
		},
		"a light load": func(l *toy) { l.seat(0).submit("alice", "put"); l.w.run(about(300 * ms)) },
		"bursts":       func(l *toy) { l.w.run(1500 * ms) },
		"many repeats": func(l *toy) {
			l.work = 50 * ms
			v, old := l.seat(l.leader), l.blocks[max(len(l.blocks)-10, 0)].Decoded.Calls
			for _, call := range old[:min(len(old), 25)] {
				v.step(func() { v.Submit(l.w.now, []pool.Request{{Submitter: call.Signers[0], Raw: call.Raw}}) })
			}
		},
		"a stall every few seconds": func(l *toy) {
			if l.pause = 0; random.IntN(30) == 0 {
				l.pause = 900 * ms
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			for range 100 {
				if step(w.cash); name != "a light load" {
					w.cash.load(50*ms, "put")
				}
			}
			if w.cash.changes > 0 {
				t.Fatalf("%d changes of leader\n%s", w.cash.changes, &w.log)
			}
		})
	}
}

func TestASlowMomentDeposesNobodyButALongRecordExcusesNoSlowness(t *testing.T) {
	for name, slow := range map[string]func(l *toy, by time.Duration){
		"to propose": func(l *toy, by time.Duration) { l.pause = by },
		"to order":   func(l *toy, by time.Duration) { l.ordering = by + ms },
		"to execute": func(l *toy, by time.Duration) { l.seat(0).slow = by },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			spell := func(length time.Duration) {
				slow(w.cash, 150*ms)
				for ; length > 0 && w.cash.changes == 0; length -= 50 * ms {
					w.cash.load(50*ms, "put")
				}
				slow(w.cash, 0)
			}
			for range 2 {
				w.run(30 * time.Second)
				spell(300 * ms)
			}
			w.run(30 * time.Second)
			w.wantNoComplaint()
			if spell(1500 * ms); w.cash.changes != 1 {
				t.Fatalf("%d changes of leader", w.cash.changes)
			}
		})
	}
}

// No share arrives for a while, as happens when validators wait for stragglers after a restart.
func TestALeaderIsNotBlamedWhileNobodyCanCertify(t *testing.T) {
	w := newWorld(t)
	w.cash.load(time.Second, "put")
	w.tamper = func(_, _ *validator, message proto.Message) bool { return sharesIn(message) == nil }
	for range 40 {
		for _, member := range members {
			w.cash.seat(3).submit(member, "put")
		}
		w.run(50 * ms)
	}
	w.tamper = nil
	w.cash.await(w.cash.seat(3).submit("alice", "put"), 2*time.Second)
	w.cash.load(time.Second, "put")
	w.wantNoComplaint()
}

func TestASlowLeaderResignsHoweverFewPartiesFeedIt(t *testing.T) {
	w := newWorld(t)
	w.cash.seat(0).slow = 130 * ms
	for range 10 {
		w.cash.await(w.cash.seat(w.cash.leader).submit("alice", "put"), time.Second)
		w.run(140 * ms)
	}
	if w.cash.changes != 1 || !strings.Contains(w.log.String(), resigning) {
		t.Fatalf("%d changes of leader\n%s", w.cash.changes, &w.log)
	}
}

func TestSlowFollowersBlameThemselves(t *testing.T) {
	w := newWorld(t)
	w.cash.seat(3).slow, w.cash.seat(4).slow = 300*ms, 300*ms
	for range 5 {
		w.cash.seat(3).submit("bob", "put")
		w.cash.load(time.Second, "put")
	}
	if w.wantNoComplaint(); w.cash.seat(3).Lag() == 0 || w.cash.seat(2).Lag() > 0 {
		t.Fatalf("the slow one lags by %v, and another by %v", w.cash.seat(3).Lag(), w.cash.seat(2).Lag())
	}
}

// The follower's disk has held it up for hundreds of blocks. It has none of their certificates, and asks for them as it goes.
func TestAFollowerThatIsFarBehindBlamesNobody(t *testing.T) {
	w := newWorld(t)
	v := w.cash.seat(3)
	v.busy = true
	w.cash.load(6*Window*leastGap, "put")
	v.submit("bob", "put")
	v.busy, v.slow = false, leastGap/2
	w.cash.load(8*Window*leastGap, "put")
	if w.wantNoComplaint(); v.next+2 < len(w.cash.blocks) {
		t.Fatalf("it has executed %d of %d blocks", v.next, len(w.cash.blocks))
	}
}

func TestOnlyAForgerIsDistrusted(t *testing.T) {
	for fault, want := range map[string]bool{forging: true, dawdling: false} {
		v := newWorld(t).cash.seat(3)
		if v.judge.complain(fault); v.Advance(v.now).Distrust != want {
			t.Errorf("because %s, want distrust to be %v", fault, want)
		}
	}
}

func TestANewLeaderIsNotBlamedForWhatItsPredecessorLeft(t *testing.T) {
	for blocks, censor := range map[int]func(*wire.Payload){
		settledBlocks - 1: addForgery,
		mostPadded - 1:    replayer(),
	} {
		w := newWorld(t)
		w.cash.elect(1)
		w.cash.censor, w.cash.work = censor, 250*ms
		for last := len(w.cash.blocks) + blocks; len(w.cash.blocks) < last; {
			w.cash.load(5*ms, "put")
		}
		w.cash.censor = nil
		if w.run(time.Second); w.cash.changes != 1 {
			t.Fatal(&w.log)
		}
	}
}

// The follower gets the forger's blocks only when the next leader is in place, which must not get away with forgeries either.
func TestAStarvedFollowerDoesNotBlameANewLeaderForOldBlocks(t *testing.T) {
	w := newWorld(t)
	v := w.cash.seat(3)
	v.busy = true
	w.cash.load(3*settledBlocks*leastGap, "put")
	w.cash.censor = addForgery
	if w.cash.load(100*ms, "put"); w.cash.leader != 1 {
		t.Fatalf("seat %d leads", w.cash.leader)
	}
	w.log.Reset()
	v.busy = false
	if w.cash.load(time.Second, "put"); strings.Contains(w.log.String(), forging) || v.next+2 < len(w.cash.blocks) {
		t.Fatalf("it has executed %d of %d blocks\n%s", v.next, len(w.cash.blocks), &w.log)
	}
	w.cash.censor = addForgery
	w.cash.each(func(other *validator) { other.busy = other != v && !other.leads() })
	if w.cash.load(100*ms, "put"); !w.cash.complaints[v] {
		t.Fatal("it overlooks the new leader's own forgery")
	}
}

func TestLeadersSeldomChangeIfAllSeemSlowAndPatienceReturns(t *testing.T) {
	w := newWorld(t)
	dawdle := func(length time.Duration) {
		for range length / (50 * ms) {
			w.cash.pause = 150 * ms
			w.cash.load(5*ms, "put")
			w.run(45 * ms)
		}
	}
	if dawdle(time.Minute); w.cash.changes > 7 {
		t.Errorf("%d leaders went in a minute", w.cash.changes)
	}
	w.cash.pause = 0
	w.run(15 * time.Minute)
	changes := w.cash.changes
	if dawdle(1500 * ms); w.cash.changes == changes {
		t.Error("after a long calm, a dawdler stays")
	}
}

func TestAllSeatsTakeTheGapFromTheThirdHighestContention(t *testing.T) {
	for name, c := range map[string]struct {
		contention []time.Duration
		want       time.Duration
	}{
		"idle machines":    {nil, leastGap},
		"two liars":        {[]time.Duration{time.Second, time.Second}, leastGap},
		"crowded machines": {[]time.Duration{0, 0, ms / 4, ms / 3, crowdedWait * 3 / 4, ms, time.Second}, 43750 * time.Microsecond},
		"slow wake-ups":    {[]time.Duration{ms / 5, ms / 5, ms / 5}, leastGap},
		"a standstill":     {[]time.Duration{50 * ms, 50 * ms, 50 * ms}, greatestGap},
	} {
		w := newWorld(t)
		for seat, contention := range c.contention {
			w.cash.seat(seat).contention = contention
		}
		w.cash.load(time.Second, "put")
		height := len(w.cash.blocks)
		w.cash.load(10*c.want, "put")
		w.cash.each(func(v *validator) {
			if blocks := len(w.cash.blocks) - height; v.Gap() != c.want || blocks < 9 || blocks > 11 {
				t.Errorf("%s: the gap of seat %d is %v, and there were %d blocks in ten times %v", name, v.seat, v.Gap(), blocks, c.want)
			}
		})
		w.wantNoComplaint()
	}
}

func TestACrowdedLeaderWidensTheGapWhileItsBlocksAreSlow(t *testing.T) {
	w := newWorld(t)
	w.cash.each(func(v *validator) { v.contention = 2 * ms })
	for _, work := range []time.Duration{80 * ms, 10 * ms} {
		w.cash.work = work
		w.cash.load(5*time.Second, "put")
		if gap, want := w.cash.seat(0).Gap(), max(work*3/2, greatestGap); gap < want || gap > want+10*ms {
			t.Errorf("with %v of work in a block the gap is %v, want %v", work, gap, want)
		}
	}
	w.wantNoComplaint()
}

func TestALeaderGoesAtOnceWhenThreeLoseTheirLinksToIt(t *testing.T) {
	w := newWorld(t)
	for _, lost := range []int{6, 0} {
		for seat := 1; seat <= 3; seat++ {
			if v := w.cash.seat(seat); w.cash.changes == 0 {
				v.step(func() { v.Lost(w.now, w.cash.seat(lost).peer.Key) })
			} else {
				t.Fatalf("it went before seat %d lost its link to seat %d", seat, lost)
			}
		}
	}
	if w.cash.changes != 1 {
		t.Fatal("it stays")
	}
}

func TestOldCallsThatALiarForwardsAreNoCrowdKeptWaiting(t *testing.T) {
	w := newWorld(t)
	w.cash.load(5*ms, "put")
	w.run(crossing)
	offer := &nodepb.Offer{Height: 1 << 40}
	for _, call := range w.cash.blocks[len(w.cash.blocks)-1].Decoded.Calls {
		offer.Calls = append(offer.Calls, call.Raw)
	}
	if len(offer.Calls) < crowd {
		t.Fatalf("the block has %d calls", len(offer.Calls))
	}
	for range 40 {
		w.cash.seat(0).hearFrom(w.cash.seat(6), mesh.Pool, encode(offer))
		w.run(2 * leastGap)
	}
	w.wantNoComplaint()
}
