package drive

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/tools/promises/record"
)

const (
	portLedger, portName, portPlace = "cash", "core", "promises"
	// witnessLife is how long a connector runs before another, which remembers nothing, takes its place.
	witnessLife = 7 * time.Second
)

var witnesses = []string{member(institutions - 2), member(institutions - 3)}

func (s Setting) openPort(ctx context.Context) error {
	return s.enact(ctx, "port", portLedger, portName, "--witnesses", strings.Join(witnesses, ","),
		"--callers", strings.Join(each("%s/probe", ledgers...), ","), "--place", hex.EncodeToString([]byte(portPlace)))
}

// usePort sends deals with a payment outside. The system rejects some, and others fail or run out of time once they are held.
func (r *run) usePort(ctx context.Context, stop <-chan struct{}) {
	a := newAuthor(r.Seed, "port")
	for passed(r.extraEvery(), stop) {
		l, pay := shuffled(a, ledgers...), step{Op: "pay", Label: a.label(), Amount: int64(a.IntN(8))}
		root := a.sweep(l[0], l[1])
		if a.chance(20) {
			root.Steps = append(root.Steps, step{Op: plannedCode})
		}
		if r.lossy {
			a.insert(root, step{Op: "call", Calls: []*segment{{portLedger, r.withMark(a, portLedger, pay)}}})
		} else {
			a.insert(root, pay)
		}
		call := a.call(root)
		if a.chance(20) {
			call.Deadline = time.Duration(50+a.IntN(400)) * time.Millisecond
		}
		payment := &record.Payment{Call: call.Name(), Label: pay.Label, Ledger: portLedger}
		r.record.Payments = append(r.record.Payments, payment)
		r.spawn(func() {
			if r.send(ctx, r.main, call, usualPatience).Verdict == record.Accepted && !r.lossy {
				r.awaitBooking(ctx, call, payment)
			}
		})
	}
}

// awaitBooking asks another client than the one that made the call.
func (r *run) awaitBooking(ctx context.Context, call *record.Call, payment *record.Payment) {
	signer := r.signers[call.Signers[0]]
	root, _, _ := strings.Cut(call.Method, "/")
	booked, err := persist(ctx, func() (time.Time, error) {
		outcome, err := r.spare.Status(ctx, signer, root, signer.Name, call.ID)
		if err == nil {
			err = r.spare.Booked(ctx, signer, outcome)
		}
		return time.Now(), err
	})
	r.expect(record.Matched, "the booking of "+call.Name(), answer(err), succeeded)
	if err == nil {
		payment.Booked = booked
	}
}

func (r *run) witnessOf(name string) connector.Witness {
	return connector.Witness{
		Ledger: r.main, Signer: r.signers[name], Port: portLedger + "/" + portName, Outside: r.system,
		Log: slog.New(slog.DiscardHandler),
	}
}

func (r *run) witness(ctx context.Context, name string) {
	w := r.witnessOf(name)
	for ctx.Err() == nil {
		life, end := context.WithTimeout(ctx, witnessLife)
		err := w.Run(life)
		gaveUp := life.Err() == nil
		end()
		if gaveUp {
			r.expect(record.Matched, "witnessing through the faults", fmt.Sprint(err), "no end")
			return
		}
	}
}

// connectPort runs the port's witnesses until they are stopped.
func (r *run) connectPort(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	system := &outsideSystem{
		states: map[port.ID]port.State{}, terms: map[port.ID][]byte{}, holds: map[string]*record.OutsideHold{},
	}
	r.system, r.record.Outside = system, system.holds
	var running sync.WaitGroup
	for _, name := range witnesses {
		running.Go(func() { r.witness(ctx, name) })
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func (r *run) awaitOrders(ctx context.Context) error {
	return drain(ctx, func(ctx context.Context) error {
		_, open, err := r.main.OpenOrders(ctx, r.signers[auditor], portLedger+"/"+portName)
		if len(open) > 0 {
			return fmt.Errorf("the port does not finish with %v", open[0])
		}
		return err
	})
}

// outsideSystem obeys every order, and notes what it has done. It rejects a payment of nothing.
type outsideSystem struct {
	mu     sync.Mutex
	states map[port.ID]port.State
	terms  map[port.ID][]byte
	holds  map[string]*record.OutsideHold
}

func (*outsideSystem) Place(context.Context) ([]byte, error) { return []byte(portPlace), nil }

func (*outsideSystem) Pace() connector.Pace {
	return connector.Pace{PageOrders: 64, Pages: 2, Pause: usualLatency / 2, Timeout: answerWithin}
}

func (s *outsideSystem) Carry(_ context.Context, page connector.Page) (answers []port.Answer, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, order := range page.Orders {
		var terms struct{ Args step }
		if len(order.Terms) == 0 { // A repair of a split need not give them.
			order.Terms = s.terms[order.ID]
		}
		if err := json.Unmarshal(order.Terms, &terms); err != nil {
			return answers, err
		}
		s.terms[order.ID] = order.Terms
		answer := port.Answer{ID: order.ID, Verb: order.Verb, State: s.obey(order, terms.Args)}
		if order.Verb == port.Try && answer.State == port.Held {
			answer.Result = []byte("{}")
		} else if order.Verb == port.Try && answer.State == port.Rejected {
			answer.Code = plannedCode
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

func (s *outsideSystem) obey(order port.Order, pay step) port.State {
	before := s.states[order.ID]
	after := before.After(order.Verb)
	if after == port.Held && pay.Amount == 0 {
		after = port.Rejected
	}
	hold := s.holds[order.ID.String()]
	if hold == nil {
		hold = &record.OutsideHold{Label: pay.Label}
	}
	if after != before && after != port.Held {
		hold.Confirmed, hold.Ended = after == port.Confirmed, time.Now()
	}
	if order.Verb != port.Try && hold.Confirmed != (order.Verb == port.Confirm) || hold.Label != pay.Label {
		hold.Contradicted = true
	}
	s.states[order.ID], s.holds[order.ID.String()] = after, hold
	return after
}

func (s *outsideSystem) Books(_ context.Context, inquiry connector.Inquiry) (connector.Books, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return connector.BooksOf(inquiry, func(yield func(connector.Hold, error) bool) {
		for id, state := range s.states {
			if !yield(connector.Hold{ID: id, State: state, Terms: s.terms[id]}, nil) {
				return
			}
		}
	})
}
