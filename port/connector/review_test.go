package connector_test

import (
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/port"
)

// slowOnce has the audit after the first take some time.
func (w *world) slowOnce(takes time.Duration) {
	var audits atomic.Int64
	w.beforeBooksRead = func() {
		if audits.Add(1) == 2 {
			time.Sleep(takes)
		}
	}
}

func TestAnAuditThatFailsLateIsSoonRepeated(t *testing.T) {
	inWorld(t, func(w *world) {
		w.slowOnce(20 * time.Minute)
		w.start()
		time.Sleep(20*time.Minute + 5*time.Second)
		w.deal(1)
		w.expectBooked(5*time.Second, 1)
	})
}

func TestOneSlowAuditDoesNotPutOffTheNext(t *testing.T) {
	inWorld(t, func(w *world) {
		w.bookTen()
		w.slowOnce(time.Minute)
		w.start()
		time.Sleep(70 * time.Second)
		w.with(func() { w.states[idOf(10)] = port.Unknown })
		time.Sleep(5 * time.Second)
		w.with(func() {
			if !w.stopped {
				t.Error("a lost confirm has not stopped the port")
			}
		})
	})
}

func TestBooksOfAnyLengthAreReadInTheEnd(t *testing.T) {
	inWorld(t, func(w *world) {
		w.beforeBooksRead = func() { time.Sleep(15 * time.Minute) }
		w.start()
		time.Sleep(31 * time.Minute)
		w.deal(1)
		w.expectBooked(5*time.Second, 1)
	})
}
