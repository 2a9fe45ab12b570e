package contracttest

import (
	"encoding/json"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Event is something that a contract emitted in a tree that committed.
type Event struct {
	// Contract is ledger/contract, and ID is the id of the tree's call.
	Contract, Name, ID string
	Data               json.RawMessage
	// Parties are the members that see it although they did not sign the call.
	Parties []string
}

// Events returns the events so far, oldest first.
func (n *Network) Events() []Event { return slices.Clone(n.events) }

// Read decodes the committed value of ledger/contract/rest into value, and reports whether there is such a key.
func (n *Network) Read(key string, value any) bool {
	n.t.Helper()
	encoded := n.query(Auditor, key).Json
	if len(encoded) == 0 {
		return false
	}
	if err := json.Unmarshal(encoded, value); err != nil {
		n.t.Fatalf("contracttest: %s is %s, which does not fit a %T: %v", key, encoded, value, err)
	}
	return true
}

// Balance returns a committed balance, and fails the test if there is none.
func (n *Network) Balance(key string) (amount int64) {
	n.t.Helper()
	if !n.Read(key, &amount) {
		n.t.Fatalf("contracttest: there is no balance %s", key)
	}
	return amount
}

// MayRead reports whether the ledger shows a key to a member. The test fails if the contract's rule does.
func (n *Network) MayRead(member, key string) bool {
	n.t.Helper()
	fault := n.query(member, key).Fault
	if fault.GetCode() == contract.Failed {
		n.t.Fatalf("contracttest: read %s: %s", key, reason.Text(fault))
	}
	return fault == nil
}

// MaySeeStatement reports whether the ledger shows a member every change to a balance, which must exist.
func (n *Network) MaySeeStatement(member, key string) bool {
	n.t.Helper()
	name, rest := n.splitKey(key)
	answer := n.answer(&wire.Query{Ledger: name, Signer: member, Head: rest})
	if answer.Fault != nil && answer.Fault.Code != contract.Unauthorized {
		n.t.Fatalf("contracttest: statement of %s: %s", key, reason.Text(answer.Fault))
	}
	return answer.Fault == nil
}

func (n *Network) query(member, key string) *wire.Value {
	n.t.Helper()
	name, rest := n.splitKey(key)
	answer := n.answer(&wire.Query{Ledger: name, Signer: member, Keys: []string{rest}})
	if answer.Fault.GetCode() == contract.Unauthorized {
		return &wire.Value{Fault: answer.Fault}
	}
	if answer.Fault != nil {
		n.t.Fatalf("contracttest: read %s: %s", key, reason.Text(answer.Fault))
	}
	return answer.Values[0]
}

func (n *Network) splitKey(key string) (ledger, rest string) {
	n.t.Helper()
	ledger, rest, _ = strings.Cut(key, "/")
	if err := request.CheckKey(rest); err != nil {
		n.t.Fatalf("contracttest: on ledger %s, %v", ledger, err)
	}
	return ledger, rest
}

func (n *Network) answer(query *wire.Query) *wire.Answer {
	n.t.Helper()
	n.requireMember(memberOf(query.Signer))
	query.ExpiresMs = n.expiryMs()
	l := n.ledger(query.Ledger)
	if _, err := l.View().KeysAt(n.nowMs).Scope(memberOf(query.Signer), testbed.KeyOf(query.Signer)); err != nil {
		return &wire.Answer{Fault: &wire.Fault{Code: contract.Unauthorized, Reason: err.Error()}}
	}
	return n.ask(l, &wire.Payload{Queries: [][]byte{testbed.SignQueryAs(query, query.Signer)}})
}

// State returns the JSON of every committed key on every ledger, by ledger/contract/rest.
func (n *Network) State() map[string]string {
	state := map[string]string{}
	for _, l := range n.ledgers {
		for key, value := range l.State() {
			state[l.Name+"/"+key] = value
		}
	}
	return state
}

// Hold is a lock or a reservation that a tree has not yet released.
type Hold struct {
	// Key is ledger/contract/rest, and ID is the id of the tree's call.
	Key, ID string
	// Mode is shared, exclusive, insert or reservation.
	Mode string
	// Amount is a reservation's net change.
	Amount int64
}

// Holds returns what is held on every ledger.
func (n *Network) Holds() []Hold {
	var holds []Hold
	for _, l := range n.ledgers {
		for _, h := range l.Holds("", "") {
			if !h.Queued {
				holds = append(holds, Hold{Key: l.Name + "/" + h.Key, ID: h.Id, Mode: h.Mode, Amount: h.Amount})
			}
		}
	}
	return holds
}
