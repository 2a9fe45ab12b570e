package judge

import (
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

// busy is a lossy run in which a timer of b's has fired after its release, and a port on b has paid for a deal.
type busy struct {
	*lossy
	firing *wire.Outcome
	hold   *record.OutsideHold
}

func newBusy() *busy {
	b := &busy{lossy: newLossy(), hold: &record.OutsideHold{Label: "p", Confirmed: true, Ended: at(2)}}
	setter, remover, deal := b.commit("set", "b", 5, "b/c/mark/set"), b.commit("remove", "b", 11, "b/c/mark/remove"),
		b.commit("pay", "a", 5, "a/c/mark/pay", "b/c/mark/pay")
	feeds := map[string]*record.Feed{"a": {Asker: record.Auditor, Ledger: "a"}, "b": {Asker: record.Auditor, Ledger: "b"}}
	feeds["a"].Deals = []record.Deal{{
		Call: "alice/1", Records: record.State{"a/c/mark/1": "{}", "a/c/register/x": `{"n":1}`},
		Postings: map[string]record.Change{"a/c/pot": {Amount: -10, Balance: 90}},
	}}
	for key, call := range map[string]string{
		"b/c/mark/set": "alice/set", "a/c/mark/pay": "alice/pay", "b/c/mark/pay": "alice/pay",
		"a/c/mark/fired": "@b:c/t", "b/c/mark/fired": "@b:c/t",
	} {
		feed := feeds[ledgerOf(key)]
		b.last[key], feed.Deals = "{}", append(feed.Deals, record.Deal{Call: call, Records: record.State{key: "{}"}})
	}
	b.Feeds = []*record.Feed{feeds["a"], feeds["b"]}
	b.Timers = []*record.Timer{{
		Due: at(5), Setter: setter.Name(), Remover: remover.Name(),
		Firing:   record.Plan{Writes: record.State{"a/c/mark/fired": "{}", "b/c/mark/fired": "{}"}},
		Fallback: record.Plan{Writes: record.State{"b/c/mark/otherwise": "{}"}},
	}}
	committed := func(signer, id string, second float64) *wire.Outcome {
		o := &wire.Outcome{Id: id, Signers: []string{signer}, Method: "b/c.m", Status: wire.Status_STATUS_COMMITTED}
		o.StartedMs, o.DecidedMs = at(second).UnixMilli(), at(second).UnixMilli()
		b.History = append(b.History, record.Entry{Outcome: o})
		return o
	}
	committed("alice", "set", 1)
	b.firing = committed("@b:c", "t", 21)
	b.Faults = []record.Fault{
		{Command: "resume b", Began: at(10), Done: at(11)}, {Command: "release b", Began: at(20), Done: at(21)},
	}
	b.Payments = []*record.Payment{{Call: deal.Name(), Label: "p", Ledger: "b", Booked: at(30)}}
	b.Outside = map[string]*record.OutsideHold{"1": b.hold}
	return b
}

func TestTimersPortsAndChangesThatSurviveACutPass(t *testing.T) {
	if got := newBusy().judged().Violations; len(got) > 0 {
		t.Error(got)
	}
}

func TestPlantedFaultsOfTimersPortsAndChangesAreCaughtAcrossACut(t *testing.T) {
	for _, p := range []struct {
		name    string
		promise record.Promise
		plant   func(*busy)
	}{
		{"a timer that fires while it is held", record.Fired, func(b *busy) { b.firing.StartedMs = at(15).UnixMilli() }},
		{"a timer that fires early", record.Fired, func(b *busy) { b.Timers[0].Due = at(25) }},
		{"a timer that fires and is removed", record.Fired, func(b *busy) { b.last["b/c/mark/remove"] = "{}" }},
		{"a timer that ends both ways", record.Fired, func(b *busy) { b.last["b/c/mark/otherwise"] = "{}" }},
		{"a dropped timer", record.Fired, func(b *busy) { b.Timers[0].Firing = record.Plan{} }},
		{"a split firing that is not named", record.Named, func(b *busy) { delete(b.last, "b/c/mark/fired") }},
		{"a deal that is not paid", record.Matched, func(b *busy) { b.hold.Confirmed = false }},
		{"a deal that is paid twice", record.Matched, func(b *busy) { b.Outside["2"] = b.hold }},
		{"a hold that stays", record.Matched, func(b *busy) { b.Outside["2"] = &record.OutsideHold{Label: "p"} }},
		{"a payment that is never booked", record.Matched, func(b *busy) { b.Payments[0].Booked = time.Time{} }},
		{"a payment for a deal that never committed", record.Matched, func(b *busy) {
			b.Payments[0].Call, b.undone.Sends = b.undone.Name(), nil
		}},
		{"two endings on a ledger that was not cut", record.Matched, func(b *busy) {
			b.hold.Contradicted, b.Payments[0].Ledger = true, "a"
		}},
		{"changes that keep a lost deal", record.Fed, func(b *busy) {
			b.Feeds[1].Deals = append(b.Feeds[1].Deals, record.Deal{Call: "alice/2", Records: record.State{"b/c/mark/2": "{}"}})
		}},
		{"changes that lack a deal", record.Fed, func(b *busy) { b.Feeds[0].Deals = b.Feeds[0].Deals[1:] }},
	} {
		b := newBusy()
		p.plant(b)
		if got := b.judged().Violations; !slices.ContainsFunc(got, func(v Violation) bool { return v.Promise == p.promise }) {
			t.Errorf("%s is not caught as %s, but only %v", p.name, p.promise, got)
		}
	}
}

func TestAnImpostorMayCommitOnlyUnderAnIDThatACutHasFreed(t *testing.T) {
	for _, c := range []struct {
		name string
		// b's cut has lost block 10.
		ownerAt, impostorAt uint64
		ownerKept, sound    bool
	}{
		{name: "the owner is lost whole", ownerAt: 10, impostorAt: 5, sound: true},
		{name: "the owner's block is kept", ownerAt: 4, impostorAt: 5},
		{name: "a peer has its part of the owner", ownerAt: 10, impostorAt: 5, ownerKept: true},
		{name: "the impostor's block is lost", ownerAt: 10, impostorAt: 10},
	} {
		b := newBusy()
		b.commit("x", "b", c.ownerAt, "a/c/mark/x", "b/c/mark/x")
		if c.ownerKept {
			b.last["a/c/mark/x"] = "{}"
			b.Feeds[0].Deals = append(b.Feeds[0].Deals, record.Deal{Call: "alice/x", Records: record.State{"a/c/mark/x": "{}"}})
		}
		b.commit("x", "b", c.impostorAt).Plan = record.Plan{Doom: "id_reused", Impostor: true}
		b.Feeds[1].Deals = append(b.Feeds[1].Deals, record.Deal{Call: "alice/x"})
		got := b.judged().Violations
		if c.sound && len(got) > 0 || !c.sound && len(got) == 0 {
			t.Errorf("%s: %v", c.name, got)
		}
		j := newJudge(&b.Record)
		if freed := j.tookFreedID(b.Calls[len(b.Calls)-1]); freed != c.sound {
			t.Errorf("%s: the id counts as freed: %v", c.name, freed)
		}
	}
}
