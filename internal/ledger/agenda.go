package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
)

// Every committed timer has exactly one entry in one of its contract's queues (timer_line.go), which are in the store and are
// ordered by time. The entry stays while the timer's tree runs, and only a cursor passes it. So however that tree ends, the timer
// is not lost.
//
// The queues follow a clock of their own. It never passes the ledger's time, and covers new ground at a bounded multiple of
// active time. Clocks that leap a year ahead therefore bring forward only hours of timers before someone puts them right.

const (
	// duePrefix is followed by contract/time/name, or by contract:line/time/name.
	duePrefix = "#due/"
	// progressPrefix is followed by contract/name. The value is a TimerProgress. It is apart from the timer, since it changes while
	// another tree may have that locked.
	progressPrefix = "#tried/"
	// sponsorPrefix is followed by contract/submitter. The value is the weight of the timers that count against that submitter.
	sponsorPrefix = "#sponsor/"

	never = math.MaxInt64
	// noticeMs is how long before a timer the ledger asks for blocks. An idle ledger's heartbeat is shorter, and so cannot miss
	// that.
	noticeMs = 3000
)

// agenda keeps the committed timers in order. Only the first strand may change it.
type agenda struct{ l *state }

// timer is a committed one.
type timer struct {
	contract, name string
	*ledgerpb.SetTimer
	// progress is nil until a firing has failed.
	progress *ledgerpb.TimerProgress
}

func placeKey(prefix, path string, atMs int64, name string) string {
	return fmt.Sprintf("%s%s/%016x/%s", prefix, path, atMs, name)
}

func dueKey(path string, atMs int64, name string) string {
	return placeKey(duePrefix, path, atMs, name)
}

func parseDueKey(key string) (atMs int64, name string) {
	parts := strings.SplitN(key, "/", 4)
	atMs, _ = strconv.ParseInt(parts[2], 16, 64) // placeKey has written it.
	return atMs, parts[3]
}

func (t *timer) progressKey() string { return progressPrefix + t.contract + "/" + t.name }

func (t *timer) place() (atMs int64) { return cmp.Or(t.progress.GetQueuedMs(), t.QueuedMs) }

// line returns the name of the line in which that place is.
func (t *timer) line() string {
	if t.progress != nil {
		return t.progress.Line
	}
	return t.Line
}

// sameProgress is for a timer that is put off without an attempt.
func (t *timer) sameProgress() *ledgerpb.TimerProgress {
	return proto.CloneOf(cmp.Or(t.progress, new(ledgerpb.TimerProgress)))
}

// next returns the id and the method of the timer's next firing.
func (t *timer) next() (id, method string) {
	if t.progress.GetRejection() != nil {
		return t.Id + onRejectSuffix, t.OnReject
	}
	return t.Id, t.Method
}

// find returns nil if there is no such timer.
func (a agenda) find(contract, name string) *timer {
	t := &timer{contract: contract, name: name, SetTimer: decodeTimer(a.l.store.Get(timerKey(contract, name)))}
	if t.SetTimer == nil {
		return nil
	}
	if stored := a.l.store.Get(t.progressKey()); stored != nil {
		t.progress = decodeStored(stored, &ledgerpb.TimerProgress{})
	}
	return t
}

// queue returns nil for a contract that has not lately had a timer.
func (a agenda) queue(contract string) *ledgerpb.TimerQueue {
	for _, q := range a.l.clock.Agenda.GetQueues() {
		if q.Contract == contract {
			return q
		}
	}
	return nil
}

// nowMs is the timers' clock.
func (a agenda) nowMs() int64 {
	c := a.l.clock
	if c.Agenda == nil {
		return c.TimeMs
	}
	return min(c.Agenda.ReachedMs, c.TimeMs)
}

// moveClock begins a block. A ledger with no timers has none to protect, so its clock does not lag.
func (a agenda) moveClock() {
	c, all := a.l.clock, a.l.clock.Agenda
	if all == nil {
		return
	}
	reached := c.TimeMs
	if !a.l.config.UnpacedTimers && slices.ContainsFunc(all.Queues, func(q *ledgerpb.TimerQueue) bool { return q.Timers > 0 }) {
		reached = max(all.ReachedMs, min(c.TimeMs, all.ReachedMs+limits.TimerPace*(c.ActiveMs-all.MovedMs)))
	}
	for _, q := range all.Queues {
		q.Lines = slices.DeleteFunc(q.Lines, func(line *ledgerpb.TimerQueue) bool { return line.Timers == 0 })
		q.OwedMs -= min(q.OwedMs, max(reached-all.ReachedMs, c.ActiveMs-all.MovedMs))
	}
	all.ReachedMs, all.MovedMs = reached, c.ActiveMs
	all.Queues = slices.DeleteFunc(all.Queues, func(q *ledgerpb.TimerQueue) bool { return q.Timers == 0 && q.OwedMs == 0 })
	if len(all.Queues) == 0 {
		c.Agenda = nil
	}
}

// apply is told of each committed write to one of the ledger's own keys, and returns the value to store.
func (a agenda) apply(key string, value hold.Value) hold.Value {
	rest, isTimer := strings.CutPrefix(key, request.TimerPrefix)
	if !isTimer {
		return value
	}
	contract, name, _ := strings.Cut(rest, "/")
	if before := a.find(contract, name); before != nil {
		a.dequeue(before)
		a.forgetLate(before)
		a.count(contract, before.Sponsor, -before.Weight)
	}
	set := decodeTimer(value)
	if set == nil {
		return nil
	}
	set.QueuedMs = max(set.DueMs, a.nowMs()+1) // So it is beyond the cursor.
	if set.Chained {
		set.QueuedMs = max(set.DueMs, a.nowMs()+limits.ChainGapMs)
	}
	t := &timer{contract: contract, name: name, SetTimer: set}
	set.Line = a.lineFor(t)
	a.enqueue(t)
	a.noteRepeated(contract, set)
	a.count(contract, set.Sponsor, set.Weight)
	return hold.Record(encode(set))
}

func (a agenda) sponsored(contract, sponsor string) (weight int64) {
	weight, _ = binary.Varint(a.l.store.Get(sponsorPrefix + contract + "/" + sponsor))
	return weight
}

func (a agenda) count(contract, sponsor string, weight int64) {
	a.queue(contract).Weight += weight
	if key, sum := sponsorPrefix+contract+"/"+sponsor, a.sponsored(contract, sponsor)+weight; sum == 0 {
		a.l.store.Delete(key)
	} else {
		a.l.store.Set(key, binary.AppendVarint(nil, sum))
	}
}

func (a agenda) enqueue(t *timer) {
	c, atMs := a.l.clock, t.place()
	if c.Agenda == nil {
		c.Agenda = &ledgerpb.Agenda{ReachedMs: c.TimeMs, MovedMs: c.ActiveMs}
	}
	q := a.queue(t.contract)
	if q == nil {
		q = a.newQueue(t.contract)
		c.Agenda.Queues = append(c.Agenda.Queues, q)
	}
	line := findLine(q, t.line())
	if line == nil {
		line = a.newQueue(linePath(t.contract, t.line()))
		q.Lines = append(q.Lines, line)
	}
	q.Timers++
	if line != q {
		line.Timers++
	}
	// The time may have been set back.
	line.NextMs, line.Cursor = min(line.NextMs, atMs), min(line.Cursor, dueKey(line.Contract, atMs, ""))
	a.l.store.Set(dueKey(line.Contract, atMs, t.name), []byte{1})
}

func (a agenda) newQueue(path string) *ledgerpb.TimerQueue {
	return &ledgerpb.TimerQueue{Contract: strings.Clone(path), NextMs: never, Cursor: dueKey(path, a.nowMs(), "")}
}

func (a agenda) dequeue(t *timer) {
	q := a.queue(t.contract)
	line := findLine(q, t.line())
	a.l.store.Delete(dueKey(line.Contract, t.place(), t.name))
	if t.progress != nil {
		a.l.store.Delete(t.progressKey())
	}
	q.Timers, q.Stuck = q.Timers-1, q.Stuck-stuckness(t.progress)
	if line != q {
		line.Timers--
	}
	if line.Timers == 0 {
		line.NextMs = never
	}
}

// putOff gives a timer a later place.
func (a agenda) putOff(t *timer, waitMs int64, progress *ledgerpb.TimerProgress) {
	a.noteLate(t)
	a.dequeue(t)
	t.progress, progress.QueuedMs = progress, a.nowMs()+waitMs
	progress.Line = a.lineFor(t)
	a.enqueue(t)
	a.l.store.Set(t.progressKey(), encode(progress))
	a.queue(t.contract).Stuck += stuckness(progress)
}

// stuckAttempts take about half a minute.
const stuckAttempts = 8

// stuckness is 1 for a timer that operators should hear of, and otherwise 0.
func stuckness(progress *ledgerpb.TimerProgress) int32 {
	if progress.GetAttempts() >= stuckAttempts || progress.GetRefusal().GetCause() == string(reason.TimerInDoubt) {
		return 1
	}
	return 0
}

// takeDue moves a queue's cursor past some of the timers that are due, and returns their names.
func (a agenda) takeDue(q *ledgerpb.TimerQueue, most int) (names []string) {
	names, q.Cursor, q.NextMs = a.scanDue(q, q.Cursor, most)
	return names
}

// scanDue returns some of the timers that are due after a key, the key of the last, and the place of the next.
func (a agenda) scanDue(q *ledgerpb.TimerQueue, after string, most int) (names []string, last string, nextMs int64) {
	last, nextMs = after, never
	a.l.store.Scan(duePrefix+q.Contract+"/", after, func(key string, _ []byte) bool {
		key = strings.Clone(key)
		atMs, name := parseDueKey(key)
		if atMs > a.nowMs() || len(names) == most {
			nextMs = atMs
			return false
		}
		last, names = key, append(names, name)
		return true
	})
	return names, last, nextMs
}

// rewind is for a tree that ends with no outcome, as one may after a cut. If it is a firing, its timer is looked at again.
func (a agenda) rewind(p *presence) {
	contract, _ := partsOf(p.Attempt.Method)
	if q := a.queue(contract); q != nil && p.Attempt.Firing != nil {
		rewindLines(q)
	}
}

// wakeAt returns when the timers want a block, or 0 if the heartbeat will do.
func (a agenda) wakeAt() int64 {
	timeMs, nextMs := a.l.clock.TimeMs, int64(never)
	for _, q := range a.l.clock.Agenda.GetQueues() {
		nextMs = min(nextMs, earliestOf(q))
	}
	switch {
	case nextMs == never || a.l.closed():
		return 0
	case nextMs <= a.nowMs():
		return timeMs + limits.SweepMs
	case a.nowMs() < timeMs:
		return timeMs + limits.TickMs
	case nextMs <= timeMs+noticeMs:
		return min(nextMs, timeMs+limits.TickMs)
	}
	return 0
}

// TimerView sums up a ledger's timers.
type TimerView struct {
	// Stuck counts those that have long been refused, or may have fired in lost blocks.
	Count, Stuck int
	// Held are the prefixes of those that wait for a release.
	Held []string
	// HeldFor are the peers whose cuts hold the timers that reach them.
	HeldFor []string
	// No timer that is not running is due before NextMs, which is 0 if there is none. Their clock is LagMs behind the ledger's time.
	NextMs, LagMs int64
	// LateMs is the age of the oldest that is due and has not ended, or LagMs if that is more.
	LateMs int64
}

func (a agenda) view() (v TimerView) {
	for _, q := range a.l.clock.Agenda.GetQueues() {
		v.Count, v.Stuck = v.Count+int(q.Timers), v.Stuck+int(q.Stuck)
		if nextMs := earliestOf(q); nextMs < cmp.Or(v.NextMs, never) {
			v.NextMs = max(nextMs, 1)
		}
		v.LateMs = max(v.LateMs, a.l.clock.TimeMs-min(oldestDueMs(q), a.nowMs()))
	}
	v.LagMs, v.Held = a.l.clock.TimeMs-a.nowMs(), a.l.charter.HeldTimers.GetPrefixes()
	v.HeldFor = a.l.charter.HeldTimers.GetPeers()
	return v
}
