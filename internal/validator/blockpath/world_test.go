package blockpath

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/bits"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

const (
	ms       = time.Millisecond
	leastGap = 10 * ms
	// crossing is how long a call that needs the other ledger takes on the fast path: three blocks.
	crossing = 6 * leastGap
)

var members = []string{"alice", "bob", "carol"}

// world is two real ledgers and their validators' machines, in simulated time. Each ledger is executed once, and its
// engine is a stand-in that hands the result to every validator after a delay.
type world struct {
	t        *testing.T
	now      time.Time
	events   []event // latest first
	cash, fx *toy
	byKey    map[mesh.Key]*validator
	log      bytes.Buffer
	calls    int

	// delay is that of one message, and crossDelay what is added between ledgers.
	delay, crossDelay time.Duration
	// tamper sees each message as it arrives, and returns false to lose it.
	tamper func(from, to *validator, message proto.Message) bool
	// overhear, if it is set, sees each message as it leaves.
	overhear func(mesh.Message)
	// What has been sent on each channel, and how many batches of certificates have been checked.
	messages, bytes map[mesh.Channel]int
	checks          int
}

type event struct {
	at  time.Time
	run func()
}

type toy struct {
	*testbed.Ledger
	w            *world
	all          []*validator
	blocks       []*Block
	certificates map[uint64]*wire.Certificate
	outcomes     map[string]*wire.Outcome
	leader       int
	changes      int
	complaints   map[*validator]bool
	// ordering is what a block takes besides its three messages, and work what it then takes to execute.
	ordering, work time.Duration
	// perByte is added to the work for each byte of a block.
	perByte time.Duration
	// censor changes what the first leader proposes, and pause is the least time that it leaves between blocks.
	censor     func(*wire.Payload)
	pause      time.Duration
	proposedAt time.Time
}

type validator struct {
	*Machine
	l          *toy
	peer       mesh.Peer
	dead       bool
	err        error
	behind     bool
	skew, slow time.Duration
	contention time.Duration
	// checkTakes is how much longer a task takes if it checks certificates.
	checkTakes time.Duration
	armed      time.Time
	// earlier says that its links show it to run the release before this one.
	earlier bool
	// trickles says that its engine hears of each block only when the last has been executed.
	trickles bool
	// next is the index of the next block to execute.
	next      int
	busy      bool
	certified uint64
	wakes     int
	dropped   []pool.Request
}

// script's one method calls the ledger that its argument begins with, or spends the steps of half a block.
type script struct{}

func (s script) Method(string) contract.Handler { return s }
func (script) MayRead(string, string) bool      { return true }
func (script) Allows(contract.Host) bool        { return true }

func (script) Run(host contract.Host, args []byte) []byte {
	switch word, rest, _ := strings.Cut(string(args), " "); word {
	case "cash", "fx":
		host.Wait(host.Start(word+"/s.run", []byte(rest)))
	case "burn":
		host.(contract.Meter).Spend(int(limits.WithDefaults(nil).GetBlockSteps()) / 2)
	default:
		host.Put(host.ID(), []byte("{}"))
	}
	return []byte("{}")
}

func newWorld(t *testing.T) *world { return newWorldIn(t, limits.Format) }

func newWorldIn(t *testing.T, format uint32) *world { return newWorldOf(t, format, format) }

func newWorldOf(t *testing.T, cashFormat, fxFormat uint32) *world {
	w := &world{t: t, now: time.UnixMilli(testbed.StartMs), byKey: map[mesh.Key]*validator{}, delay: ms / 4}
	w.forget()
	contracts := []contract.Definition{{Name: "s", Version: 1, Program: script{}}}
	ledgers, err := testbed.New(testbed.Config{
		Members: members, Ledgers: []testbed.LedgerConfig{
			{Name: "cash", Format: cashFormat, Contracts: contracts}, {Name: "fx", Format: fxFormat, Contracts: contracts},
		},
	})
	w.must(err)
	create := func(l *testbed.Ledger) *toy {
		return &toy{
			Ledger: l, w: w, ordering: ms, complaints: map[*validator]bool{},
			certificates: map[uint64]*wire.Certificate{}, outcomes: map[string]*wire.Outcome{},
		}
	}
	w.cash, w.fx = create(ledgers[0]), create(ledgers[1])
	w.cash.restart()
	w.fx.restart()
	w.run(100 * ms)
	w.fx.each(func(v *validator) { v.TakesAll = v.view.HoldsCallsBack() }) // As on the release of its format.
	w.cross(time.Second)                                                   // Each side finds the other's leader.
	w.settle()
	return w
}

func (w *world) must(err error) {
	if w.t.Helper(); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) forget() {
	w.messages, w.bytes, w.checks = map[mesh.Channel]int{}, map[mesh.Channel]int{}, 0
}

func (w *world) after(wait time.Duration, run func()) {
	at := w.now.Add(wait)
	place := sort.Search(len(w.events), func(i int) bool { return !w.events[i].at.After(at) })
	w.events = slices.Insert(w.events, place, event{at, run})
}

func (w *world) run(length time.Duration) {
	end := w.now.Add(length)
	for last := len(w.events) - 1; last >= 0 && !w.events[last].at.After(end); last = len(w.events) - 1 {
		next := w.events[last]
		w.now, w.events = next.at, w.events[:last]
		next.run()
	}
	w.now = end
}

// until returns how long a condition took to hold, and fails the test if that is too long.
func (w *world) until(what string, within time.Duration, holds func() bool) (took time.Duration) {
	for w.t.Helper(); !holds(); took += ms {
		if w.run(ms); took >= within {
			w.t.Fatalf("after %v, still not: %s\n%s", within, what, &w.log)
		}
	}
	return took
}

// call returns a new call of a member's, and its id.
func (l *toy) call(member, args string) (pool.Request, string) {
	l.w.calls++
	id := fmt.Sprint("call", l.w.calls)
	call := &wire.Call{
		Method: l.Name + "/s.run", Args: []byte(args), Signers: []string{member}, Id: id, ExpiresMs: l.w.now.Add(time.Hour).UnixMilli(),
	}
	return pool.Request{Kind: pool.Call, Submitter: member, Raw: testbed.SignCall(call, 1)}, id
}

func (v *validator) submit(member, args string) (id string) {
	request, id := v.l.call(member, args)
	v.step(func() { v.Submit(v.l.w.now, []pool.Request{request}) })
	return id
}

func (l *toy) await(id string, within time.Duration) time.Duration {
	l.w.t.Helper()
	return l.w.until(id+" has committed", within, func() bool { return l.outcomes[id].GetStatus() == wire.Status_STATUS_COMMITTED })
}

// cross has cash call fx.
func (w *world) cross(within time.Duration) {
	w.t.Helper()
	w.cash.await(w.cash.seat(w.cash.leader).submit("alice", "fx put"), within)
}

// load gives a ledger's leader a call of each member's every few milliseconds.
func (l *toy) load(length time.Duration, args string) {
	for range length / (5 * ms) {
		for _, member := range members {
			l.seat(l.leader).submit(member, args)
		}
		l.w.run(5 * ms)
	}
}

// settle checks that both streams are wholly executed, and that the ledgers then say nothing to each other.
func (w *world) settle() {
	w.t.Helper()
	w.until("the streams are quiet", 20*time.Second, func() bool {
		w.forget()
		w.run(time.Second)
		return w.messages[mesh.Relay] == 0 && w.cash.View().Peers["fx"].Sent == w.fx.Received("cash") &&
			w.fx.View().Peers["cash"].Sent == w.cash.Received("fx")
	})
}

func (w *world) wantNoComplaint() {
	if w.t.Helper(); strings.Contains(w.log.String(), "another leader") || w.cash.changes+w.fx.changes > 0 {
		w.t.Fatalf("%d changes of leader\n%s", w.cash.changes+w.fx.changes, &w.log)
	}
}

func (l *toy) seat(n int) *validator { return l.w.byKey[keyOf(l.View().Validators, n)] }

func (l *toy) restart() {
	for _, v := range l.View().Validators.GetValidators() {
		l.start(v.GetName())
	}
}

// start gives a validator a new machine, at the ledger's last block.
func (l *toy) start(name string) {
	w, key := l.w, testbed.KeyOf(name)
	v := &validator{l: l, peer: mesh.Peer{Key: mesh.Key(key), Ledger: l.Name, Name: name}, next: len(l.blocks)}
	v.certified = l.View().Height
	v.Machine = New(Config{
		Consortium: testbed.Consortium, Self: v.peer.Key, Keys: certify.Keys{Node: key}, Verifier: counting{w: w},
		Gather: func(set *wire.ValidatorSet, header []byte) Gathering {
			return &gathering{w: w, set: set, header: header}
		},
		Archived: func(from uint64, count int) (certificates []*wire.Certificate, _ int) {
			for ; l.certificates[from] != nil && len(certificates) < count; from++ {
				certificates = append(certificates, l.certificates[from])
			}
			return certificates, 0
		},
		Validators: func(name string) *wire.ValidatorSet {
			return map[string]*toy{"cash": w.cash, "fx": w.fx}[name].View().Validators
		},
		Starts:    l.Starts,
		RoundTrip: func(mesh.Key) time.Duration { return 2 * w.delay },
		Speaks: func(key []byte) uint32 {
			if other := w.byKey[mesh.Key(key)]; other == nil || other.dead {
				return 0
			}
			return limits.Format
		},
		PeerSpeaks: func(_ string, key mesh.Key) uint32 {
			if other := w.byKey[key]; other != nil && other.earlier {
				return 6
			}
			return limits.Format
		},
		Clock:    func() time.Time { return w.now.Add(v.skew) },
		LeastGap: leastGap,
		Log:      slog.New(slog.NewTextHandler(&w.log, nil)).With("name", name),
	}, l.View(), l.Outbox())
	if old := w.byKey[v.peer.Key]; old != nil {
		old.dead = true
	}
	w.byKey[v.peer.Key], l.all = v, append(l.all, v)
	w.after(0, func() { v.step(func() {}) })
}

func (v *validator) step(input func()) {
	if v.dead {
		return
	}
	l, w := v.l, v.l.w
	v.Follow(w.now, l.leader, !v.behind)
	input()
	out := v.Advance(w.now)
	for _, message := range out.Sends {
		if w.overhear != nil {
			w.overhear(message)
		}
		v.transmit(message)
	}
	for _, task := range out.Tasks {
		w.after(ms/10, func() {
			checks, finish := w.checks, func() { v.step(func() { v.Finished(w.now, task) }) }
			if task.Run(); w.checks > checks && v.checkTakes > 0 {
				w.after(v.checkTakes, finish)
			} else {
				finish()
			}
		})
	}
	for _, certificate := range out.Certified {
		if v.certified++; !bytes.Equal(certificate.GetHeader(), l.blocks[v.certified-1].Result.HeaderBytes) {
			w.t.Fatalf("%s has certified another header at height %d", v.peer.Name, v.certified)
		}
		l.certificates[v.certified] = certificate
	}
	if out.Err != nil {
		v.err, v.dead = out.Err, true
	}
	v.dropped = append(v.dropped, out.Dropped...)
	if out.Wake {
		v.wakes++
		l.wake(v)
	}
	if l.complaints[v] = l.complaints[v] || out.Complain; l.complainers() > seven.Faulty {
		l.elect(l.leader + 1)
	}
	if !out.Next.IsZero() && !out.Next.Equal(v.armed) {
		w.after(out.Next.Sub(w.now), func() {
			if v.armed.Equal(out.Next) {
				v.step(func() {})
			}
		})
	}
	v.armed = out.Next
	if len(out.Signed) > 0 {
		v.step(func() { v.Recorded(w.now, len(out.Signed)) })
	}
}

func (v *validator) transmit(message mesh.Message) {
	w, to := v.l.w, v.l.w.byKey[message.To]
	w.messages[message.Channel]++
	w.bytes[message.Channel] += len(message.Bytes)
	if to == nil {
		return
	}
	delay := w.delay + min(message.Within, v.Gap())
	if to.l != v.l {
		delay += w.crossDelay
	}
	w.after(delay, func() {
		to, decoded := w.byKey[message.To], Decode(message.Channel, message.Bytes)
		if w.tamper == nil || w.tamper(v, to, decoded.body) {
			to.hearFrom(v, message.Channel, encode(decoded.body))
		}
	})
}

func (v *validator) hearFrom(from *validator, channel mesh.Channel, encoded []byte) {
	if message := Decode(channel, encoded); message != nil {
		v.step(func() { v.Receive(v.l.w.now, from.peer, message) })
	}
}

func (l *toy) complainers() (count int) {
	for _, complains := range l.complaints {
		if complains {
			count++
		}
	}
	return count
}

func (l *toy) elect(seat int) {
	l.leader, l.censor, l.pause = seat%seven.Seats, nil, 0
	l.changes++
	clear(l.complaints)
	l.w.after(0, func() { l.each(func(v *validator) { v.step(func() {}) }) })
}

func (l *toy) each(do func(*validator)) {
	for _, v := range l.all {
		if !v.dead {
			do(v)
		}
	}
}

// wake is the engine. A follower that expects a block and sees none forces one, or replaces a dead leader.
func (l *toy) wake(v *validator) {
	w, height, leader := l.w, len(l.blocks), l.leader
	if v == l.seat(leader) {
		w.after(max(l.proposedAt.Add(l.pause).Sub(w.now), 0), func() { l.propose(v, false) })
		return
	}
	w.after(100*ms+2*v.Gap()+l.pause+6*w.delay, func() {
		switch {
		case len(l.blocks) != height || l.leader != leader:
		case l.seat(leader).dead:
			l.elect(leader + 1)
		default:
			l.propose(l.seat(leader), true)
		}
	})
}

func (l *toy) propose(v *validator, forced bool) {
	var payload []byte
	if l.w.now.Sub(l.proposedAt) < l.pause {
		l.wake(v)
		return
	}
	if v.step(func() { payload = v.Propose(l.w.now, l.View().Height+1) }); payload == nil && !forced {
		return
	}
	if l.censor != nil && payload != nil {
		var parts wire.Payload
		l.w.must(proto.Unmarshal(payload, &parts))
		l.censor(&parts)
		payload = encode(&parts)
	}
	l.order(payload)
}

func (l *toy) order(payload []byte) {
	w := l.w
	decoded := ledger.Decode(testbed.Consortium, l.Name, payload, testbed.Verifier{})
	forged := slices.Contains(testbed.Verifier{}.Certificates(decoded.Claims(l.View())), false)
	if decoded.Forged = decoded.Forged || forged; decoded.Forged && l.censor == nil {
		w.t.Fatal("an honest leader has proposed a forgery")
	}
	result, err := l.Ledger.Ledger.Execute(decoded)
	w.must(err)
	l.proposedAt, l.blocks = w.now, append(l.blocks, &Block{Payload: payload, Decoded: decoded, Result: result, Seen: w.now})
	w.after(3*w.delay+l.ordering, func() {
		for _, leaf := range result.Leaves {
			if outcome := leaf.GetOutcome(); outcome != nil {
				l.outcomes[outcome.GetId()] = outcome
			}
		}
		l.each((*validator).execute)
	})
}

// execute takes the next block that has been ordered, once it has checked its own certificates as a real driver does.
func (v *validator) execute() {
	l, w := v.l, v.l.w
	if v.busy || v.next == len(l.blocks) || w.now.Sub(l.blocks[v.next].Seen) < 3*w.delay+l.ordering {
		return
	}
	v.busy = true
	b := *l.blocks[v.next]
	work := l.work + time.Duration(len(b.Payload))*l.perByte
	w.after(v.slow+work, func() {
		if claims := v.Unchecked(); len(claims) > 0 {
			v.step(func() { v.Checked(w.now, claims, testbed.Verifier{}.Certificates(claims)) })
		}
		var err error
		b.Began, b.Work, b.Effort, b.Contention = w.now.Add(-work), work, v.slow, v.contention
		b.Signed, err = v.Sign(b.Result, v.view.Validators)
		w.must(err)
		if !v.trickles {
			b.Behind = uint64(len(l.blocks) - v.next - 1)
		}
		v.step(func() { v.Executed(w.now, b) })
		v.next, v.busy = v.next+1, false
		v.execute()
	})
}

// rotate replaces a seat's validator with a new one.
func (l *toy) rotate(seat int) {
	l.w.t.Helper()
	l.w.calls++
	newcomer, leaver := testbed.Validator(fmt.Sprint("newcomer", l.w.calls)), l.seat(seat)
	rotation := &wire.Rotation{Seat: uint32(seat), Newcomer: newcomer}
	decree := l.Decree(&wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: rotation}})
	l.start(newcomer.GetName())
	v := l.seat((seat + 1) % seven.Seats)
	v.step(func() { v.Submit(l.w.now, []pool.Request{{Kind: pool.Decree, Raw: decree}}) })
	l.w.until("the handover is sealed", 5*time.Second, func() bool { return l.seat(seat) != leaver && l.View().Unsealed == nil })
	leaver.dead = true
}

type counting struct {
	testbed.Verifier
	w *world
}

func (c counting) Certificates(claims []certify.Claim) []bool {
	c.w.checks += min(len(claims), 1)
	return c.Verifier.Certificates(claims)
}

type gathering struct {
	w       *world
	set     *wire.ValidatorSet
	header  []byte
	signers uint32
}

func (g *gathering) Add(seat int, share []byte) *wire.Certificate {
	signature := &wire.Signature{PublicKey: g.set.GetValidators()[seat].GetNodeKey(), Signature: share}
	if (testbed.Verifier{}).Signatures([]identity.Claim{{Digest: certify.HeaderDigest(g.header), Signature: signature}})[0] {
		g.signers |= 1 << seat
	}
	if bits.OnesCount32(g.signers) < seven.Quorum {
		return nil
	}
	g.w.checks++
	return testbed.Certify(g.set, g.signers, g.header)
}

func (g *gathering) Sum(bySeat [][]byte) *wire.Certificate {
	return testbed.Sum(g.set, g.header, bySeat)
}
