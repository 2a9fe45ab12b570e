package driver

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/blockpath"
)

// A distant validator executes a block while the last round of votes is under way, and sends its share at once. Everything else
// that follows from a block waits until it is delivered.
//
// A ledger cannot undo a block. If another is delivered, the driver stops, and its host starts a new one from the last
// checkpoint, as after a crash. That takes a skipped slot, and can befall at most f honest validators at once.

// CautiousFor is how long a validator then executes only final blocks, so that a liar cannot keep it restarting.
const CautiousFor = 10 * time.Minute

// ErrAbandoned means that a block was executed before it was final, and that another has taken its place.
var ErrAbandoned = errors.New("a block that it had begun to execute was abandoned")

// lookahead has the blocks that the engine has anticipated, and not yet delivered.
type lookahead struct {
	// delivered is the ID of the last final block.
	delivered []byte
	// begun follow that block without a gap. All but the last have been executed.
	begun []*execution
	// waiting cannot begin yet.
	waiting []order.Anticipation
}

// execution is a block that has been decoded, and that the block path has not been told is final.
type execution struct {
	*Executed
	decoded *decoding
	// These are set if it was begun before it was delivered. It took so long to execute.
	id   []byte
	took time.Duration
	// signed is set if the block needs no further signature. It belongs to the sealing thread until that has ended.
	signed *blockpath.Signed
}

// next returns the block that can begin now, if any, and the ledger as it is before that block. None can follow a handover,
// a switch of format, or a checkpoint whose state has not been captured.
func (a *lookahead) next(final *ledger.View) (*order.Anticipation, *ledger.View) {
	view, parent := final, a.delivered
	if len(a.begun) > 0 {
		last := a.begun[len(a.begun)-1]
		if last.Executed == nil || last.holdsLedger() || last.View.Format != final.Format ||
			last.View.Validators.GetEpoch() != final.Validators.GetEpoch() {
			return nil, nil
		}
		view, parent = last.View, last.id
	}
	for _, block := range slices.Backward(a.waiting) {
		if block.Height == view.Height+1 && bytes.Equal(block.Parent, parent) {
			return &block, view
		}
	}
	return nil, nil
}

// deliver returns what has been done at a final block's height, or nil.
func (a *lookahead) deliver(block order.Block) (begun *execution) {
	a.delivered = block.ID
	a.waiting = slices.DeleteFunc(a.waiting, func(w order.Anticipation) bool { return w.Height <= block.Height })
	if len(a.begun) > 0 {
		begun = a.begun[0]
		a.begun = slices.Delete(a.begun, 0, 1)
	}
	return begun
}

func (d *Driver) anticipate(block order.Anticipation) error {
	if d.runtime.Now().Before(d.cautiousUntil) || !d.replay.ended {
		return nil
	}
	d.ahead.waiting = append(d.ahead.waiting, block)
	return d.runAhead()
}

// runAhead leaves a block with decrees alone, so that the settings which a validator reports are always final.
func (d *Driver) runAhead() (err error) {
	for {
		block, before := d.ahead.next(d.View())
		if block == nil || !d.anticipates() {
			return nil
		}
		began := d.runtime.Now()
		e := &execution{decoded: d.finishDecoding(block.Payload, before), id: block.ID}
		d.ahead.begun = append(d.ahead.begun, e)
		if len(e.decoded.block.Decrees) > 0 {
			return nil
		}
		e.Executed, err = d.host.Execute(block.Payload, e.decoded.block, began)
		if err != nil {
			return err
		}
		e.took = d.runtime.Since(began)
		if err := d.sealInTurn(e.Executed, func() error { return d.signAhead(e, before) }); err != nil {
			return err
		}
		if err := d.captureAhead(e.Executed, before); err != nil {
			return err
		}
	}
}

// captureAhead lets blocks follow a routine checkpoint before that is final. They would otherwise lose a round trip. It must
// not wait for the disk, since an earlier checkpoint may be waiting for this thread to deliver its block.
func (d *Driver) captureAhead(done *Executed, before *ledger.View) error {
	routine := done.View.Format == before.Format && before.Rotation == nil && !stepsRotation(before, done.View)
	if !done.holdsLedger() || !routine || !d.diskKeepsUp() {
		return nil
	}
	return d.capture(done)
}

func (d *Driver) anticipates() (worthwhile bool) {
	d.Look(func(m *blockpath.Machine) { worthwhile = m.Anticipates() })
	return worthwhile
}

func (d *Driver) signAhead(e *execution, before *ledger.View) error {
	signed, err := d.sign(e.Result, before.Validators)
	if err == nil {
		d.step(func(now time.Time) { e.signed = d.path.machine.Anticipated(now, e.id, e.Result, signed) })
	}
	return err
}

// execute does whatever runAhead has left undone of a final block.
func (d *Driver) execute(block order.Block, began time.Time) (e *execution, err error) {
	e = d.ahead.deliver(block)
	if e == nil || !bytes.Equal(e.decoded.payload, block.Payload) {
		if e != nil && e.Executed != nil {
			return nil, ErrAbandoned
		}
		e = &execution{decoded: d.finishDecoding(block.Payload, d.View())}
	}
	if e.Executed != nil {
		e.At = began
		return e, nil
	}
	e.Executed, err = d.host.Execute(block.Payload, e.decoded.block, began)
	return e, err
}
