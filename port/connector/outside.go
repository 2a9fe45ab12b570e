// Package connector joins an outside system, such as a database or a chain, to a port. Implement [Outside] for the system, and
// give it to a [Witness], whose Run does the rest. docs/connectors.md has the rules that the system must keep, and [Check] tests
// them.
package connector

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// Outside is the system behind a port. Its methods are called from several goroutines.
type Outside interface {
	// Place returns the system's identity. It is given no orders unless governance has opened the port for that place. If its
	// address can come to lead to another system, Carry must return no answer of that one's.
	Place(ctx context.Context) ([]byte, error)
	// Pace says how fast it takes pages.
	Pace() Pace
	// Carry carries out a page's orders, any of which it may have had before. It returns only answers that the system will never
	// undo. An order with no answer comes again soon, and one that stays listed despite its answer comes again at longer and
	// longer intervals. No order is in two calls at once.
	//
	// Answers count even beside an error. The other orders are then offered again in halves, unless the error is ErrUnreachable
	// or ErrOwnFailure.
	Carry(ctx context.Context, page Page) ([]port.Answer, error)
	// Books reads the system's own records, as far as it will never undo them.
	Books(ctx context.Context, inquiry Inquiry) (Books, error)
}

// Watched is an Outside that can tell when its system may have lost commits. Any other is taken to have done so whenever it was
// unreachable. No answer to a try is reported until an audit that began after that has reconciled.
type Watched interface {
	// Breaks counts those times. It must have risen by the time that Carry or Books returns anything from after one.
	Breaks() uint64
}

var (
	// ErrUnreachable marks a failure that is not the fault of any order, so that a smaller page would fail too.
	ErrUnreachable = errors.New("the outside system cannot be reached")
	// ErrOwnFailure marks a page in which each order that has no answer has failed by itself, and has held up no other.
	ErrOwnFailure = errors.New("the outside system could not do it")
	// ErrBehind ends an audit whose books lack orders, but come from a copy of the system that may only be behind.
	ErrBehind = errors.New("it is not known whether the books reconcile, since the outside system's node may be behind")
	// ErrOtherPlace marks a system that is not the one for which governance has opened the port.
	ErrOtherPlace = errors.New("this is not the port's outside system")
)

// Pace says how an outside system takes pages.
type Pace struct {
	// PageOrders is the most orders in a page. After a page has failed, the next ones are half its size, and then grow again.
	PageOrders int
	// Pages is the most calls of Carry at once for new orders. Half as many again may carry orders that are being repeated.
	Pages int
	// Pause is the least time from one listing to the next, unless the first has filled its page.
	Pause time.Duration
	// Timeout bounds one call of Carry.
	Timeout time.Duration
	// Lag is how far Books may be behind what other witnesses have seen. An audit waits that long for a difference to go away.
	Lag time.Duration
}

// Page is some orders whose certificate has been checked.
type Page struct {
	// Orders are those that are due, in the sequence of the certified page, which may hold others too.
	Orders []port.Order
	// Receipt returns the proof of the whole certified page, with the ledger's handovers, for a system that checks that itself.
	Receipt func() *wire.Receipt
	// Early takes final answers before Carry returns, so that they need not wait for the rest of the page. It may be nil.
	Early func([]port.Answer)
	// again is the id of a lost order that governance is having tried again. The books differ until that is done.
	again []byte
}

// Inquiry is what an audit asks of an outside system's books.
type Inquiry struct {
	// Through is the last id that the ledger had drawn when the audit began.
	Through port.ID
	// IDs are those that the ledger had not finished with, in order.
	IDs []port.ID
	// Thorough asks for every check, however long it takes. Without it, a running total will do for the tally.
	Thorough bool
	// Gaps are the stretches of ids before Through whose confirmed holds are wanted. Only a thorough inquiry has any.
	Gaps []Gap
}

// Gap is the ids above After and below Before.
type Gap struct{ After, Before port.ID }

// Has reports whether an id lies in it.
func (g Gap) Has(id port.ID) bool { return g.After.Compare(id) < 0 && id.Compare(g.Before) < 0 }

// Books answers an Inquiry. The system may be carrying orders meanwhile, but all the fields must agree on the state of each id.
type Books struct {
	// Confirmed is the tally of the holds up to Through that have been confirmed.
	Confirmed port.Tally
	// States has the state of each of the inquiry's IDs. One that is missing is port.Unknown.
	States map[port.ID]port.State
	// Held has every hold that has not ended.
	Held []Hold
	// InGaps has the confirmed holds in the inquiry's Gaps. A system that cannot list them leaves them unnamed.
	InGaps []Hold
	// Problems are whatever else is wrong, in sentences, such as an escrow that differs from the sum of its holds.
	Problems []string
	// LeftOut names the parts of the books that have not been checked. The ledger refuses calls that require one to be reconciled.
	LeftOut []string
	// Notes are what an operator should know, although nothing is wrong with the books.
	Notes []string
	// Reached is the time of the system's latest record, if these books are a copy's that can fall behind, as a chain's node can.
	Reached time.Time
}

// Recoder is an outside system that may keep a character as another, which it takes for the same.
type Recoder interface {
	// AsKept returns some terms as the system would list them.
	AsKept(ctx context.Context, terms []byte) ([]byte, error)
}

// Hold is what an outside system has recorded for one id.
type Hold struct {
	ID    port.ID
	State port.State
	// Terms are those of the try, or the same JSON value. They may be nil if the system does not keep them.
	Terms []byte
}

// BooksOf answers an inquiry from a listing that has each id of an outside system once.
func BooksOf(inquiry Inquiry, holds iter.Seq2[Hold, error]) (Books, error) {
	books := Books{States: make(map[port.ID]port.State, len(inquiry.IDs))}
	for _, id := range inquiry.IDs {
		books.States[id] = port.Unknown
	}
	for hold, err := range holds {
		if err != nil {
			return Books{}, err
		}
		if _, asked := books.States[hold.ID]; asked {
			books.States[hold.ID] = hold.State
		}
		switch {
		case hold.State == port.Held:
			books.Held = append(books.Held, hold)
		case hold.State == port.Confirmed && hold.ID.Compare(inquiry.Through) <= 0:
			books.Confirmed = books.Confirmed.With(hold.ID)
			if slices.ContainsFunc(inquiry.Gaps, func(gap Gap) bool { return gap.Has(hold.ID) }) {
				books.InGaps = append(books.InGaps, hold)
			}
		}
	}
	return books, nil
}
