package contracttest

import (
	"encoding/json"
	"fmt"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Submission is a call that has been submitted, and what has become of it so far.
type Submission struct {
	ID string
	// Decided is false while the tree waits. The other fields are set once it is true.
	Decided bool
	// Result is the JSON that a committed call returned.
	Result json.RawMessage
	// Code is empty for a commit. Otherwise the tree aborted because of this method on this ledger.
	Code, Ledger, Method, Reason string

	network *Network
	method  string
	signers []string
	intent  identity.Digest
	// retry is the call, until it has been sent again. That is due once the branches of the first have competed.
	retry    *wire.Call
	competed bool
	// refused is the last of its attempts that was refused, or zero.
	refused uint32
}

// Call submits a call to ledger/contract.method, signed by the given members, and runs it as far as it can go. That is
// to the end, unless it meets a held message or another tree's hold. Its id is call-1, call-2 and so on.
func (n *Network) Call(method string, args any, signers ...string) *Submission {
	n.t.Helper()
	return n.CallWithID(fmt.Sprintf("call-%d", len(n.calls)+1), method, args, signers...)
}

// CallWithID is Call with an id of the test's choice. A call that was refused runs again under its id, as it does for a client.
func (n *Network) CallWithID(id, method string, args any, signers ...string) *Submission {
	n.t.Helper()
	call := &wire.Call{Method: method, Args: n.encode(args), Id: id, ExpiresMs: n.expiryMs()}
	for _, signer := range signers {
		call.Signers = append(call.Signers, memberOf(signer))
	}
	if err := request.CheckCall(call); err != nil {
		n.t.Fatalf("contracttest: %v", err)
	}
	for _, signer := range call.Signers {
		n.requireMember(signer)
	}
	s := &Submission{ID: id, network: n, method: method, intent: request.Intent(call), retry: call, signers: signers}
	n.calls = append(n.calls, s)
	root, signed := n.ledgerOf(method), testbed.SignCallAs(call, n.nextAttempt(s), signers...)
	if err := n.denial(root, signed); err != nil {
		s.Decided, s.Code, s.Ledger, s.Method, s.Reason = true, request.Unauthorized, root.Name, method, err.Error()
		return s
	}
	n.execute(root, &wire.Payload{Calls: [][]byte{signed}})
	n.settle()
	return s
}

// nextAttempt follows the last one of the same call that was refused, since the ledger would only repeat that refusal.
func (n *Network) nextAttempt(s *Submission) uint32 {
	var last uint32
	for _, earlier := range n.calls {
		if earlier.ID == s.ID && earlier.intent == s.intent {
			last = max(last, earlier.refused)
		}
	}
	return last + 1
}

func (n *Network) record(outcome *wire.Outcome) {
	for _, s := range n.calls {
		if !s.Decided && s.ID == outcome.Id && s.intent == identity.Digest(outcome.Intent) {
			if outcome.Status == wire.Status_STATUS_REFUSED {
				s.refused = outcome.Attempt
			}
			fault := outcome.Fault
			s.competed = s.retry != nil && fault.GetCause() == string(reason.BranchesCompete)
			if s.competed {
				continue
			}
			s.decide(outcome)
		}
	}
	if outcome.Firing != nil {
		n.recordFiring(outcome)
	}
}

func (s *Submission) decide(outcome *wire.Outcome) {
	fault := outcome.Fault
	s.Decided, s.Result = true, outcome.Result
	s.Code, s.Ledger, s.Method, s.Reason = fault.GetCode(), fault.GetLedger(), fault.GetMethod(), reason.Text(fault)
}

// retries returns the calls that must be sent again, as any client would, for their branches to take turns.
func (n *Network) retries(root *testbed.Ledger) (calls [][]byte) {
	for _, s := range n.calls {
		if s.competed && n.ledgerOf(s.method) == root {
			calls = append(calls, testbed.SignCallAs(s.retry, n.nextAttempt(s), s.signers...))
			s.retry, s.competed = nil, false
		}
	}
	return calls
}

// Committed reports whether the tree has committed.
func (s *Submission) Committed() bool { return s.Decided && s.Code == "" }

// MustCommit fails the test unless the tree has committed. It decodes the result into result, unless that is nil.
func (s *Submission) MustCommit(result any) {
	t := s.network.t
	t.Helper()
	if !s.Committed() {
		t.Fatalf("%v; want it committed", s)
	}
	if result == nil {
		return
	}
	if err := json.Unmarshal(s.Result, result); err != nil {
		t.Fatalf("%v, which does not fit a %T: %v", s, result, err)
	}
}

// MustAbort fails the test unless the tree has been rejected or refused with this code.
func (s *Submission) MustAbort(code string) {
	t := s.network.t
	t.Helper()
	if s.Code != code {
		t.Fatalf("%v; want it aborted as %s", s, code)
	}
}

func (s *Submission) String() string {
	switch {
	case !s.Decided:
		return s.method + " is still waiting"
	case s.Committed():
		return fmt.Sprintf("%s committed with %s", s.method, s.Result)
	}
	return fmt.Sprintf("%s aborted as %s on %s, in %s: %s", s.method, s.Code, s.Ledger, s.Method, s.Reason)
}
