package delegation

import (
	"encoding/json"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/protocol/numbered"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Scope is what one key may do for its member on one ledger. It only ever narrows what the member itself may do, which is for the
// caller to check. The zero value is that of the member's own key.
type Scope struct {
	ledger string
	grant  *wire.Delegate
}

// Delegate is nil for the member's own key.
func (s Scope) Delegate() *wire.Delegate { return s.grant }

// Calls reports whether the key may sign, rehearse or withdraw a call of ledger/contract.method.
func (s Scope) Calls(method string) bool {
	if s.grant == nil {
		return true
	}
	return slices.ContainsFunc(s.grant.Methods, func(given string) bool {
		contract, all := strings.CutSuffix(given, request.AnyMethod)
		return given == method || all && strings.HasPrefix(method, contract)
	})
}

// Witnesses reports whether the key may speak for a witness of a port. That needs the method ledger/port.witness by name.
func (s Scope) Witnesses(port string) bool {
	return s.grant == nil || slices.Contains(s.grant.Methods, s.ledger+"/"+port+".witness")
}

// Reads reports whether the key may read contract/rest, and so every key that begins with that.
func (s Scope) Reads(key string) bool {
	return s.grant == nil || slices.ContainsFunc(s.grant.Reads, func(given string) bool {
		ledger, prefix, _ := strings.Cut(given, "/")
		return ledger == s.ledger && strings.HasPrefix(key, prefix)
	})
}

// Whole reports whether the key sees all that its member does on this ledger.
func (s Scope) Whole() bool { return s.Reads("") }

// SeesCall reports whether the key may see the member's calls of a root method. An old id no longer has its method, and shows
// little more than its status. Any key that may call here sees that, since it may be one of its own.
func (s Scope) SeesCall(method string) bool {
	if s.Whole() {
		return true
	}
	if method == "" || s.isMark(method) {
		return s.callsHere()
	}
	ledger, contract, _, _ := request.SplitMethod(method)
	return s.Calls(method) || Scope{ledger, s.grant}.Reads(contract+"/")
}

func (s Scope) isMark(method string) bool { return method == s.ledger+"/"+request.MarkMethod }

func (s Scope) callsHere() bool {
	return slices.ContainsFunc(s.grant.Methods, func(given string) bool { return strings.HasPrefix(given, s.ledger+"/") })
}

// SeesLeaf reports whether the key may see an outcome, an event or a posting of its member's. A split is an event of no contract,
// which names no method. It takes back what the key may have been told, so every key sees it, and whatever mends it.
func (s Scope) SeesLeaf(leaf *wire.Leaf) bool {
	switch statement := leaf.Statement.(type) {
	case *wire.Leaf_Outcome:
		return s.SeesCall(statement.Outcome.Method)
	case *wire.Leaf_Event:
		event := statement.Event
		if request.IsJournal(event) { // It has terms, which are not for those who merely read the port's contract.
			return s.Whole() || s.Witnesses(contractOf(event))
		}
		return s.Reads(contractOf(event)+"/") || concernsSplit(event)
	case *wire.Leaf_Posting:
		return s.Reads(statement.Posting.Key)
	}
	return s.Whole()
}

func concernsSplit(event *wire.Event) bool {
	var booking struct{ Repaired bool }
	return event.Contract == "" && (event.Name == request.SplitEvent || event.Name == request.MendedEvent ||
		event.Name == request.BookedEvent && json.Unmarshal(event.Data, &booking) == nil && booking.Repaired)
}

// contractOf returns the contract that emitted an event. For one of the ledger's own, it returns the contract whose timer or log
// that is about, or the port that has booked an order.
func contractOf(event *wire.Event) string {
	var about struct{ Contract, Port, Log string }
	if event.Contract != "" || json.Unmarshal(event.Data, &about) != nil {
		return event.Contract
	}
	switch event.Name {
	case request.ScheduledEvent, request.UnscheduledEvent:
		return about.Contract
	case numbered.Event:
		contract, _, _ := strings.Cut(about.Log, "/")
		return contract
	case request.BookedEvent, request.JournalEvent:
		_, port, _ := strings.Cut(about.Port, "/")
		return port
	}
	return ""
}
