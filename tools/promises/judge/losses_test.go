package judge

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

// lossy is a run in which b was cut at height 10. It has lost its part of one call, and the whole of another.
type lossy struct {
	record.Record
	split, undone *record.Call
	last          record.State
}

func newLossy() *lossy {
	l := &lossy{last: record.State{"a/c/mark/1": "{}", "a/c/pot": "90", "b/c/pot": "100", "a/c/register/x": `{"n":1}`}}
	l.First, l.Last = record.State{"a/c/pot": "100", "b/c/pot": "100"}, []record.State{l.last}
	l.Cuts = []*wire.Header{{Ledger: "b", Height: 10, Cut: &wire.Cut{Number: 1}}}
	l.split, l.undone = l.commit("1", "a", 12, "a/c/mark/1", "b/c/mark/1"), l.commit("2", "b", 10, "b/c/mark/2")
	l.split.Plan.Moves = map[string]int64{"a/c/pot": -10, "b/c/pot": 10}
	l.split.Plan.Accesses = []record.Access{{Mode: record.Bump, Key: "a/c/register/x"}}
	named := &wire.Event{Name: "split", Signers: []string{"alice"}, Id: "1"}
	l.History = []record.Entry{{Event: named, Receipt: &wire.Receipt{Ledger: "a"}}}
	return l
}

func (l *lossy) commit(id, root string, height uint64, marks ...string) *record.Call {
	header, _ := proto.Marshal(&wire.Header{Ledger: root, Height: height})
	call := &record.Call{ID: id, Method: root + "/c.m", Signers: []string{"alice"}, Plan: record.Plan{Writes: record.State{}}}
	call.Sends = []*record.Send{{
		Verdict: record.Accepted, Outcome: &wire.Outcome{Id: id, Status: wire.Status_STATUS_COMMITTED},
		Receipt: &wire.Receipt{Ledger: root, Certificate: &wire.Certificate{Header: header}},
	}}
	for _, mark := range marks {
		call.Plan.Writes[mark] = "{}"
	}
	l.Calls = append(l.Calls, call)
	return call
}

// pay adds a whole call that moves money from a to b, and takes two seconds.
func (l *lossy) pay(id string, sent float64, sum int64) {
	call := l.commit(id, "a", 20, "a/c/mark/"+id, "b/c/mark/"+id)
	call.Plan.Moves = map[string]int64{"a/c/pot": -sum, "b/c/pot": sum}
	call.Sends[0].Sent, call.Sends[0].Saved, call.Sends[0].Applied = at(sent), at(sent+1), at(sent+2)
	l.last["a/c/mark/"+id], l.last["b/c/mark/"+id] = "{}", "{}"
	for key, change := range call.Plan.Moves {
		l.last[key] = strconv.FormatInt(amount(l.last[key])+change, 10)
	}
}

// linger has b keep an old hold of a's through two round trips, which begin at second 10.
func (l *lossy) linger(resumed float64) {
	l.Faults = []record.Fault{{Command: "resume b", Began: at(resumed - 1), Done: at(resumed)}}
	l.pay("3", 10, 1)
	l.pay("4", 20, 1)
	for n := range witnesses {
		hold := record.Overdue{Ledger: "b", Root: "a", Validator: strconv.Itoa(n), At: at(40), Age: time.Minute, Seats: seats}
		l.Overdue = append(l.Overdue, hold)
	}
}

func TestAHoldThatACutBringsBackIsNotOverdue(t *testing.T) {
	l := newLossy()
	l.linger(30)
	if got := l.judged().Violations; len(got) > 0 {
		t.Error(got)
	}
}

func TestAGuessExcusesOnlyItsOwnHold(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*lossy)
		late   bool
	}{
		"the hold that was guessed":         {func(*lossy) {}, false},
		"another hold of the same root":     {func(l *lossy) { l.Guesses[0].Since = at(35) }, true},
		"a hold that outlasts its guess":    {func(l *lossy) { l.Guesses[0].Done = at(8) }, true},
		"a hold that was late before a cut": {func(l *lossy) { l.Faults[1].Began, l.Faults[1].Done = at(45), at(46) }, true},
	} {
		l := newLossy()
		l.linger(5)
		l.Faults = append(l.Faults, record.Fault{Command: "resume a", Began: at(5), Done: at(6)})
		l.Guesses = []record.Guess{{Ledger: "b", Root: "a", Since: at(-20), Done: at(50)}}
		c.change(l)
		if got := l.judged().Violations; len(got) > 0 != c.late {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func (l *lossy) judged() Report {
	j := newJudge(&l.Record)
	j.checkLosses()
	return j.Report
}

func TestLossesThatAreNamedPass(t *testing.T) {
	if report := newLossy().judged(); len(report.Violations) > 0 || report.Split != 1 || report.Undone != 1 {
		t.Errorf("%+v", report)
	}
}

func TestPlantedLossesAreCaught(t *testing.T) {
	for _, p := range []struct {
		name    string
		promise record.Promise
		plant   func(*lossy)
	}{
		{"a split that is not named", record.Named, func(l *lossy) { l.History = nil }},
		{"a split that only the participant names", record.Named, func(l *lossy) { l.History[0].Receipt.Ledger = "b" }},
		{"a whole call that is named", record.Named, func(l *lossy) { l.last["b/c/mark/1"], l.last["b/c/pot"] = "{}", "110" }},
		{"a loss from a block that was kept", record.Durable, func(l *lossy) { l.Cuts[0].Height = 11 }},
		{"a loss on a ledger that was not cut", record.Atomic, func(l *lossy) { l.split.Plan.Writes["c/c/mark/1"] = "{}" }},
		{"a part of a call on one ledger", record.Atomic, func(l *lossy) { l.split.Plan.Writes["a/c/mark/3"] = "{}" }},
		{"a debit that ran again", record.Atomic, func(l *lossy) { l.last["a/c/pot"] = "80" }},
		{"a bump that ran again", record.Atomic, func(l *lossy) { l.last["a/c/register/x"] = `{"n":2}` }},
		{"a balance that has vanished", record.Atomic, func(l *lossy) { delete(l.last, "b/c/pot") }},
		{"an overdraft that is made good", record.Solvent, func(l *lossy) { l.pay("3", 10, 95); l.pay("4", 20, -95) }},
		{"a lost credit that is spent", record.Solvent, func(l *lossy) { l.pay("3", 10, -105) }},
		{"a hold that stays after the cut", record.Released, func(l *lossy) { l.linger(5) }},
		{"a lost outcome from another ledger", record.Certified, func(l *lossy) { l.split.Sends[0].Receipt.Ledger = "b" }},
		{"a lost event", record.Atomic, func(l *lossy) { l.split.Plan.Events = map[string]string{`"1"`: "a"} }},
		{"a rejection that ran", record.Atomic, func(l *lossy) { l.split.Sends[0].Outcome.Status = wire.Status_STATUS_REJECTED }},
		{"a read of what never was", record.Isolated, func(l *lossy) { l.Reads = []*record.Read{{Key: "a/c/mark/9", Value: "{}"}} }},
	} {
		l := newLossy()
		p.plant(l)
		if got := l.judged().Violations; !slices.ContainsFunc(got, func(v Violation) bool { return v.Promise == p.promise }) {
			t.Errorf("%s is not caught as %s, but only %v", p.name, p.promise, got)
		}
	}
}
