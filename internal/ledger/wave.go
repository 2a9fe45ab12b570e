package ledger

import (
	"sync/atomic"

	"harbourline.example/calltree/internal/protocol/rule"
)

// Crew lends a ledger threads. No result depends on it.
type Crew interface {
	// Threads returns how many the next block or checkpoint may use.
	Threads() int
	// Spread does some jobs in any order on up to so many threads, which it numbers from 0, and returns when all are done.
	Spread(threads, jobs int, do func(thread, job int))
	// Least is the fewest inputs that are worth spreading, if each is as quick as a payment.
	Least() int
}

// SharedStore is a Store that a crew's threads can read side by side, while nothing else uses it.
type SharedStore interface {
	GetOn(thread int, key string) []byte
}

// Trials counts the inputs that were tried ahead of their turns, and those of them that did not have to be taken again.
type Trials struct{ Tried, Accepted int }

// inputs is a list of one kind. A stretch of it that is tried together is a wave.
type inputs struct {
	kind  *stride
	count int
	// treeOf, if it is set, says which tree an input is for, so that this can be fetched into the processor's cache.
	treeOf func(i int) (*forest, uint64)
	take   func(on *strand, i int)
	// warm fetches the messages that come a little after one. It may be nil.
	warm func(i int)
}

// stride is how one kind of input has lately fared. Waves grow while most of their trials stand, and otherwise become rare.
type stride struct {
	wave int
	// rest is how many more inputs are taken without trials, and lastRest how many that began with.
	rest, lastRest int
	// steps is what one of them takes.
	steps int
}

// strides has one for each kind.
type strides struct{ commits, calls, results, votes, attempts, turns stride }

const (
	shortestWave = 128
	// longestWave keeps the trials in the processors' caches until their turns.
	longestWave = 2048
	longestRest = 16 * longestWave
	// A thread takes a wave's inputs in about so many lots, so that one which is held up delays the others little.
	lotsPerThread = 8
	// inputSteps is about what an input costs beyond the steps that the meter counts.
	inputSteps = 100
)

func (s *stride) length() int { return max(s.wave, shortestWave) }

func (s *stride) learn(gained, least int) {
	if gained >= 0 {
		s.wave, s.lastRest = min(2*s.length(), longestWave), 0
		return
	}
	s.wave, s.lastRest = 0, min(2*(s.lastRest+least), longestRest)
	s.rest = s.lastRest
}

// beginWaves chooses how many threads a block will use.
func (l *waves) beginWaves() {
	l.wasted, l.trialCounts = 0, Trials{}
	l.takeThreads()
}

// takeThreads takes as many as the crew lends now.
func (l *waves) takeThreads() {
	l.threads = 1
	store, shares := l.config.Store.(SharedStore)
	if shares && l.config.Crew != nil {
		l.threads = l.config.Crew.Threads()
	}
	for l.threads > 1 && len(l.helpers) < l.threads {
		l.helpers = append(l.helpers, newHelper(l.strand, store, len(l.helpers)))
	}
}

// spread does jobs that have nothing in common.
func (l *waves) spread(jobs int, do func(thread, job int)) {
	if l.threads > 1 && jobs > 1 {
		l.config.Crew.Spread(l.threads, jobs, do)
		return
	}
	for job := range jobs {
		do(0, job)
	}
}

// spreadOver is spread for the stretches of a list.
func (l *waves) spreadOver(count, together int, do func(from, to int)) {
	l.spread((count+together-1)/together, func(_, job int) { do(job*together, min((job+1)*together, count)) })
}

// isWorthTrying is false for the rest of a block that has wasted a budget on heavy trials.
func (l *waves) isWorthTrying(kind *stride, count int) bool {
	return l.threads > 1 && l.has(rule.IndependentInputs) && kind.rest == 0 && l.wasted <= l.meter.budget &&
		count*(1+kind.steps/lightSteps) >= l.config.Crew.Least()
}

// takeAll takes a list of inputs, with the result of taking each in its turn.
func (l *waves) takeAll(in inputs) {
	if in.count == 0 {
		return
	}
	first := l.random.number(in.count)
	var to int
	for from := 0; from < in.count; from = to {
		since := l.counted()
		var trials []*trial
		if l.isWorthTrying(in.kind, in.count-from) {
			waves := (in.count-from-1)/in.kind.length() + 1
			to = from + (in.count-from)/waves
			trials = l.tryInputs(in, first, from, to)
		} else {
			to = in.kind.pass(from, in.count)
		}
		warming := treeWarmer{holds: l.holds, treeOf: in.treeOf, next: from, end: to}
		for i := from; i < to; i++ {
			if trials == nil {
				in.warmAfter(i)
				warming.advance(i)
			} else {
				l.warmTrials(trials[i-from:])
			}
			if trials != nil && l.stands(trials[i-from]) {
				l.accept(trials[i-from])
				continue
			}
			l.random.turnTo(draws{name: inputName{number: first + uint64(i)}})
			in.take(l.strand, i)
		}
		in.kind.steps = (l.counted() - since) / (to - from)
		if trials != nil {
			l.endWave(in.kind)
		}
	}
	l.random.turnToNext()
}

// pass returns the end of a stretch of inputs that are not to be tried.
func (s *stride) pass(from, count int) (to int) {
	if s.rest == 0 {
		return count
	}
	to = min(from+s.rest, count)
	s.rest -= to - from
	return to
}

// tryInputs returns the trials of a stretch of a list, whose first input has some number.
func (l *waves) tryInputs(in inputs, first uint64, from, to int) []*trial {
	trials := make([]*trial, to-from)
	var treeOf func(int) (*forest, uint64)
	if in.treeOf != nil {
		treeOf = func(n int) (*forest, uint64) { return in.treeOf(from + n) }
	}
	l.tryAll(trials, l.promptSteps(), treeOf, func(h *helper, n int) *trial {
		in.warmAfter(from + n)
		return h.try(inputName{number: first + uint64(from+n)}, nil, func(on *strand) { in.take(on, from+n) })
	})
	return trials
}

// tryAll fills a list with trials, but leaves the rest nil once the heavy ones have used so many steps.
func (l *waves) tryAll(trials []*trial, steps int, treeOf func(n int) (*forest, uint64), try func(h *helper, n int) *trial) {
	lot := (len(trials)-1)/(l.threads*lotsPerThread) + 1
	var left atomic.Int64
	left.Store(int64(max(steps, 0)))
	l.store.watchWrites()
	l.spread((len(trials)-1)/lot+1, func(thread, job int) {
		h := l.helpers[thread]
		warming := treeWarmer{helper: h, treeOf: treeOf, next: job * lot, end: min((job+1)*lot, len(trials))}
		for n := warming.next; n < warming.end && left.Load() >= 0; n++ {
			warming.advance(n)
			trials[n] = try(h, n)
			if heavy := trials[n].steps - lightSteps; heavy > 0 {
				left.Add(-int64(heavy))
			}
		}
		h.unreserve()
	})
}

func (l *waves) endWave(kind *stride) {
	kind.learn(l.gained, l.config.Crew.Least())
	l.gained = 0
	l.store.forgetWrites()
	for _, h := range l.helpers {
		h.reset()
	}
}
