package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

const (
	contractName = "script"
	// scriptedCode is the code of a script's own rejection.
	scriptedCode = "scripted"
)

// program is the contract that runs scripts, and reports to the checks everything that the ledger tells it.
type program struct {
	node    *node
	version uint32
	// mute is set on a whole validator's copy.
	mute bool
}

func (p program) Method(string) contract.Handler { return p }
func (program) MayRead(_, _ string) bool         { return true }
func (program) Allows(contract.Host) bool        { return true }

func (s *script) method() string { return s.node.Name + "/" + contractName + ".run" }
func (s *script) args() []byte   { return []byte(`"` + s.path + `"`) }

// attempt is one tree, as the contract saw it.
type attempt struct {
	*call
	// By the root's clock.
	startedMs, deadlineMs int64
	segments              map[string]*segment
	// history has every segment's steps, in the order that they were done.
	history []answered
	// These are in real time.
	begunMs, endedMs int64
	// How many trees had committed when this one began.
	commitsBefore int

	decided, committed bool
	// tree is known once it has reached the rogue. A foreign one is the rogue's own, and shown has the ledgers that have been
	// given a decision for it, and whether any was a commit.
	tree    *ledgerpb.Tree
	foreign bool
	shown   map[*node]bool
	// horizonMs is the root's horizon at the commit.
	horizonMs int64
	// mayBorrow is the lowest priority that a waiter could have lent it, or 0.
	mayBorrow int64
}

// segment is what a script's first runs were told.
type segment struct {
	*script
	version uint32
	// number counts the segments of its tree that ran before it.
	number  int
	answers []string
	// historyAt is the length of its tree's history when it last tried a step.
	historyAt int
	// progressMs is the real time of the latest answer.
	progressMs int64
	// field is what the segment adds to its caller's result. It is set once the script has run to its end.
	field string
	// emitted is set when its event has been certified.
	emitted bool
	// intruder wrote a key that it was using, from another call of the rogue's.
	intruder *segment
}

type answered struct {
	node *node
	step
	answer string
	by     *segment
}

// counts reports whether a step of a committed tree took effect. The rogue may have kept its own calls from counting.
func (done answered) counts() bool { return done.by.graft == nil || done.by.emitted }

func (p program) Run(host contract.Host, args []byte) []byte {
	n := p.node
	_, onTheSide := host.(interface{ OnTheSide() })
	if onTheSide && !p.mute {
		n.world.tally["forecasts"]++
	}
	if n.world.flaws.host != nil {
		host = n.world.flaws.host(n, host)
	}
	s := n.world.scriptOf(args)
	if s == nil {
		if !strings.HasPrefix(host.Caller(), n.world.ledgers[len(n.world.ledgers)-1].Name+"/") {
			n.world.violate(Unforgeable, "%s ran call %s, which nobody signed", n.Name, host.ID())
		}
		host.Reject(scriptedCode, "there is no such script")
	}
	r := &execution{Host: host, node: n, script: s}
	if !p.mute && !onTheSide && !n.replaying && n.healthy() {
		if s.graft != nil {
			r.attempt = s.graft.attempt
		} else {
			r.attempt = n.world.attemptOf(s, host.TimeMs())
		}
		n.checkCaller(r.attempt, s, host)
		r.segment = r.attempt.segmentOf(s, p)
		r.checkUndisturbed()
	}
	for i, next := range r.script.steps {
		if r.segment != nil {
			r.segment.historyAt = len(r.attempt.history)
		}
		answer := r.perform(next)
		if next.operation == forward {
			return nil
		}
		r.observe(i, next, answer)
	}
	return r.finish()
}

func (a *attempt) segmentOf(s *script, p program) *segment {
	if a.segments[s.path] == nil {
		a.segments[s.path] = &segment{script: s, version: p.version, number: len(a.segments)}
		p.node.begun = append(p.node.begun, a)
	}
	switch found := a.segments[s.path]; {
	case p.node != s.node || found.field != "" && !s.does(forward):
		p.node.world.violate(Rerun, "%v: segment %q ran again after its end, or on the wrong ledger", a, s.path)
	case found.version != p.version:
		p.node.world.violate(Rerun, "%v: segment %q began on version %d and went on with %d", a, s.path, found.version, p.version)
	}
	return a.segments[s.path]
}

// execution is one run of a script. While its ledger replays old blocks, it has no attempt or segment.
type execution struct {
	contract.Host
	node    *node
	script  *script
	attempt *attempt
	segment *segment
	// digest covers every answer so far.
	digest uint32
}

func (r *execution) perform(s step) (answer string) {
	switch s.operation {
	case getShared:
		return string(r.Get(s.key, contract.Shared))
	case getForUpdate:
		return string(r.Get(s.key, contract.ForUpdate))
	case peek:
		return string(r.Get(s.key, contract.Unlocked))
	case put:
		answer = fmt.Sprintf(`"%s@%d/%x"`, r.script.path, r.TimeMs(), r.digest)
		r.Put(s.key, r.operand([]byte(answer)))
	case remove:
		r.Delete(s.key)
	case scan:
		for _, entry := range r.Scan(s.key, "", scanLimit) {
			answer += entry.Key + "=" + string(entry.Value) + " "
		}
	case open:
		return strconv.FormatBool(r.Open(s.key))
	case readBalance:
		if amount, found := r.Balance(s.key); found {
			return strconv.FormatInt(amount, 10)
		}
	case add:
		r.add(s)
	case appendEntry:
		answer = entryOf(r.ID())
		r.Host.(contract.Appender).Append(logName, r.operand([]byte(answer)))
	case ask:
		return r.ask()
	case emit:
		r.Emit("ran", r.operand(fmt.Appendf(nil, `"%d %s"`, r.TimeMs(), r.script.path)))
	case start:
		r.Start(r.script.children[s.child].method(), r.operand(r.script.children[s.child].args()))
	case wait:
		return string(r.Wait(s.child))
	case forward:
		r.Forward(r.script.children[s.child].method(), r.script.children[s.child].args(), r.finish())
	case reject:
		r.Reject(scriptedCode, "the script says so")
	case panics:
		panic("the script says so")
	}
	return answer
}

func (r *execution) add(s step) {
	done := false
	defer func() {
		if !done && r.attempt != nil {
			age := cmp.Or(r.attempt.priority, r.attempt.attempts[0].startedMs) * priorityUnit
			r.node.balked = append(r.node.balked, lender{r.attempt, contractName + "/" + s.key, age})
		}
	}()
	r.Add(s.key, s.amount)
	done = true
}

func (r *execution) operand(value []byte) []byte {
	if r.Replaying() {
		return nil
	}
	return value
}

func (r *execution) observe(i int, s step, answer string) {
	r.digest = crc32.Update(r.digest, crc32.IEEETable, []byte(answer+";"))
	w := r.node.world
	switch {
	case r.segment == nil:
		return
	case i < len(r.segment.answers):
		if first := r.segment.answers[i]; answer != first {
			w.violate(Rerun, "%v: step %d of segment %q was told %s, and later %s", r.attempt, i, r.script.path, first, answer)
		}
		return
	case s.operation == wait:
		w.checkResult(r.attempt, r.script.children[s.child], []byte(answer))
	case losesUpdate(s, s) && r.script.graft != nil:
		r.noteIntrusion(s)
	case s.amount < 0:
		r.node.debited = append(r.node.debited, s.key)
	case s.operation == peek:
		r.node.reads = append(r.node.reads, read{s.key, answer})
	}
	r.segment.answers, r.segment.progressMs = append(r.segment.answers, answer), w.nowMs
	r.attempt.history = append(r.attempt.history, answered{r.node, s, answer, r.segment})
}

func (r *execution) finish() []byte {
	field := strconv.FormatUint(uint64(r.digest), 16)
	if r.segment != nil {
		r.segment.field = field
	}
	return fmt.Appendf(nil, `{"%s":"%s"%*s}`, r.script.path, field, r.node.world.resultPadding, "")
}

// checkResult demands that a call's result is what its segment returned, joined with what that forwarded to, and that
// every call beneath it has ended. The rogue answers as it likes, but cannot change what others have added.
func (w *world) checkResult(a *attempt, s *script, result []byte) {
	if unended := a.unended(s); unended != nil {
		w.violate(Atomic, "%v: segment %q has a result before %q has ended", a, s.path, unended.path)
		return
	}
	want := map[string]any{}
	for ; s.node.healthy(); s = s.children[len(s.children)-1] {
		want[s.path] = a.segments[s.path].field
		if !s.does(forward) {
			break
		}
	}
	var got map[string]any
	err, promise := json.Unmarshal(result, &got), Unforgeable
	if !s.node.healthy() {
		maps.DeleteFunc(got, func(path string, _ any) bool { return want[path] == nil })
		promise = Trust
	}
	if len(want) > 0 && (err != nil || !reflect.DeepEqual(got, want)) {
		w.violate(promise, "%v: the result is %.500s, and should have %v", a, result, want)
	}
}

// unended returns a script that has not run to its end, of those that a call reaches through healthy ledgers.
func (a *attempt) unended(s *script) *script {
	if !s.node.healthy() {
		return nil
	}
	if a.segments[s.path] == nil || a.segments[s.path].field == "" {
		return s
	}
	for _, child := range s.children {
		if found := a.unended(child); found != nil {
			return found
		}
	}
	return nil
}

// leased reports whether a healthy root's tree has run on another ledger, where its shared locks may lapse.
func (a *attempt) leased() bool {
	return !a.foreign &&
		slices.ContainsFunc(a.history, func(done answered) bool { return done.node != a.root && done.by.graft == nil })
}

func (a *attempt) leaseEndMs() int64 { return a.deadlineMs + limits.LeaseGraceMs }

func (a *attempt) String() string { return fmt.Sprintf("%s@%d", a.id, a.startedMs) }
