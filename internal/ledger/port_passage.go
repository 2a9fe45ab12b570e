package ledger

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
)

// passage is the contract of a port that has callers. Every method of it asks the outside system, with a port.Call as its terms.
type passage struct{ book *orders.Book }

func (p passage) Method(string) contract.Handler { return p }
func (passage) MayRead(_, _ string) bool         { return false }

// Allows can take no member for a contract, since only a contract's name has a slash.
func (p passage) Allows(h contract.Host) bool {
	return slices.Contains(p.book.Port.Callers, cmp.Or(h.Caller(), h.Signers()[0]))
}

func (passage) Run(on contract.Host, args []byte) []byte {
	h := on.(*host)
	return h.AskCall(h.segment.method, args)
}

const callLayout = `{"method":"%s","args":%s,"caller":"%s","root":"%s","signers":["%s"],"id":"%s","time_ms":%d,"attempt":"%s"}`

// AskCall implements contract.Asker. It writes the JSON itself, so that no release of a library can change it. No name or id
// needs escaping. Another ledger may have sent any bytes as the arguments, and could add a field if those were not checked.
func (h *host) AskCall(method string, args []byte) []byte {
	result := h.ask(func() []byte {
		book, p := h.ownPort(), h.segment.presence
		if !request.ValidName(method) {
			h.reject(contract.Invalid, reason.BadName, "method", method, limits.NameBytes)
		}
		if !h.isJSON(args) {
			h.reject(contract.Invalid, reason.BadPortArgs, h.ledger.fullName(book))
		}
		t, attempt := p.Tree, porting{h.ledger.state}.attemptOf(p, book)
		return fmt.Appendf(nil, callLayout, method, args, h.Caller(), t.Root, strings.Join(t.Signers, `","`), t.Id, t.StartedMs,
			attempt)
	})
	if len(result) == 0 {
		return []byte("{}")
	}
	if !h.isJSON(result) {
		h.reject(contract.Failed, reason.BadPortResult, h.ledger.fullName(h.ownPort()))
	}
	return result
}

func (h *host) isJSON(text []byte) bool {
	if rule.PortsTakeNamesOnce.In(h.segment.presence.Format) {
		return jsontext.Value(text).IsValid()
	}
	return json.Valid(text) && utf8.Valid(text)
}
