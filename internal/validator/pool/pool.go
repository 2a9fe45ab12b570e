// Package pool holds clients' requests until a block has them.
//
// Each submitter has a queue of its own for each kind of request and each way in, and a proposal takes from the queues in
// turn, in about equal bytes. A request stays in the pool of every validator that has it until it is seen in a delivered
// block, so that it survives a lost proposal, and so that a leader that leaves it out is noticed. The pool has no clock and
// does no I/O.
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
	// Large calls slow every block that carries them, here and on the ledgers that they go on to. So they too get only a
	// part, as do decrees.
	largeCall       = 4 << 10
	largeBlockBytes = 256 << 10
	// turnBytes is how much of a request one turn pays for. A larger one needs several.
	turnBytes = 1 << 10
	// smallBytes is the room that a proposal with a large request has besides for small ones.
	smallBytes = 8 * turnBytes
	// itemOverhead is charged for each request on top of its bytes.
	itemOverhead = 256
	// rememberedRequests is how many delivered requests are recognised, at least, when a peer forwards one late.
	rememberedRequests = 16 << 10
)

// LeastRoom is how many bytes of requests a leader puts in a block before it leaves any out, however slow its links are.
const LeastRoom = 32 << 10

// Grace is how much longer inputs may wait because other bytes from the same sender have gone into a full block. So a leader is
// not blamed for a backlog of which it takes 64 kB a second, which is a thirtieth of what an uplink of 100 Mbit/s allows.
func Grace(bytes int) time.Duration { return time.Duration(bytes) * 16 * time.Microsecond }

const (
	// mostGrace keeps a leader from holding one request back for as long as its submitter sends others.
	mostGrace = 30 * time.Second
	// turnGraces is how many times its own grace a request may wait for its turn.
	turnGraces = 4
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
	// Heeds is set for a call from a client that keeps to its allowance, and says what it keeps back.
	Heeds bool
}

// Origin is the seat that forwarded a request, or Client. Each has its own allowance and queues, so that a lying validator that
// replays a member's old requests cannot crowd out the new ones.
type Origin int

// Client is the origin of requests that came through this validator's own API.
const Client Origin = limits.MostSeats

// Wait is since when the present leader has had something that belongs in a block. The zero Wait is for nothing.
type Wait struct {
	Since  time.Time
	Height uint64
	// ShownAt is when it was last shown to the other validators.
	ShownAt time.Time
	excused time.Duration
}

// Excuse takes some time off a wait.
func (w *Wait) Excuse(now time.Time, grace time.Duration) {
	grace = min(grace, now.Sub(w.Since), mostGrace-w.excused)
	w.Since, w.excused = w.Since.Add(grace), w.excused+grace
}

type item struct {
	Request
	queue             *Queue
	proposed, removed bool
	wait              Wait
	// sifted is set once it has had a verdict. Those of a queue that have had one come first.
	sifted  bool
	subject string
	// firstAt is when a repeat was first excused at the head of its queue, under the present leader.
	firstAt time.Time
}

func (i *item) cost() int { return len(i.Raw) + itemOverhead }

// ration is how many bytes of such requests one submitter may have in a block.
func (i *item) ration() int {
	switch {
	case i.Kind == Query:
		return queryBlockBytes
	case i.Kind == Decree || len(i.Raw) > largeCall:
		return largeBlockBytes
	}
	return math.MaxInt
}

type lane struct {
	kind      Kind
	submitter string
	source
}

// source is what shares some room.
type source struct {
	origin  Origin
	repeats bool
}

// Queue is one lane's requests in order of arrival. Those before next have been proposed.
type Queue struct {
	lane
	items       []*item
	next, bytes int
	// paid is how much of the next request its turns have paid for, and rationed what it has in the present proposal.
	paid, rationed int
	// passedOver is the grace that it has had since its submitter was last served.
	passedOver time.Duration
	// excusedAt is where the wait of a queue of repeats has begun again.
	excusedAt Wait
}

// Pool is one validator's waiting requests. It is not safe for concurrent use.
type Pool struct {
	seed  maphash.Seed
	items map[uint64]*item
	lanes map[lane]*Queue
	// queues is in the order of service. It holds no empty queue.
	queues []*Queue
	turn   int
	// Of the requests that have been proposed and not delivered, proposedRepeats counts the repeats, and proposed is the size of
	// the rest.
	proposed, proposedRepeats int
	bytes                     [2][Client + 1]int
	wary                      bool
	subjects                  map[string]bool

	height uint64
	// These give the height at which a request was last delivered.
	recent, older map[uint64]uint64
}

// New returns an empty pool for a ledger at a height.
func New(height uint64) *Pool {
	return &Pool{
		seed: maphash.MakeSeed(), items: map[uint64]*item{}, lanes: map[lane]*Queue{}, height: height, recent: map[uint64]uint64{},
		subjects: map[string]bool{},
	}
}

// Len returns the number of requests that have not been delivered.
func (p *Pool) Len() int { return len(p.items) }

// Calls returns how many calls each submitter has waiting that it sent here itself. Forwarded ones may be a liar's replays.
func (p *Pool) Calls() map[string]int { return p.own(Call) }

// Queries is the same for queries.
func (p *Pool) Queries() map[string]int { return p.own(Query) }

func (p *Pool) own(kind Kind) map[string]int {
	counts := make(map[string]int, len(p.queues))
	for _, q := range p.queues {
		if q.kind == kind && q.source == (source{origin: Client}) {
			counts[q.submitter] = len(q.items)
		}
	}
	return counts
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
	added := &item{Request: request, wait: Wait{Since: now, Height: p.height}}
	return p.enqueue(key, lane{request.Kind, request.Submitter, source{origin: origin}}, added)
}

func (p *Pool) enqueue(key uint64, lane lane, added *item) bool {
	q := p.lanes[lane]
	if q == nil {
		q = &Queue{lane: lane}
	}
	if q.bytes+added.cost() > p.share(lane) {
		return false
	}
	if len(q.items) == 0 {
		p.lanes[lane] = q
		p.queues = append(p.queues, q)
	}
	added.queue = q
	q.items = append(q.items, added)
	q.bytes += added.cost()
	*p.used(lane.source) += added.cost()
	p.items[key] = added
	return true
}

func (p *Pool) used(s source) *int {
	if s.repeats {
		return &p.bytes[1][s.origin]
	}
	return &p.bytes[0][s.origin]
}

// share lets a queue grow as large as the room that is left (Choudhury and Hahne's dynamic threshold). Room that others
// do not use thus goes to whoever needs it, and those who fill their shares always leave as much again for the rest.
func (p *Pool) share(l lane) int {
	share := originBytes - *p.used(l.source)
	if l.kind == Query {
		return min(share, queryQueueBytes)
	}
	return share
}

// Unproposed reports whether Propose would return anything, given room.
func (p *Pool) Unproposed() bool {
	return slices.ContainsFunc(p.queues, func(q *Queue) bool { return p.peek(q) != nil })
}

// Proposed returns the size of the requests that have been proposed and not yet delivered.
func (p *Pool) Proposed() int { return p.proposed }

// Propose takes requests from the queues in turn, up to a count and a size. It passes the size only with a request that begins
// within LeastRoom, and with a few small ones after a large one. They are not proposed again until Reoffer.
func (p *Pool) Propose(count, bytes int) []Request {
	var requests []Request
	least, large := bytes-LeastRoom, false
	for _, q := range p.queues {
		q.rationed = 0
	}
	for empty := 0; empty < len(p.queues) && len(requests) < count && bytes > 0; p.turn++ {
		p.turn %= len(p.queues)
		q := p.queues[p.turn]
		next := p.peek(q)
		if next == nil || q.rationed >= next.ration() {
			empty++
			continue
		}
		empty, q.paid = 0, q.paid+turnBytes
		if q.paid < len(next.Raw) {
			continue
		}
		if len(next.Raw) > bytes && bytes <= least {
			break
		}
		if next.ration() < math.MaxInt {
			q.rationed += next.cost()
		}
		requests, bytes = append(requests, p.take(next)), bytes-len(next.Raw)
		large = large || len(next.Raw) > LeastRoom
	}
	if large {
		return p.addSmall(requests, count)
	}
	return requests
}

// addSmall gives one more turn to the queues whose next requests need only one. Large requests that came together are all paid
// for in the same round, which may then last a block for each.
func (p *Pool) addSmall(requests []Request, count int) []Request {
	for n, room := 0, smallBytes; n < len(p.queues) && len(requests) < count && room > 0; n++ {
		q := p.queues[(p.turn+n)%len(p.queues)]
		if next := p.peek(q); next != nil && len(next.Raw) <= turnBytes && q.rationed < next.ration() {
			requests, room = append(requests, p.take(next)), room-len(next.Raw)
		}
	}
	return requests
}

func (p *Pool) take(next *item) Request {
	next.queue.next, next.queue.paid = next.queue.next+1, 0
	p.mark(next, true)
	return next.Request
}

// mark notes whether a request is under way.
func (p *Pool) mark(i *item, proposed bool) {
	change := 1
	if i.proposed == proposed {
		return
	}
	i.proposed = proposed
	if !proposed {
		change = -1
	}
	if i.queue.repeats {
		p.proposedRepeats += change * (1 + len(i.Raw)/turnBytes)
	} else {
		p.proposed += change * len(i.Raw)
	}
}

// peek returns a queue's first request that has been neither proposed nor delivered, if that may be proposed.
func (p *Pool) peek(q *Queue) *item {
	for q.next < len(q.items) && (q.items[q.next].removed || q.items[q.next].proposed) {
		q.next++
	}
	if q.next == len(q.items) || p.wary && !q.items[q.next].sifted || q.repeats && p.proposedRepeats >= Repeats {
		return nil
	}
	return q.items[q.next]
}

// Reoffer forgets what has been proposed, because a proposal may have been lost.
func (p *Pool) Reoffer() {
	for _, q := range p.queues {
		for _, i := range q.items {
			p.mark(i, false)
		}
		q.next = 0
	}
}

// Delivered removes the requests of a block. If the block was full, their submitters' other requests are given grace, whichever
// way they came, since the leader may have had them in another order. A request that has been delivered before earns none,
// because anyone can send it again.
func (p *Pool) Delivered(now time.Time, height uint64, requests []Request) {
	p.height = height
	if len(p.recent) >= rememberedRequests {
		p.older, p.recent = p.recent, make(map[uint64]uint64, rememberedRequests)
	}
	bytes, served := 0, map[lane]int{}
	for _, r := range requests {
		key := p.key(r.Raw)
		if done := p.items[key]; done != nil {
			p.remove(key, done)
		}
		if len(p.items) > 0 && p.recent[key] == 0 && p.older[key] == 0 {
			served[lane{kind: r.Kind, submitter: r.Submitter}] += len(r.Raw)
		}
		p.recent[key], bytes = height, bytes+len(r.Raw)+itemOverhead
	}
	p.compact()
	if bytes < LeastRoom {
		return
	}
	for _, q := range p.queues {
		q.excuse(now, served[lane{kind: q.kind, submitter: q.submitter}], bytes)
	}
}

// excuse gives grace for a full block of some bytes. A queue whose submitter had none of them may be waiting for its turn, in
// which time each other queue takes as many bytes as its oldest request has.
func (q *Queue) excuse(now time.Time, own, bytes int) {
	grace := Grace(own)
	if own > 0 {
		q.passedOver = 0
	} else {
		oldest := q.items[0]
		grace = max(min(Grace(bytes)/turnGraces, turnGraces*Grace(len(oldest.Raw))-q.passedOver, now.Sub(oldest.wait.Since)), 0)
		q.passedOver += grace
	}
	for n := 0; n < len(q.items) && grace > 0; n++ {
		q.items[n].wait.Excuse(now, grace)
	}
}

// Drop removes the requests that no block will have, and returns them.
func (p *Pool) Drop(hopeless func(Request) bool) (dropped []Request) {
	for key, waiting := range p.items {
		if hopeless(waiting.Request) {
			p.remove(key, waiting)
			dropped = append(dropped, waiting.Request)
		}
	}
	p.compact()
	return dropped
}

func (p *Pool) remove(key uint64, i *item) {
	delete(p.items, key)
	i.removed = true
	if i.subject != "" {
		delete(p.subjects, i.subject)
	}
	p.mark(i, false)
	i.queue.bytes -= i.cost()
	*p.used(i.queue.source) -= i.cost()
}

func (p *Pool) compact() {
	p.queues = slices.DeleteFunc(p.queues, func(q *Queue) bool {
		q.compact()
		if len(q.items) == 0 {
			delete(p.lanes, q.lane)
		}
		return len(q.items) == 0
	})
}

func (q *Queue) compact() {
	for _, proposed := range q.items[:q.next] {
		if proposed.removed {
			q.next--
		}
	}
	q.items = slices.DeleteFunc(q.items, func(i *item) bool { return i.removed })
}

// Waiting returns every request.
func (p *Pool) Waiting() []Request {
	requests := make([]Request, 0, len(p.items))
	for _, q := range p.queues {
		for _, waiting := range q.items {
			requests = append(requests, waiting.Request)
		}
	}
	return requests
}

// Oldest yields each queue, with the wait of its oldest request. That is a witness for the rest, which the leader must take
// after it.
func (p *Pool) Oldest(yield func(*Queue, *Wait) bool) {
	for _, q := range p.queues {
		wait := &q.items[0].wait
		if wait.Since.Before(q.excusedAt.Since) {
			*wait = q.excusedAt
		}
		if !yield(q, wait) {
			return
		}
	}
}

// Show returns a queue's oldest requests until they reach a size, and notes that the other validators have been shown them.
func (q *Queue) Show(now time.Time, bytes int) (requests []Request) {
	for n := 0; n < len(q.items) && bytes > 0; n++ {
		shown := q.items[n]
		shown.wait.ShownAt, bytes, requests = now, bytes-len(shown.Raw), append(requests, shown.Request)
	}
	return requests
}

// NewLeader starts every request's wait again.
func (p *Pool) NewLeader(now time.Time) {
	for _, waiting := range p.items {
		waiting.wait, waiting.firstAt = Wait{Since: now, Height: p.height}, time.Time{}
	}
}

// key hashes all of a request, signatures too, so that a look-alike with other signatures cannot stand in for it. The
// seed is secret, so nobody can aim for a collision.
func (p *Pool) key(raw []byte) uint64 {
	return maphash.Bytes(p.seed, request.WithoutNonce(raw))
}
