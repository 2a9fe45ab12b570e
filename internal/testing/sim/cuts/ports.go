package cuts

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/outside"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// In a world with ports, each ledger has an outside system, which loses nothing and also obeys pages from blocks that are then
// lost. Once the storm is over, operators audit it and repair what they find.

// outsideSystem is what stands behind a ledger's port.
type outsideSystem struct {
	outside.Connector
	// parts has the name of the part that asked for each hold.
	parts map[port.ID]string
	// calls has the submitter and the id of that part's tree.
	calls map[port.ID][2]string
	// named has the orders of every commit that a client has heard of.
	named map[port.ID]bool
}

func (w *world) openPort(n *node) {
	o := &outsideSystem{parts: map[port.ID]string{}, calls: map[port.ID][2]string{}, named: map[port.ID]bool{}}
	o.Connector = outside.Connector{Rand: w.Rand, Ledger: n.name, Name: contractName, Counts: w.tally}
	o.Hold = func(order port.Order) port.Answer {
		words := strings.Fields(string(order.Terms))
		o.parts[order.ID], o.calls[order.ID] = words[0], [2]string(words[1:])
		return port.Answer{State: port.Held}
	}
	opening := &wire.Proposal{Change: &wire.Proposal_Port{Port: &wire.Port{Name: contractName, Witnesses: outside.Witnesses}}}
	n.outside, n.history = o, nil // No cut goes back to before this block.
	w.execute(n, n.replica, &wire.Payload{Decrees: [][]byte{n.Decree(opening)}})
}

// connect adds the witnesses' reports to a payload, and after the storm the operators' repairs.
func (w *world) connect(n *node, payload *wire.Payload) {
	o, status := n.outside, n.View().Ports[0]
	o.Cut = n.View().SignedCut
	if outside.IsBusy(status) {
		payload.Queries = o.Step(w.nowMs(), w.stormy())
	}
	switch {
	case w.stormy() || outside.IsBusy(status) || len(payload.Decrees) > 0 || n.View().Cut.GetClosed():
	case o.Check(status) != nil:
		if !n.lossy {
			panic(o.Check(status))
		}
		payload.Decrees = [][]byte{n.Decree(&wire.Proposal{Change: &wire.Proposal_PortRepair{PortRepair: w.audit(n)}})}
	case status.Stop != wire.PortStop_PORT_STOP_UNSPECIFIED:
		w.tally["ports that an audit resumed"]++
		audit := &wire.PortAudit{Review: status.Review, Reconciles: true}
		report := &wire.PortQuery_Report{Report: &wire.PortReport{Audit: audit, Cut: o.Cut}}
		for _, witness := range outside.Witnesses[outside.Liars:] {
			payload.Queries = append(payload.Queries,
				outside.QueryIn(n.View().Format, n.name, witness, w.nowMs(), &wire.PortQuery{Port: contractName, Action: report}))
		}
	}
}

// askPort puts a question to a copy of the ledger.
func (w *world) askPort(n *node, query *wire.PortQuery) *wire.PortReply {
	query.Port = contractName
	twin, queries := must(n.Twin()), [][]byte{outside.QueryIn(n.View().Format, n.name, outside.Witnesses[0], w.nowMs(), query)}
	for ; ; queries = nil {
		for _, leaf := range must(twin.Execute(&wire.Payload{Readings: twin.Readings(w.nowMs()), Queries: queries})).Leaves {
			if reply := leaf.GetAnswer().GetPort(); reply != nil {
				return reply
			}
		}
	}
}

func (w *world) bookings(n *node, ids []port.ID) []wire.Booking {
	asked := new(wire.BookingQuery)
	for _, id := range ids {
		asked.Ids = append(asked.Ids, id[:])
	}
	return w.askPort(n, &wire.PortQuery{Action: &wire.PortQuery_Bookings{Bookings: asked}}).Bookings
}

// audit cancels orphaned holds, and has the ledger order what the outside system has done already. The operators name the
// deals of those confirms.
func (w *world) audit(n *node) *wire.PortRepair {
	repair, split := &wire.PortRepair{Port: contractName, AllNamed: true}, map[port.ID]bool{}
	for _, open := range w.askPort(n, &wire.PortQuery{Action: &wire.PortQuery_OpenAfter{}}).Open {
		split[port.ID(open.Order.Id)] = true
	}
	ids := slices.SortedFunc(maps.Keys(n.outside.Found), port.ID.Compare)
	for i, booking := range w.bookings(n, ids) {
		order := &wire.PortOrder{Verb: uint32(port.Cancel), Id: ids[i][:]}
		switch state := n.outside.Found[ids[i]].State; {
		case state == port.Confirmed && booking != wire.Booking_BOOKING_BOOKED:
			w.tally["confirms that a cut had lost"]++
			order.Verb = uint32(port.Confirm)
			deal, _, _ := strings.Cut(n.outside.parts[ids[i]], "-")
			call := n.outside.calls[ids[i]]
			repair.Paid = append(repair.Paid, &wire.NamedOrder{Root: w.deal(deal).parts[0].at.name, Signers: call[:1], Call: call[1]})
		case state == port.Held:
			w.tally["orphaned holds"]++
		case !split[ids[i]]:
			continue
		}
		repair.Orders = append(repair.Orders, order)
	}
	return repair
}

// hearOfPorts is the connectors and the clients.
func (w *world) hearOfPorts(n *node, r *replica, result *ledger.Result) {
	for _, leaf := range result.Leaves {
		if r == n.replica {
			n.outside.Hear(leaf.GetAnswer())
		}
		trace := new(wire.Trace)
		must(0, trace.UnmarshalVT(leaf.GetOutcome().GetTrace()))
		var marks []*wire.PlannedHold
		for _, span := range trace.Spans {
			if request.IsMarks(span) && span.Holds[0].Mode == request.OutsideHold {
				marks = append(marks, span.Holds...)
			}
		}
		for _, mark := range marks {
			var at int
			var digits string
			must(fmt.Sscanf(mark.Key, "l%d/"+contractName+"/%s", &at, &digits))
			w.nodes[at].outside.named[must(port.ParseID(digits))] = true
		}
	}
}

// judgeDenial demands that no root rejects or refuses a call that some outside system has paid. Old validators that run on
// know no better.
func (w *world) judgeDenial(r *replica, o *wire.Outcome) {
	if !w.Ports || o.Status != wire.Status_STATUS_REJECTED && o.Status != wire.Status_STATUS_REFUSED || w.node(r.Name).replica != r {
		return
	}
	for _, n := range w.nodes {
		for id, call := range n.outside.calls {
			if call == [2]string{o.Signers[0], o.Id} && n.outside.Found[id].State == port.Confirmed && w.breach == nil {
				w.breach = fmt.Errorf("the outside system of %s has paid a call that %s denies: %v", n.name, r.Name, o)
			}
		}
	}
}

func (p *part) isPaid() bool {
	for id, name := range p.at.outside.parts {
		if name == p.name && p.at.outside.Found[id].State == port.Confirmed {
			return true
		}
	}
	return false
}

func (n *node) unfinishedPort() error {
	if n.outside == nil {
		return nil
	}
	if status := n.View().Ports[0]; status.Stop != wire.PortStop_PORT_STOP_UNSPECIFIED {
		return fmt.Errorf("the port of %s is still stopped: %v", n.name, status)
	}
	return n.outside.Check(n.View().Ports[0])
}

// judgePort demands that a client is told that an order is booked just if it is.
func (w *world) judgePort(n *node) error {
	o := n.outside
	ids := slices.SortedFunc(maps.Keys(o.named), port.ID.Compare)
	for i, booking := range w.bookings(n, ids) {
		w.tally["orders that are "+booking.String()]++
		if state := o.Found[ids[i]].State; (booking == wire.Booking_BOOKING_BOOKED) != (state == port.Confirmed) {
			return fmt.Errorf("%s says %v of the order %s, which is %s", n.name, booking, ids[i], state)
		}
	}
	return w.judgePayments(n)
}

// judgePayments demands that no part is paid twice. A ledger that has lost nothing has also booked just the parts that it has
// committed.
func (w *world) judgePayments(n *node) error {
	o, confirms := n.outside, map[string]int{}
	for id, part := range o.parts {
		if o.Found[id].State == port.Confirmed {
			confirms[part]++
		}
	}
	state := n.State()
	for _, part := range o.parts {
		if confirms[part] > 1 {
			return fmt.Errorf("the outside system of %s has paid the part %s %d times", n.name, part, confirms[part])
		}
		if runs := state[contractName+"/runs/"+part]; !n.lossy && runs != fmt.Sprintf("%.d", confirms[part]) {
			return fmt.Errorf("%s has committed the part %s %q times, and has confirmed it %d times", n.name, part, runs, confirms[part])
		}
	}
	return nil
}

func isOfAPort(split *wire.Event) bool { return bytes.Contains(split.Data, []byte(`"order"`)) }
