package fleet

import (
	"errors"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	simplex "harbourline.example/calltree/internal/order/simplex/replica"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
)

// logFileBytes is small, so that logs are really pruned.
const logFileBytes = 16 << 10

// engine stands for the ordering goroutine of package simplex, and is the host of its state machine.
type engine struct {
	replica *replica
	core    *simplex.Replica
	log     *blocklog.Log
	// leader and caughtUp are as of the last step.
	leader   int
	caughtUp bool
	// ledFrom is the height at which that leader took over, and offences counts its bad blocks since.
	ledFrom    uint64
	offences   int
	offendedAt time.Duration

	inbox    []func()
	stepping bool
	alarm    time.Duration
	// busyUntil is when its last sync ends. What it does after a sync takes effect only then.
	busyUntil time.Duration
	// beforeSync is a fault that waits for the next sync.
	beforeSync func()
}

func (r *replica) startEngine() {
	e := &engine{replica: r}
	r.engine = e
	e.log = must(blocklog.Open(blocklog.Config{
		FS: watchedFS{r.disk.files, e.sync}, FileBytes: logFileBytes, Checkpoint: r.view.Height, Seed: r.Uint64(),
	}))
	e.core = must(simplex.New(simplex.Config{
		Consortium: testbed.Consortium, Height: r.view.Height, Validators: r.view.Validators,
		Self: r.key, Nonce: r.Uint64() | 1, Log: e.log, Host: e, Pace: e,
	}))
	e.take(func() {})
}

func (e *engine) sync() {
	if fault := e.beforeSync; fault != nil {
		e.beforeSync = nil
		fault()
	}
	e.busyUntil = max(e.busyUntil, e.replica.Now()) + e.replica.takes(syncUnits)
}

// then does something once the syncs so far have ended.
func (e *engine) then(do func()) {
	if r := e.replica; e.busyUntil > r.Now() {
		r.later(e.busyUntil-r.Now(), do)
	} else {
		do()
	}
}

// take queues an input for the next step.
func (e *engine) take(input func()) {
	if e.inbox = append(e.inbox, input); !e.stepping {
		r := e.replica
		e.stepping = true
		r.later(max(e.busyUntil-r.Now(), 0)+r.takes(1), e.step)
	}
}

func (e *engine) step() {
	r, inbox := e.replica, e.inbox
	if e.busyUntil > r.Now() {
		e.then(e.step)
		return
	}
	e.inbox, e.stepping = nil, false
	for _, input := range inbox {
		input()
	}
	e.publishLeader()
	next, err := e.core.Advance()
	e.publishLeader()
	e.caughtUp = e.core.CaughtUp()
	switch {
	case !r.running():
	case errors.Is(err, order.ErrBehind):
		r.rebuild()
	case err != nil:
		r.stopWith(err)
	case next != 0 && (e.alarm == 0 || next < e.alarm):
		e.alarm = next
		r.later(next-1-r.Now(), func() {
			if e.alarm == next {
				e.alarm = 0
				e.take(func() {})
			}
		})
	}
}

func (e *engine) publishLeader() {
	if leader := e.core.Leader(); leader != e.leader {
		e.replica.tell("%s follows seat %d", e.replica.member.Name, leader)
		e.replica.checkDeposed(e.leader)
		e.leader, e.ledFrom, e.offences = leader, e.replica.view.Height, 0
	}
}

func (e *engine) Now() time.Duration { return max(e.replica.Now(), e.busyUntil) + 1 }

func (e *engine) Gap() time.Duration { return e.replica.path.Stretch() }

func (e *engine) RoundTrip(peer order.NodeKey) time.Duration { return e.replica.RoundTrip(peer) }

func (e *engine) Send(to order.NodeKey, message []byte) {
	e.then(func() { e.replica.send(mesh.Message{To: to, Channel: mesh.Order, Bytes: message}) })
}

func (e *engine) Sign(digest identity.Digest) ([]byte, error) {
	return e.replica.keys.Node.Sign(nil, digest[:], nil)
}

func (e *engine) Verify(claims []identity.Claim) []bool { return e.replica.Keys.Signatures(claims) }

func (e *engine) Propose() []byte { return e.replica.propose() }

func (e *engine) Preview(payload []byte) { e.replica.preview(payload) }

func (e *engine) Deliver(epoch uint64, block order.Block) {
	e.then(func() { e.replica.deliver(epoch, block) })
}
