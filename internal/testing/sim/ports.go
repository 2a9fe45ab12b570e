package sim

import (
	"fmt"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/outside"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// In a world with ports, each healthy ledger has one, and scripts ask it for a hold where they would delete a record.

// Booked is the promise of a port.
const Booked Promise = "an outside system confirms the holds of the segments that its ledger applies, and cancels the rest"

// RunPorts simulates one seed of such a world.
func RunPorts(seed uint64) (Tally, error) { return run(seed, &world{ports: true}) }

// outsideSystem is what stands behind a ledger's port.
type outsideSystem struct {
	outside.Connector
	// askers has the segment to which each hold was given.
	askers map[port.ID]*segment
	// stepping is set while the connector's next step is due.
	stepping bool
}

// openPorts comes before any call.
func (w *world) openPorts() {
	for _, n := range w.nodes {
		o := &outsideSystem{askers: map[port.ID]*segment{}}
		o.Connector = outside.Connector{Rand: w.Rand, Ledger: n.Name, Name: contractName, Counts: w.tally}
		o.Hold = func(order port.Order) port.Answer {
			if w.chance(10) {
				return port.Answer{State: pick(w, port.Rejected, port.Busy), Code: "outside"}
			}
			return port.Answer{State: port.Held, Result: []byte(order.ID.String())}
		}
		o.End = func(port.Order) bool { return w.nowMs > w.calmMs || w.chance(80) }
		opened := &wire.Port{
			Name: contractName, Witnesses: outside.Witnesses, PatienceMs: pick[uint32](w, 0, 1500), OpenOrders: pick[uint32](w, 0, 0, 64),
		}
		n.outside, n.decrees = o, append(n.decrees, &wire.Proposal{Change: &wire.Proposal_Port{Port: opened}})
		for len(n.decrees) > 0 {
			n.execute(n.propose())
		}
	}
}

// keepConnecting has the connector take steps for as long as the port has orders.
func (n *node) keepConnecting() {
	w, o := n.world, n.outside
	if o == nil || o.stepping || len(n.View().Ports) == 0 || n.View().Ports[0].Tries+n.View().Ports[0].Endings == 0 {
		return
	}
	o.stepping = true
	w.after(w.between(1, 100), func() {
		o.stepping = false
		if len(n.inbox.Queries) < 10*len(outside.Witnesses) {
			n.offer(&wire.Payload{Queries: o.Step(n.clockMs(), w.nowMs < w.calmMs && !w.quiet())})
		}
		n.keepConnecting()
	})
}

// ask has the rogue's ledger, which has no port, do nothing.
func (r *execution) ask() string {
	o := r.node.outside
	if o == nil {
		return ""
	}
	terms, fresh := fmt.Sprint(r.ID(), "@", r.TimeMs()), !r.Replaying()
	if own := r.Host.(contract.Asker).Asked(); fresh && r.segment != nil && r.segment.faithful() {
		r.checkOwnHolds(own, terms)
	}
	answer := string(r.Host.(contract.Asker).Ask(r.operand([]byte(terms))))
	id, err := port.ParseID(answer)
	switch w := r.node.world; {
	case r.segment == nil || answer == "":
	case err != nil || o.Found[id].State != port.Held || o.askers[id] != nil && o.askers[id] != r.segment:
		w.violate(Booked, "%v: segment %q was told %q, which is no hold of its own", r.attempt, r.script.path, answer)
	default:
		o.askers[id] = r.segment
	}
	return answer
}

// checkOwnHolds demands that an outside system could tell the holds of this attempt from all others. It would otherwise reject a
// deal for another's hold, or call it busy for ever.
func (r *execution) checkOwnHolds(own []contract.Order, terms string) {
	w, listed := r.node.world, map[string]bool{}
	for _, order := range own {
		w.tally["tries beside a deal's own"]++
		listed[port.ID(order.ID).String()] = true
		if string(order.Terms) != terms {
			w.violate(Booked, "%v is told that a try of %s is its own", r.attempt, order.Terms)
		}
	}
	for _, done := range r.attempt.history {
		if done.operation == ask && done.node == r.node && done.by.faithful() && done.answer != "" && !listed[done.answer] {
			w.violate(Booked, "%v is not told that the hold %s is its own", r.attempt, done.answer)
		}
	}
}

func isBooking(leaf ledger.Leaf) bool { return leaf.GetEvent().GetName() == request.BookedEvent }

func (n *node) checkBooking(event *wire.Event) {
	n.world.tally["booked orders"]++
	_, digits, _ := strings.Cut(strings.TrimSuffix(string(event.Data), `"}`), `"order":"`)
	if id, err := port.ParseID(digits); err != nil || n.outside.Found[id].State != port.Confirmed {
		n.world.violate(Booked, "%s says that %s is booked, and its outside system does not", n.Name, event.Data)
	}
}

// checkOrdersNamed demands that a commit names every hold that its own segments were given.
func (w *world) checkOrdersNamed(a *attempt, outcome *wire.Outcome) {
	for _, done := range a.history {
		key := fmt.Sprintf("%s/%s/%s", done.node.Name, contractName, done.answer)
		if done.operation == ask && done.by.faithful() && !strings.Contains(string(outcome.Trace), key) {
			w.violate(Booked, "%v has committed, and does not name its order %s", a, key)
		}
	}
}

func (n *node) checkOutside() {
	o := n.outside
	if o == nil {
		return
	}
	if err := o.Check(n.View().Ports[0]); err != nil {
		n.world.violate(Booked, "%v", err)
	}
	for id, found := range o.Found {
		if s := o.askers[id]; (found.State == port.Confirmed) != (s != nil && s.emitted) {
			n.world.violate(Booked, "an order of %s is %s, which is not what became of its segment", n.Name, found.State)
		}
	}
}
