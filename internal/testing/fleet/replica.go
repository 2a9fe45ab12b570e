package fleet

import (
	"crypto/sha256"
	"errors"
	"log/slog"
	"time"

	"harbourline.example/calltree/internal/ledger"
	simplex "harbourline.example/calltree/internal/order/simplex/replica"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// spinLimit is how often in a row a block path may ask to be advanced with no time passing.
const spinLimit = 1000

// replica stands for the type of that name in package validator: a ledger from one checkpoint on, with its engine and its
// block path.
type replica struct {
	*machine
	ledger *ledger.Ledger
	store  testbed.Store
	view   *ledger.View
	engine *engine
	path   *blockpath.Machine
	executor

	// deposed counts the honest leaders that it has seen replaced for no fault.
	deposed int
	armed   time.Time
	spins   int
	// certified is the last height that has been published, and saved are those of the checkpoints since the start.
	certified uint64
	saved     []uint64
}

func (m *machine) startReplica() {
	r := &replica{machine: m, certified: m.disk.checkpoint}
	m.replica, m.published = r, r.certified
	r.ledger, r.store = m.open(m.disk.checkpoint)
	r.view = r.ledger.View()
	m.follow(r.view)
	session := m.session
	r.path = blockpath.New(blockpath.Config{
		Consortium: testbed.Consortium, Self: m.key, Keys: m.keys, Verifier: m.Keys, Gather: m.Keys.Gather,
		Archived: r.archived, Validators: func(name string) *wire.ValidatorSet { return session.known[name] },
		RoundTrip: m.RoundTrip, Clock: m.clock, LeastGap: m.leastGap, RestoredMs: m.disk.restoredMs,
		Log: slog.New(diary{r}),
	}, r.view, r.ledger.Outbox())
	r.startEngine()
	r.step(func(time.Time) {})
	for _, l := range m.links {
		if l != nil && l.to.group == m.group {
			r.engine.take(func() { r.engine.core.Connected(l.to.key) })
		}
	}
	r.watchEpoch(nil)
}

func (r *replica) running() bool { return r.replica == r }

// later schedules something that lapses if the replica stops first.
func (r *replica) later(delay time.Duration, do func()) {
	r.After(delay, func() {
		if r.pauses > 0 {
			r.stalled = append(r.stalled, func() { r.ifRunning(do) })
		} else {
			r.ifRunning(do)
		}
	})
}

func (r *replica) ifRunning(do func()) {
	if r.running() {
		do()
	}
}

func (r *replica) send(message mesh.Message) {
	if r.running() {
		r.machine.send(message)
	}
}

// step gives the block path an input, and does what it then asks.
func (r *replica) step(input func(now time.Time)) {
	now, e := r.wall(), r.engine
	r.path.Follow(now, e.leader, e.caughtUp)
	input(now)
	out := r.path.Advance(now)
	for _, certificate := range out.Certified {
		r.publish(certificate)
	}
	r.arm(now, out.Next)
	for _, message := range out.Sends {
		r.send(message)
	}
	for _, task := range out.Tasks {
		r.later(r.takes(taskUnits), func() {
			task.Run()
			r.step(func(now time.Time) { r.path.Finished(now, task) })
		})
	}
	if out.Wake || r.liar.does(forcesBlocks) && r.engine.leader != r.view.Validators.Seat(r.key[:]) {
		e.take(e.core.Wake)
	}
	if out.Complain || r.liar.does(complains) && r.chance(10) {
		e.take(e.core.Complain)
	}
	if out.Confirmed {
		r.Tally["confirmed restores"]++
		r.disk.restoredMs = 0
	}
	if errors.Is(out.Err, blockpath.ErrGone) {
		r.later(0, r.rebuild)
	} else if out.Err != nil {
		r.stopWith(out.Err)
	}
}

func (r *replica) arm(now, next time.Time) {
	if next.Equal(r.armed) {
		return
	}
	if r.armed = next; next.IsZero() {
		return
	}
	if r.spins++; next.After(now) {
		r.spins = 0
	} else if r.spins > spinLimit {
		r.violate(Running, "the block path of %s spins", r.member.Name)
	}
	r.later(next.Sub(now), func() {
		if r.armed.Equal(next) {
			r.step(func(time.Time) { r.armed = time.Time{} })
		}
	})
}

func (r *replica) stopWith(err error) { r.violate(Running, "%s stopped: %v", r.member.Name, err) }

func (r *replica) receive(from *machine, message mesh.Message) {
	if message.Channel == mesh.Order {
		if decoded, err := simplex.Decode(message.Bytes); err == nil {
			r.engine.take(func() { r.engine.core.Receive(from.key, decoded) })
			return
		}
	} else if decoded := blockpath.Decode(message.Channel, message.Bytes); decoded != nil {
		r.step(func(now time.Time) {
			r.path.Receive(now, mesh.Peer{Key: from.key, Ledger: from.name, Name: from.member.Name}, decoded)
		})
		return
	}
	if from.honest() {
		r.violate(Genuine, "%s sent a message on channel %d that cannot be decoded", from.member.Name, message.Channel)
	}
}

func (r *replica) connected(peer mesh.Key) {
	r.engine.take(func() { r.engine.core.Connected(peer) })
	r.step(func(now time.Time) { r.path.Connected(now, peer) })
}

func (r *replica) propose() (payload []byte) {
	if r.liar.does(dawdles) && !r.liar.mayPropose() {
		return nil
	}
	r.step(func(now time.Time) { payload = r.path.Propose(now) })
	if payload != nil && r.liar != nil {
		return r.liar.tamper(payload)
	}
	r.group.honest[sha256.Sum256(payload)] = true
	return payload
}

// publish takes the next block's certificate. A checkpoint goes to disk some time after that.
func (r *replica) publish(certificate *wire.Certificate) {
	r.certified++
	height := r.certified
	r.published = height
	if r.checkCertificate(height, certificate); r.chain[height].Checkpoint {
		r.later(r.takes(20*syncUnits), func() { r.save(height) })
	}
	r.later(0, r.execute)
}

func (r *replica) save(height uint64) {
	r.disk.checkpoint, r.saved = max(r.disk.checkpoint, height), append(r.saved, height)
	if old := len(r.saved) - 1 - r.keptCheckpoints; old >= 0 {
		r.engine.take(func() { r.engine.log.Prune(min(r.saved[old], r.disk.checkpoint)) })
	}
}

func (r *replica) archived(from uint64, count int) (certificates []*wire.Certificate) {
	for height := from; from > r.disk.archivedAfter && height <= r.certified && len(certificates) < count; height++ {
		certificates = append(certificates, r.chain[height].certificate)
	}
	return certificates
}

// watchEpoch gives up on replaying blocks if the validators who could serve them are gone.
func (r *replica) watchEpoch(stuckAt *ledger.View) {
	r.later(snapshotPatience, func() {
		switch {
		case r.session.known[r.name].Epoch <= r.view.Validators.Epoch:
			r.watchEpoch(nil)
		case r.view == stuckAt:
			r.rebuild()
		default:
			r.watchEpoch(r.view)
		}
	})
}
