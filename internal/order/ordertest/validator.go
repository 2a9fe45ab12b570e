package ordertest

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/wire"
)

// offerAgain is how long a validator waits for what it proposed before it proposes it again.
const offerAgain = 100 * time.Millisecond

var errDelivery = errors.New("the application failed")

// state is the toy application's whole state. A payload is a state too: it raises Done and Epoch to its own.
type state struct {
	Height, Done, Epoch uint64
	Proposer            order.NodeKey
	Nonce               int64 // so that no two proposals are alike
}

func (s state) after(payload []byte) state {
	var p state
	_, _ = binary.Decode(payload, binary.BigEndian, &p) // An empty payload changes nothing.
	return state{Height: s.Height + 1, Done: max(s.Done, p.Done), Epoch: max(s.Epoch, p.Epoch), Proposer: p.Proposer}
}

// validator is an engine's application and network.
type validator struct {
	*ledger
	private ed25519.PrivateKey
	key     order.NodeKey
	dir     string
	censors atomic.Bool   // it proposes blocks that get nothing done
	failing atomic.Bool   // its deliveries fail
	boast   atomic.Uint64 // how much further than its application its engine is started
	process atomic.Pointer[process]
	opened  atomic.Uint64 // the final height that its engine last found in its log

	mu        sync.Mutex
	state     state
	offered   uint64
	offeredAt time.Time
	// Its engine is given a digest for each block. recalled has the heights of those that the present one has given back.
	recalled   map[uint64]bool
	unrecorded atomic.Int64
}

// process is one run of an engine.
type process struct {
	engine order.Engine
	cancel context.CancelFunc
	ended  chan struct{}
	err    error
}

func (v *validator) Send(to order.NodeKey, message []byte) { v.send(v, to, message) }

func (v *validator) Preview([]byte) {}

func (v *validator) Propose(uint64) []byte {
	v.mu.Lock()
	defer v.mu.Unlock()
	wanted := v.wanted.Load()
	if wanted <= v.state.Done || wanted <= v.offered && time.Since(v.offeredAt) < offerAgain {
		return nil
	}
	v.offered, v.offeredAt = wanted, time.Now()
	proposal := state{Done: wanted, Epoch: v.wantedEpoch.Load(), Proposer: v.key, Nonce: v.nonces.Add(1)}
	if v.censors.Load() {
		proposal.Done = 0
	}
	payload := make([]byte, max(v.payloadBytes.Load(), int64(binary.Size(proposal))))
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload) // An engine may compress zeros away.
	if _, err := binary.Encode(payload, binary.BigEndian, proposal); err != nil {
		v.t.Error(err)
	}
	return payload
}

func (v *validator) Deliver(block order.Block) (*wire.ValidatorSet, error) {
	if v.failing.Load() {
		return nil, errDelivery
	}
	for v.certifies.Load() && v.running() && (v.unrecorded.Load() > 0 || !v.isCertified(block.Height-1)) {
		time.Sleep(time.Millisecond)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	before := v.state
	v.state = before.after(block.Payload)
	if block.Height != v.state.Height {
		v.t.Errorf("block %d was delivered after block %d", block.Height, before.Height)
	}
	v.witness(block, v.state)
	digest := sha256.Sum256(block.Payload)
	if bytes.Equal(block.Signed, digest[:]) {
		v.recalled[block.Height] = true
	} else if block.Signed != nil {
		v.t.Errorf("block %d came with another block's digest", block.Height)
	}
	v.unrecorded.Add(1)
	v.ifRunning(func(e order.Engine) { e.Record([]order.Signed{{Height: block.Height, Digest: digest[:]}}) })
	if v.state.Epoch == before.Epoch {
		return nil, nil
	}
	return v.set(v.state.Epoch), nil
}

func (v *validator) current() state {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.state
}

// start runs a new engine on the validator's folder, with the application as it was at a height.
func (v *validator) start(height uint64) {
	v.t.Helper()
	v.mu.Lock()
	v.state, v.offered, v.recalled = v.stateAt(height), 0, map[uint64]bool{}
	v.unrecorded.Store(0)
	v.mu.Unlock()
	engine, err := v.factory(order.Config{
		Dir:         v.dir,
		Consortium:  []byte("consortium"),
		Height:      height + v.boast.Load(),
		Validators:  v.set(v.stateAt(height).Epoch),
		Key:         v.private,
		Network:     v,
		Application: v,
		Observes:    v.observes,
		Recorded:    func(count int) { v.unrecorded.Add(-int64(count)) },
		Opened:      func(final uint64) error { v.opened.Store(final); return nil },
		Log:         slog.New(slog.NewTextHandler(v.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
	v.must(err)
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{engine: engine, cancel: cancel, ended: make(chan struct{})}
	v.process.Store(p)
	go func() {
		defer close(p.ended)
		p.err = engine.Run(ctx)
	}()
	v.announce(v)
}

func (v *validator) restart() { v.start(v.current().Height) }

func (v *validator) stop() {
	if p := v.process.Swap(nil); p != nil {
		p.cancel()
		<-p.ended
		if p.err != nil && !errors.Is(p.err, context.Canceled) {
			v.t.Errorf("the engine failed: %v", p.err)
		}
	}
}

// awaitFailure waits for the engine to stop by itself with the given error.
func (v *validator) awaitFailure(want error) {
	v.t.Helper()
	p := v.process.Load()
	select {
	case <-p.ended:
	case <-time.After(patience):
		v.t.Fatalf("the engine did not stop with %q", want)
	}
	v.process.Store(nil)
	p.cancel()
	if !errors.Is(p.err, want) {
		v.t.Fatalf("the engine stopped with %v, want %v", p.err, want)
	}
}

func (v *validator) wipe() {
	v.stop()
	v.must(os.RemoveAll(v.dir))
	v.must(os.Mkdir(v.dir, 0o700))
}

func (v *validator) running() bool { return v.process.Load() != nil }

func (v *validator) engine() order.Engine { return v.process.Load().engine }

func (v *validator) ifRunning(use func(order.Engine)) {
	if p := v.process.Load(); p != nil {
		use(p.engine)
	}
}
