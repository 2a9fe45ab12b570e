package contracttest

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/testing/testbed"
)

// Kind is a kind of message between two ledgers.
type Kind uint8

// The kinds of message.
const (
	AnyKind Kind = iota
	// Call starts a segment, and Result answers it.
	Call
	Result
	// Notice tells a root that a ledger takes part in its tree, as a vote does too. Failure asks the root to abort it.
	Notice
	Failure
	// Commit and Abort are the root's decision.
	Commit
	Abort
	// Vote tells a root that a ledger has finished its part of the tree.
	Vote
)

// Message describes messages between ledgers. A field that is left out matches anything.
type Message struct {
	From, To string
	Kind     Kind
	// Method matches only a call to this ledger/contract.method.
	Method string
}

// HoldBack stops matching messages until release is called. Nothing overtakes between two ledgers, so whatever is sent
// in the same block as one of them, or after it, waits too.
func (n *Network) HoldBack(m Message) (release func()) {
	n.t.Helper()
	for _, name := range []string{m.From, m.To} {
		if name != "" {
			n.ledger(name)
		}
	}
	if m.Method != "" {
		n.ledgerOf(m.Method)
	}
	n.held = append(n.held, &m)
	return func() {
		n.t.Helper()
		n.held = slices.DeleteFunc(n.held, func(other *Message) bool { return other == &m })
		n.settle()
	}
}

// deliverable returns the run of a stream's batches that comes next and is not held back. It may be empty.
func (n *Network) deliverable(from, to *testbed.Ledger) (first, last uint64) {
	last = to.Received(from.Name)
	first = last + 1
	for _, sent := range from.Sent(to.Name)[last:] {
		var batch ledgerpb.Batch
		if err := proto.Unmarshal(sent.Bytes, &batch); err != nil {
			n.t.Fatalf("contracttest: %v", err)
		}
		if slices.ContainsFunc(n.held, func(m *Message) bool { return m.matches(from.Name, to.Name, &batch) }) {
			break
		}
		last++
	}
	return first, last
}

func (m *Message) matches(from, to string, batch *ledgerpb.Batch) bool {
	if m.From != "" && m.From != from || m.To != "" && m.To != to {
		return false
	}
	if m.Method != "" {
		return slices.ContainsFunc(batch.Calls, func(call *ledgerpb.Call) bool { return call.Method == m.Method })
	}
	counts := [...]int{
		AnyKind: 1, Call: len(batch.Calls), Result: len(batch.Results), Notice: len(batch.Notices) + len(batch.Votes),
		Failure: len(batch.Failures), Commit: len(batch.Commits), Abort: len(batch.Aborts), Vote: len(batch.Votes),
	}
	return counts[m.Kind] > 0
}
