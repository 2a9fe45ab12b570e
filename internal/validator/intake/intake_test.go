package intake_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/intake"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/throttle"
	"harbourline.example/calltree/wire"
)

const blockEvery = 20 * time.Millisecond

var (
	consortium = make([]byte, 32)
	committee  = certifytest.New("cash", wire.Scheme_SCHEME_ED25519)
	neighbour  = certifytest.New("title", wire.Scheme_SCHEME_ED25519)
)

func keyOf(c *certifytest.Committee, seat int) mesh.Key {
	return mesh.Key(c.Set.GetValidators()[seat].GetNodeKey())
}

func encode(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message)
	return encoded
}

func call(id, signer string) pool.Request {
	raw, _ := request.SignCall(&wire.Call{
		Version: limits.Version, Consortium: consortium, Method: "cash/bank.pay", Args: []byte("{}"),
		Signers: []string{"alice"}, Id: id, ExpiresMs: 1,
	}, 1, certifytest.Key(signer))
	return pool.Request{Kind: pool.Call, Submitter: "alice", Raw: raw}
}

// seats is seven intakes, with a perfect network, and an engine that the test drives.
type seats struct {
	t        testing.TB
	verifier *certify.Verifier
	view     ledger.View
	all      [limits.Seats]*seat
	leader   atomic.Int32
	messages atomic.Int64
	// ordered is the ids of the calls in all blocks so far.
	ordered  []string
	log      strings.Builder
	readings [limits.Seats]int64
	// leaves are put in every block.
	leaves []ledger.Leaf
}

type seat struct {
	*intake.Intake
	seats      *seats
	key        mesh.Key
	inbox      chan func()
	mute       atomic.Bool
	woken      atomic.Bool
	complained atomic.Bool
	strainSent atomic.Int32
	skew       atomic.Int64
}

func (s *seat) Wake()                   { s.woken.Store(true) }
func (s *seat) Complain()               { s.complained.Store(true) }
func (s *seat) Leader() int             { return int(s.seats.leader.Load()) }
func (*seat) CaughtUp() bool            { return true }
func (*seat) Pending() bool             { return false }
func (*seat) Take(int) []*wire.Delivery { return nil }
func (*seat) Reoffer()                  {}

func (s *seat) Send(to mesh.Key, channel mesh.Channel, message []byte) {
	s.seats.messages.Add(1)
	if channel == mesh.Strain {
		s.strainSent.Add(1)
		return
	}
	if s.mute.Load() {
		return
	}
	peer := s.seats.all[committee.Set.Seat(to[:])]
	receive := map[mesh.Channel]func(mesh.Key, []byte){mesh.Pool: peer.ReceiveOffer, mesh.Clock: peer.ReceivePulse}[channel]
	peer.inbox <- func() { receive(s.key, message) }
}

func newSeats(t testing.TB) *seats {
	public, _ := identity.PublicKey(certifytest.Key("alice"))
	s := &seats{t: t, verifier: certify.NewVerifier(), view: ledger.View{
		Validators: committee.Set,
		Members:    map[string]*wire.Member{"alice": {Name: "alice", PublicKey: public}},
		Peers:      map[string]*ledger.Peer{"title": {Validators: neighbour.Set}},
	}}
	first := s.view
	for i := range s.all {
		one := &seat{seats: s, key: keyOf(committee, i), inbox: make(chan func(), 1024)}
		one.Intake = intake.New(intake.Config{
			Consortium: consortium, Ledger: "cash", Self: one.key, Key: committee.Keys[i].Node, Verifier: s.verifier,
			Network: one, Engine: one, Deliveries: one, BlockInterval: blockEvery / 2,
			Clock: func() time.Time { return time.Now().Add(time.Duration(one.skew.Load())) }, Log: slog.New(slog.NewTextHandler(&s.log, nil)),
		}, &first)
		s.all[i] = one
	}
	return s
}

// run runs a test on a ledger that has made its first block and gone idle.
func run(t *testing.T, test func(*seats)) {
	synctest.Test(t, func(t *testing.T) {
		s := newSeats(t)
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		for _, one := range s.all {
			running.Go(func() { _ = one.Run(t.Context()) })
			running.Go(func() {
				for {
					select {
					case receive := <-one.inbox:
						receive()
					case <-t.Context().Done():
						return
					}
				}
			})
		}
		s.order(2*time.Second, nil)
		test(s)
	})
}

// order delivers what the leader proposes for a while. If it censors, it makes blocks whether or not they are wanted.
func (s *seats) order(length time.Duration, censor func(*wire.Payload)) {
	for range length / blockEvery {
		time.Sleep(blockEvery)
		payload := s.all[s.leader.Load()].Propose()
		if censor != nil {
			decoded := &wire.Payload{Version: limits.Version}
			_ = proto.Unmarshal(payload, decoded)
			censor(decoded)
			payload = encode(decoded)
		}
		if payload != nil {
			s.deliver(payload)
		}
	}
}

func (s *seats) deliver(payload []byte) {
	block := ledger.Decode(consortium, "cash", payload, s.verifier)
	for _, call := range block.Calls {
		s.ordered = append(s.ordered, call.GetId())
	}
	s.view.Height++
	skipped := len(block.Readings) <= limits.Faulty
	if !skipped {
		for _, reading := range block.Readings {
			s.readings[seatOf(reading)] = reading.GetTimeMs()
		}
		s.view.TimeMs = slices.Sorted(slices.Values(s.readings[:]))[limits.Quorum-1]
	}
	view := s.view
	for _, one := range s.all {
		one.Executing()
		one.Executed(payload, block, &ledger.Result{View: &view, Skipped: skipped, Leaves: s.leaves}, 0)
	}
}

func (s *seats) wantOrdered(ids ...string) {
	s.t.Helper()
	if !slices.Equal(s.ordered, ids) {
		s.t.Fatalf("ordered %q, want %q", s.ordered, ids)
	}
}

func (s *seats) complainers() (count int) {
	for _, one := range s.all {
		if one.complained.Load() {
			count++
		}
	}
	return count
}

func TestCallAfterIdlingWaitsForFiveFreshReadings(t *testing.T) {
	run(t, func(s *seats) {
		for _, one := range s.all[4:] {
			one.mute.Store(true)
		}
		s.all[1].Submit([]pool.Request{call("a", "alice")})
		s.order(time.Second, nil)
		s.wantOrdered()
		s.all[4].mute.Store(false)
		s.order(200*time.Millisecond, nil)
		s.wantOrdered("a")
	})
}

func TestNewcomerGivesNoReadingToOneWhoAsks(t *testing.T) {
	s := newSeats(t)
	view, next := s.view, committee.Rotate(0)
	view.Rotation = &wire.Rotation{Newcomer: next.Set.GetValidators()[0]}
	config := s.all[0].Config
	config.Self, config.Key = keyOf(next, 0), next.Keys[0].Node
	ask := encode(&nodepb.Pulse{WantsReadings: true})
	if intake.New(config, &view).ReceivePulse(keyOf(committee, 1), ask); s.messages.Load() != 0 {
		t.Fatal("the newcomer sent the reading that takes the seat")
	}
	if s.all[0].ReceivePulse(keyOf(committee, 1), ask); s.messages.Load() != 1 {
		t.Fatal("a seat did not answer")
	}
}

func TestLedgersTimerBringsABlock(t *testing.T) {
	run(t, func(s *seats) {
		s.awaitHeartbeat()
		s.view.WakeAtMs = s.view.TimeMs + 1500
		s.deliver(nil)
		s.view.WakeAtMs = 0
		height := s.view.Height
		s.order(1400*time.Millisecond, nil)
		early := s.view.Height - height
		s.order(300*time.Millisecond, nil)
		if early != 0 || s.view.Height != height+1 {
			t.Fatalf("%d blocks before the time, and %d in all", early, s.view.Height-height)
		}
	})
}

func TestCallSurvivesALostProposalAndADeadLeader(t *testing.T) {
	run(t, func(s *seats) {
		s.all[1].Submit([]pool.Request{call("a", "alice")})
		for s.all[0].Propose() == nil {
			time.Sleep(blockEvery)
		}
		s.deliver(encode(&wire.Payload{Version: limits.Version}))
		s.order(100*time.Millisecond, nil)
		s.wantOrdered("a")

		s.all[0].mute.Store(true)
		s.all[1].Submit([]pool.Request{call("b", "alice")})
		s.all[6].woken.Store(false)
		time.Sleep(200 * time.Millisecond)
		if !s.all[6].woken.Load() {
			t.Fatal("the other validators do not expect a block")
		}
		s.leader.Store(2)
		s.order(2*time.Second, nil)
		s.wantOrdered("a", "b")
	})
}

func TestEveryoneComplainsOfCensorshipAndOfNothingElse(t *testing.T) {
	for name, censor := range map[string]func(*wire.Payload){
		"honest":      nil,
		"no calls":    func(p *wire.Payload) { p.Calls = nil },
		"no readings": func(p *wire.Payload) { p.Readings = nil },
	} {
		run(t, func(s *seats) {
			for n := range 30 {
				s.all[3].Submit([]pool.Request{call(fmt.Sprint("c", n), "alice")})
				s.order(100*time.Millisecond, censor)
			}
			if complainers := s.complainers(); censor == nil && complainers > 0 || censor != nil && complainers < limits.Seats-1 {
				t.Errorf("%s: %d complain", name, complainers)
			}
		})
	}
}

func TestForwardedForgeriesAreNeitherOrderedNorMissed(t *testing.T) {
	run(t, func(s *seats) {
		spoiled := call("spoiled", "alice").Raw
		spoiled[len(spoiled)-5] ^= 1
		offer := encode(&nodepb.Offer{Calls: [][]byte{spoiled, call("impostor", "mallory").Raw, {1, 2}, call("good", "alice").Raw}})
		for _, one := range s.all {
			one.ReceiveOffer(keyOf(committee, 6), offer)
		}
		s.order(100*time.Millisecond, nil)
		s.all[0].ReceiveOffer(keyOf(committee, 6), offer)
		s.order(3*time.Second, nil)
		s.wantOrdered("good")
		if waiting := s.all[2].Load().Waiting; waiting > 0 || s.complainers() > 0 {
			t.Fatalf("%d wait, and %d complain", waiting, s.complainers())
		}
	})
}

func TestACallWhoseKeyIsReplacedOnItsWayIsNotMissed(t *testing.T) {
	run(t, func(s *seats) {
		s.all[3].mute.Store(true)
		s.all[3].Submit([]pool.Request{call("a", "alice"), call("b", "alice")})
		s.view.Members = map[string]*wire.Member{"alice": {Name: "alice", PublicKey: []byte("new")}}
		s.deliver(nil)
		s.all[3].mute.Store(false)
		s.order(3*time.Second, func(*wire.Payload) {})
		if waiting := s.all[3].Load().Waiting; waiting > 0 {
			t.Fatalf("%d calls wait for ever", waiting)
		}
	})
}

func TestStrainIsAskedForByThoseWithClientsAndToldToThoseWhoAsk(t *testing.T) {
	run(t, func(s *seats) {
		const door, asked, bystander = 0, 1, 2
		s.all[door].Submit([]pool.Request{call("a", "alice")})
		s.all[asked].ReceiveStrain(mesh.Peer{Key: keyOf(neighbour, 4), Ledger: "title"}, []byte{0})
		s.view.Peers = map[string]*ledger.Peer{"title": {Validators: neighbour.Set, Sent: 1}}
		s.deliver(nil)
		for _, one := range s.all {
			one.Executing()
		}
		time.Sleep(throttle.Period + throttle.Period/4)
		if got := s.all[door].strainSent.Load(); got != limits.Seats {
			t.Errorf("the validator with a client asked %d others", got)
		}
		if told, other := s.all[asked].strainSent.Load(), s.all[bystander].strainSent.Load(); told == 0 || told > 2 || other > 0 {
			t.Errorf("the one that was asked sent %d reports, and another %d", told, other)
		}
	})
}

func FuzzReceive(f *testing.F) {
	f.Add(encode(&nodepb.Offer{Height: 1, Calls: [][]byte{call("a", "alice").Raw}, Queries: [][]byte{{}}, Decrees: [][]byte{{}}}))
	f.Add(encode(&nodepb.Pulse{Reading: &wire.Reading{TimeMs: -1}, WantsReadings: true, WantsBlock: true}))
	f.Fuzz(func(t *testing.T, message []byte) {
		s := newSeats(t)
		for liar := 5; liar < limits.Seats; liar++ {
			s.all[0].ReceiveOffer(keyOf(committee, liar), message)
			s.all[0].ReceivePulse(keyOf(committee, liar), message)
			s.all[0].ReceiveStrain(mesh.Peer{Key: keyOf(neighbour, liar), Ledger: "title"}, message)
		}
		if payload := s.all[0].Propose(); payload != nil {
			t.Fatal("two validators' bytes stood in for five clocks")
		}
	})
}
