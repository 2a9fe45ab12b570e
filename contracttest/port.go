package contracttest

import (
	"slices"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/outside"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// Port describes a port, and the outside system behind it.
type Port struct {
	// Name is ledger/port.
	Name string
	// Callers are the contracts and members whose calls the port passes on. With none, the contract of the port's name asks.
	Callers []string
	Place   []byte
	// Carry is the outside system. It returns one answer for each order. [Escrow] makes one that keeps the rules.
	Carry func([]port.Order) []port.Answer
}

// Escrow returns an outside system that calls hold once for each try, and end for its confirm or cancel until that reports true.
// The answer of hold needs only its state, and its result or reason. Like a real system, hold should reject a try that fails
// because of its own attempt's holds: see [port.Call].
func Escrow(hold func(port.Order) port.Answer, end func(port.Order) (done bool)) func([]port.Order) []port.Answer {
	return (&outside.System{Hold: hold, End: end}).Carry
}

// Outside is the connector of an open port. It gives the outside system each page twice, once in reverse, and gives it each try
// again after its ending. The test fails if any of that changes an answer that was final. One of the port's four witnesses
// always lies.
type Outside struct {
	network *Network
	ledger  *testbed.Ledger
	name    string
	carry   func([]port.Order) []port.Answer
	states  map[port.ID]port.State
	// silent carries nothing, and crashing reports nothing.
	silent, crashing bool
}

var witnesses = []string{"lying-witness", "witness-1", "witness-2", "witness-3"}

// OpenPort opens a port, as its ledger's governance would. From then on its orders are carried whenever the network runs.
func (n *Network) OpenPort(p Port) *Outside {
	n.t.Helper()
	ledgerName, name, err := request.SplitPort(p.Name)
	if err != nil || p.Carry == nil {
		n.t.Fatalf("contracttest: the port %q needs a Carry, and a name that is written ledger/port", p.Name)
	}
	o := &Outside{network: n, ledger: n.ledger(ledgerName), name: name, carry: p.Carry, states: map[port.ID]port.State{}}
	for _, witness := range witnesses {
		if o.ledger.View().Members[witness] == nil {
			member := &wire.Member{Name: witness, PublicKey: testbed.KeyOf(witness)}
			n.decree(ledgerName, &wire.Proposal{Change: &wire.Proposal_Member{Member: member}})
		}
	}
	opened := &wire.Port{Name: name, Witnesses: witnesses, Callers: p.Callers, Place: p.Place}
	n.decree(ledgerName, &wire.Proposal{Change: &wire.Proposal_Port{Port: opened}})
	n.ports = append(n.ports, o)
	return o
}

// Silence keeps every order from the outside system until restore is called.
func (o *Outside) Silence() (restore func()) { return o.set(&o.silent) }

// Crash has the connector die after each page that it has carried, before it can report, until restore is called.
func (o *Outside) Crash() (restore func()) { return o.set(&o.crashing) }

func (o *Outside) set(fault *bool) (restore func()) {
	*fault = true
	return func() {
		o.network.t.Helper()
		*fault = false
		o.network.settle()
	}
}

// Audit has the witnesses report whether the books reconcile. The port is stopped from when they do not until they do. An audit
// that reconciles may leave some parts out.
func (o *Outside) Audit(reconciles bool, leftOut ...string) {
	report := &wire.PortReport{Audit: &wire.PortAudit{Review: o.status().Review, Reconciles: reconciles, LeftOut: leftOut}}
	query, payload := &wire.PortQuery{Port: o.name, Action: &wire.PortQuery_Report{Report: report}}, new(wire.Payload)
	for _, witness := range witnesses[1:] {
		payload.Queries = append(payload.Queries, outside.Query(o.ledger.Name, witness, o.network.nowMs, query))
	}
	o.network.execute(o.ledger, payload)
}

func (o *Outside) status() *wire.PortStatus {
	all := o.ledger.Inspect().Ports
	return all[slices.IndexFunc(all, func(s *wire.PortStatus) bool { return s.Port.Name == o.name })]
}

// Open counts the port's orders that are not finished. It is zero once every deal is booked or rolled back.
func (o *Outside) Open() int {
	status := o.status()
	return int(status.Tries + status.Held + status.Endings + status.Splits)
}

// connect carries and reports what is listed, and says whether that has ended any order.
func (o *Outside) connect() (moved bool) {
	if o.silent || o.Open() == 0 {
		return false
	}
	orders := o.report(witnesses[:1], nil)
	o.report(witnesses[:1], outside.Lies(orders, true))
	reversed := slices.Clone(orders)
	slices.Reverse(reversed)
	o.check(reversed)
	answers := o.check(orders)
	for _, order := range orders {
		o.check([]port.Order{{Verb: port.Try, ID: order.ID, Terms: order.Terms}})
	}
	if o.crashing {
		return false
	}
	left := o.report(witnesses[1:], answers)
	return !slices.EqualFunc(left, orders, func(a, b port.Order) bool { return a.ID == b.ID && a.Verb == b.Verb })
}

// check carries some orders, and fails the test if an id has left a state that it should have kept.
func (o *Outside) check(orders []port.Order) []port.Answer {
	if len(orders) == 0 {
		return nil
	}
	answers := o.carry(orders)
	for _, answer := range answers {
		was := o.states[answer.ID]
		fails := was == port.Unknown && answer.Verb == port.Try && (answer.State == port.Rejected || answer.State == port.Busy)
		if answer.State != was && answer.State != was.After(answer.Verb) && !fails {
			o.network.t.Fatalf("contracttest: the outside system of %s has let a %s turn a hold that was %s into %s",
				o.name, answer.Verb, was, answer.State)
		}
		o.states[answer.ID] = answer.State
	}
	return answers
}

// report has some witnesses give the same answers in one block, and returns what is listed after that.
func (o *Outside) report(witnesses []string, answers []port.Answer) []port.Order {
	payload := new(wire.Payload)
	for _, witness := range witnesses {
		payload.Queries = append(payload.Queries, outside.Report(o.ledger.Name, o.name, witness, o.network.nowMs, 0, answers))
	}
	for _, leaf := range o.network.execute(o.ledger, payload).Leaves {
		if page, err := port.ParsePage(leaf.GetAnswer().GetOrders()); err == nil {
			return page.Orders
		}
	}
	o.network.t.Fatalf("contracttest: the outside system of %s has given a malformed answer, or a result of over %d bytes",
		o.name, port.ResultBytes)
	return nil
}
