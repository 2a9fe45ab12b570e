package connector

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// A running witness is four loops, so that no step waits for another:
//
//   - follow lists each new order once, and hands its page to a carrier;
//   - repeat lists all the open orders whenever one of them is due again, and hands on those that are;
//   - report sends the answers that the carriers have left;
//   - review compares the outside system's books with the ledger's.
//
// Nothing that they remember matters to safety. An order stays listed until it is answered, and the outside system takes each at
// most once. So a witness that is killed begins again from the first open order, and two copies of it can run side by side.

// Ledger is the part of a *client.Client that witnesses and audits use.
type Ledger interface {
	ExchangeOrders(ctx context.Context, witness client.Signer, name string, report client.PortReport) (*client.OrderPage, error)
	AskPort(ctx context.Context, signer client.Signer, ledger string, query *wire.PortQuery) (receipt.Statement, error)
	History(ctx context.Context, signer client.Signer, ledger string, span client.Range) iter.Seq2[client.Entry, error]
}

// Witness is one member who looks at a port and at its outside system.
type Witness struct {
	Ledger Ledger
	// Signer must be one of the port's witnesses. For Audit, an auditor will also do.
	Signer client.Signer
	// Port is ledger/name.
	Port    string
	Outside Outside
	// Log is told when trouble begins and when it ends. The default is slog's.
	Log *slog.Logger
}

const (
	// askTimeout bounds one question to the ledger.
	askTimeout = 10 * time.Second
	// retryPause follows a question that has failed.
	retryPause = 250 * time.Millisecond
	// Each listing makes a block. So a witness pauses for this part of the time since it last saw an order, up to idlePause.
	idlePart  = 16
	idlePause = 200 * time.Millisecond
)

// run is a Witness at work.
type run struct {
	Witness
	pace     Pace
	place    []byte
	schedule *schedule
	outbox   *outbox
	troubles *troubles
	// assurance says whether answers to tries may be reported, and outages counts the pages that found the system unreachable.
	assurance *assurance
	outages   atomic.Uint64
	// pageOrders is the size of the next page.
	pageOrders atomic.Int64
	// suspect asks for an audit now.
	suspect signal
	tasks   sync.WaitGroup
	stop    context.CancelCauseFunc
}

// Run carries the port's orders and reports their answers, until the context ends. It outlasts any failure that may pass. It
// returns an error only if it cannot be this port's witness, as when the outside system is not the one that governance has named.
func (w Witness) Run(ctx context.Context) error {
	r := &run{Witness: w, pace: w.Outside.Pace(), schedule: newSchedule(), outbox: newOutbox(), suspect: newSignal()}
	if r.pace.PageOrders < 1 || r.pace.PageOrders > port.PageOrders || r.pace.Pages < 1 || r.pace.Timeout <= 0 {
		return fmt.Errorf("a pace needs pages of 1 to %d orders, at least one page at once, and a timeout", port.PageOrders)
	}
	r.troubles, r.assurance = newTroubles(w.Log), newAssurance()
	r.pageOrders.Store(int64(r.pace.PageOrders))
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	r.stop = stop
	r.findPlace(running)
	for _, loop := range []func(context.Context){r.follow, r.repeat, r.report, r.review} {
		r.tasks.Go(func() { loop(running) })
	}
	r.tasks.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

func (r *run) findPlace(ctx context.Context) {
	for ctx.Err() == nil {
		asking, cancel := context.WithTimeout(ctx, r.pace.Timeout)
		place, err := r.Outside.Place(asking)
		passing := errors.Is(err, ErrUnreachable) || asking.Err() != nil
		cancel()
		if err != nil && !passing {
			r.stop(err)
		}
		r.troubles.note(ctx, reaching, err)
		if err == nil {
			r.place = place
			return
		}
		sleep(ctx, retryPause)
	}
}

func (w Witness) checkPlace(opened, found []byte) error {
	if bytes.Equal(opened, found) {
		return nil
	}
	return fmt.Errorf("%w: port %s has been opened for the place %q, and this one has %q",
		ErrOtherPlace, w.Port, fmt.Sprintf("%x", opened), fmt.Sprintf("%x", found))
}

// lasting are the codes of the failures that asking again cannot mend.
var lasting = []string{contract.Unauthorized, contract.NotFound, contract.Invalid}

// exchange asks the ledger until it answers. It returns nil if the run has ended.
func (r *run) exchange(ctx context.Context, report client.PortReport) *client.OrderPage {
	for ctx.Err() == nil {
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		page, err := r.Ledger.ExchangeOrders(asking, r.Signer, r.Port, report)
		cancel()
		if failure, ok := errors.AsType[*client.Error](err); ok && slices.Contains(lasting, failure.Code) {
			r.stop(err)
		}
		r.troubles.note(ctx, askingLedger, err)
		if err == nil {
			return page
		}
		sleep(ctx, retryPause)
	}
	return nil
}

// list returns the page after a cursor, or nil if the run has ended.
func (r *run) list(ctx context.Context, after uint64) *client.OrderPage {
	page := r.exchange(ctx, client.PortReport{After: after, Limit: int(r.pageOrders.Load())})
	if page == nil {
		return nil
	}
	if err := r.checkPlace(page.Status.GetPort().GetPlace(), r.place); err != nil {
		r.stop(err)
		return nil
	}
	return page
}

// follow carries each order for the first time. It lists only when a carrier is free, so a slow system gets fuller pages.
func (r *run) follow(ctx context.Context) {
	carriers, busy := make(slots, r.pace.Pages), time.Now()
	var after uint64
	var last *wire.PortStatus
	for carriers.take(ctx) {
		began := time.Now()
		page := r.list(ctx, after)
		if page == nil {
			return
		}
		r.hand(ctx, page, r.schedule.takeNew(page.Orders), carriers)
		if len(page.Orders) > 0 {
			busy = time.Now()
		}
		after = page.Next
		if last != nil && (page.Status.Review != last.Review || lastDrawn(page.Status).Series() != lastDrawn(last).Series()) {
			after = 0 // A cut brings back the orders that its lost blocks had closed.
			r.suspect.raise()
		}
		last = page.Status
		if !page.More {
			sleep(ctx, max(r.pace.Pause, min(time.Since(busy)/idlePart, idlePause))-time.Since(began))
		}
	}
}

// repeat carries the orders that are still listed when they are due again. They come with a fresh certificate, since a chain
// believes no other, and with carriers of their own, so that they cannot keep new orders waiting.
func (r *run) repeat(ctx context.Context) {
	carriers := make(slots, (r.pace.Pages+1)/2)
	for r.schedule.awaitDue(ctx) {
		sweep := r.schedule.beginSweep()
		for after, more := uint64(0), true; more && carriers.take(ctx); {
			page := r.list(ctx, after)
			if page == nil {
				return
			}
			due, reachedNew := r.schedule.takeDue(page.Orders)
			r.hand(ctx, page, due, carriers)
			after, more = page.Next, page.More && !reachedNew
		}
		r.schedule.endSweep(sweep)
		sleep(ctx, max(r.pace.Pause, soonestRepeat))
	}
}

// hand carries some of a page's orders in the background, and then frees their carrier.
func (r *run) hand(ctx context.Context, page *client.OrderPage, orders []port.Order, carriers slots) {
	r.tasks.Go(func() {
		defer carriers.free()
		if len(orders) > 0 {
			r.carry(ctx, Page{Orders: orders, Receipt: page.Statement.Receipt, again: page.Status.GetAgain()})
		}
	})
}
