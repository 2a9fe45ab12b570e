package throttle

import "time"

// tempo is how fast one submitter's trees are decided. Its figures are averages.
//
// Trees that wait for a busy record or a slow ledger fill their submitters' shares and decide little. The root's rate then falls,
// and its limit with it. So a submitter whose trees are far quicker than such late ones has room of its own, by the root's rule:
// what it has decided in stretch times its usual time. If it does crowd the machines, its trees slow down, and that room shrinks.
type tempo struct {
	// calls are undecided, rate is their decisions by the second, and usual is how many seconds its trees usually take.
	calls, rate, usual float64
	// taught is how much time usual rests on.
	taught time.Duration
	// owed is how many calls were undecided at the last judgement, or have begun since.
	owed int
}

// tree returns how many seconds its trees now take.
func (m *tempo) tree() float64 { return m.calls / max(m.rate, 1) }

// Begun counts a call in a block, whichever validator has taken it. Count follows.
func (t *Throttle) Begun(submitter string) {
	if t.tempos[submitter] == nil {
		t.tempos[submitter] = new(tempo)
	}
	t.tempos[submitter].owed++
}

// earn measures every submitter, and returns the room of those that others' late trees must not hold back.
func (t *Throttle) earn(p period) (earned map[string]int) {
	slowest := 0.0
	for submitter, m := range t.tempos {
		undecided := t.undecided[submitter]
		m.rate = p.mean(m.rate, float64(max(m.owed-undecided, 0))/p.length.Seconds(), steady)
		m.calls, m.owed = p.mean(m.calls, float64(t.calls[submitter]), steady), undecided
		if 2*undecided >= t.allowance.each {
			slowest = max(slowest, m.tree())
		}
		if undecided == 0 && m.rate < 1 {
			delete(t.tempos, submitter)
		}
	}
	longest := t.all.longestTree()
	for submitter, m := range t.tempos {
		_, hungry := t.hungryAt[submitter]
		queued := (hungry || t.all.surges()) && m.tree() > m.usual && m.taught >= steady // A queue's time is not usual.
		if m.rate >= 1 && !queued {
			length := min(p.length, 2*Period)
			m.taught = min(m.taught+length, lasting)
			m.usual += (min(m.tree(), longest) - m.usual) * float64(length) / float64(m.taught)
		}
		room := int(m.rate * min(stretch*m.usual, longest))
		if slowest > max(longest, stretch*m.tree()) && room > t.allowance.each {
			if earned == nil {
				earned = map[string]int{}
			}
			earned[submitter] = room
		}
	}
	return earned
}
