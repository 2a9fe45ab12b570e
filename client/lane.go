package client

import (
	"time"

	"github.com/google/btree"

	"harbourline.example/calltree/internal/protocol/limits"
)

const (
	windowMax = 100_000
	// A window grows by an eighth each round trip, and triples once there has been no setback for calmAfter.
	// Where setbacks have gone on for longer, so must the calm, up to calmTrips round trips or longestCalm. Over slow links, each
	// would otherwise bring the next.
	calmTrips              = 4
	calmAfter, longestCalm = time.Second, 4 * time.Second
	// A stall can bounce nearly all of a window, which would then take many round trips to grow back. So it keeps leastTrip of
	// its rate.
	leastTrip = 100 * time.Millisecond
	// A lane's rate is its best count of answers in one ratePeriod, which fades by rateFade in each.
	ratePeriod = time.Second
	rateFade   = 7.0 / 8
	// A backlog is growing if the lane has more requests than ever, by a share of its rate, in growingFor periods in a row.
	growingFor, growingBy = 2, 0.03
	// While a lane sheds calls that have no patience, they wait for only shortQueue.
	shortQueue = 250 * time.Millisecond
)

// window limits one member's unanswered requests on one ledger. The validator says how many calls it allows. For queries, and
// with a validator of an earlier release, the window finds that out much as TCP does: it is wide open until a validator says
// busy. It also narrows in that way when the ledger says overloaded.
type window struct {
	open        int
	size, least float64
	// allowance is the validator's last word, or zero.
	allowance int
	// Setbacks have come from troubledAt until narrowedAt.
	troubledAt, narrowedAt time.Time
	// calm is how long after that the window grows quickly again.
	calm time.Duration
	// owed is how many more answers must come before the next cut. Until then, refusals say nothing about the last one.
	owed int
	// pausedUntil is when the requests that were bounced may be sent again.
	pausedUntil time.Time

	// answers have come since countedAt.
	answers, rate         float64
	countedAt, answeredAt time.Time
}

func (w *window) hasRoom(now time.Time) bool {
	return w.open < int(w.size) && (w.allowance == 0 || w.open < w.allowance) && !now.Before(w.pausedUntil)
}

func (w *window) allow(requests int) { w.allowance = max(requests, int(w.least)) }

// narrow leaves room for a share of the requests that are open.
func (w *window) narrow(now time.Time, share float64) {
	w.setBack(now)
	w.size = max(min(w.size, float64(w.open)*share), w.least, w.rate*leastTrip.Seconds())
}

func (w *window) setBack(now time.Time) {
	if now.Sub(w.narrowedAt) > 2*longestCalm {
		w.troubledAt = now
	}
	trip := time.Duration(float64(w.open) / max(w.rate, 1) * float64(time.Second))
	w.narrowedAt, w.calm = now, max(min(now.Sub(w.troubledAt), calmTrips*trip, longestCalm), calmAfter)
}

// refused takes the ledger's word that it is overloaded.
func (w *window) refused(now time.Time) {
	w.setBack(now)
	if w.owed <= 0 {
		w.size, w.owed = max(min(w.size, float64(w.open))*7/8, w.least), (w.open+1)/2
	}
}

func (w *window) answered(now time.Time) {
	w.owed--
	if now.Sub(w.narrowedAt) > w.calm {
		w.size += 2
	} else {
		w.size += 1.0 / 8
	}
	w.size = min(w.size, windowMax)
	if now.Sub(w.countedAt) >= ratePeriod {
		w.answers, w.rate, w.countedAt = 0, max(w.answers/ratePeriod.Seconds(), w.rate*rateFade), now
	}
	w.answers, w.answeredAt = w.answers+1, now
}

// ticket is a request's place in a backlog: when its patience ends, and how many came before it.
type ticket struct {
	due    time.Time
	number uint64
	// since is when it began to wait for room.
	since time.Time
}

func (t ticket) place() ticket { return t }

type ticketed interface{ place() ticket }

func newBacklog[T ticketed]() *btree.BTreeG[T] {
	const degree = 16
	return btree.NewG(degree, func(a, b T) bool {
		first, second := a.place(), b.place()
		order := first.due.Compare(second.due)
		return order < 0 || order == 0 && first.number < second.number
	})
}

// lane is a window with the requests that wait for it. Those that were bounced go first, since they have been sent.
//
// Held requests go in the order in which their patience ends, for as long as the oldest can still be on time. Past that, this
// order would make each of them late, and new ones too long after the overload. So the lane is then overrun, and sends its
// newest first, if its backlog goes on growing or cannot all be sent within its patience. A sender that keeps a fixed number
// under way has no such backlog, and its oldest would starve. Whatever room is left by the requests that can be on time goes to
// the oldest, which would be the next to be refused.
type lane[Sent, Unsent ticketed] struct {
	window
	parked       *btree.BTreeG[Sent]
	held         *btree.BTreeG[Unsent]
	overrunUntil time.Time
	growth       growth
	// shedAt is when a request was last refused for a queue that was too long, and clearAt when none last waited.
	shedAt, clearAt time.Time
	// kept is how many more requests have come than have left, since the validator was last told.
	kept int
}

// growth follows how many requests a lane has had since it began to hold some back.
type growth struct {
	most, periods int
	sampledAt     time.Time
}

// goesOn takes the lane's present count, and reports once in a period that it is growing.
func (g *growth) goesOn(now time.Time, requests int, w *window) bool {
	if now.Sub(g.sampledAt) < ratePeriod {
		return false
	}
	if g.most > 0 && float64(requests-g.most) > growingBy*w.rate+1 && now.Sub(w.answeredAt) < ratePeriod/2 {
		g.periods++
	} else {
		g.periods = 0
	}
	g.most, g.sampledAt = max(g.most, requests), now
	return g.periods >= growingFor
}

func newLane[Sent, Unsent ticketed](least float64) *lane[Sent, Unsent] {
	return &lane[Sent, Unsent]{
		window: window{size: windowMax, least: least}, parked: newBacklog[Sent](), held: newBacklog[Unsent](),
	}
}

// isClear reports whether a new request need not wait.
func (l *lane[_, _]) isClear(now time.Time) bool {
	return l.hasRoom(now) && l.parked.Len()+l.held.Len() == 0
}

// delay is how long it would take to send all that waits, or zero if that is not known.
func (l *lane[_, _]) delay() time.Duration {
	if l.rate < 1 {
		return 0
	}
	return time.Duration(float64(l.parked.Len()+l.held.Len()) / l.rate * float64(time.Second))
}

// waited returns how long the oldest request has waited for room, or would have if none were shed.
func (l *lane[_, _]) waited(now time.Time) (longest time.Duration) {
	if l.sheds(now) {
		longest = limits.QueueFor
	}
	if oldest, ok := l.parked.Min(); ok {
		longest = max(longest, now.Sub(oldest.place().since))
	}
	if oldest, ok := l.held.Min(); ok {
		longest = max(longest, now.Sub(oldest.place().since))
	}
	return longest
}

// shed takes a request with no patience that has waited for as long as the queue allows, and returns those that are to be
// refused. At first that is all of its kind, so that the queue is short from then on.
func (l *lane[_, Unsent]) shed(now time.Time, lapsed Unsent, impatient func(Unsent) bool) (refused []Unsent) {
	defer func() { l.shedAt = now }()
	if l.sheds(now) {
		return []Unsent{lapsed}
	}
	for request := range l.held.Ascend {
		if impatient(request) {
			refused = append(refused, request)
		}
	}
	return refused
}

// swamped reports that a request which joins the queue cannot be on time, and that the oldest soon cannot. The rate may yet
// double early in a surge, so the queue must then be twice as long.
func (l *lane[_, _]) swamped(now time.Time) bool {
	delay := l.delay()
	if delay <= limits.QueueFor || l.sheds(now) {
		return false
	}
	waited := l.waited(now)
	return waited >= limits.QueueFor*3/4 || waited >= limits.QueueFor/2 && delay > 2*limits.QueueFor
}

func (l *lane[_, _]) sheds(now time.Time) bool { return now.Sub(l.shedAt) < calmAfter }

// queueFor returns how long a request that has no patience may wait for room.
func (l *lane[_, _]) queueFor(now time.Time) time.Duration {
	if l.sheds(now) {
		return shortQueue
	}
	return limits.QueueFor
}

// park takes out of the window a request for which a validator had no room. The rest are what it does have room for.
func (l *lane[Sent, _]) park(now, again time.Time, request Sent) {
	l.parked.ReplaceOrInsert(request)
	l.open--
	if l.allowance == 0 {
		l.narrow(now, 1)
	} else {
		l.allow(min(l.allowance, l.open))
	}
	l.pausedUntil = again
}

// unpark counts a request as open again, if it was parked.
func (l *lane[Sent, _]) unpark(request Sent) {
	if l.parked.Has(request) {
		l.parked.Delete(request)
		l.open++
	}
}

// foresee finds out whether a request that is about to be held overruns the lane.
func (l *lane[_, Unsent]) foresee(now time.Time, request Unsent) {
	if l.held.Len() == 0 {
		l.overrunUntil, l.growth = time.Time{}, growth{}
	}
	requests := l.open + l.parked.Len() + l.held.Len()
	if now.Before(l.overrunUntil) { // Requests now lapse, so the backlog can be short of its peak although it would grow.
		l.growth.most = min(l.growth.most, requests)
	}
	due, grows := request.place().due, l.growth.goesOn(now, requests, &l.window)
	late := l.held.Len() > 0 && l.waited(now) >= min(limits.QueueFor, due.Sub(now)/2)
	if late && (grows || now.Add(l.delay()).After(due)) && due.After(l.overrunUntil) {
		l.overrunUntil = due
	}
}

func (l *lane[_, Unsent]) hold(now time.Time, request Unsent) {
	l.foresee(now, request)
	l.held.ReplaceOrInsert(request)
}

// next returns the held request whose turn it is.
func (l *lane[_, Unsent]) next(now time.Time) (Unsent, bool) {
	if now.Before(l.overrunUntil) || l.sheds(now) {
		if newest, ok := l.held.Max(); ok && now.Sub(newest.place().since) < limits.QueueFor {
			return newest, true
		}
	}
	return l.held.Min()
}
