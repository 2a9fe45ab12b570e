// Package contracttest runs contracts on real ledgers in memory, so that a test of a whole call tree takes
// milliseconds. A test can fail any method, hold back any message and move the clock. Every method is also run again
// many times on the same answers, and the test fails if it ever behaves differently.
package contracttest

import (
	"cmp"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Auditor is a member of every network, and may read everything.
const Auditor = testbed.Auditor

// Config describes a network.
type Config struct {
	// Members are those who may sign calls.
	Members []string
	Ledgers []Ledger
}

// Ledger describes one ledger.
type Ledger struct {
	Name string
	// Contracts may list several versions of one contract. The first is active until Activate names another.
	Contracts []contract.Definition
	// State is the first state, by contract/rest. An integer is a balance, and anything else a record.
	State map[string]any
}

// Record is a value of a first state that is a record even if it is an integer, such as a counter.
type Record struct{ Value any }

// Network is a consortium in memory. Each of its methods runs the ledgers until nothing more can happen without time
// passing, and fails the test if it is misused. It is not safe for concurrent use.
type Network struct {
	t       testing.TB
	members []string
	ledgers []*testbed.Ledger
	nowMs   int64

	calls   []*Submission
	firings map[string][]*Submission
	events  []Event
	held    []*Message
	failing map[string]bool
	ports   []*Outside
	// The first sign that a method is not deterministic.
	divergence string
}

// New starts a network.
func New(t testing.TB, config Config) *Network {
	t.Helper()
	n := &Network{t: t, members: append([]string{Auditor}, config.Members...), nowMs: testbed.StartMs, failing: map[string]bool{}}
	n.firings = map[string][]*Submission{}
	bed := testbed.Config{Members: config.Members, Compile: n.compile, UnpacedTimers: true}
	for _, l := range config.Ledgers {
		described := testbed.LedgerConfig{Name: l.Name, Contracts: slices.Clone(l.Contracts), State: map[string][]byte{}}
		for i, definition := range l.Contracts {
			described.Contracts[i].Program = watched{definition.Program, n, definition.Name}
		}
		for key, value := range l.State {
			if record, ok := value.(Record); ok {
				described.State[key] = ledger.AsRecord(n.encode(record.Value))
			} else {
				described.State[key] = n.encode(value)
			}
		}
		bed.Ledgers = append(bed.Ledgers, described)
	}
	var err error
	if n.ledgers, err = testbed.New(bed); err != nil {
		t.Fatalf("contracttest: %v", err)
	}
	return n
}

// Advance lets time pass, so that timers fire, deadlines fall due and silent ledgers come under suspicion.
func (n *Network) Advance(d time.Duration) {
	n.t.Helper()
	for end := n.nowMs + d.Milliseconds(); n.nowMs < end; {
		next := end
		for _, l := range n.ledgers {
			if wake := wakeAt(l); wake != 0 {
				next = min(next, max(wake, n.nowMs)+1)
			}
		}
		n.nowMs = next
		for _, l := range n.ledgers {
			if wake := wakeAt(l); wake != 0 && wake < n.nowMs {
				n.execute(l, &wire.Payload{})
			}
		}
		n.settle()
	}
}

// wakeAt stands in for a ledger's heartbeats, which would bring it to its next timer.
func wakeAt(l *testbed.Ledger) int64 { return cmp.Or(l.View().WakeAtMs, l.View().Timers.NextMs) }

// Activate makes new segments on a ledger run another version of a contract, as its governance would.
func (n *Network) Activate(ledgerName, contractName string, version uint32) {
	n.t.Helper()
	n.enact(ledgerName, &wire.Activation{Contract: &wire.ContractVersion{Name: contractName, Version: version}})
}

func (n *Network) enact(ledgerName string, activation *wire.Activation) {
	n.t.Helper()
	n.decree(ledgerName, &wire.Proposal{Change: &wire.Proposal_Activation{Activation: activation}})
}

func (n *Network) decree(ledgerName string, proposal *wire.Proposal) {
	n.t.Helper()
	l := n.ledger(ledgerName)
	if fault := n.ask(l, &wire.Payload{Decrees: [][]byte{l.Decree(proposal)}}).Fault; fault != nil {
		n.t.Fatalf("contracttest: %s", reason.Text(fault))
	}
}

// settle makes blocks until no message can move, and no ledger has work that is due.
func (n *Network) settle() {
	n.t.Helper()
	for moved := true; moved; {
		moved = false
		for _, to := range n.ledgers {
			if view := to.View(); view.WakeAtMs == view.TimeMs+1 { // A tree is to run again, and needs a time of its own.
				n.nowMs = max(n.nowMs, view.WakeAtMs)
			}
			payload := wire.Payload{Calls: n.retries(to)}
			for _, from := range n.ledgers {
				if first, last := n.deliverable(from, to); first <= last {
					payload.Deliveries = append(payload.Deliveries, from.Delivery(to, first, last))
				}
			}
			if len(payload.Deliveries)+len(payload.Calls) > 0 || n.due(to) {
				n.execute(to, &payload)
				moved = true
			}
		}
		for _, outside := range n.ports {
			moved = moved || outside.connect()
		}
	}
}

// due reports whether a ledger wants a block now, as it does when the last one had no room for all its work.
func (n *Network) due(l *testbed.Ledger) bool {
	wake := wakeAt(l)
	return wake != 0 && wake <= n.nowMs
}

func (n *Network) execute(l *testbed.Ledger, payload *wire.Payload) *ledger.Result {
	n.t.Helper()
	payload.Readings = l.Readings(n.nowMs)
	result, err := l.Execute(payload)
	if err != nil {
		n.t.Fatalf("contracttest: ledger %s stopped: %v", l.Name, err)
	}
	if n.divergence != "" {
		n.t.Fatalf("contracttest: %s", n.divergence)
	}
	for _, leaf := range result.Leaves {
		if outcome := leaf.GetOutcome(); outcome != nil {
			n.record(outcome)
		}
		if e := leaf.GetEvent(); request.ForParties(leaf.Leaf) {
			last := &n.events[len(n.events)-1] // The copies come just after the event.
			last.Parties = slices.Concat(last.Parties, e.Parties)
		} else if e != nil && !request.IsJournal(e) {
			n.events = append(n.events, Event{Contract: l.Name + "/" + e.Contract, Name: e.Name, ID: e.Id, Data: e.Data})
		}
	}
	return result
}

// ask orders one query or decree, and returns its answer.
func (n *Network) ask(l *testbed.Ledger, payload *wire.Payload) *wire.Answer {
	n.t.Helper()
	leaves := n.execute(l, payload).Leaves
	n.settle()
	i := slices.IndexFunc(leaves, func(leaf ledger.Leaf) bool { return leaf.GetAnswer() != nil })
	if i < 0 {
		n.t.Fatalf("contracttest: ledger %s passed over a malformed request", l.Name)
	}
	return leaves[i].GetAnswer()
}

func (n *Network) ledger(name string) *testbed.Ledger {
	n.t.Helper()
	i := slices.IndexFunc(n.ledgers, func(l *testbed.Ledger) bool { return l.Name == name })
	if i < 0 {
		n.t.Fatalf("contracttest: the config has no ledger %q", name)
	}
	return n.ledgers[i]
}

func (n *Network) ledgerOf(method string) *testbed.Ledger {
	n.t.Helper()
	name, _, _, ok := request.SplitMethod(method)
	if !ok {
		n.t.Fatalf("contracttest: method %q must be written ledger/contract.method", method)
	}
	return n.ledger(name)
}

func (n *Network) requireMember(name string) {
	n.t.Helper()
	if !slices.Contains(n.members, name) {
		n.t.Fatalf("contracttest: the config has no member %q", name)
	}
}

func (n *Network) expiryMs() int64 { return n.nowMs + limits.DeadlineMs }

// encode passes a json.RawMessage through even if it is malformed, so that a test can send bad arguments.
func (n *Network) encode(value any) []byte {
	n.t.Helper()
	if raw, ok := value.(json.RawMessage); ok {
		return raw
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		n.t.Fatalf("contracttest: %v", err)
	}
	return encoded
}
