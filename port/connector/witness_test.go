package connector_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
)

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) { test(newWorld(t)) })
}

func TestListingCarryingAndReportingOverlap(t *testing.T) {
	inWorld(t, func(w *world) {
		w.beforeCarry = func(connector.Page) error { time.Sleep(roundTrip); return nil }
		const pages = 50
		w.deal(pages * w.pace.PageOrders)
		w.start()
		// A page of tries and one of confirms each take three steps, and one page can take each step at a time.
		w.expectBooked((2*pages+5)*roundTrip, w.drawn)
		w.with(func() {
			for id, times := range w.carried {
				if times != 2 {
					t.Fatalf("%v was carried %d times", id, times)
				}
			}
		})
	})
}

func TestAnIdleWitnessBacksOff(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start()
		w.expectBooked(100*time.Second, 0)
		w.deal(1)
		w.expectBooked(200*time.Millisecond+5*roundTrip, 1)
		w.with(func() {
			if w.listings > 550 {
				t.Errorf("%d listings in 100 s", w.listings)
			}
		})
	})
}

func TestAStuckEndingComesLessAndLessOften(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cannotEnd = idOf(1)
		w.start()
		for range 600 {
			w.deal(1)
			time.Sleep(500 * time.Millisecond)
		}
		w.expectBooked(time.Second, 599)
		w.with(func() {
			if times := w.carried[idOf(1)]; times > 20 {
				t.Errorf("it was carried %d times in five minutes", times)
			}
			w.cannotEnd = port.ID{}
		})
		w.expectBooked(31*time.Second, 600)
	})
}

func TestAnOrderThatFailsItsPageHoldsUpNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		w.beforeCarry = func(page connector.Page) error {
			if slices.ContainsFunc(page.Orders, func(o port.Order) bool { return o.ID == idOf(20) }) {
				return errors.New("bad order")
			}
			return nil
		}
		w.deal(64)
		w.start()
		w.expectBooked(10*roundTrip, 63)
	})
}

func TestPagesShrinkToWhatFitsAndGrowAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		var fits atomic.Int64
		fits.Store(10)
		w.beforeCarry = func(page connector.Page) error {
			if len(page.Orders) > int(fits.Load()) {
				return errors.New("out of gas")
			}
			return nil
		}
		w.deal(1000)
		w.start()
		w.expectBooked(20*time.Second, 1000)
		expectLargest := func(least, most int) {
			w.with(func() {
				if largest := slices.Max(w.pages[len(w.pages)/2:]); largest < least || largest > most {
					t.Errorf("the largest of the later pages has %d orders", largest)
				}
			})
		}
		expectLargest(5, 20)
		fits.Store(64)
		w.deal(1000)
		w.expectBooked(20*time.Second, 2000)
		expectLargest(64, 64)
	})
}

func TestAnUnreachableSystemIsNotGivenHalves(t *testing.T) {
	inWorld(t, func(w *world) {
		back := time.Now().Add(time.Minute)
		w.beforeCarry = func(connector.Page) error {
			if time.Now().Before(back) {
				return connector.ErrUnreachable
			}
			return nil
		}
		w.deal(64)
		w.start()
		w.expectBooked(62*time.Second, 64)
		w.with(func() {
			if len(w.pages) > 70 || slices.Min(w.pages) != 64 {
				t.Errorf("the pages were %v", w.pages)
			}
		})
	})
}

func TestEveryDealIsBookedWhateverIsKilledOrDown(t *testing.T) {
	for seed := range uint64(10) {
		inWorld(t, func(w *world) {
			var down atomic.Bool
			w.beforeCarry = func(connector.Page) error {
				time.Sleep(roundTrip / 3)
				if down.Load() {
					return connector.ErrUnreachable
				}
				return nil
			}
			random, kills := rand.New(rand.NewPCG(seed, 0)), []func(){w.start(), w.start()}
			for range 200 {
				w.deal(random.IntN(20))
				time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
				down.Store(random.IntN(4) == 0)
				w.with(func() { w.ledgerFails = []string{4: "expired"}[random.IntN(5)] })
				if i := random.IntN(20); i < len(kills) {
					kills[i]()
					kills[i] = w.start()
				}
			}
			down.Store(false)
			w.with(func() { w.ledgerFails = "" })
			w.expectBooked(10*time.Second, w.drawn)
			w.with(func() {
				if w.review > 0 {
					t.Errorf("seed %d: an audit has stopped the port", seed)
				}
			})
		})
	}
}

func TestAnOrderThatACutBringsBackIsCarried(t *testing.T) {
	inWorld(t, func(w *world) {
		w.deal(1)
		w.start()
		w.expectBooked(time.Minute, 1)
		w.with(func() {
			w.listed, w.booked = []listing{{port.Order{Verb: port.Confirm, ID: idOf(1)}, 2}}, port.Tally{}
			w.stopped, w.review = true, 1
		})
		w.expectBooked(time.Second, 1)
	})
}

func TestAWitnessThatHasBeenReplacedStops(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ledgerFails = "unauthorized"
		if err := w.witness().Run(w.t.Context()); err == nil {
			t.Error("it has ended with no error")
		}
	})
}

type elsewhere struct{ *world }

func (elsewhere) Place(context.Context) ([]byte, error) { return []byte("there"), nil }

func TestAnotherSystemGetsNoOrders(t *testing.T) {
	inWorld(t, func(w *world) {
		w.deal(1)
		witness := w.witness()
		witness.Outside = elsewhere{w}
		if err := witness.Run(w.t.Context()); err == nil || !strings.Contains(err.Error(), "place") || len(w.pages) > 0 {
			t.Errorf("got %v, after %d pages", err, len(w.pages))
		}
	})
}
