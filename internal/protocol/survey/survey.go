// Package survey sums up the timers, drafts and delegates that use a contract, in a bounded space.
package survey

import (
	"fmt"
	"strings"

	"github.com/segmentio/encoding/json"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Tally counts uses of one contract by their kinds.
type Tally struct {
	*wire.Uses
	// prefix is ledger/contract and a dot.
	prefix string
	kinds  map[string]*wire.Use
	bytes  int
}

// Of returns an empty tally.
func Of(ledger, contract string) *Tally {
	return &Tally{Uses: new(wire.Uses), prefix: ledger + "/" + contract + ".", kinds: map[string]*wire.Use{}}
}

// Owns reports whether ledger/contract.method is one of the contract's.
func (t *Tally) Owns(method string) bool { return strings.HasPrefix(method, t.prefix) }

// Timer counts one of the contract's timers.
func (t *Tally) Timer(name, method, onReject string, args []byte) {
	use := &wire.Use{Example: name, Methods: []string{method}, Args: args}
	if onReject != "" && onReject != method {
		use.Methods = append(use.Methods, onReject)
	}
	t.add(use, nil)
}

// Draft counts an open draft whose method the contract owns.
func (t *Tally) Draft(call *wire.Call) {
	use := &wire.Use{
		Example: call.Signers[0] + "/" + call.Id, Methods: []string{call.Method[len(t.prefix):]},
		ContractVersion: call.ContractVersion, Prepared: call.PreparedMs != 0,
	}
	if use.ContractVersion == 0 && !use.Prepared {
		use.Args, use.Signers = call.Args, call.Signers
	}
	t.add(use, fmt.Appendln(nil, use.ContractVersion, use.Prepared, use.Signers))
}

// Delegate counts a delegate once for each of the contract's methods that it has by name.
func (t *Tally) Delegate(member, name string, methods []string) {
	for _, method := range methods {
		if own, ours := strings.CutPrefix(method, t.prefix); ours && own != request.AnyMethod {
			t.add(&wire.Use{Example: member + "/" + name, Methods: []string{own}}, nil)
		}
	}
}

func (t *Tally) add(use *wire.Use, kind []byte) {
	for _, method := range use.Methods {
		kind = append(append(kind, method...), ' ')
	}
	kind = appendOutline(kind, use.Args)
	switch known := t.kinds[string(kind)]; {
	case known != nil:
		known.Count++
	case len(t.kinds) == limits.SurveyUses || t.bytes > limits.SurveyUseBytes:
		t.More = true
	default:
		use.Count = 1
		t.kinds[string(kind)], t.Uses.Uses, t.bytes = use, append(t.Uses.Uses, use), t.bytes+use.SizeVT()
	}
}

// appendOutline appends the names and the types of a JSON object's own fields.
func appendOutline(to, object []byte) []byte {
	for tokens := json.NewTokenizer(object); tokens.Next(); {
		switch {
		case tokens.Depth > 1:
		case tokens.Delim != 0:
			to = append(to, byte(tokens.Delim))
		case tokens.IsKey:
			to = append(to, tokens.Value...)
		default:
			to = append(to, byte(tokens.Kind().Class()))
		}
	}
	return to
}
