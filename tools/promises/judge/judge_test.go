package judge

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/tools/promises/record"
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
	promise record.Promise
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
	{"a debit without its credit", record.Atomic, func(w *world) { w.last[west] = "100" }},
	{"a write of a refused call", record.Atomic, func(w *world) { w.last["a/c/mark/refused"] = "{}" }},
	{"a commit that lost a write", record.Atomic, func(w *world) { delete(w.last, mark) }},
	{"a commit with a failed part", record.Atomic, func(w *world) { w.first.Plan.Doom = "planned" }},
	{"a dry run that commits", record.Atomic, func(w *world) { w.first.DryRun = true }},
	{"a commit that is never applied", record.Atomic, func(w *world) { w.first.Sends[0].Applied = time.Time{} }},
	{"an event emitted twice", record.Atomic, func(w *world) { w.events = append(w.events, w.events[0]) }},
	{"a lost event", record.Atomic, func(w *world) { w.events = nil }},

	{"a read of an aborted write", record.Isolated, func(w *world) { w.read(x, `{"n":3,"by":"refused"}`, 90) }},
	{"a read before the decision", record.Isolated, func(w *world) { w.read(x, `{"n":1,"by":"x1"}`, 0.1) }},
	{"a read of a provisional insert", record.Isolated, func(w *world) { w.read(mark, "{}", 0.1) }},
	{"a read of a provisional debit", record.Isolated, func(w *world) { w.read(east, "40", 0.1) }},
	{"a read of a part of a debit", record.Isolated, func(w *world) { w.read(east, "70", 1.5) }},
	{"a stale balance", record.Isolated, func(w *world) { w.read(east, "100", 90) }},
	{"a tree that sees an aborted write", record.Isolated, func(w *world) { w.saw(w.third, "y3", 1, "refused") }},
	{"a dry run that sees an aborted write", record.Isolated, func(w *world) {
		w.third.DryRun, w.third.Sends[0].Outcome.Status = true, wire.Status_STATUS_REHEARSED
		w.saw(w.third, "y3", 1, "refused")
	}},
	{"a dry run that misses a saved write", record.Fresh, func(w *world) {
		w.third.DryRun, w.third.Sends[0].Outcome.Status = true, wire.Status_STATUS_REHEARSED
		w.second.Sends[0].Applied = at(50)
		w.saw(w.third, "x3", 1, "x1")
	}},
	{"a stale register", record.Fresh, func(w *world) { w.read(x, "", 90) }},
	{"a stale insert", record.Fresh, func(w *world) { w.read(mark, "", 90) }},
	{"a stale peek", record.Fresh, func(w *world) { w.saw(w.third, "peek", 0, "") }},

	{"a listing that leaves out a key", record.Isolated, func(w *world) { w.Listings[0].Values = nil }},
	{"a listing with a hidden key", record.Private, func(w *world) {
		w.Listings[0].Prefix, w.Listings[0].Values = mark, record.State{mark: "{}"}
	}},
	{"a line that is left out", record.Booked, func(w *world) { w.Books[0].Statements = w.Books[0].Statements[:1] }},
	{"a line that is given twice", record.Booked, func(w *world) { w.statement(2).Changes = w.statement(1).Changes }},
	{"a line for a refused call", record.Booked, func(w *world) {
		w.statement(2).Changes = []record.Change{{Root: "a", Call: "alice/4"}}
	}},
	{"a wrong running balance", record.Booked, func(w *world) { w.statement(1).Changes[0].Balance++ }},
	{"a statement that opens elsewhere", record.Booked, func(w *world) { w.statement(2).Opening++ }},
	{"a statement that closes elsewhere", record.Booked, func(w *world) { w.statement(2).Closing++ }},
	{"a listed value that no commits add up to", record.Booked, func(w *world) {
		w.Books[0].Statements = []record.Statement{{Closing: 41, Sent: at(5), Done: at(6)}}
	}},
	{"a book that begins stale", record.Fresh, func(w *world) { w.statement(0).Sent, w.statement(0).Done = at(3), at(4) }},
	{"an event that its party is not shown", record.Durable, func(w *world) {
		w.Member, w.first.Plan.Parties = "bob", map[string][]string{`"1"`: {"bob"}}
	}},
	{"a commit after a withdrawal", record.Withdrawn, func(w *world) { w.withdraw(w.second, wire.Status_STATUS_REJECTED) }},
	{"a withdrawal that reports a false commit", record.Withdrawn, func(w *world) {
		w.withdraw(w.refused, wire.Status_STATUS_COMMITTED)
	}},
	{"a withdrawal that nobody made", record.Grounded, func(w *world) { w.rejected.Sends[0].Code = withdrawnCode }},
	{"a gateway that reports a false commit", record.Relayed, func(w *world) { w.relay(w.refused, record.Accepted) }},
	{"a gateway that rejects a commit", record.Relayed, func(w *world) { w.relay(w.first, record.Rejected) }},

	{"a lost update", record.Serializable, func(w *world) { w.saw(w.second, "x2", 0, "") }},
	{"a tree that misses its own write", record.Serializable, func(w *world) { w.saw(w.first, "own", 0, "") }},
	{"an order against real time", record.Serializable, func(w *world) { w.saw(w.third, "x3", 1, "x1") }},
	{"write skew", record.Serializable, func(w *world) {
		w.commit("skew", 10, record.Access{Mode: record.Get, Key: x, Label: "a"}, record.Access{Mode: record.Bump, Key: y, Label: "b"})
		w.saw(w.Calls[len(w.Calls)-1], "a", 1, "x1")
		w.saw(w.third, "y3", 1, "b")
	}},
	{"a lock that was lost before the decision", record.Serializable, func(w *world) {
		slow := w.commit("slow", 5, record.Access{Mode: record.Get, Key: x, Label: "a"})
		w.saw(slow, "a", 1, "x1")
		slow.Deadline, slow.Sends[0].Outcome.DecidedMs, slow.Sends[0].Saved = time.Minute, at(14).UnixMilli(), at(15)
	}},
	{"a torn sum", record.Serializable, func(w *world) { w.third.Plan.Total = 1000 }},
	{"a double sale", record.Serializable, func(w *world) { w.second.Plan.Writes = w.first.Plan.Writes }},
	{"an overdraft", record.Solvent, func(w *world) { w.second.Plan.Moves = w.first.Plan.Moves }},
	{"a ring of empty balances that pay each other", record.Solvent, func(w *world) {
		for n := range 3 {
			payer, payee := fmt.Sprint("a/c/ring", n), fmt.Sprint("a/c/ring", (n+1)%3)
			w.commit(payer, 40).Plan.Moves = map[string]int64{payer: -10, payee: 10}
		}
	}},

	{"a groundless insufficient", record.Grounded, func(w *world) { w.rejected.Plan.Moves[east] = -40 }},
	{"a rejection out of the blue", record.Grounded, func(w *world) { w.rejected.Sends[0].Code = "not_owner" }},
	{"a reused id with no standing outcome", record.Grounded, func(w *world) {
		w.rejected.Plan.Doom, w.rejected.Plan.Impostor, w.rejected.Sends[0].Code = "id_reused", true, "id_reused"
	}},
	{"a wrong result", record.Grounded, func(w *world) { w.third.Plan.Result = `{"cost":1}` }},

	{"a commit past its deadline", record.Timely, func(w *world) { w.first.Deadline = time.Millisecond }},
	{"time pushed forward", record.Timely, func(w *world) { w.third.Sends[0].Saved = at(20.1) }},
	{"time held back", record.Timely, func(w *world) { w.third.Sends[0].Sent = at(25) }},
	{"time going back", record.Timely, func(w *world) { w.edit = func(h *wire.Header) { h.TimeMs = -int64(h.Height) } }},
	{"a stranded hold", record.Released, func(w *world) { w.Held = 1 }},

	{"a hold that outlasts two round trips", record.Released, func(w *world) { w.overdue(witnesses, 15) }},
	{"no refusal in a missing ledger's name", record.Contained, func(w *world) { w.refused.Sends[0].Outcome.Fault.Ledger = "a" }},
	{"a partition that stops everyone", record.Contained, func(w *world) { w.Faults[1].Began = at(9) }},
	{"a trial with the wrong answer", record.Governed, func(w *world) { w.Trials[0].Got = "member" }},

	{"an id forgotten before its expiry", record.Answered, func(w *world) { w.first.Expires = at(50) }},
	{"a commit later rejected as expired", record.Once, func(w *world) {
		w.resend(w.first, record.Rejected, wire.Status_STATUS_REJECTED, 1)
	}},
	{"a call that expires early", record.Grounded, func(w *world) {
		w.rejected.Expires, w.rejected.Sends[0].Code = at(50), "expired"
	}},
	{"a dropped call", record.Answered, func(w *world) { *w.refused.Sends[0] = record.Send{Verdict: record.Unknown} }},
	{"a refusal that is not retryable", record.Answered, func(w *world) { w.refused.Sends[0].Code = "failed" }},
	{"no progress after the faults", record.Answered, func(w *world) { w.refused.Plan.Calm = true }},
	{"two commits of an id", record.Once, func(w *world) { w.resend(w.first, record.Accepted, wire.Status_STATUS_COMMITTED, 2) }},
	{"a refusal after a commit", record.Once, func(w *world) { w.resend(w.first, record.Refused, wire.Status_STATUS_REFUSED, 2) }},
	{"two outcomes of an attempt", record.Once, func(w *world) {
		w.resend(w.refused, record.Rejected, wire.Status_STATUS_REJECTED, 1)
	}},

	{"a fork", record.Durable, func(w *world) { w.edit = func(h *wire.Header) { h.Height = 1 } }},
	{"a forgotten commit", record.Durable, func(w *world) { w.Statuses[0].Status = wire.Status_STATUS_UNKNOWN }},
	{"a repeat in the history", record.Durable, func(w *world) {
		w.resend(w.refused, record.Refused, wire.Status_STATUS_REFUSED, 1)
		w.refused.Sends[1].Outcome.Repeated = true
	}},
	{"a crash", record.Durable, func(w *world) { w.Stops = []string{"panic:"} }},
	{"a kept key", record.Certified, func(w *world) { w.KeptKeys = []string{"node.key"} }},
	{"a forbidden read", record.Private, func(w *world) { w.Reads[0].Forbidden = true }},
	{"a status for a stranger", record.Private, func(w *world) { w.Statuses[0].Signed = false }},
	{"another member's history", record.Private, func(w *world) { w.Member = "bob" }},
	{"one salt for all", record.Private, func(w *world) { w.salt = func(int) []byte { return make([]byte, 32) } }},
	{"a short salt", record.Private, func(w *world) { w.salt = func(n int) []byte { return []byte{byte(n)} } }},
	{"a refusal that names a rival", record.Private, func(w *world) {
		w.refused.Sends[0].Outcome.Fault.Reason = "inst02 is older"
	}},
	{"a trace with a hidden key", record.Private, func(w *world) {
		w.third.Sends[0].Outcome.Trace = w.encode(&wire.Trace{Spans: []*wire.Span{{Holds: []*wire.PlannedHold{{Key: mark}}}}})
	}},
}

func TestATrialMayBeRejectedButNotCommit(t *testing.T) {
	for status, caught := range map[wire.Status]bool{wire.Status_STATUS_REJECTED: false, wire.Status_STATUS_COMMITTED: true} {
		w := newWorld(t, wire.Scheme_SCHEME_ED25519)
		w.failure(record.TrialPrefix+"1", record.Rejected, status, "invalid")
		r := w.sealed()
		r.Calls = r.Calls[:len(r.Calls)-1]
		if violations := Check(r).Violations; caught != (len(violations) > 0) {
			t.Errorf("%v: %v", status, violations)
		}
	}
}

// An attempt that comes after a withdrawal is only told of it, so the history need not list that attempt.
func TestOnlyATrueRepeatOfAWithdrawalMayBeUnlisted(t *testing.T) {
	for name, plant := range map[string]func(told *wire.Outcome){
		"":                       func(*wire.Outcome) {},
		"another height":         func(told *wire.Outcome) { told.Height++ },
		"an attempt that ran":    func(told *wire.Outcome) { told.StartedMs = told.DecidedMs },
		"an outcome that is new": func(told *wire.Outcome) { told.Repeated = false },
	} {
		w := newWorld(t, wire.Scheme_SCHEME_ED25519)
		call := w.failure("6", record.Rejected, wire.Status_STATUS_REJECTED, withdrawnCode)
		w.withdraw(call, wire.Status_STATUS_REJECTED)
		told, certified := call.Sends[0].Outcome, call.Withdrawal.Outcome
		told.Fault, told.Height, told.Repeated, told.StartedMs = &wire.Fault{Code: withdrawnCode}, 3, true, 0
		certified.Fault, certified.Height, certified.Result = told.Fault, told.Height, []byte("{}")
		plant(told)
		w.events, w.first.Plan.Events = nil, nil // The last entry is then this call's.
		r := w.sealed()
		listed := r.History[:len(r.History)-1]
		r.History, r.MemberHistory, r.MemberFollowed, r.Followed, r.Served = listed, listed, listed, listed, listed
		if violations := Check(r).Violations; name == "" && len(violations) > 0 {
			t.Errorf("a true repeat gave %v", violations)
		} else if name != "" && (len(violations) != 1 || violations[0].Promise != record.Durable) {
			t.Errorf("%s gave %v", name, violations)
		}
	}
}

func TestPlantedMisdeedsAreCaught(t *testing.T) {
	for _, p := range misdeeds {
		w := newWorld(t, wire.Scheme_SCHEME_ED25519)
		p.plant(w)
		p.mustBeCaughtIn(t, w.sealed())
	}
}

var forgeries = []plant{
	{"no receipt", record.Certified, func(w *world) { w.first.Sends[0].Receipt = nil }},
	{"no outcome", record.Certified, func(w *world) { w.rejected.Sends[0].Outcome = nil }},
	{"a changed outcome", record.Certified, func(w *world) { w.first.Sends[0].Outcome.Trace = []byte{1} }},
	{"another call's outcome", record.Certified, func(w *world) { w.first.Args = "[]" }},
	{"a changed proof", record.Certified, func(w *world) { w.receipt().Proof.Salt[0]++ }},
	{"a changed index", record.Certified, func(w *world) { w.receipt().Proof.Index += 2 }},
	{"a changed signature", record.Certified, func(w *world) { w.receipt().Certificate.Signature[9]++ }},
	{"other signers", record.Certified, func(w *world) { w.receipt().Certificate.Signers <<= 1 }},
	{"four signers", record.Certified, func(w *world) { w.receipt().Certificate = w.sign(w.receipt().Certificate.Header, 1, 4) }},
	{"retired signers", record.Certified, func(w *world) {
		w.receipt().Certificate = w.sign(w.receipt().Certificate.Header, 0, 5)
	}},
	{"a false anchor", record.Certified, func(w *world) {
		given := w.receipt()
		given.Handovers, given.Anchor = append(given.Handovers, given.Certificate), make([]byte, 32)
	}},
	{"a missing handover", record.Certified, func(w *world) { w.receipt().Handovers = nil }},
	{"a false handover", record.Certified, func(w *world) {
		w.receipt().Handovers[0] = w.sign(w.receipt().Handovers[0].Header, 1, 5)
	}},
	{"another consortium", record.Certified, func(w *world) { w.Genesis = append(w.Genesis, 8, 1) }},
	{"a gap in the history", record.Durable, func(w *world) { w.History, w.MemberHistory = w.History[1:], w.History[1:] }},
	{"a gap in a member's history", record.Durable, func(w *world) { w.MemberHistory = w.History[1:] }},
	{"a gap in what was followed", record.Durable, func(w *world) { w.Followed = w.Followed[:len(w.Followed)-1] }},
	{"a follower's entries out of order", record.Durable, func(w *world) { slices.Reverse(w.Followed) }},
	{"another's entry that only the SDK hides", record.Private, func(w *world) {
		w.Served = []record.Entry{{Event: &wire.Event{}}}
	}},
	{"a read with no certificate", record.Certified, func(w *world) { w.Answers = []*wire.Receipt{{Ledger: "a"}} }},
	{"an attempt of a call that was refused unsent", record.Unrun, func(w *world) { w.refused.Sends[0].Outcome = nil }},
	{"a rejection of a call that was refused unsent", record.Unrun, func(w *world) {
		*w.rejected.Sends[0] = record.Send{Verdict: record.Refused, Code: "overloaded"}
	}},
	{"a refused submission that ran, as a later one learns", record.Timely, func(w *world) {
		refusal := &record.Send{Sent: at(20), Saved: at(20.05), Verdict: record.Refused, Code: "overloaded"}
		commit := w.third.Sends[0]
		commit.Sent, commit.Saved, commit.Applied, w.third.Sends = at(25), at(26), at(27), []*record.Send{refusal, commit}
	}},
	{"a commit that nobody heard of", record.Once, func(w *world) { w.first.Sends = nil }},
	{"validators that differ", record.Durable, func(w *world) { w.Last[6] = w.First }},
	{"an observer that differs", record.Durable, func(w *world) { w.Last = append(w.Last, w.First) }},
	{"a seat that exports nothing", record.Durable, func(w *world) { w.Last = w.Last[1:] }},
	{"a gap in an observer's history", record.Durable, func(w *world) { w.Observed = w.History[1:] }},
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

func TestEachEpochCountsByItsOwnSize(t *testing.T) {
	for _, c := range []struct {
		sizes, signers [2]int
		sound          bool
	}{
		{[2]int{4, 5}, [2]int{3, 4}, true},
		{[2]int{10, 9}, [2]int{7, 7}, true},
		{[2]int{4, 5}, [2]int{3, 3}, false},
		{[2]int{7, 6}, [2]int{5, 4}, false},
		{[2]int{8, 7}, [2]int{5, 5}, false},
		{[2]int{4, 3}, [2]int{3, 3}, false},
		{[2]int{7, 4}, [2]int{5, 3}, false},
	} {
		w := newWorld(t, wire.Scheme_SCHEME_ED25519)
		w.sizes, w.signers = c.sizes, c.signers
		if violations := Check(w.sealed()).Violations; len(violations) == 0 != c.sound {
			t.Errorf("%+v gave %.300v", c, fmt.Sprint(violations))
		}
	}
}

func TestARehearsalThatNobodyRecordedExcusesNoCommit(t *testing.T) {
	for _, committed := range []bool{false, true} {
		w := newWorld(t, wire.Scheme_SCHEME_ED25519)
		call := w.failure("6", record.Accepted, wire.Status_STATUS_REHEARSED, "")
		if call.Method, call.Sends[0].Outcome.DryRun = record.BatchMethod, true; committed {
			w.resend(call, record.Accepted, wire.Status_STATUS_COMMITTED, 1)
		}
		r := w.sealed()
		r.Calls = r.Calls[:len(r.Calls)-1]
		unsent := func(v Violation) bool { return strings.Contains(fmt.Sprint(v), "nobody sent") }
		if violations := Check(r).Violations; slices.ContainsFunc(violations, unsent) != committed {
			t.Errorf("with a commit %t, it found %v", committed, violations)
		}
	}
}

func TestABatchsMarkIsExcusedUnlessItCommits(t *testing.T) {
	for status, excused := range map[wire.Status]bool{wire.Status_STATUS_REJECTED: true, wire.Status_STATUS_COMMITTED: false} {
		if isBatchsOwn(&wire.Outcome{Method: record.BatchMark, Status: status}) != excused {
			t.Errorf("a mark with %v should be excused: %t", status, excused)
		}
	}
}
