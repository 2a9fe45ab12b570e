package driver

import (
	"context"
	"time"

	"harbourline.example/calltree/internal/thread"
)

// sealBehind is the work from which a block is sealed beside the next one. A shorter one is not worth waking a thread for.
const sealBehind = 5 * time.Millisecond

// sealing does what follows the execution of blocks behind the engine's thread, one job at a time and in order. That is the
// hashing and signing of one block at most, and the passing on of those that have become final meanwhile.
type sealing struct {
	thread.Group
	// ended is raised when the last job has. It is nil if none has begun since the engine's thread last waited for them.
	ended thread.Signal
	// failed is why a job has. No later one is done, since the block path must miss no block.
	failed error
}

func (s *sealing) idle() bool { return s.ended == nil || len(s.ended) > 0 }

func (s *sealing) drain() error {
	s.Wait()
	s.ended = nil
	return s.failed
}

// sealInTurn hashes a block once those before it have been sealed, and then goes on with it.
//
// A block that was anticipated has a second turn when it is final. That does not wait, since a validator that is behind has just
// handed over a later block, and would never execute one while it seals another.
func (d *Driver) sealInTurn(done *Executed, then func() error) error {
	s, holds := &d.sealing, done.holdsLedger() || done.Header.GetNext() != nil
	if holds || !done.hadTurn || s.idle() {
		if err := s.drain(); err != nil {
			return err
		}
	}
	done.hadTurn = true
	if holds || done.Work < sealBehind && s.ended == nil {
		done.Seal()
		return then()
	}
	before, ended := s.ended, thread.NewSignal()
	s.ended = ended
	s.Go(func() {
		defer ended.Raise()
		if before != nil {
			thread.Receive(context.Background(), d.runtime, before)
		}
		if s.failed != nil {
			return
		}
		done.Seal()
		s.failed = then()
		if s.failed != nil {
			d.stop(s.failed)
		}
	})
	return nil
}
