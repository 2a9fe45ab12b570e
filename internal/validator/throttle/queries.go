package throttle

import (
	"math"
	"time"
)

const (
	// While deals flow, each block has places for leastQueries, and up to spareQueries more on idle machines.
	leastQueries = 4
	spareQueries = 256
	// It has one more for each callsPerQuery of its calls. Places that go unused are saved up, to at most queryBurst.
	callsPerQuery = 8
	queryBurst    = 256
	// Whatever the others ask, each member may have one query in each queryRound.
	queryRound = 250 * time.Millisecond
	// Deals flow while blocks bring over flowingBytes a second of calls and of other ledgers' batches, averaged over flowMemory.
	flowingBytes = 16 << 10
	flowMemory   = time.Second
)

// Queries keeps reads and status queries from crowding out deals. Each has a signature of its own, which every validator
// checks, so a few of them cost as much as a deal. While deals flow, only so many are taken for each block, and fewer the
// busier the machines are.
// Members share those places. The zero value has no limit.
type Queries struct {
	waiting map[string]int
	// taken have come since the last block. The limit is zero while deals do not flow.
	total, taken, limit int
	flow, saved         float64
	// served has the members that have had a query since roundAt.
	served             map[string]bool
	countedAt, roundAt time.Time
}

// Traffic describes a ledger at its last block.
type Traffic struct {
	// Calls is how many the block had, and DealBytes their size together with that of its batches.
	Calls, DealBytes int
	// Idleness is 1 with cores to spare, and falls towards 0 as waiting for them stretches the gap between blocks.
	Idleness float64
	// Distance is how many further blocks go by while a query is being ordered.
	Distance float64
}

// Count follows a block, and takes each member's queries that still wait.
func (q *Queries) Count(now time.Time, block Traffic, waiting map[string]int) {
	q.flow = q.flow*math.Exp(-float64(now.Sub(q.countedAt))/float64(flowMemory)) + float64(block.DealBytes)/flowMemory.Seconds()
	q.waiting, q.total, q.limit, q.countedAt = waiting, 0, 0, now
	for _, count := range waiting {
		q.total += count
	}
	if now.Sub(q.roundAt) >= queryRound {
		q.served, q.roundAt = map[string]bool{}, now
	}
	places := leastQueries + spareQueries*math.Pow(block.Idleness, 4) + float64(block.Calls)/callsPerQuery
	q.saved, q.taken = min(max(q.saved+places-float64(q.taken), 0), queryBurst), 0
	if q.flow > flowingBytes {
		q.limit = int(places*(1+block.Distance) + q.saved)
	}
}

// HasRoom reports whether a member may have one more query.
func (q *Queries) HasRoom(member string) bool {
	return q.limit == 0 || !q.served[member] || leavesRoom(q.limit, q.waiting[member], q.total)
}

// Take counts one more query until the next Count.
func (q *Queries) Take(member string) {
	if q.limit > 0 {
		q.waiting[member]++
		q.total++
		q.taken++
		q.served[member] = true
	}
}

// leavesRoom reports whether a member may add to its own part of a total that has a limit. The more that it has, the sooner it is
// stopped, so the largest leave room for the rest. This is the dynamic threshold that the pool has for bytes.
func leavesRoom(limit, own, total int) bool {
	const reserve = 8
	return reserve*(total-limit) < limit-own
}
