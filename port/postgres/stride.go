package postgres

import "time"

// A page is run in as many transactions as the database needs, each sized by how the last one went. So a database that has become
// slow keeps the bank's rows locked no longer than a quick one, and does not spend its time on pages that it must then undo.
const (
	pageOrders, firstOrders = 1000, 16
	// A transaction should take aimedTime. It should also send at most aimedNotices, since RAISE INFO cannot be turned off, and a
	// Unix socket takes only a few hundred from the server before that waits for the connector.
	aimedTime    = time.Second
	aimedNotices = 64
	// afterTimeout is how many times smaller the next is if one has been ended, which tells only that it was far too long.
	afterTimeout = 8
)

// stride is how many orders the next transaction may have.
type stride int

// cost is what some orders have taken.
type cost struct {
	// running leaves out the waits for another connector and for the commit, which fewer orders would not shorten.
	running time.Duration
	notices int
	// timedOut is set if they were undone for taking too long.
	timedOut bool
}

func (s stride) after(orders int, c cost) stride {
	next := max(int(s), min(2*orders, pageOrders))
	if c.running > aimedTime/2 {
		next = min(next, int(time.Duration(orders)*aimedTime/c.running))
	}
	if c.notices > 0 {
		next = min(next, orders*aimedNotices/c.notices)
	}
	if c.timedOut {
		next = orders / afterTimeout
	}
	return stride(max(1, next))
}
