package ledger

import (
	"container/heap"

	"harbourline.example/calltree/internal/warm"
)

// runQueued spends the rest of the block's budget on the jobs that wait. They get half of it however the block began, so
// that a stream of new heavy jobs cannot starve them. No turn begins unless one as long as the last would fit.
func (l *waves) runQueued() {
	m := &l.meter
	end := max(m.budget, l.spent()-m.extra+m.budget/2+1)
	defer l.endTurns()
	for began := m.spent; m.queued > 0 && l.spent()+(m.spent-began) < end+m.extra; {
		ln := l.neediest()
		if ln == nil {
			return
		}
		for began = m.spent; l.runnable(ln) && m.spent <= began+m.budget/turns; {
			l.runJob(ln.jobs[0].job, end+m.extra-m.spent)
		}
	}
}

// runJob gives a job its turn, in a block that has so many steps left.
func (l *waves) runJob(next *job, left int) {
	if next.segment == nil {
		l.meter.remove(next)
		l.random.turnToNext()
		l.runRequest(next.lane, next.request)
		l.settle()
		return
	}
	if kind := &l.strides.turns; kind.rest > 0 {
		kind.rest--
	} else if next.trials == nil {
		l.tryTurns(next, left)
	}
	if next.trials != nil {
		l.warmTrials(next.trials)
	}
	p := next.segment.presence
	name, stands := l.nextTurnOf(p), l.stands(next.trial())
	p.turnsAt, p.turns = l.chain.Height, name.turns+1
	if stands {
		l.meter.remove(next)
		l.accept(next.trial())
		return
	}
	l.turnTo(p)
	l.meter.remove(next)
	l.random.turnTo(draws{name: name})
	l.takeTurn(next.lane, next.segment)
	l.settle()
}

// tryTurns tries the queued segments that are likely to run next.
func (l *waves) tryTurns(next *job, left int) {
	kind := &l.strides.turns
	kind.steps = next.lane.lastSteps
	if !l.isWorthTrying(kind, l.meter.queued) {
		return
	}
	jobs := l.foresee(next, left, kind.length())
	names, trials := make([]inputName, len(jobs)), make([]*trial, len(jobs))
	for n, j := range jobs {
		warmNames(jobs[n:])
		names[n], j.trials = l.nextTurnOf(j.segment.presence), trials[n:]
	}
	l.tryAll(trials, 2*left, func(n int) (*forest, uint64) { return jobs[n].segment.presence.forest, names[n].number },
		func(h *helper, n int) *trial { return h.try(names[n], jobs[n], (*strand).tryTurn) })
	l.foreseen = append(l.foreseen, jobs...)
}

func (l *strand) tryTurn() {
	j := l.trial.job
	l.turnTo(j.segment.presence)
	j.segment.job, j.segment.Queued = nil, false
	l.trial.lane, l.trial.outlastedMs, l.trial.queued = j.lane, j.lane.OutlastedMs, j.segment
	l.takeTurn(j.lane, j.segment)
	l.settle()
}

// warmNames fetches what naming the turns of the jobs after the first of these will read.
func warmNames(jobs []*job) {
	ahead := func(lead int) *segment { return jobs[min(lead, len(jobs)-1)].segment }
	warm.Record(&ahead(2 * slotLead).presence)
	p := ahead(slotLead).presence
	warm.Record(&p.forest)
	warm.Record(&p.turnsAt)
	warm.Record(&p.owner.Age)
}

// trial returns nil if the job has none.
func (j *job) trial() *trial {
	if j.trials == nil {
		return nil
	}
	return j.trials[0]
}

// foresee returns the next job, and the untried segments that would follow if each took as long as the last of its lane.
func (l *waves) foresee(next *job, left, most int) (untried []*job) {
	var passed []*job
	count := func(ln *lane, jobs int) {
		ln.Served += int64(jobs * ln.lastSteps)
		*ln.sourceServed += int64(jobs * ln.lastSteps)
	}
	for ln := next.lane; ln != nil && (len(passed) == 0 || left > 0 && len(passed) < most); ln = l.neediest() {
		for turn := 0; len(ln.jobs) > 0 && turn <= l.meter.budget/turns && len(passed) < most; turn += ln.lastSteps {
			j := heap.Pop(&ln.jobs).(*job)
			count(ln, 1)
			passed, left = append(passed, j), left-ln.lastSteps
			if j.segment != nil && j.trials == nil {
				untried = append(untried, j)
			}
		}
	}
	for _, j := range passed {
		heap.Push(&j.lane.jobs, j)
		count(j.lane, -1)
	}
	return untried
}

// endTurns undoes the trials of the jobs whose turns did not come.
func (l *waves) endTurns() {
	l.random.turnToNext()
	if len(l.foreseen) == 0 {
		return
	}
	for _, j := range l.foreseen {
		if t := j.trial(); t != nil && t.open {
			t.undo()
			l.stands(t)
		}
		j.trials = nil
	}
	l.foreseen = nil
	l.endWave(&l.strides.turns)
}
