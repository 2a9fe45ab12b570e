package ledger

import (
	"bytes"
	"slices"
	"strings"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A stub has no room for its call's method, by which a delegate's sight of the call is judged. It keeps two bytes of a hash of
// the contract and two of the method. One scope in 65,536 therefore shows the status of a call of its member's that is
// outside it.

const methodTagBytes = 4

func methodTag(salt []byte, method string) []byte {
	_, contract, _, _ := request.SplitMethod(method)
	return slices.Concat(halfTag(salt, contract), halfTag(salt, method))
}

func halfTag(salt []byte, name string) []byte {
	hash := identity.Hash("calltree method", salt, []byte(name))
	return hash[:methodTagBytes/2]
}

// seesStatus reports whether a key's scope covers a call that its member may see.
func (l *queries) seesStatus(who asker, call *wire.CallRef, outcome *wire.Outcome) bool {
	if outcome.Method != "" || who.Whole() {
		return who.SeesCall(outcome.Method)
	}
	s := l.readStub(call.Submitter, call.Id)
	if s == nil || s.method == nil {
		return who.SeesCall("")
	}
	isContract := func(name string) bool { return bytes.HasPrefix(s.method, halfTag(s.salt, name)) }
	calls := func(given string) bool {
		if contract, all := strings.CutSuffix(given, "."+request.AnyMethod); all {
			name, here := strings.CutPrefix(contract, l.name+"/")
			return here && isContract(name)
		}
		return bytes.Equal(s.method, methodTag(s.salt, given))
	}
	reads := func(active *wire.ContractVersion) bool { return who.Reads(active.Name+"/") && isContract(active.Name) }
	return slices.ContainsFunc(who.Delegate().Methods, calls) || slices.ContainsFunc(l.charter.Contracts, reads)
}
