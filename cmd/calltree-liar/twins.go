package main

import (
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/wire"
)

// twins is two engines that the validator takes for one. Only the first one's blocks are executed.
type twins struct {
	order.Engine
	twin        order.Engine
	application order.Application
	// alone is set if the twin has stopped.
	alone   atomic.Bool
	variant atomic.Pointer[[]byte]

	progress  *sync.Cond
	delivered uint64
	handovers map[uint64]*wire.ValidatorSet
	stopped   bool
}

func openTwins(open order.Factory, config order.Config) (_ order.Engine, err error) {
	t := &twins{
		application: config.Application, progress: sync.NewCond(new(sync.Mutex)),
		delivered: config.Height, handovers: map[uint64]*wire.ValidatorSet{},
	}
	first, second := config, config
	first.Application, first.Network = original{t.application, t}, side{config.Network, t, false}
	second.Application, second.Network, second.Dir = shadow{t}, side{config.Network, t, true}, config.Dir+"-twin"
	second.Anticipate = nil // It would execute blocks beside the first, on the same ledger.
	if err := os.RemoveAll(second.Dir); err != nil {
		return nil, err
	}
	if t.Engine, err = open(first); err != nil {
		return nil, err
	}
	t.twin, err = open(second)
	return t, err
}

func (t *twins) Run(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		_ = t.twin.Run(ctx)
		t.alone.Store(true)
	})
	err := t.Engine.Run(ctx)
	stop()
	t.note(func() { t.stopped = true })
	running.Wait()
	return err
}

func (t *twins) note(change func()) {
	t.progress.L.Lock()
	defer t.progress.L.Unlock()
	change()
	t.progress.Broadcast()
}

func (t *twins) Receive(from order.NodeKey, message []byte) {
	t.Engine.Receive(from, message)
	if !t.alone.Load() {
		t.twin.Receive(from, message)
	}
}

func (t *twins) Connected(peer order.NodeKey) {
	t.Engine.Connected(peer)
	t.twin.Connected(peer)
}

func (t *twins) Prune(below uint64) {
	t.Engine.Prune(below)
	t.twin.Prune(below)
}

// side is the part of the network that one engine talks to. Until it has caught up, it talks to everyone.
type side struct {
	order.Network
	twins  *twins
	isTwin bool
}

func (s side) Send(to order.NodeKey, message []byte) {
	if s.twins.alone.Load() || !s.twins.twin.CaughtUp() || hearsTwin(to) == s.isTwin {
		s.Network.Send(to, message)
	}
}

type original struct {
	order.Application
	*twins
}

func (o original) Propose(height uint64) []byte {
	payload := o.application.Propose(height)
	if payload != nil {
		variant := rewrite(payload, func(p *wire.Payload) {
			slices.Reverse(p.Calls)
			p.Readings = append(p.Readings, &wire.Reading{})
		})
		o.variant.Store(&variant)
		go o.twin.Wake()
	}
	return payload
}

func (o original) Deliver(block order.Block) (*wire.ValidatorSet, error) {
	next, err := o.application.Deliver(block)
	o.note(func() {
		o.delivered = block.Height
		if next != nil {
			o.handovers[block.Height] = next
		}
	})
	return next, err
}

// shadow executes nothing, and learns from the original where the epochs end.
type shadow struct{ *twins }

func (shadow) Preview([]byte) {}

func (s shadow) Propose(uint64) []byte {
	if variant := s.variant.Swap(nil); variant != nil {
		return *variant
	}
	return nil
}

func (s shadow) Deliver(block order.Block) (*wire.ValidatorSet, error) {
	s.progress.L.Lock()
	defer s.progress.L.Unlock()
	for s.delivered < block.Height {
		if s.stopped {
			return nil, context.Canceled
		}
		s.progress.Wait()
	}
	return s.handovers[block.Height], nil
}
