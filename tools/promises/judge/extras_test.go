package judge

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

const (
	ownAccount = "cash/bank/balance/inst01:0/USD"
	openKey    = "cash/probe/note"
	hiddenKey  = "cash/probe/mark/1"
)

// withExtras has a timer that fires, one that is removed, and a deal that is paid outside at its second attempt.
func withExtras() *record.Record {
	committed := func(id, signer string) *wire.Outcome {
		return &wire.Outcome{
			Id: id, Signers: []string{signer}, Status: wire.Status_STATUS_COMMITTED,
			StartedMs: at(2).UnixMilli(), DecidedMs: at(3).UnixMilli(),
		}
	}
	call := func(id string) *record.Call {
		return &record.Call{ID: id, Signers: []string{"m"}, Sends: []*record.Send{{Outcome: committed(id, "m")}}}
	}
	scheduled := func(id string) record.Entry {
		data := []byte(`{"id":"timer-` + id + `"}`)
		return record.Entry{Event: &wire.Event{Name: "scheduled", Signers: []string{"m"}, Id: id, Data: data}}
	}
	deal := func(records record.State) []record.Deal {
		postings := map[string]record.Change{ownAccount: {Amount: 5, Balance: 6}}
		return []record.Deal{{Call: "@cash:probe/timer-a", Records: records, Postings: postings}}
	}
	firing := record.Plan{Moves: map[string]int64{ownAccount: 5}, Writes: record.State{openKey: "1", hiddenKey: "2"}}
	return &record.Record{
		First:   record.State{ownAccount: "1"},
		Last:    []record.State{{ownAccount: "6", openKey: "1", hiddenKey: "2"}},
		Calls:   []*record.Call{call("a"), call("b"), call("remove"), call("pay")},
		Timers:  []*record.Timer{{Due: at(2), Setter: "m/a", Firing: firing}, {Setter: "m/b", Remover: "m/remove"}},
		History: []record.Entry{scheduled("a"), scheduled("b"), {Outcome: committed("timer-a", "@cash:probe")}},
		Feeds: []*record.Feed{
			{Asker: record.Auditor, Ledger: "cash", Deals: deal(record.State{openKey: "1", hiddenKey: "2"})},
			{Asker: "inst01", Ledger: "cash", Deals: deal(record.State{openKey: "1"})},
		},
		Payments: []*record.Payment{{Call: "m/pay", Label: "p", Booked: at(5)}},
		Outside:  map[string]*record.OutsideHold{"1": {Label: "p", Ended: at(1)}, "2": {Label: "p", Confirmed: true, Ended: at(4)}},
	}
}

// withHiddenSigners is the same history in format 8, where the calls' signer is no party to the timers.
func withHiddenSigners() *record.Record {
	r := withExtras()
	for _, entry := range r.History[:2] {
		e := entry.Event
		e.Root, e.Signers, e.Data = "cash", []string{"@cash:probe"}, newsOf("timer-"+e.Id, "m")
	}
	return r
}

func newsOf(id, submitter string) []byte {
	return []byte(`{"contract":"probe","id":"` + id + `","submitter":"` + submitter + `"}`)
}

func TestATimerIsTiedOnlyToTheCallThatItsEventNames(t *testing.T) {
	for name, plant := range map[string]func(e *wire.Event){
		"another submitter": func(e *wire.Event) { e.Data = newsOf("timer-a", "n") },
		"no submitter":      func(e *wire.Event) { e.Data = newsOf("timer-a", "") },
		"another firing":    func(e *wire.Event) { e.Data = newsOf("timer-c", "m") },
		"another call":      func(e *wire.Event) { e.Id = "pay" },
		"another contract":  func(e *wire.Event) { e.Signers = []string{"@cash:core"} },
		"another ledger":    func(e *wire.Event) { e.Signers = []string{"@fx:probe"} },
		"another signer":    func(e *wire.Event) { e.Signers = []string{"n"} },
		"a second signer":   func(e *wire.Event) { e.Signers = append(e.Signers, "m") },
	} {
		r := withHiddenSigners()
		plant(r.History[0].Event)
		if found := judgeExtras(r); !slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == record.Fired }) {
			t.Errorf("an event with %s is not caught: %v", name, found)
		}
	}
}

func judgeExtras(r *record.Record) []Violation {
	j := newJudge(r)
	j.findCommits()
	j.checkTimers()
	j.checkFeeds()
	j.checkPort()
	return j.Violations
}

func TestPlantedFaultsOfTimersFeedsAndPortsAreCaught(t *testing.T) {
	t.Run("signers shown", func(t *testing.T) { plantAmongExtras(t, withExtras) })
	t.Run("signers hidden", func(t *testing.T) { plantAmongExtras(t, withHiddenSigners) })
}

func plantAmongExtras(t *testing.T, sound func() *record.Record) {
	if found := judgeExtras(sound()); len(found) > 0 {
		t.Fatal(found)
	}
	type plants map[string]func(r *record.Record)
	fire := func(id string) func(*record.Record) {
		return func(r *record.Record) {
			firing := proto.CloneOf(r.History[2].Outcome)
			firing.Id = id
			r.History = append(r.History, record.Entry{Outcome: firing})
		}
	}
	for promise, faults := range map[record.Promise]plants{
		record.Fired: {
			"fires twice":            fire("timer-a"),
			"fires and falls back":   fire("timer-a-rejected"),
			"fires though removed":   fire("timer-b"),
			"fires though never set": fire("timer-c"),
			"is dropped":             func(r *record.Record) { r.History = r.History[:2] },
			"fires early":            func(r *record.Record) { r.History[2].Outcome.StartedMs-- },
			"never falls back":       func(r *record.Record) { r.History[2].Outcome.Status = wire.Status_STATUS_REJECTED },
		},
		record.Fed: {
			"lacks a deal":        func(r *record.Record) { r.Feeds[0].Deals, r.Feeds[1].Deals = nil, nil },
			"invents a deal":      func(r *record.Record) { r.Feeds[0].Deals = append(r.Feeds[0].Deals, record.Deal{Call: "m/x"}) },
			"invents a write":     func(r *record.Record) { r.Feeds[0].Deals[0].Records[hiddenKey+"0"] = "1" },
			"invents an event":    func(r *record.Record) { r.Feeds[0].Deals[0].Events = []string{"1"} },
			"alters a write":      func(r *record.Record) { r.Feeds[0].Deals[0].Records[hiddenKey] = "3" },
			"breaks a sum":        func(r *record.Record) { r.First[ownAccount] = "2" },
			"repeats to a member": func(r *record.Record) { r.Feeds[1].Deals = slices.Repeat(r.Feeds[1].Deals, 2) },
			"hides a posting":     func(r *record.Record) { r.Feeds[1].Deals[0].Postings = nil },
		},
		record.Private: {"shows a mark": func(r *record.Record) { r.Feeds[1].Deals = r.Feeds[0].Deals }},
		record.Matched: {
			"pays twice":          func(r *record.Record) { r.Outside["1"].Confirmed = true },
			"never pays":          func(r *record.Record) { r.Outside["2"].Confirmed = false },
			"pays for no commit":  func(r *record.Record) { r.Calls = r.Calls[:3] },
			"pays too early":      func(r *record.Record) { r.Outside["2"].Ended = at(2) },
			"is booked too early": func(r *record.Record) { r.Outside["2"].Ended = at(6) },
			"leaves a hold":       func(r *record.Record) { r.Outside["1"].Ended = time.Time{} },
			"orders both endings": func(r *record.Record) { r.Outside["1"].Contradicted = true },
		},
	} {
		for name, plant := range faults {
			r := sound()
			plant(r)
			if found := judgeExtras(r); !slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == promise }) {
				t.Errorf("%s, %s: %v", promise, name, found)
			}
		}
	}
}
