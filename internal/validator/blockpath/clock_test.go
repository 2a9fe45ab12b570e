package blockpath

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

func (l *toy) awaitHeartbeat() {
	height := len(l.blocks)
	l.w.until("there is a block", 2*heartbeatEvery, func() bool { return len(l.blocks) > height })
	l.w.run(crossing)
}

func TestAnIdleLedgerKeepsTimeWithFewBlocksAndMessages(t *testing.T) {
	w := newWorld(t)
	w.forget()
	before := len(w.cash.blocks) + len(w.fx.blocks)
	for range 600 {
		if w.run(100 * ms); w.now.UnixMilli()-w.cash.View().TimeMs > 2200 {
			t.Fatal("the time is old")
		}
	}
	blocks := len(w.cash.blocks) + len(w.fx.blocks) - before
	if blocks > 2*30 || w.messages[mesh.Clock] > 12*blocks || w.messages[mesh.Shares] > 12*blocks+12 {
		t.Fatalf("a minute took %d blocks, and these messages: %v", blocks, w.messages)
	}
	w.wantNoComplaint()
}

func TestABlockCarriesThreeReadingsWhenClocksAgree(t *testing.T) {
	w := newWorld(t)
	w.cash.load(100*ms, "put")
	if readings := w.cash.blocks[len(w.cash.blocks)-1].Decoded.Readings; len(readings) != seven.Faulty+1 {
		t.Fatalf("it has %d", len(readings))
	}
}

// A wrong clock whose reading was not among the first five asks for a block of its own.
func TestWrongClocksBlameNoHonestLeaderAndCostAtMostABlockEach(t *testing.T) {
	w := newWorld(t)
	for seat, skew := range []time.Duration{time.Hour, -time.Hour, time.Minute, -time.Minute} {
		w.cash.seat(2 * seat).skew = skew
	}
	height := len(w.cash.blocks)
	if w.run(time.Minute); len(w.cash.blocks)-height > 5*30 {
		t.Fatalf("%d blocks in a minute", len(w.cash.blocks)-height)
	}
	w.cash.load(2*time.Second, "put")
	w.wantNoComplaint()
}

func TestALeaderThatHoldsTheTimeBackIsReplaced(t *testing.T) {
	var hoard, liarsReadings []*wire.Reading
	hoarded := func(p *wire.Payload) []*wire.Reading {
		if hoard == nil {
			hoard = p.Readings
		}
		return hoard
	}
	for name, censor := range map[string]func(*wire.Payload){
		"no readings":                           func(p *wire.Payload) { p.Readings = nil },
		"two readings":                          func(p *wire.Payload) { p.Readings = liarsReadings },
		"hoarded readings":                      func(p *wire.Payload) { p.Readings = hoarded(p) },
		"two fresh readings among hoarded ones": func(p *wire.Payload) { p.Readings = slices.Concat(hoarded(p), liarsReadings) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			hoard, w.cash.censor = nil, func(p *wire.Payload) {
				seats := w.cash.View().Validators.GetValidators()
				liarsReadings = []*wire.Reading{w.cash.Reading(seats[0], w.now.UnixMilli()), w.cash.Reading(seats[1], w.now.UnixMilli())}
				censor(p)
			}
			w.until("another leads", 7*time.Second, func() bool { return w.cash.changes > 0 })
		})
	}
}

func TestEveryEngineExpectsAWithheldHeartbeat(t *testing.T) {
	w := newWorld(t)
	w.cash.awaitHeartbeat()
	w.cash.pause = time.Hour
	w.cash.each(func(v *validator) { v.wakes = 0 })
	woken := func() (count int) {
		w.cash.each(func(v *validator) { count += min(v.wakes, 1) })
		return count
	}
	w.run(1900*ms - crossing)
	early := woken()
	if w.run(500 * ms); early > 0 || woken() != seven.Seats {
		t.Fatalf("%d expected a block early, and %d when it was due", early, woken())
	}
}

func TestATreeStartsOnFreshReadings(t *testing.T) {
	w := newWorld(t)
	for pause := time.Duration(0); pause < 300*ms; pause += 7 * ms {
		w.run(pause)
		submitted, id := w.now.UnixMilli(), w.cash.seat(0).submit("alice", "put")
		w.cash.await(id, crossing)
		if early := submitted - w.cash.outcomes[id].GetStartedMs(); early > 50 {
			t.Errorf("after a pause of %v, a tree started %d ms before it was submitted", pause, early)
		}
	}
}

func TestReadingsThatHaveWaitedForAPausedLeaderDoNotSetTheTime(t *testing.T) {
	w := newWorld(t)
	w.cash.awaitHeartbeat()
	leader, queued := w.cash.seat(0), map[int][]byte{}
	for seat := 1; seat < seven.Seats; seat++ {
		clock := &w.cash.seat(seat).clock
		reading, err := clock.read(clock.view.Height)
		w.must(err)
		queued[seat], err = proto.Marshal(&nodepb.Pulse{Reading: reading})
		w.must(err)
	}
	w.run(1500 * ms)
	for seat := 1; seat < seven.Seats; seat++ {
		leader.hearFrom(w.cash.seat(seat), mesh.Clock, queued[seat])
	}
	submitted, id := w.now.UnixMilli(), leader.submit("alice", "put")
	w.cash.await(id, crossing)
	if early := submitted - w.cash.outcomes[id].GetStartedMs(); early > 50 {
		t.Errorf("a tree started %d ms before it was submitted", early)
	}
}

func TestCallAfterIdlingWaitsForFiveFreshAndGenuineReadings(t *testing.T) {
	w := newWorld(t)
	w.cash.awaitHeartbeat()
	heard := 5
	w.tamper = func(from, _ *validator, message proto.Message) bool {
		if signed, ok := message.(interface{ GetReading() *wire.Reading }); ok && from.seat == 2 && signed.GetReading() != nil {
			signed.GetReading().TimeMs += 1000
		}
		return from.seat < heard
	}
	id := w.cash.seat(1).submit("alice", "put")
	if w.run(100 * ms); w.cash.outcomes[id] != nil {
		t.Fatal("it was ordered")
	}
	heard++
	w.cash.await(id, 200*ms)
}

func TestNewcomerGivesNoReadingToOneWhoAsks(t *testing.T) {
	w := newWorld(t)
	view := *w.cash.View()
	view.Rotation = &wire.Rotation{Newcomer: testbed.Validator("newcomer")}
	config := w.cash.seat(0).Config
	for key, want := range map[mesh.Key]int{mesh.Key(testbed.KeyOf("newcomer")): 0, config.Self: 1} {
		config.Self = key
		m := New(config, &view, nil)
		m.Receive(w.now, w.cash.seat(1).peer, Decode(mesh.Clock, encode(&nodepb.Pulse{WantsReadings: true})))
		if signed := len(m.Advance(w.now).Tasks); signed != want {
			t.Errorf("seat %d signed %d readings", m.seat, signed)
		}
	}
}

func TestLedgersTimerBringsABlock(t *testing.T) {
	w := newWorld(t)
	w.tamper = partition
	w.cash.seat(0).submit("alice", "fx put")
	w.run(crossing)
	height := len(w.cash.blocks)
	if w.run(5*limits.TickMs*ms + crossing); len(w.cash.blocks)-height != 5 {
		t.Fatalf("%d blocks in five ticks", len(w.cash.blocks)-height)
	}
}

func TestTimeThatGoesBackIsLogged(t *testing.T) {
	w := newWorld(t)
	for _, skew := range []time.Duration{10 * time.Minute, 0} {
		w.cash.each(func(v *validator) { v.skew = skew })
		w.run(5 * time.Second)
	}
	if log := w.log.String(); strings.Count(log, "set back") != seven.Seats {
		t.Fatalf("they logged %q", log)
	}
	w.wantNoComplaint()
}

func TestABatchFromTheFutureShowsItsLedgerAheadUntilTheNext(t *testing.T) {
	w := newWorld(t)
	for _, skew := range []time.Duration{time.Hour, 0} {
		w.fx.each(func(v *validator) { v.skew = skew })
		w.run(5 * time.Second)
		w.cash.seat(0).submit("alice", "fx put")
		if w.run(crossing); w.cash.seat(3).Ahead(w.now)["fx"].Round(time.Minute) != skew {
			t.Errorf("got %v, want %v", w.cash.seat(3).Ahead(w.now), skew)
		}
	}
}
