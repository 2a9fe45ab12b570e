package outside

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// Witnesses are the members who witness a simulated port. The first Liars of them lie together.
var Witnesses = []string{"liar-0", "liar-1", "witness-2", "witness-3", "witness-4", "witness-5", "witness-6"}

// Liars is as many as Witnesses can bear.
const Liars = 2

// Connector carries one port's orders for a simulator, and reports as all of its witnesses. In a storm it falls silent, crashes
// in the middle of pages, and brings old pages and old reports again in any order.
type Connector struct {
	System
	*rand.Rand
	Ledger, Name string
	// Cut is what its reports name as the ledger's latest.
	Cut []byte
	// Counts tallies what it has done.
	Counts map[string]int

	pages   [][]port.Order
	reports [][]byte
	// uncarried are the orders that it has been given since its last step, and next is its cursor.
	uncarried     []port.Order
	next          uint64
	silentUntilMs int64
}

// Hear takes one of the ledger's answers.
func (c *Connector) Hear(answer *wire.Answer) {
	if page, err := port.ParsePage(answer.GetOrders()); err == nil && len(page.Orders) > 0 {
		c.pages, c.uncarried, c.next = append(c.pages, page.Orders), page.Orders, answer.Port.Next
	}
}

// Step carries some orders, and returns the reports to send.
func (c *Connector) Step(nowMs int64, stormy bool) (reports [][]byte) {
	happens := func(what string, percent int) bool {
		does := stormy && c.IntN(100) < percent
		if does {
			c.Counts[what]++
		}
		return does
	}
	if stormy && nowMs < c.silentUntilMs {
		return nil
	}
	if happens("silences of a connector", 2) {
		c.silentUntilMs = nowMs + c.Int64N(3000)
	}
	orders := slices.Clone(c.uncarried)
	if len(c.pages) > 0 && happens("old pages", 20) {
		orders = append(orders, c.pages[c.IntN(len(c.pages))]...)
	}
	c.Shuffle(len(orders), func(i, j int) { orders[i], orders[j] = orders[j], orders[i] })
	c.uncarried = nil
	if len(orders) > 0 && happens("crashes of a connector", 10) {
		c.Carry(orders[:c.IntN(len(orders)+1)])
		return nil
	}
	answers, lies, after := c.Carry(orders), Lies(orders, c.IntN(2) == 0), c.next*c.Uint64N(2)
	for seat, witness := range Witnesses {
		if seat < Liars {
			reports = append(reports, ReportAfter(c.Cut, c.Ledger, c.Name, witness, nowMs, after, lies))
		} else if !happens("lost reports", 5) {
			reports = append(reports, ReportAfter(c.Cut, c.Ledger, c.Name, witness, nowMs, after, answers))
		}
	}
	if len(orders) > 0 {
		c.reports = append(c.reports, reports...)
	}
	for len(c.reports) > 0 && happens("old reports", 50) {
		reports = append(reports, c.reports[c.IntN(len(c.reports))])
	}
	return reports
}

// Check returns an error unless the outside system holds nothing, and has confirmed just what the ledger has booked.
func (c *Connector) Check(status *wire.PortStatus) error {
	held, confirmed := c.Tally(port.Held), c.Tally(port.Confirmed)
	if IsBusy(status) || status.Splits > 0 || held.Count > 0 || confirmed != port.TallyOf(status.Booked) {
		return fmt.Errorf("the outside system of %s has %d holds and the confirms %v, and its port is %v", c.Ledger, held.Count,
			confirmed, status)
	}
	return nil
}

// IsBusy reports whether a port has orders that will end by themselves.
func IsBusy(status *wire.PortStatus) bool { return status.Tries+status.Held+status.Endings > 0 }
