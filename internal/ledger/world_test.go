package ledger_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// world is five ledgers, whose every block the test chooses. Ledgers a to d are founders, and e joined later.
type world struct {
	t       testing.TB
	ledgers []*testbed.Ledger
	nowMs   int64
	skew    map[string]int64
	// cut has "a>b" while nothing gets from a to b.
	cut map[string]bool
	// stalled makes no blocks.
	stalled *testbed.Ledger
	// restarts makes every ledger start again from its saved state after every block. A replica with several threads then
	// repeats the block too.
	restarts bool

	log      []string
	outcomes map[string]*wire.Outcome
	executed []executed
}

type executed struct {
	payload []byte
	result  *ledger.Result
}

// newWorld takes lines such as "b funds 100".
func newWorld(t testing.TB, state string, limits *wire.Limits) *world {
	t.Helper()
	config := testbed.Config{Members: []string{"alice", "bob", "mallory"}}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		each := testbed.LedgerConfig{Name: name, State: map[string][]byte{}, Limits: limits, Contracts: []contract.Definition{
			{Name: "s", Version: 1, Program: script{1}}, {Name: "s", Version: 2, Program: script{2}},
		}}
		each.Latecomer = name == "e"
		for line := range strings.Lines(state) {
			if words := strings.Fields(line); words[0] == name {
				each.State["s/"+words[1]] = []byte(words[2])
			}
		}
		config.Ledgers = append(config.Ledgers, each)
	}
	ledgers, err := testbed.New(config)
	if err != nil {
		t.Fatal(err)
	}
	return &world{
		t: t, ledgers: ledgers, nowMs: testbed.StartMs,
		skew: map[string]int64{}, cut: map[string]bool{}, outcomes: map[string]*wire.Outcome{},
	}
}

func (w *world) ledger(name string) *testbed.Ledger { return w.ledgers[name[0]-'a'] }

func (w *world) note(format string, args ...any) { w.log = append(w.log, fmt.Sprintf(format, args...)) }

func (w *world) block(l *testbed.Ledger, payload *wire.Payload) *ledger.Result {
	w.t.Helper()
	payload.Readings = append(payload.Readings, l.Readings(w.nowMs+w.skew[l.Name])...)
	execute := l.Execute
	if w.restarts {
		execute = l.ExecuteTwice
	}
	result, err := execute(payload)
	if err == nil && w.restarts {
		err = cmp.Or(l.CheckRestored(), l.Restart(l.Checkpoint()))
	}
	if err != nil {
		w.t.Fatal(err)
	}
	w.executed = append(w.executed, executed{testbed.Encode(payload), result})
	for _, leaf := range result.Leaves {
		w.noteLeaf(l.Name, leaf.Leaf)
	}
	for _, batch := range result.Batches {
		w.noteBatch(l.Name, batch)
	}
	return result
}

func (w *world) noteLeaf(at string, leaf *wire.Leaf) {
	switch statement := leaf.Statement.(type) {
	case *wire.Leaf_Outcome:
		w.outcomes[statement.Outcome.Id] = statement.Outcome
		w.note("%s: %s", at, describe(statement.Outcome))
	case *wire.Leaf_Applied:
		w.note("%s: %s applied everywhere", at, statement.Applied.Id)
	case *wire.Leaf_Event:
		w.note("%s: event %s of %s", at, statement.Event.Name, statement.Event.Id)
	case *wire.Leaf_Answer:
		words := []string{at + ": answer", describeFault(statement.Answer.Fault)}
		for _, value := range statement.Answer.Values {
			words = append(words, string(value.Json), describeFault(value.Fault))
		}
		for _, outcome := range statement.Answer.Outcomes {
			words = append(words, describe(outcome))
		}
		w.note("%s", tidy(words...))
	}
}

func tidy(words ...string) string { return strings.Join(strings.Fields(strings.Join(words, " ")), " ") }

func describe(o *wire.Outcome) string {
	status := strings.ToLower(strings.TrimPrefix(o.Status.String(), "STATUS_"))
	words := []string{fmt.Sprintf("%s#%d", o.Id, o.Attempt), status, string(o.Result), describeFault(o.Fault)}
	if o.Applied {
		words = append(words, "(applied)")
	}
	if o.Repeated {
		words = append(words, "(repeated)")
	}
	return tidy(words...)
}

func describeFault(fault *wire.Fault) string {
	if fault == nil {
		return ""
	}
	return fmt.Sprintf("%s at %s: %s", fault.Code, fault.Ledger, reason.Text(fault))
}

func (w *world) noteBatch(from string, sealed ledger.Batch) {
	batch := &ledgerpb.Batch{}
	if err := proto.Unmarshal(sealed.Bytes, batch); err != nil {
		w.t.Fatal(err)
	}
	messages := strings.Repeat("commit ", len(batch.Commits)) + strings.Repeat("notice ", len(batch.Notices)) +
		strings.Repeat("call ", len(batch.Calls)) + strings.Repeat("result ", len(batch.Results)) +
		strings.Repeat("vote ", len(batch.Votes)) +
		strings.Repeat("failure ", len(batch.Failures)) + strings.Repeat("abort ", len(batch.Aborts))
	if messages != "" {
		w.note("%s>%s %s", from, sealed.Destination, tidy(messages))
	}
}

func (w *world) call(id, root, script string) *wire.Call {
	return &wire.Call{
		Method: root + "/s.run", Args: []byte(script), Signers: []string{"alice"}, Id: id, ExpiresMs: testbed.StartMs + 60_000,
	}
}

// sign signs a call afresh, under its root's latest cut.
func (w *world) sign(call *wire.Call, attempt uint32) []byte {
	return w.ledger(call.Method).SignCall(call, attempt)
}

func (w *world) submit(calls ...*wire.Call) {
	payload := &wire.Payload{}
	for _, call := range calls {
		payload.Calls = append(payload.Calls, w.sign(call, 1))
	}
	w.block(w.ledger(calls[0].Method), payload)
}

// pending returns what one ledger has for another, or nil.
func (w *world) pending(from, to *testbed.Ledger) *wire.Delivery {
	first, last := to.Received(from.Name)+1, uint64(len(from.Sent(to.Name)))
	if first > last {
		return nil
	}
	return from.Delivery(to, first, last)
}

func (w *world) deliver(from, to *testbed.Ledger) bool {
	delivery := w.pending(from, to)
	if delivery == nil || to == w.stalled || to.View().Peers[from.Name] == nil {
		return false
	}
	before := to.Received(from.Name)
	w.block(to, &wire.Payload{Deliveries: []*wire.Delivery{delivery}})
	return to.Received(from.Name) > before
}

// settle delivers everything that can get through, with no time passing.
func (w *world) settle() {
	for moved := true; moved; {
		moved = false
		for _, from := range w.ledgers {
			for _, to := range w.ledgers {
				moved = !w.cut[from.Name+">"+to.Name] && w.deliver(from, to) || moved
			}
		}
	}
}

// pass lets time pass. A ledger makes a block only if it has input, or has asked for one.
func (w *world) pass(ms int64) {
	for end := w.nowMs + ms; w.nowMs < end; {
		w.nowMs += 50
		for _, l := range w.ledgers {
			if at := l.View().WakeAtMs; l != w.stalled && at != 0 && at <= w.nowMs+w.skew[l.Name] {
				w.block(l, &wire.Payload{})
			}
		}
		w.settle()
	}
}

func (w *world) holds() []string {
	var lines []string
	for _, l := range w.ledgers {
		for _, h := range l.Holds("", "") {
			line := fmt.Sprintf("%s: %s %s %s", l.Name, h.Id, h.Mode, h.Key)
			if h.Amount != 0 {
				line += fmt.Sprintf(" %+d", h.Amount)
			}
			if h.Queued {
				line += " (waiting)"
			}
			lines = append(lines, line)
		}
	}
	return lines
}
