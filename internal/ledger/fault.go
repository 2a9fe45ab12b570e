package ledger

import (
	"fmt"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// fault returns a fault that this ledger found. Its details are strings and integers.
func (l *shared) fault(code string, cause reason.Cause, details ...any) *wire.Fault {
	texts := make([]string, len(details))
	for i, detail := range details {
		texts[i] = fmt.Sprint(detail)
	}
	return l.faultOf(code, cause, texts)
}

// faultOf cuts the details to fit. A long one leaves room for a name in each of those after it.
func (l *shared) faultOf(code string, cause reason.Cause, details []string) *wire.Fault {
	fault := &wire.Fault{Code: code, Ledger: l.name, Cause: string(cause)}
	details, room := details[:min(len(details), limits.Details)], limits.ReasonBytes
	for i, detail := range details {
		detail = clip(detail, room-limits.NameBytes*(len(details)-1-i))
		fault.Details, room = append(fault.Details, detail), room-len(detail)
	}
	return fault
}

func (l *shared) overloaded(cause reason.Cause, details ...any) *wire.Fault {
	fault := l.fault(contract.Overloaded, cause, details...)
	fault.RetryAfterMs = limits.RetryAfterMs
	return fault
}

// clip makes text fit to be sent.
func clip(text string, room int) string {
	return strings.ToValidUTF8(text[:min(len(text), room)], "?")
}
