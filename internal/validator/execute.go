package validator

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// previews is how many payloads are kept decoded ahead of their delivery.
const previews = 8

// sealBehind is the work from which a block is sealed beside the next one. A shorter one is not worth waking a thread for.
const sealBehind = 5 * time.Millisecond

// executed is a block on its way to being certified.
type executed struct {
	*ledger.Result
	at           time.Time
	work         time.Duration
	contention   time.Duration
	payloadBytes int
	signed       bool
	checkpoint   *checkpoint
}

// Propose implements order.Application.
func (r *replica) Propose() (payload []byte) {
	r.path.step(func(now time.Time) { payload = r.path.machine.Propose(now) })
	return payload
}

// RoundTrip implements order.Pace.
func (r *replica) RoundTrip(peer order.NodeKey) time.Duration { return r.mesh.RoundTrip(peer) }

// Gap implements order.Pace.
func (r *replica) Gap() time.Duration { return time.Duration(r.path.stretch.Load()) }

// Preview implements order.Application.
func (r *replica) Preview(payload []byte) { r.decoder.begin(payload, r.decode) }

// Deliver implements order.Application.
func (r *replica) Deliver(ordered order.Block) (*wire.ValidatorSet, error) {
	began := time.Now()
	decoded := r.decoder.finish(ordered.Payload, r.decode)
	r.metrics.observe(phaseDecode, began)

	signers := r.view.Load().Validators
	done, err := r.execute(ordered.Payload, decoded.block)
	if err != nil {
		return nil, err
	}
	done.payloadBytes, done.signed = len(ordered.Payload), signers.Seat(r.self[:]) >= 0
	r.view.Store(done.View)
	r.follow(done.View)
	if done.checkpoint != nil {
		select {
		case r.unwritten <- struct{}{}:
		case <-r.ctx.Done():
			return nil, context.Cause(r.ctx)
		}
	}
	seen := blockpath.Block{
		Payload: ordered.Payload, Decoded: decoded.block, Result: done.Result,
		Seen: decoded.seen, Began: began, Work: done.work, Effort: decoded.took + ordered.Sync, Contention: done.contention,
	}
	next := done.Header.GetNext()
	if r.sealing.Wait(); done.work < sealBehind || next != nil {
		return next, r.seal(done, seen, signers)
	}
	r.sealing.Go(func() {
		if err := r.seal(done, seen, signers); err != nil {
			r.path.stop(err)
		}
	})
	return nil, nil
}

// seal hashes and signs a block, and passes it on.
func (r *replica) seal(done *executed, seen blockpath.Block, signers *wire.ValidatorSet) (err error) {
	done.Seal()
	if seen.Signed, err = r.path.machine.Sign(done.Result, signers); err != nil {
		return err
	}
	r.path.step(func(now time.Time) { r.path.machine.Executed(now, seen) })
	select {
	case r.executed <- done:
		return nil
	case <-r.ctx.Done():
		return context.Cause(r.ctx)
	}
}

func (r *replica) execute(payload []byte, block *ledger.Block) (done *executed, err error) {
	r.executing.Lock()
	defer r.executing.Unlock()
	defer r.survive(&err)
	defer r.metrics.observe(phaseExecute, time.Now())
	var result *ledger.Result
	work := cpuTime(func() { result, err = r.ledger.Run(payload, block) })
	if err != nil {
		return nil, err
	}
	done = &executed{Result: result, at: time.Now(), work: work}
	done.contention = r.contention.read(done.at)
	if result.Checkpoint {
		done.checkpoint = &checkpoint{
			record: &nodepb.Checkpoint{
				Consortium: r.consortium, Ledger: r.ledgerName, Height: result.View.Height, Saved: r.ledger.Save(),
			},
			writes: r.store.Freeze(), handovers: len(result.View.Handovers),
		}
	}
	return done, nil
}

// decode makes the checks that need no state. It also checks the deliveries' certificates against the keys that are
// known now, so that the verifier remembers the verdicts when the ledger asks. This ledger's own join that batch.
func (r *replica) decode(payload []byte) *ledger.Block {
	block := ledger.Decode(r.consortium, r.ledgerName, payload, r.verifier)
	var own []certify.Claim
	r.path.look(func(m *blockpath.Machine) { own = m.Unchecked() })
	verdicts := r.verifier.Certificates(slices.Concat(own, block.Claims(r.view.Load())))
	if len(own) > 0 {
		r.path.step(func(now time.Time) { r.path.machine.Checked(now, own, verdicts) })
	}
	block.Forged = slices.Contains(verdicts[len(own):], false) || block.Forged
	if !block.Forged {
		r.ahead.Block(block)
	}
	return block
}

// decoder decodes payloads while the engine is still ordering them.
type decoder struct {
	mu      sync.Mutex
	pending []*decoding // oldest first
}

type decoding struct {
	payload []byte
	seen    time.Time
	done    chan struct{}
	// These are set once it is done.
	block *ledger.Block
	took  time.Duration
}

func newDecoding(payload []byte) *decoding {
	return &decoding{payload: payload, seen: time.Now(), done: make(chan struct{}, 1)}
}

func (d *decoding) run(decode func([]byte) *ledger.Block) {
	d.block = decode(d.payload)
	d.took = time.Since(d.seen)
	d.done <- struct{}{}
}

func (d *decoder) begin(payload []byte, decode func([]byte) *ledger.Block) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.pending) == previews && len(d.pending[0].done) > 0 {
		d.pending = slices.Delete(d.pending, 0, 1)
	}
	if len(d.pending) < previews && d.find(payload) < 0 {
		begun := newDecoding(payload)
		d.pending = append(d.pending, begun)
		go begun.run(decode)
	}
}

func (d *decoder) finish(payload []byte, decode func([]byte) *ledger.Block) (begun *decoding) {
	d.mu.Lock()
	if i := d.find(payload); i >= 0 {
		begun = d.pending[i]
		d.pending = slices.Delete(d.pending, 0, i+1)
	}
	d.mu.Unlock()
	if begun == nil {
		begun = newDecoding(payload)
		begun.run(decode)
	}
	<-begun.done
	return begun
}

func (d *decoder) find(payload []byte) int {
	return slices.IndexFunc(d.pending, func(p *decoding) bool { return bytes.Equal(p.payload, payload) })
}
