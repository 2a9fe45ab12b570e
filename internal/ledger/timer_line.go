package ledger

import (
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A contract's timers wait in lines, which take turns. Timers share a line only if whatever holds up one of them may fairly hold
// up the rest. So each kind below has its own, and a submitter with many timers has its own of each kind for each method.
//
// A line for every submitter would be simpler, but a checkpoint names every line, and every block looks at each.

// The kinds of line. A line's name is its kind, or kind:submitter:method.
const (
	firstLine        = "first"
	chainedLine      = "chained"       // first firings that are rationed
	retryLine        = "retry"         // firings that have been refused
	chainedRetryLine = "chained-retry" // those of them that are rationed
	waitingLine      = "waiting"       // those that wait for a ledger, a port or a new version, which is not the contract's doing
)

// lineFor returns the name of the line in which a timer belongs. Format 7 has only the contract's own queue, which has no name.
func (a agenda) lineFor(t *timer) string {
	kind, refusal := firstLine, t.progress.GetRefusal()
	switch {
	case !a.l.has(rule.TimersInLines):
		return ""
	case refusal.GetCode() == contract.Unavailable:
		kind = waitingLine
	case refusal != nil && t.Chained:
		kind = chainedRetryLine
	case refusal != nil:
		kind = retryLine
	case t.Chained:
		kind = chainedLine
	}
	if a.sponsored(t.contract, t.Sponsor) < limits.TimersInSharedLines {
		return kind
	}
	_, method := t.next()
	own, q := kind+":"+t.Sponsor+":"+method, a.queue(t.contract)
	if len(q.Lines) >= limits.TimerLines && findLine(q, own) == nil {
		return kind
	}
	return own
}

// linePath is what the keys of a line's entries have in place of a contract's name.
func linePath(contract, line string) string {
	if line == "" {
		return contract
	}
	return contract + ":" + line
}

// kindOf is empty for a contract's own queue.
func kindOf(line *ledgerpb.TimerQueue) string {
	_, name, _ := strings.Cut(line.Contract, ":")
	kind, _, _ := strings.Cut(name, ":")
	return kind
}

func isRationed(line *ledgerpb.TimerQueue) bool {
	return kindOf(line) == chainedLine || kindOf(line) == chainedRetryLine
}

func hasRetries(line *ledgerpb.TimerQueue) bool {
	return slices.Contains([]string{retryLine, chainedRetryLine, waitingLine}, kindOf(line))
}

// findLine returns nil for a line that is empty.
func findLine(q *ledgerpb.TimerQueue, name string) *ledgerpb.TimerQueue {
	if name == "" {
		return q
	}
	for _, line := range q.Lines {
		if line.Contract[len(q.Contract)+1:] == name {
			return line
		}
	}
	return nil
}

// linesOf yields a contract's own queue, and then its lines.
func linesOf(q *ledgerpb.TimerQueue) func(func(*ledgerpb.TimerQueue) bool) {
	return func(yield func(*ledgerpb.TimerQueue) bool) {
		if yield(q) {
			slices.Values(q.Lines)(yield)
		}
	}
}

// earliestOf returns a time before which none of a contract's timers is due, unless it is running.
func earliestOf(q *ledgerpb.TimerQueue) int64 {
	nextMs := int64(never)
	for line := range linesOf(q) {
		nextMs = min(nextMs, line.NextMs)
	}
	return nextMs
}

// rewindLines has all of a contract's timers looked at again.
func rewindLines(q *ledgerpb.TimerQueue) {
	for line := range linesOf(q) {
		line.Cursor, line.NextMs = "", 0
	}
}

// takeFromLine is takeDue. A line of first firings that is behind gives half of its turn to timers that have just fallen due, so
// that a crowd does not hold up those that come after it. Its cursor meets them again if they are still running, which does no
// harm.
func (a agenda) takeFromLine(line *ledgerpb.TimerQueue, most int) (names []string) {
	if kindOf(line) == "" || hasRetries(line) || line.NextMs >= a.nowMs()-limits.FreshTimersMs || most < 2 {
		return a.takeDue(line, most)
	}
	after := max(line.Cursor, line.FreshCursor, dueKey(line.Contract, max(line.FreshMs-limits.FreshTimersMs, 0), ""))
	line.FreshMs = a.nowMs()
	names, line.FreshCursor, _ = a.scanDue(line, after, most/2)
	return append(names, a.takeDue(line, most-len(names))...)
}

// requeueAhead follows a setback of the timers' clock from some time. A place that was counted from the wrong time, as that of a
// retry is, would otherwise be reached only when that time came again.
func (a agenda) requeueAhead(fromMs int64) {
	if !a.l.has(rule.TimersKeepTurns) {
		return
	}
	for _, q := range a.l.clock.Agenda.GetQueues() {
		var ahead []*timer
		for line := range linesOf(q) {
			line.FreshCursor, line.FreshMs = "", 0
			a.l.store.Scan(duePrefix+line.Contract+"/", dueKey(line.Contract, a.nowMs()+1, ""), func(key string, _ []byte) bool {
				atMs, name := parseDueKey(strings.Clone(key))
				if t := a.find(q.Contract, name); atMs > t.DueMs {
					ahead = append(ahead, t)
				}
				return atMs <= fromMs+limits.LastTimerRetryMs
			})
		}
		for _, t := range ahead {
			a.putOff(t, max(t.DueMs-a.nowMs(), 1), t.sameProgress())
		}
	}
}

// latePrefix is followed by contract/time/name, for a timer that has been put off. The time is that of its first place.
const latePrefix = "#late/"

func (t *timer) lateKey() string { return placeKey(latePrefix, t.contract, t.QueuedMs, t.name) }

// noteLate comes before a timer is put off.
func (a agenda) noteLate(t *timer) {
	if !a.l.has(rule.TimersInLines) || t.progress.GetLine() != "" {
		return
	}
	q, key := a.queue(t.contract), t.lateKey()
	a.l.store.Set(key, []byte{1})
	if q.OldestLate == "" || key < q.OldestLate {
		q.OldestLate = key
	}
}

// forgetLate comes as a timer ends.
func (a agenda) forgetLate(t *timer) {
	if t.progress.GetLine() == "" {
		return
	}
	q, key := a.queue(t.contract), t.lateKey()
	a.l.store.Delete(key)
	if key == q.OldestLate {
		q.OldestLate = ""
		a.l.store.Scan(latePrefix+t.contract+"/", key, func(next string, _ []byte) bool {
			q.OldestLate = strings.Clone(next)
			return false
		})
	}
}

// oldestDueMs returns the time of a contract's oldest timer that waits for its turn or has been put off.
func oldestDueMs(q *ledgerpb.TimerQueue) int64 {
	oldestMs := int64(never)
	if q.OldestLate != "" {
		oldestMs, _ = parseDueKey(q.OldestLate)
	}
	for line := range linesOf(q) {
		if line.NextMs > 0 { // It is not known just after a rewinding.
			oldestMs = min(oldestMs, line.NextMs)
		}
	}
	return oldestMs
}
