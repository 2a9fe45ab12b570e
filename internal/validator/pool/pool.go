// Package pool holds clients' requests until a block has them.
//
// Each submitter has a queue of its own for each kind of request, and a proposal takes from the queues in turn. A request
// stays in the pool of every validator that has it until it is seen in a delivered block, so that it survives a lost
// proposal, and so that a leader that leaves it out is noticed. The pool has no clock and does no I/O.
package pool

import (
	"hash/maphash"
	"math"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
)

const (
	// originBytes bounds what all submitters have queued through one validator.
	originBytes = 8 << 20
	// A query costs little to send and much to answer, so one submitter has less room for them, in a queue and in a block.
	queryQueueBytes = 256 << 10
	queryBlockBytes = 64 << 10
	// Large calls slow every block that carries them, here and on the ledgers that they go on to. So they too get only a part.
	largeCall       = 4 << 10
	largeBlockBytes = 256 << 10
	// itemOverhead is charged for each request on top of its bytes.
	itemOverhead = 256
	// rememberedRequests is how many delivered requests are recognised, at least, when a peer forwards one late.
	rememberedRequests = 16 << 10
)

// Kind says what a request's bytes are.
type Kind uint8

// The kinds of request.
const (
	Call Kind = iota
	Query
	Decree
)

// Request is an encoded request whose signatures have been checked.
type Request struct {
	Kind Kind
	// Submitter is the member whose share it uses. It is empty for a decree.
	Submitter string
	Raw       []byte
}

// Origin is the seat that forwarded a request, or Client. Each has its own allowance, so that a lying validator that
// replays a member's old requests cannot crowd out the new ones.
type Origin int

// Client is the origin of requests that came through this validator's own API.
const Client Origin = limits.Seats

// Wait is since when the present leader has had something that belongs in a block. The zero Wait is for nothing.
type Wait struct {
	Since  time.Time
	Height uint64
	// ShownAt is when it was last shown to the other validators.
	ShownAt time.Time
}

type item struct {
	Request
	origin  Origin
	queue   *queue
	removed bool
	wait    Wait
}

func (i *item) cost() int { return len(i.Raw) + itemOverhead }

// ration is how many bytes of such requests one submitter may have in a block.
func (i *item) ration() int {
	switch {
	case i.Kind == Query:
		return queryBlockBytes
	case i.Kind == Call && len(i.Raw) > largeCall:
		return largeBlockBytes
	}
	return math.MaxInt
}

type lane struct {
	kind      Kind
	submitter string
}

// queue is one lane's requests in order of arrival. Those before next have been proposed.
type queue struct {
	lane
	items []*item
	next  int
	bytes [Client + 1]int
}

// Pool is one validator's waiting requests. It is not safe for concurrent use.
type Pool struct {
	seed  maphash.Seed
	items map[uint64]*item
	lanes map[lane]*queue
	// queues is in the order of service. It holds no empty queue.
	queues []*queue
	turn   int
	bytes  [Client + 1]int

	height uint64
	// These give the height at which a request was last delivered.
	recent, older map[uint64]uint64
}

// New returns an empty pool for a ledger at a height.
func New(height uint64) *Pool {
	return &Pool{
		seed: maphash.MakeSeed(), items: map[uint64]*item{}, lanes: map[lane]*queue{}, height: height, recent: map[uint64]uint64{},
	}
}

// Len returns the number of requests that have not been delivered.
func (p *Pool) Len() int { return len(p.items) }

// Calls returns how many calls each submitter has waiting that it sent here itself. Forwarded ones may be a liar's replays.
func (p *Pool) Calls() map[string]int {
	calls := make(map[string]int, len(p.queues))
	for _, q := range p.queues {
		for _, waiting := range q.items {
			if q.kind == Call && waiting.origin == Client {
				calls[q.submitter]++
			}
		}
	}
	return calls
}

// Has reports whether a request is waiting.
func (p *Pool) Has(raw []byte) bool { return p.items[p.key(raw)] != nil }

// DeliveredAfter reports whether a request is known to be in a block above a height. A peer that was at that height
// when it forwarded the request has not seen that block yet, and is not asking for the request to be ordered again.
func (p *Pool) DeliveredAfter(raw []byte, height uint64) bool {
	key := p.key(raw)
	return max(p.recent[key], p.older[key]) > height
}

// Add queues a request, and reports false if there is no room for it. Adding one that is waiting does nothing.
func (p *Pool) Add(now time.Time, origin Origin, request Request) bool {
	key := p.key(request.Raw)
	if p.items[key] != nil {
		return true
	}
	added := &item{Request: request, origin: origin, wait: Wait{Since: now, Height: p.height}}
	lane := lane{request.Kind, request.Submitter}
	q := p.lanes[lane]
	if q == nil {
		q = &queue{lane: lane}
	}
	if q.bytes[origin]+added.cost() > p.share(origin, request.Kind) {
		return false
	}
	if len(q.items) == 0 {
		p.lanes[lane] = q
		p.queues = append(p.queues, q)
	}
	added.queue = q
	q.items = append(q.items, added)
	q.bytes[origin] += added.cost()
	p.bytes[origin] += added.cost()
	p.items[key] = added
	return true
}

// share lets a queue grow as large as the room that is left (Choudhury and Hahne's dynamic threshold). Room that others
// do not use thus goes to whoever needs it, and those who fill their shares always leave as much again for the rest.
func (p *Pool) share(origin Origin, kind Kind) int {
	share := originBytes - p.bytes[origin]
	if kind == Query {
		return min(share, queryQueueBytes)
	}
	return share
}

// Unproposed reports whether Propose would return anything, given room.
func (p *Pool) Unproposed() bool {
	return slices.ContainsFunc(p.queues, func(q *queue) bool { return q.peek() != nil })
}

// Propose takes requests from the queues in turn, up to a count and a size. They are not proposed again until Reoffer.
func (p *Pool) Propose(count, bytes int) []Request {
	var requests []Request
	rationed := map[*queue]int{}
	for empty := 0; empty < len(p.queues) && len(requests) < count; p.turn++ {
		p.turn %= len(p.queues)
		q := p.queues[p.turn]
		next := q.peek()
		if next == nil || rationed[q] >= next.ration() {
			empty++
			continue
		}
		if bytes -= next.cost(); bytes < 0 {
			break
		}
		if next.ration() < math.MaxInt {
			rationed[q] += next.cost()
		}
		requests = append(requests, next.Request)
		q.next++
		empty = 0
	}
	return requests
}

// peek returns the first request that has been neither proposed nor delivered.
func (q *queue) peek() *item {
	for ; q.next < len(q.items); q.next++ {
		if !q.items[q.next].removed {
			return q.items[q.next]
		}
	}
	return nil
}

// Reoffer forgets what has been proposed, because a proposal may have been lost.
func (p *Pool) Reoffer() {
	for _, q := range p.queues {
		q.next = 0
	}
}

// Delivered removes the requests of a block. A queue that has had its whole ration is owed nothing more, so the waits of
// its other requests start again.
func (p *Pool) Delivered(now time.Time, height uint64, raws [][]byte) {
	p.height = height
	rationed := map[*queue]int{}
	if len(p.recent) >= rememberedRequests {
		p.older, p.recent = p.recent, make(map[uint64]uint64, rememberedRequests)
	}
	for _, raw := range raws {
		key := p.key(raw)
		p.recent[key] = height
		if done := p.items[key]; done != nil {
			p.remove(key, done)
			if ration := done.ration(); ration < math.MaxInt && rationed[done.queue] < ration {
				if rationed[done.queue] += done.cost(); rationed[done.queue] >= ration {
					done.queue.restartWaits(Wait{Since: now, Height: height})
				}
			}
		}
	}
	p.compact()
}

// Drop removes the requests that no block will have.
func (p *Pool) Drop(hopeless func(Request) bool) {
	for key, waiting := range p.items {
		if hopeless(waiting.Request) {
			p.remove(key, waiting)
		}
	}
	p.compact()
}

func (p *Pool) remove(key uint64, i *item) {
	delete(p.items, key)
	i.removed = true
	i.queue.bytes[i.origin] -= i.cost()
	p.bytes[i.origin] -= i.cost()
}

func (p *Pool) compact() {
	p.queues = slices.DeleteFunc(p.queues, func(q *queue) bool {
		q.compact()
		if len(q.items) == 0 {
			delete(p.lanes, q.lane)
		}
		return len(q.items) == 0
	})
}

func (q *queue) compact() {
	for _, proposed := range q.items[:q.next] {
		if proposed.removed {
			q.next--
		}
	}
	q.items = slices.DeleteFunc(q.items, func(i *item) bool { return i.removed })
}

// Waiting returns every request, to be forwarded to a leader that may not have them.
func (p *Pool) Waiting() []Request {
	requests := make([]Request, 0, len(p.items))
	for _, q := range p.queues {
		for _, waiting := range q.items {
			requests = append(requests, waiting.Request)
		}
	}
	return requests
}

// Oldest yields the oldest request of each queue. It is a witness for the rest, which the leader must take after it.
func (p *Pool) Oldest(yield func(Request, *Wait) bool) {
	for _, q := range p.queues {
		if !yield(q.items[0].Request, &q.items[0].wait) {
			return
		}
	}
}

// NewLeader starts every request's wait again.
func (p *Pool) NewLeader(now time.Time) {
	for _, q := range p.queues {
		q.restartWaits(Wait{Since: now, Height: p.height})
	}
}

func (q *queue) restartWaits(wait Wait) {
	for _, waiting := range q.items {
		waiting.wait = wait
	}
}

// key hashes all of a request, signatures too, so that a look-alike with other signatures cannot stand in for it. The
// seed is secret, so nobody can aim for a collision.
func (p *Pool) key(raw []byte) uint64 {
	return maphash.Bytes(p.seed, request.WithoutNonce(raw))
}
