package ordertest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/race"
	"harbourline.example/calltree/wire"
)

// patience only ends a test that is stuck. Nothing is expected to take nearly this long.
const patience = 90 * time.Second * race.Slowdown

// ledger is one test's validators. It fails the test as soon as two of them deliver different blocks at one height.
type ledger struct {
	network
	t       testing.TB
	factory order.Factory
	seats   []*validator
	loops   sync.WaitGroup

	wanted, wantedEpoch  atomic.Uint64 // what the next proposal raises the state to
	payloadBytes, nonces atomic.Int64
	// certifies makes each delivery wait, as a real one may, until a quorum has executed the block before.
	certifies atomic.Bool
	observer  atomic.Pointer[validator]

	history sync.Mutex
	blocks  [][sha256.Size]byte
	states  []state // by height
	sets    []*wire.ValidatorSet
}

// newLedger returns seven running validators.
func newLedger(t testing.TB, factory order.Factory) *ledger {
	l := &ledger{network: network{links: map[[2]*validator]chan parcel{}}, t: t, factory: factory, states: []state{{}}}
	for range limits.DefaultSeats {
		l.seats = append(l.seats, l.newValidator())
	}
	l.nameEpoch()
	t.Cleanup(l.close)
	l.every(offerAgain, l.wake)
	for _, v := range l.seats {
		v.start(0)
	}
	return l
}

func (l *ledger) newValidator() *validator {
	seed := sha256.Sum256([]byte{byte(len(l.all()))})
	return l.withKey(ed25519.NewKeyFromSeed(seed[:]))
}

func (l *ledger) withKey(private ed25519.PrivateKey) *validator {
	v := &validator{ledger: l, private: private, key: order.NodeKey(private.Public().(ed25519.PublicKey)), dir: l.t.TempDir()}
	l.t.Cleanup(v.stop) // before its folder is removed
	l.add(v)
	return v
}

// nameEpoch makes the present seats the next epoch's set, which the next block that is proposed begins.
func (l *ledger) nameEpoch() {
	l.history.Lock()
	defer l.history.Unlock()
	set := &wire.ValidatorSet{Ledger: "ledger", Epoch: uint64(len(l.sets)), Scheme: wire.Scheme_SCHEME_ED25519}
	for seat, v := range l.seats {
		set.Validators = append(set.Validators, &wire.Validator{Name: fmt.Sprint("seat", seat), NodeKey: v.key[:]})
	}
	l.sets = append(l.sets, set)
	l.wantedEpoch.Store(set.Epoch)
}

func (l *ledger) set(epoch uint64) *wire.ValidatorSet {
	l.history.Lock()
	defer l.history.Unlock()
	return l.sets[epoch]
}

func (l *ledger) present() *wire.ValidatorSet { return l.set(l.tip().Epoch) }

func (l *ledger) witness(block order.Block, after state) {
	digest := sha256.Sum256(block.Payload)
	l.history.Lock()
	defer l.history.Unlock()
	if block.Height > uint64(len(l.blocks)) {
		l.blocks, l.states = append(l.blocks, digest), append(l.states, after)
	} else if l.blocks[block.Height-1] != digest {
		l.t.Errorf("two different blocks were delivered at height %d", block.Height)
	}
}

func (l *ledger) isCertified(height uint64) bool {
	behind := func(v *validator) bool { return !v.running() || v.current().Height < height }
	return len(slices.DeleteFunc(slices.Clone(l.all()), behind)) >= l.present().Quorum()
}

func (l *ledger) stateAt(height uint64) state {
	l.history.Lock()
	defer l.history.Unlock()
	return l.states[height]
}

func (l *ledger) tip() state {
	l.history.Lock()
	defer l.history.Unlock()
	return l.states[len(l.states)-1]
}

// submit gives every validator something for a block, and returns the Done that shows it was ordered.
func (l *ledger) submit() uint64 {
	defer l.wake()
	return l.wanted.Add(1)
}

func (l *ledger) wake() {
	for _, v := range l.all() {
		if v.current().Done < l.wanted.Load() {
			v.ifRunning(order.Engine.Wake)
		}
	}
}

// order has every running validator but the exceptions deliver so many new inputs, one after the other.
func (l *ledger) order(inputs int, except ...*validator) {
	l.t.Helper()
	for range inputs {
		done := l.submit()
		l.awaitAll("deliver an input", except, func(v *validator) bool { return v.current().Done >= done })
	}
}

func (l *ledger) awaitAll(what string, except []*validator, reached func(*validator) bool) {
	l.t.Helper()
	for i, v := range l.all() {
		if v.running() && !slices.Contains(except, v) {
			l.await(fmt.Sprintf("validator %d to %s", i, what), func() bool { return reached(v) })
		}
	}
}

func (l *ledger) await(what string, reached func() bool) {
	l.t.Helper()
	for deadline := time.Now().Add(patience); !reached(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			l.t.Fatalf("gave up waiting for %s, at height %d", what, l.tip().Height)
		}
	}
}

// settle waits until every validator has caught up and the network has fallen silent.
func (l *ledger) settle() {
	l.t.Helper()
	l.awaitAll("catch up", nil, func(v *validator) bool { return v.engine().CaughtUp() })
	l.await("silence", func() bool {
		sent := l.sent.Load()
		time.Sleep(1500 * time.Millisecond)
		return l.sent.Load() == sent
	})
}

// leader returns the seat that made the latest block.
func (l *ledger) leader() int {
	l.t.Helper()
	for {
		l.order(1)
		proposer := l.tip().Proposer
		if seat := slices.IndexFunc(l.seats, func(v *validator) bool { return v.key == proposer }); seat >= 0 {
			return seat
		}
	}
}

// from returns the validators by seat, beginning with the given one.
func (l *ledger) from(seat int) []*validator { return slices.Concat(l.seats[seat:], l.seats[:seat]) }

// every repeats an action until the test ends.
func (l *ledger) every(period time.Duration, action func()) {
	l.loops.Go(func() {
		for ; l.t.Context().Err() == nil; time.Sleep(period) {
			action()
		}
	})
}

func (l *ledger) load() { l.every(20*time.Millisecond, func() { l.submit() }) }

func (l *ledger) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *ledger) close() {
	l.loops.Wait()
	for _, v := range l.all() {
		v.stop()
	}
	l.network.close()
}
