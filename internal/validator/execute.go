package validator

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/conduct"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// previews is how many payloads are kept decoded ahead of their delivery.
const previews = 8

// executed is a block on its way to being certified.
type executed struct {
	*ledger.Result
	at           time.Time
	work         time.Duration
	payloadBytes int
	signed       bool
	checkpoint   *checkpoint
}

// Propose implements order.Application.
func (r *replica) Propose() []byte { return r.intake.Propose() }

// Preview implements order.Application.
func (r *replica) Preview(payload []byte) { r.decoder.begin(payload, r.decode) }

// Deliver implements order.Application.
func (r *replica) Deliver(ordered order.Block) (*wire.ValidatorSet, error) {
	began := time.Now()
	r.intake.Executing()
	block := r.decoder.finish(ordered.Payload, r.decode)
	r.metrics.observe(phaseDecode, began)

	before := r.view.Load()
	signers := before.Validators
	done, err := r.execute(ordered.Payload, block)
	if err != nil {
		return nil, err
	}
	r.judgeLeader(conduct.Block{
		Leader: r.engine.Leader(), Began: began, Ended: done.at, Inputs: conduct.Count(block, before, done.Result),
	})
	done.payloadBytes, done.signed = len(ordered.Payload), signers.Seat(r.self[:]) >= 0
	r.view.Store(done.View)
	r.follow(done.View)
	r.relay.Executed(done.Result)
	if err := r.confirmRestore(done); err != nil {
		return nil, err
	}
	if err := r.notary.Sign(ordered.Height, done.HeaderBytes, signers); err != nil {
		return nil, err
	}
	r.intake.Executed(ordered.Payload, block, done.Result, done.work)
	select {
	case r.executed <- done:
		return done.Header.GetNext(), nil
	case <-r.ctx.Done():
		return nil, context.Cause(r.ctx)
	}
}

func (r *replica) judgeLeader(block conduct.Block) {
	if !r.engine.CaughtUp() {
		return
	}
	if fault := r.conduct.Executed(block); fault != conduct.None {
		r.Log.Warn("asking for another leader", "leader", block.Leader, "because", fault)
		r.engine.Complain()
	}
}

func (r *replica) execute(payload []byte, block *ledger.Block) (done *executed, err error) {
	r.executing.Lock()
	defer r.executing.Unlock()
	defer r.survive(&err)
	defer r.metrics.observe(phaseExecute, time.Now())
	var result *ledger.Result
	work := cpuTime(func() { result, err = r.ledger.Execute(payload, block) })
	if err != nil {
		return nil, err
	}
	done = &executed{Result: result, at: time.Now(), work: work}
	if result.Checkpoint {
		done.checkpoint = &checkpoint{
			record: &nodepb.Checkpoint{
				Consortium: r.consortium, Ledger: r.ledgerName, Height: result.View.Height, Saved: r.ledger.Save(),
			},
			writes: r.store.Freeze(),
		}
	}
	return done, nil
}

// decode makes the checks that need no state. It also checks the deliveries' certificates against the keys that are
// known now, so that the verifier remembers the verdicts when the ledger asks.
func (r *replica) decode(payload []byte) *ledger.Block {
	block := ledger.Decode(r.consortium, r.ledgerName, payload, r.verifier)
	block.Forged = slices.Contains(r.verifier.Certificates(block.Claims(r.view.Load())), false) || block.Forged
	return block
}

// decoder decodes payloads while the engine is still ordering them.
type decoder struct {
	mu      sync.Mutex
	pending []*decoding // oldest first
}

type decoding struct {
	payload []byte
	block   chan *ledger.Block
}

func (d *decoder) begin(payload []byte, decode func([]byte) *ledger.Block) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.pending) == previews && len(d.pending[0].block) > 0 {
		d.pending = slices.Delete(d.pending, 0, 1)
	}
	if len(d.pending) < previews && d.find(payload) < 0 {
		begun := &decoding{payload: payload, block: make(chan *ledger.Block, 1)}
		d.pending = append(d.pending, begun)
		go func() { begun.block <- decode(payload) }()
	}
}

func (d *decoder) finish(payload []byte, decode func([]byte) *ledger.Block) *ledger.Block {
	d.mu.Lock()
	i := d.find(payload)
	if i < 0 {
		d.mu.Unlock()
		return decode(payload)
	}
	begun := d.pending[i]
	d.pending = slices.Delete(d.pending, 0, i+1)
	d.mu.Unlock()
	return <-begun.block
}

func (d *decoder) find(payload []byte) int {
	return slices.IndexFunc(d.pending, func(p *decoding) bool { return bytes.Equal(p.payload, payload) })
}
