package conduct

import (
	"math/rand/v2"
	"testing"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

const ms = time.Millisecond

var busy = Inputs{Fresh: 100, Parties: 6}

// style is how a leader's blocks look to a validator.
type style struct {
	lull, work, delay time.Duration
	Inputs
}

// follower feeds a judge, and passes the lead on at each complaint. All its times are simulated.
type follower struct {
	Judge
	now    time.Time
	leader int
}

// follow returns the first fault, or None if there is none within a span, and how long that took.
func (f *follower) follow(span time.Duration, next func() style) (Fault, time.Duration) {
	if f.now.IsZero() {
		f.now = time.Unix(1, 0)
	}
	start := f.now
	for f.now.Sub(start) < span {
		s := next()
		began := f.now.Add(s.lull)
		f.now = began.Add(s.work)
		f.Certified(s.delay)
		if fault := f.Executed(Block{f.leader, began, f.now, s.Inputs}); fault != None {
			f.leader++
			return fault, f.now.Sub(start)
		}
	}
	return None, span
}

func always(s style) func() style { return func() style { return s } }

var (
	dawdler = style{140 * ms, 10 * ms, 3 * ms, busy}
	prompt  = style{12 * ms, 2 * ms, 2 * ms, busy}
)

func TestWastefulLeadersGoWithinSeconds(t *testing.T) {
	for name, c := range map[string]struct {
		style
		fault  Fault
		within time.Duration
	}{
		"dawdles":                 {dawdler, Dawdling, 1500 * ms},
		"dawdles over slow links": {style{400 * ms, 10 * ms, 42 * ms, busy}, Dawdling, 1500 * ms},
		"replays":                 {style{5 * ms, 45 * ms, 3 * ms, Inputs{Fresh: 100, Stale: 4000}}, Replaying, 1500 * ms},
		"forges":                  {style{12 * ms, 2 * ms, 2 * ms, Inputs{Forged: true}}, Forgery, 100 * ms},
	} {
		var f follower
		f.follow(time.Minute, always(style{prompt.lull, prompt.work, c.delay, busy}))
		for _, within := range []time.Duration{c.within, 2 * c.within} { // Its accomplice is next.
			if fault, _ := f.follow(within, always(c.style)); fault != c.fault {
				t.Errorf("leader %d %s, and after %v the verdict is %q", f.leader, name, within, fault)
			}
		}
	}
}

func TestHonestLeadersStay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	about := func(mean time.Duration) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
	blocks := 0
	for name, next := range map[string]func() style{
		"the widest gap":      always(style{50 * ms, ms, ms, busy}),
		"40 ms links":         always(style{125 * ms, 5 * ms, 41 * ms, busy}),
		"400 ms links":        always(style{900 * ms, 5 * ms, 401 * ms, busy}),
		"a saturated machine": func() style { return style{about(60 * ms), about(150 * ms), about(40 * ms), busy} },
		"a light load":        func() style { return style{about(300 * ms), ms, ms, Inputs{Fresh: 50, Parties: 2}} },
		"bursts":              always(style{1500 * ms, 10 * ms, ms, busy}),
		"many repeats":        always(style{0, 50 * ms, ms, Inputs{Fresh: 1000, Stale: 1000}}),
		"a few repeats alone": always(style{13 * ms, ms, ms, Inputs{Stale: 10}}),
		"a stall every few seconds": func() style {
			if blocks++; blocks%200 == 0 {
				return style{900 * ms, 50 * ms, 2 * ms, busy}
			}
			return prompt
		},
	} {
		var f follower
		if fault, after := f.follow(time.Hour, next); fault != None {
			t.Errorf("with %s, the leader went after %v because %s", name, after, fault)
		}
	}
}

func TestPredecessorsForgeryIsNotHeldAgainstALeader(t *testing.T) {
	var j Judge
	for range leadSettled - 1 {
		if fault := j.Executed(Block{Leader: 1, Inputs: Inputs{Forged: true}}); fault != None {
			t.Fatal(fault)
		}
	}
}

func TestOverloadedNewLeaderMayOrderWhatIsSentAgain(t *testing.T) {
	var f follower
	if fault, _ := f.follow(3*time.Second, always(style{0, 250 * ms, 100 * ms, Inputs{Fresh: 100, Stale: 4000}})); fault != None {
		t.Fatal(fault)
	}
}

func TestLeadersSeldomChangeIfAllSeemSlowAndPatienceReturns(t *testing.T) {
	var f follower
	for spent := time.Duration(0); spent < time.Hour; {
		_, took := f.follow(time.Hour-spent, always(dawdler))
		spent += took
	}
	if f.leader > 13 {
		t.Errorf("%d leaders went in an hour", f.leader)
	}
	f.follow(time.Hour*2, always(prompt))
	if fault, _ := f.follow(1500*ms, always(dawdler)); fault != Dawdling {
		t.Error("after a long calm, a dawdler stays")
	}
}

func TestCountTellsFreshInputsFromStale(t *testing.T) {
	call := func(submitter string) *request.Call {
		return &request.Call{Call: &wire.Call{Signers: []string{submitter}}}
	}
	view := func(cash, fx uint64) *ledger.View {
		return &ledger.View{Peers: map[string]*ledger.Peer{"cash": {Received: cash}, "fx": {Received: fx}}}
	}
	block := &ledger.Block{
		Calls:      []*request.Call{call("ann"), call("ann"), call("bob")},
		Queries:    make([]*request.Query, 1),
		Deliveries: []*wire.Delivery{{Batches: make([][]byte, 3)}, {Batches: make([][]byte, 4)}},
	}
	got := Count(block, view(5, 9), &ledger.Result{Started: 2, View: view(7, 9)})
	if want := (Inputs{Fresh: 5, Stale: 6, Parties: 3}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
