package driver

import (
	"bytes"
	"errors"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/blockpath"
)

// A distant validator executes the next block while the last round of votes is under way, and sends its share to the
// ledgers that wait for the result. Everything else that follows from a block waits until it is delivered.
//
// A ledger cannot undo a block. If another is delivered, the driver stops, and its host starts a new one from the last
// checkpoint, as after a crash. That takes a skipped slot, and can befall at most two honest validators at once.

// CautiousFor is how long a validator then executes only final blocks, so that a liar cannot keep it restarting.
const CautiousFor = 10 * time.Minute

// ErrAbandoned means that a block was executed before it was final, and that another has taken its place.
var ErrAbandoned = errors.New("a block that it had begun to execute was abandoned")

// execution is a block that has been executed, and of which the block path has not been told.
type execution struct {
	*Executed
	decoded *decoding
	// took is how long that took, if it was done before the block was delivered.
	took time.Duration
}

// anticipate leaves a block with decrees alone, so that the settings which a validator reports are always final.
func (d *Driver) anticipate(block order.Anticipation) error {
	began, worthwhile := d.runtime.Now(), false
	if began.Before(d.cautiousUntil) || !d.replay.ended {
		return nil
	}
	d.sealing.Wait()
	if d.Look(func(m *blockpath.Machine) { worthwhile = m.Anticipates() }); !worthwhile {
		return nil
	}
	decoded := d.finishDecoding(block.Payload)
	if d.ahead = (execution{decoded: decoded}); len(decoded.block.Decrees) > 0 {
		return nil
	}
	done, err := d.host.Execute(block.Payload, decoded.block, began)
	if err != nil {
		return err
	}
	d.ahead.Executed, d.ahead.took = done, d.runtime.Since(began)
	if done.Seal(); len(done.Batches) == 0 {
		return nil
	}
	signed, err := d.path.machine.Sign(done.Result, d.View().Validators)
	if err == nil {
		d.step(func(now time.Time) { d.path.machine.Anticipated(now, block.ID, done.Result, signed) })
	}
	return err
}

// execute does whatever anticipate has left undone of a final block.
func (d *Driver) execute(payload []byte, began time.Time) (e execution, err error) {
	e, d.ahead = d.ahead, execution{}
	if e.decoded == nil || !bytes.Equal(e.decoded.payload, payload) {
		if e.Executed != nil {
			return e, ErrAbandoned
		}
		e.decoded = d.finishDecoding(payload)
	}
	if e.Executed != nil {
		e.At = began
		return e, nil
	}
	e.Executed, err = d.host.Execute(payload, e.decoded.block, began)
	return e, err
}
