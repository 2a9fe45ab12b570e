package relay

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

const (
	step       = time.Millisecond
	blockEvery = 10 * step
	// hop is how long the fast path takes, from the source's block to the destination's.
	hop = 2 * blockEvery
)

var consortium = []byte("a consortium")

// world is two ledgers of real relays, in synctest's time. Each ledger is little more than its end of the streams, and
// its engine is a loop.
type world struct {
	t        *testing.T
	verifier *certify.Verifier
	cash, fx *toy
	byKey    map[mesh.Key]*validator
	delay    time.Duration
	// tamper sees each message as it arrives, and returns false to lose it.
	tamper func(from, to *validator, message *relaypb.Message) bool

	// What has been sent: messages of any kind, and the bytes of deliveries.
	messages, delivered int

	mu     sync.Mutex
	flying []packet
}

type packet struct {
	from  *validator
	to    mesh.Key
	bytes []byte
	sent  time.Time
}

type validator struct {
	*Relay
	world  *world
	ledger *toy
	peer   mesh.Peer
	dead   bool
	halted chan error
}

func (v *validator) Send(to mesh.Key, _ mesh.Channel, message []byte) {
	v.world.mu.Lock()
	defer v.world.mu.Unlock()
	v.world.flying = append(v.world.flying, packet{v, to, message, time.Now()})
}

type toy struct {
	world     *world
	other     *toy
	committee *certifytest.Committee
	handovers []*wire.Certificate
	seats     [limits.Seats]*validator
	stream    *stream.Stream
	height    uint64
	// ticking makes blocks even when there is nothing for them. A censor leaves out every delivery.
	ticking bool
	censor  int
	next    *certifytest.Committee
	opened  bool
	// got is the number of acknowledgement-seeking batches that it has executed.
	got int

	mu         sync.Mutex
	leader     int
	complaints map[*validator]bool
}

func simulate(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) { test(t, newWorld(t)) })
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, verifier: certify.NewVerifier(), byKey: map[mesh.Key]*validator{}}
	create := func(name string) *toy {
		committee := certifytest.New(name, wire.Scheme_SCHEME_ED25519)
		return &toy{world: w, committee: committee, censor: -1, leader: 3, complaints: map[*validator]bool{}}
	}
	w.cash, w.fx = create("cash"), create("fx")
	w.cash.other, w.fx.other = w.fx, w.cash
	for _, l := range []*toy{w.cash, w.fx} {
		l.stream = stream.New(l.other.committee.Set)
		for seat := range l.seats {
			l.start(seat)
		}
	}
	return w
}

func (l *toy) start(seat int) {
	w, self := l.world, l.committee.Set.Validators[seat]
	v := &validator{world: w, ledger: l, halted: make(chan error, 1)}
	v.peer = mesh.Peer{Key: mesh.Key(self.NodeKey), Ledger: l.committee.Set.Ledger, Name: self.Name}
	v.Relay = New(Config{
		Consortium: consortium,
		Key:        v.peer.Key,
		Network:    v,
		Validators: func(string) *wire.ValidatorSet {
			l.other.mu.Lock()
			defer l.other.mu.Unlock()
			return l.other.committee.Set
		},
		Verifier: w.verifier,
		Leader:   l.leading,
		Wake:     func() {},
		Complain: func() { l.complain(v) },
		Log:      slog.New(slog.DiscardHandler),
	}, l.view(), l.stream.Outbox())
	if last := l.seats[seat]; last != nil {
		last.dead = true
	}
	l.seats[seat], w.byKey[v.peer.Key] = v, v
	ctx, cancel := context.WithCancel(w.t.Context())
	w.t.Cleanup(cancel)
	go func() { v.halted <- v.Run(ctx) }()
}

func (l *toy) leading() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.leader
}

func (l *toy) elect(seat int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.leader = seat
	clear(l.complaints)
}

func (l *toy) complain(v *validator) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.complaints[v] = true; len(l.complaints) >= limits.Quorum {
		l.leader = (l.leader + 1) % limits.Seats
		clear(l.complaints)
	}
}

func (l *toy) view() *ledger.View {
	s := l.stream
	peer := &ledger.Peer{
		Validators: s.Validators, Sent: s.Sent, Acknowledged: s.Acknowledged(),
		Received: s.Received, Chain: s.ReceivedChain, Latest: s.Latest, RoundTripMs: s.RoundTripMs,
	}
	return &ledger.View{
		Height: l.height, TimeMs: time.Now().UnixMilli(), Validators: l.committee.Set, Handovers: l.handovers,
		Peers: map[string]*ledger.Peer{s.Peer(): peer},
	}
}

// send makes the next block send a batch of about this size.
func (l *toy) send(size int) {
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, size))
	l.stream.Open(size).ProtoReflect().SetUnknown(padding)
	l.opened = true
}

// execute fails the test if a leader has proposed something that does not check out.
func (l *toy) execute(d *wire.Delivery) {
	w, s := l.world, l.stream
	var err error
	if s.Validators, err = certify.Follow(w.verifier, consortium, s.Validators, d.Handovers); err != nil {
		w.t.Fatal(err)
	}
	if len(d.Batches) == 0 {
		return
	}
	parcel, err := stream.Unpack(d, consortium, l.committee.Set.Ledger)
	if err == nil {
		_, err = certify.Open(w.verifier, consortium, s.Validators, d.Certificate)
	}
	if err != nil {
		w.t.Fatal(err)
	}
	certified := stream.Certify(w.verifier, []*stream.Parcel{parcel}, func(string) *wire.ValidatorSet { return s.Validators })
	var batches []*ledgerpb.Batch
	s.Consume(certified[0], math.MaxInt64, func(batch *ledgerpb.Batch) { batches = append(batches, batch) })
	if len(batches) == 0 {
		w.t.Fatalf("batch %d was proposed after %d", d.First, s.Received)
	}
	for _, batch := range batches {
		s.Acknowledge(batch.Acknowledged, time.Now().UnixMilli())
		if batch.WantsAcknowledgement {
			l.got++
		}
	}
}

func (l *toy) block() {
	var deliveries []*wire.Delivery
	seat := l.leading()
	if l.seats[seat].dead {
		return
	}
	if seat != l.censor {
		deliveries = l.seats[seat].Take(limits.PayloadBytes)
	}
	if len(deliveries) == 0 && !l.opened && !l.ticking && l.next == nil {
		return
	}
	for _, delivery := range deliveries {
		l.execute(delivery)
	}
	l.height++
	l.opened = false
	result := &ledger.Result{Batches: l.stream.Seal(nil, 0, time.Now().UnixMilli()), View: l.view()}
	leaf := &wire.Leaf{Statement: &wire.Leaf_StreamHead{StreamHead: l.stream.Head()}}
	result.Leaves = []ledger.Leaf{{Leaf: leaf, Bytes: encode(leaf)}}
	result.Tree = merkle.New([][32]byte{merkle.LeafHash(nil, result.Leaves[0].Bytes)})
	root := result.Tree.Root()
	result.Header = &wire.Header{Height: l.height, TimeMs: result.View.TimeMs, LeafRoot: root[:]}
	if l.next != nil {
		result.Header.Next = l.next.Set
	}
	certificate := l.committee.Seal(consortium, result.Header)
	for _, v := range l.seats {
		if !v.dead {
			v.Executed(result)
			v.Certified(result, certificate)
		}
	}
	if l.next != nil {
		l.handOver(certificate)
	}
}

func (l *toy) handOver(certificate *wire.Certificate) {
	l.mu.Lock()
	l.committee, l.next, l.handovers = l.next, nil, append(l.handovers, certificate)
	l.mu.Unlock()
	for seat, v := range l.seats {
		if v.peer.Key != keyOf(l.committee.Set, seat) {
			l.start(seat)
		}
	}
	l.opened = true
}

func (w *world) run(d time.Duration) {
	for range d / step {
		time.Sleep(step)
		synctest.Wait()
		for _, p := range w.landing() {
			w.arrive(p)
			synctest.Wait()
		}
		if time.Now().UnixNano()%int64(blockEvery) == 0 {
			w.cash.block()
			w.fx.block()
		}
	}
	synctest.Wait()
}

func (w *world) landing() (packets []packet) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.flying) > 0 && time.Since(w.flying[0].sent) >= w.delay {
		packets, w.flying = append(packets, w.flying[0]), w.flying[1:]
	}
	return packets
}

func (w *world) arrive(p packet) {
	to, message := w.byKey[p.to], &relaypb.Message{}
	if p.from.dead {
		return
	}
	if err := proto.Unmarshal(p.bytes, message); err != nil {
		w.t.Fatal(err)
	}
	if w.messages++; message.GetDelivery() != nil {
		w.delivered += len(p.bytes)
	}
	if !to.dead && (w.tamper == nil || w.tamper(p.from, to, message)) {
		to.Receive(p.from.peer, encode(message))
	}
}

// deliver sends a batch from cash, and fails the test unless fx has executed it in time.
func (w *world) deliver(within time.Duration) {
	w.t.Helper()
	want := w.fx.got + 1
	w.cash.send(1000)
	for waited := time.Duration(0); w.fx.got < want; waited += blockEvery {
		if waited >= within {
			w.t.Fatalf("fx has not executed the batch after %v", within)
		}
		w.run(blockEvery)
	}
}

// settle checks that both streams are wholly executed, and that nothing more is then said.
func (w *world) settle() {
	w.t.Helper()
	w.cash.ticking, w.fx.ticking = false, false
	w.run(3 * time.Second)
	for _, l := range []*toy{w.cash, w.fx} {
		if l.stream.Sent != l.other.stream.Received {
			w.t.Fatalf("%s has received %d of %d", l.stream.Peer(), l.other.stream.Received, l.stream.Sent)
		}
	}
	w.messages, w.delivered = 0, 0
	if w.run(2 * time.Second); w.messages > 0 {
		w.t.Fatalf("%d messages between idle ledgers", w.messages)
	}
}

// carriers returns the seats on the fast path from this ledger.
func (l *toy) carriers() (seats []*validator) {
	for seat, v := range l.seats {
		if carries(seat, l.stream.Peer()) {
			seats = append(seats, v)
		}
	}
	return seats
}

func encode(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}
