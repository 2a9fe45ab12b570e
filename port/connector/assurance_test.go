package connector_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
)

// watched is the world's outside system, which now says when it may have lost commits.
type watched struct{ *world }

func (w watched) Breaks() (breaks uint64) {
	w.with(func() { breaks = w.breaks })
	return breaks
}

func (w *world) runWatched() {
	witness := w.witness()
	witness.Outside = watched{w}
	ctx, cancel := context.WithCancel(w.t.Context())
	done := make(chan error)
	go func() { done <- witness.Run(ctx) }()
	w.t.Cleanup(func() {
		cancel()
		if err := <-done; err != nil {
			w.t.Error(err)
		}
	})
}

func TestNoDealGoesThroughWhileAnAuditHangs(t *testing.T) {
	inWorld(t, func(w *world) {
		var hangs atomic.Bool
		w.beforeBooksRead = func() {
			for hangs.Load() && w.t.Context().Err() == nil {
				time.Sleep(time.Second)
			}
		}
		w.start()
		w.deal(1)
		w.expectBooked(time.Second, 1)
		hangs.Store(true)
		time.Sleep(15 * time.Second)
		w.deal(1)
		w.expectBooked(time.Minute, 1)
		hangs.Store(false)
		w.expectBooked(5*time.Second, 2)
	})
}

func TestNoDealGoesThroughBetweenALossAndItsAudit(t *testing.T) {
	for name, lose := range map[string]func(*world){
		"before the witness began": func(w *world) {
			w.bookTen()
			delete(w.states, idOf(10))
			w.start()
		},
		"in an outage": func(w *world) {
			w.bookTen()
			var down atomic.Bool
			w.beforeCarry = func(connector.Page) error {
				if down.Swap(false) {
					return connector.ErrUnreachable
				}
				return nil
			}
			w.start()
			time.Sleep(time.Second / 2)
			w.with(func() { delete(w.states, idOf(10)) })
			down.Store(true)
		},
		"with no failure": func(w *world) {
			w.bookTen()
			w.beforeCarry = func(connector.Page) error {
				w.with(func() { w.breaks = 1 })
				return nil
			}
			w.runWatched()
			time.Sleep(time.Second / 2)
			w.with(func() { delete(w.states, idOf(10)) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				lose(w)
				w.deal(1)
				w.expectBooked(10*time.Second, 10)
				w.with(func() { w.states[idOf(10)] = port.Confirmed })
				w.expectBooked(10*time.Second, 11)
			})
		})
	}
}

func TestAWitnessStopsThePortWhileAnotherSystemAnswers(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start()
		for _, found := range []string{"here", "there", "here"} {
			time.Sleep(time.Second)
			w.with(func() { w.place = []byte(found) })
			time.Sleep(4 * time.Second)
			w.with(func() {
				if w.stopped != (found == "there") {
					t.Errorf("with the place %q, stopped is %v", found, w.stopped)
				}
			})
		}
	})
}

func TestOrdersThatFailByThemselvesAreNeitherHalvedNorHurried(t *testing.T) {
	inWorld(t, func(w *world) {
		w.beforeCarry = func(connector.Page) error { return connector.ErrOwnFailure }
		w.deal(40)
		w.start()
		w.expectBooked(2*time.Minute, 0)
		w.with(func() {
			if len(w.pages) > 15 {
				t.Errorf("the pages were %v", w.pages)
			}
		})
	})
}
