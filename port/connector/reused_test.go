package connector_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/wire"
)

// bookedOnLostHold starts a witness once a ledger that was put back has drawn the id of a hold again.
func bookedOnLostHold(t *testing.T, kept []byte, ordered string) (booked bool) {
	inWorld(t, func(w *world) {
		id := idOf(1)
		w.states[id], w.terms, w.ordered = port.Held, map[port.ID][]byte{id: kept}, []byte(ordered)
		w.deal(1)
		stop := w.start()
		time.Sleep(10 * time.Second)
		stop()
		booked = w.booked.Count > 0
	})
	return booked
}

func TestNoDealIsBookedOnAHoldWithOtherTerms(t *testing.T) {
	for _, each := range []struct {
		kept, ordered string
		same          bool
	}{
		{"\x01pay 5", "\x01pay 5", true},
		{"\x01pay 5", "\x01pay 7", false},
		{`{"to": "b", "sum": [100, 1.50, null]}`, `{"sum":[1e2,1.5,null],"to":"\u0062"}`, true},
		{`{"sum":9007199254740992}`, `{"sum":9007199254740993}`, false},
		{`{"sum":5}`, `{"sum":"5"}`, false},
		{`{"sum":5}`, `{"sum":5,"to":"b"}`, false},
		{`5 a`, `5 b`, false},
		{`null`, `{"sum":5}`, true},
		{`"{\"sum\": 5}"`, `{"sum":5}`, true},
		{`"{\"sum\": 7}"`, `{"sum":5}`, false},
	} {
		if got := bookedOnLostHold(t, []byte(each.kept), each.ordered); got != each.same {
			t.Errorf("an order for %q is booked on a hold of %q: %t", each.ordered, each.kept, got)
		}
	}
}

func TestNoDealIsBookedOnALostHoldWhoseTermsAreNotKept(t *testing.T) {
	var verdict error
	if bookedOnLostHold(t, nil, "pay 7") {
		verdict = errors.New("it is booked on the lost hold")
	}
	knownbug.Expect(t, verdict, "booked on the lost hold")
}

// shouting keeps its terms in capitals.
type shouting struct{ connector.Outside }

func (shouting) AsKept(_ context.Context, terms []byte) ([]byte, error) {
	return bytes.ToUpper(terms), nil
}

func TestTermsAreComparedAsTheSystemKeepsThem(t *testing.T) {
	for kept, findings := range map[string]int{"PAY B": 0, "PAY C": 1} {
		inWorld(t, func(w *world) {
			w.states[idOf(1)], w.terms, w.ordered = port.Held, map[port.ID][]byte{idOf(1): []byte(kept)}, []byte("pay b")
			w.deal(1)
			witness := w.witness()
			witness.Outside = shouting{w}
			if got := must(witness.Audit(w.t.Context())).Findings; len(got) != findings {
				t.Errorf("a hold of %q gives %v", kept, got)
			}
		})
	}
}

// node is a copy of the outside system that has reached a time.
type node struct {
	connector.Outside
	reached time.Time
}

func (n node) Books(ctx context.Context, inquiry connector.Inquiry) (connector.Books, error) {
	books, err := n.Outside.Books(ctx, inquiry)
	books.Reached = n.reached
	return books, err
}

func TestANodeThatIsBehindShowsNoLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		w.past(3)
		through := func(sinceRead time.Duration) (*connector.Audit, error) {
			witness := w.witness()
			witness.Outside = node{w, time.UnixMilli(0).Add(sinceRead)}
			return witness.Audit(w.t.Context())
		}
		if audit, err := through(-time.Hour); err != nil || len(audit.Findings) > 0 {
			t.Errorf("a quiet chain that has every order gives %v, %v", audit, err)
		}
		delete(w.states, idOf(3))
		if audit, err := through(-time.Hour); !errors.Is(err, connector.ErrBehind) {
			t.Errorf("a node that is behind gives %v, %v", audit, err)
		}
		if audit, err := through(0); err != nil || audit.Findings[0].Kind != connector.Lost {
			t.Errorf("a node that has caught up gives %v, %v", audit, err)
		}
	})
}

// A chain that has lost blocks, and has made none since, looks like a node that is behind.
func TestAWitnessWhoseNodeLacksOrdersStopsThePortHoweverOldItsLastBlock(t *testing.T) {
	inWorld(t, func(w *world) {
		w.bookTen()
		delete(w.states, idOf(3))
		witness := w.witness()
		witness.Outside = node{w, time.UnixMilli(0).Add(-time.Hour)}
		ctx, stop := context.WithTimeout(w.t.Context(), time.Minute)
		defer stop()
		_ = witness.Run(ctx)
		if !w.stopped {
			t.Error("the port is open")
		}
	})
}

func TestOpenOrdersAloneAreRedoneInTurn(t *testing.T) {
	inWorld(t, func(w *world) {
		w.drawn = 2
		for count := range w.drawn {
			id := idOf(count + 1)
			order := &wire.PortOrder{Verb: uint32(port.Confirm), Id: id[:]}
			w.splits = append(w.splits, &wire.OpenOrder{Order: order, Split: true, Turn: 9 - count})
		}
		var again []uint64
		for _, f := range must(w.witness().Audit(w.t.Context())).Findings {
			again = append(again, f.Hold.ID.Count())
		}
		if fmt.Sprint(again) != "[2 1]" {
			t.Errorf("a repair would go by %v", again)
		}
	})
}
