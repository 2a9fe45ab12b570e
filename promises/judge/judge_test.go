package judge

import (
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/promises/record"
	"harbourline.example/calltree/wire"
)

var schemes = []wire.Scheme{wire.Scheme_SCHEME_ED25519, wire.Scheme_SCHEME_BLS}

func TestACleanRecordPasses(t *testing.T) {
	for _, scheme := range schemes {
		if report := Check(newWorld(t, scheme).sealed()); len(report.Violations) > 0 || report.Receipts == 0 {
			t.Errorf("%v: %+v", scheme, report)
		}
	}
}

type plant struct {
	name    string
	promise Promise
	plant   func(*world)
}

func (p plant) mustBeCaughtIn(t *testing.T, r *record.Record) {
	violations := Check(r).Violations
	if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Promise == p.promise }) {
		t.Errorf("%s is not caught as %s, but only %v", p.name, p.promise, violations)
	}
}

// These are planted before the validators sign, so that every receipt is in order.
var misdeeds = []plant{
	{"a debit without its credit", Atomic, func(w *world) { w.last[west] = "100" }},
	{"a write of a refused call", Atomic, func(w *world) { w.last["a/c/mark/refused"] = "{}" }},
	{"a commit that lost a write", Atomic, func(w *world) { delete(w.last, mark) }},
	{"a commit with a failed part", Atomic, func(w *world) { w.first.Plan.Doom = "planned" }},
	{"a dry run that commits", Atomic, func(w *world) { w.first.DryRun = true }},
	{"a commit that is never applied", Atomic, func(w *world) { w.first.Sends[0].Applied = time.Time{} }},
	{"an event emitted twice", Atomic, func(w *world) { w.events = append(w.events, w.events[0]) }},
	{"a lost event", Atomic, func(w *world) { w.events = nil }},

	{"a read of an aborted write", Isolated, func(w *world) { w.read(x, `{"n":3,"by":"refused"}`, 90) }},
	{"a read before the decision", Isolated, func(w *world) { w.read(x, `{"n":1,"by":"x1"}`, 0.1) }},
	{"a read of a provisional insert", Isolated, func(w *world) { w.read(mark, "{}", 0.1) }},
	{"a read of a provisional debit", Isolated, func(w *world) { w.read(east, "40", 0.1) }},
	{"a stale balance", Isolated, func(w *world) { w.read(east, "100", 90) }},
	{"a tree that sees an aborted write", Isolated, func(w *world) { w.saw(w.third, "y3", 1, "refused") }},
	{"a dry run that sees an aborted write", Isolated, func(w *world) {
		w.third.DryRun, w.third.Sends[0].Outcome.Status = true, wire.Status_STATUS_REHEARSED
		w.saw(w.third, "y3", 1, "refused")
	}},
	{"a dry run that misses a saved write", Fresh, func(w *world) {
		w.third.DryRun, w.third.Sends[0].Outcome.Status = true, wire.Status_STATUS_REHEARSED
		w.second.Sends[0].Applied = at(50)
		w.saw(w.third, "x3", 1, "x1")
	}},
	{"a stale register", Fresh, func(w *world) { w.read(x, "", 90) }},
	{"a stale insert", Fresh, func(w *world) { w.read(mark, "", 90) }},
	{"a stale peek", Fresh, func(w *world) { w.saw(w.third, "peek", 0, "") }},

	{"a lost update", Serializable, func(w *world) { w.saw(w.second, "x2", 0, "") }},
	{"a tree that misses its own write", Serializable, func(w *world) { w.saw(w.first, "own", 0, "") }},
	{"an order against real time", Serializable, func(w *world) { w.saw(w.third, "x3", 1, "x1") }},
	{"write skew", Serializable, func(w *world) {
		w.commit("skew", 10, record.Access{Mode: record.Get, Key: x, Label: "a"}, record.Access{Mode: record.Bump, Key: y, Label: "b"})
		w.saw(w.Calls[len(w.Calls)-1], "a", 1, "x1")
		w.saw(w.third, "y3", 1, "b")
	}},
	{"a torn sum", Serializable, func(w *world) { w.third.Plan.Total = 1000 }},
	{"a double sale", Serializable, func(w *world) { w.second.Plan.Writes = w.first.Plan.Writes }},
	{"an overdraft", Solvent, func(w *world) { w.second.Plan.Moves = w.first.Plan.Moves }},

	{"a groundless insufficient", Grounded, func(w *world) { w.rejected.Plan.Moves[east] = -40 }},
	{"a rejection out of the blue", Grounded, func(w *world) { w.rejected.Sends[0].Code = "not_owner" }},
	{"a wrong result", Grounded, func(w *world) { w.third.Plan.Result = `{"cost":1}` }},

	{"a commit past its deadline", Timely, func(w *world) { w.first.Deadline = time.Millisecond }},
	{"time pushed forward", Timely, func(w *world) { w.third.Sends[0].Saved = at(20.1) }},
	{"time held back", Timely, func(w *world) { w.third.Sends[0].Sent = at(25) }},
	{"time going back", Timely, func(w *world) { w.edit = func(h *wire.Header) { h.TimeMs = -int64(h.Height) } }},
	{"a stranded hold", Released, func(w *world) { w.Held = 1 }},

	{"a dropped call", Answered, func(w *world) { *w.refused.Sends[0] = record.Send{Verdict: record.Unknown} }},
	{"a refusal that is not retryable", Answered, func(w *world) { w.refused.Sends[0].Code = "failed" }},
	{"no progress after the faults", Answered, func(w *world) { w.refused.Plan.Calm = true }},
	{"two commits of an id", Once, func(w *world) { w.resend(w.first, record.Accepted, wire.Status_STATUS_COMMITTED, 2) }},
	{"a refusal after a commit", Once, func(w *world) { w.resend(w.first, record.Refused, wire.Status_STATUS_REFUSED, 2) }},
	{"two outcomes of an attempt", Once, func(w *world) { w.resend(w.refused, record.Rejected, wire.Status_STATUS_REJECTED, 1) }},

	{"a fork", Durable, func(w *world) { w.edit = func(h *wire.Header) { h.Height = 1 } }},
	{"a forgotten commit", Durable, func(w *world) { w.Statuses[0].Status = wire.Status_STATUS_UNKNOWN }},
	{"a crash", Durable, func(w *world) { w.Stops = []string{"panic:"} }},
	{"a kept key", Certified, func(w *world) { w.KeptKeys = []string{"node.key"} }},
	{"a forbidden read", Private, func(w *world) { w.Reads[0].Forbidden = true }},
	{"a status for a stranger", Private, func(w *world) { w.Statuses[0].Signed = false }},
	{"another member's history", Private, func(w *world) { w.Member = "bob" }},
}

func TestPlantedMisdeedsAreCaught(t *testing.T) {
	for _, p := range misdeeds {
		w := newWorld(t, wire.Scheme_SCHEME_ED25519)
		p.plant(w)
		p.mustBeCaughtIn(t, w.sealed())
	}
}

var forgeries = []plant{
	{"no receipt", Certified, func(w *world) { w.first.Sends[0].Receipt = nil }},
	{"no outcome", Certified, func(w *world) { w.rejected.Sends[0].Outcome = nil }},
	{"a changed outcome", Certified, func(w *world) { w.first.Sends[0].Outcome.Trace = []byte{1} }},
	{"another call's outcome", Certified, func(w *world) { w.first.Args = "[]" }},
	{"a changed proof", Certified, func(w *world) { w.receipt().Proof.Salt[0]++ }},
	{"a changed index", Certified, func(w *world) { w.receipt().Proof.Index += 2 }},
	{"a changed signature", Certified, func(w *world) { w.receipt().Certificate.Signature[9]++ }},
	{"other signers", Certified, func(w *world) { w.receipt().Certificate.Signers <<= 1 }},
	{"four signers", Certified, func(w *world) { w.receipt().Certificate = w.sign(w.receipt().Certificate.Header, 1, 4) }},
	{"retired signers", Certified, func(w *world) { w.receipt().Certificate = w.sign(w.receipt().Certificate.Header, 0, 5) }},
	{"a missing handover", Certified, func(w *world) { w.receipt().Handovers = nil }},
	{"a false handover", Certified, func(w *world) { w.receipt().Handovers[0] = w.sign(w.receipt().Handovers[0].Header, 1, 5) }},
	{"another consortium", Certified, func(w *world) { w.Genesis = append(w.Genesis, 8, 1) }},
	{"a gap in the history", Durable, func(w *world) { w.History, w.MemberHistory = w.History[1:], w.History[1:] }},
	{"a gap in a member's history", Durable, func(w *world) { w.MemberHistory = w.History[1:] }},
	{"a commit that nobody heard of", Once, func(w *world) { w.first.Sends = nil }},
	{"validators that differ", Durable, func(w *world) { w.Last[6] = w.First }},
}

func TestPlantedForgeriesAreCaught(t *testing.T) {
	for _, scheme := range schemes {
		for _, p := range forgeries {
			w := newWorld(t, scheme)
			w.sealed()
			p.plant(w)
			p.mustBeCaughtIn(t, &w.Record)
		}
	}
}
