package ledger

import (
	"cmp"
	"container/heap"
	"slices"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A block is final before it runs, so its work must be bounded by the ledger itself, and alike on every validator.
//
// Work is counted in steps, each of which takes about as long as a step of Starlark. It comes in jobs: a run of a segment,
// a query, or the repeat of a large outcome. A job that has used a whole budget is suspended at its next operation. A
// block starts no job once its budget is spent, so it takes little more than two budgets of heavy work at worst.
//
// A budget that suits heavy jobs would hold a block to a thousand ordinary deals, and a busy ledger makes few blocks. So the
// first steps of each job come on top of the budget, up to a few budgets in all. Heavy jobs gain next to nothing by that.
//
// Each job belongs to a lane, which is one member's work that came by way of one ledger. While a block has room, the jobs
// of a lane that has had little run as they come. The others wait in the replicated state, oldest tree first. At the end
// of each block, the ledger that has lately had least goes first, and within it the member that has had least.
//
// A job's result goes back to the ledger that called for it. So a lane waits while the stream to that ledger is full for it,
// and it stays as heavy as it is meanwhile.
//
// Decisions, votes, results and acknowledgements are not jobs, and never wait. What they cost is bounded by the size of a
// payload, and by the caps on what trees may hold.

// What things cost, in steps.
const (
	jobSteps       = 50
	operationSteps = 30
	replaySteps    = 4
	bytesPerStep   = 8
	// Bytes that are only looked over again.
	replayedBytesPerStep = 64
)

const (
	// forgetShift takes a sixteenth off what a lane has had, in each block.
	forgetShift = 4
	// turns is how many turns at least make up a block's budget.
	turns = 64
	// The first lightSteps of a job are extra, until a block has had extraBudgets of them.
	lightSteps   = 1000
	extraBudgets = 4
)

// meter counts a block's work, and keeps what must wait for another block.
type meter struct {
	budget, extra, spent int
	// jobBegan is what had been spent before the job of a trial that is being accepted.
	jobBegan int
	// lanes are in the order in which they began. One ends when it has no jobs and what it had has been forgotten.
	lanes  []*lane
	byName map[hold.Payer]*lane
	// served is what the lanes of each ledger have lately had.
	served map[string]*int64
	queued int
	// requestBytes is the weight of the requests that are queued. Each lane has its own part of that.
	requestBytes int
	// disksFull says that this block runs no method.
	disksFull bool
}

type lane struct {
	*ledgerpb.Lane
	sourceServed *int64
	jobs         jobs
	bytes        int
	requestBytes int
	ended        bool
	// lastSteps is what its latest job took. It is not saved, so no result may depend on it.
	lastSteps int
}

// job is a segment or a request that waits for its turn.
type job struct {
	age     tree.Age
	path    string
	segment *segment
	request *pendingRequest
	bytes   int
	lane    *lane
	index   int
	// trials is set once it has been foreseen in this block. It has its own, and those of the jobs that should follow.
	trials []*trial
}

// jobs is a heap. No two jobs are equal, so the order in which they leave does not depend on how it was built.
type jobs []rankedJob

// rankedJob nearly always spares a comparison the look at the job itself.
type rankedJob struct {
	priority int64
	*job
}

func (q jobs) Len() int           { return len(q) }
func (q jobs) Less(i, j int) bool { return q[i].compare(q[j]) < 0 }

func (j rankedJob) compare(other rankedJob) int {
	if j.priority != other.priority {
		return cmp.Compare(j.priority, other.priority)
	}
	return cmp.Or(j.age.Compare(other.age), cmp.Compare(j.path, other.path))
}

func (q jobs) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *jobs) Push(added any) {
	j := added.(*job)
	j.index, *q = len(*q), append(*q, rankedJob{j.age.Priority, j})
}

func (q *jobs) Pop() any {
	last := (*q)[len(*q)-1]
	*q = slices.Delete(*q, len(*q)-1, len(*q))
	return last.job
}

func (m *meter) addLane(state *ledgerpb.Lane) *lane {
	if m.served[state.Source] == nil {
		m.served[state.Source] = new(int64)
	}
	added := &lane{Lane: state, sourceServed: m.served[state.Source]}
	*added.sourceServed += state.Served
	m.lanes, m.byName[hold.Payer{Ledger: state.Source, Member: state.Member}] = append(m.lanes, added), added
	return added
}

func (m *meter) beginBlock(budget int, heldBack func(*lane) bool) {
	m.budget, m.extra, m.spent = budget, 0, 0
	m.lanes = slices.DeleteFunc(m.lanes, func(ln *lane) bool {
		if len(ln.jobs) > 0 && heldBack(ln) {
			return false
		}
		forgotten := min(ln.Served, ln.Served>>forgetShift+1)
		ln.Served -= forgotten
		*ln.sourceServed -= forgotten
		if len(ln.jobs) == 0 {
			ln.OutlastedMs = 0
		}
		ln.ended = ln.Served == 0 && len(ln.jobs) == 0
		if ln.ended {
			delete(m.byName, hold.Payer{Ledger: ln.Source, Member: ln.Member})
		}
		return ln.ended
	})
}

// heavy reports whether a lane has lately had more than a sixteenth of each block.
func (m *meter) heavy(ln *lane) bool { return ln.Served > int64(m.budget) }

// prompt reports whether a lane's next job may run as it comes.
func (l *scheduler) prompt(ln *lane) bool {
	if l.trial != nil {
		return l.trial.prompt(ln)
	}
	m := &l.meter
	return len(ln.jobs) == 0 && m.spent < m.budget/2+m.extra && !m.heavy(ln) && !l.heldBack(ln)
}

// promptSteps is how many more the block can surely take before no job runs as it comes.
func (l *scheduler) promptSteps() int { return l.meter.budget/2 + l.meter.extra - l.counted() }

func (l *scheduler) laneFor(source, member string) *lane {
	if known := l.meter.byName[hold.Payer{Ledger: source, Member: member}]; known != nil {
		return known
	}
	l.inTurn()
	return l.meter.addLane(&ledgerpb.Lane{Source: source, Member: member})
}

// heldBack reports whether a lane must wait for room in the stream that takes its results.
func (l *scheduler) heldBack(ln *lane) bool {
	source := l.streams[ln.Source]
	return source != nil && l.has(rule.FullStreamsHoldBack) && l.full(ln, source)
}

func (l *scheduler) runnable(ln *lane) bool { return len(ln.jobs) > 0 && !l.heldBack(ln) }

func (l *scheduler) queueFull(ln *lane) bool {
	return ln.bytes >= cmp.Or(l.config.QueueBytes, limits.QueueBytes)
}

func (m *meter) push(ln *lane, j *job) {
	j.lane = ln
	heap.Push(&ln.jobs, j)
	ln.bytes += j.bytes
	m.queued++
	m.weigh(j, j.bytes)
}

func (m *meter) weigh(j *job, change int) {
	if j.request != nil {
		m.requestBytes += change
		j.lane.requestBytes += change
	}
}

func (m *meter) remove(j *job) {
	heap.Remove(&j.lane.jobs, j.index)
	j.lane.bytes -= j.bytes
	m.queued--
	m.weigh(j, -j.bytes)
	if j.segment != nil {
		j.segment.job, j.segment.Queued = nil, false
	}
}

// neediest returns the lane whose turn it is, or nil if none has a job that can run.
func (l *scheduler) neediest() (best *lane) {
	for _, ln := range l.meter.lanes {
		if l.runnable(ln) &&
			(best == nil || cmp.Or(cmp.Compare(*ln.sourceServed, *best.sourceServed), cmp.Compare(ln.Served, best.Served)) < 0) {
			best = ln
		}
	}
	return best
}

// spent is the block's work so far.
func (l *scheduler) spent() int {
	if l.trial == nil {
		l.meter.spent, l.holds.Work = l.counted(), 0
	}
	return l.meter.spent
}

// counted is spent for code that not every validator runs. Some rules look at the meter's own count, so it matters when that is
// brought up to date.
func (l *scheduler) counted() int { return l.meter.spent + l.holds.Work }

// beginJob returns the number that charge needs.
func (l *scheduler) beginJob() int {
	if l.trial != nil {
		l.trial.later(func(l *strand) { l.meter.jobBegan = l.spent() })
	}
	return l.spent()
}

// charge adds to a lane the work that has been done since the block's count was at a number.
func (l *scheduler) charge(ln *lane, since int) {
	if l.trial != nil {
		l.trial.later(func(l *strand) { l.charge(ln, l.meter.jobBegan) })
		return
	}
	l.meter.spent += jobSteps
	steps := l.spent() - since
	l.meter.extra = min(l.meter.extra+min(steps, lightSteps), extraBudgets*l.meter.budget)
	ln.Served, ln.lastSteps = ln.Served+int64(steps), steps
	*ln.sourceServed += int64(steps)
}
