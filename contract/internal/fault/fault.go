// Package fault takes what the contract library finds wrong to its host as a cause with details. No sentence of the
// library's, or of the libraries beneath it, is then certified.
package fault

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Fault is an error that validators can certify. It never changes.
type Fault struct { //nolint:errname // A ledger calls it a fault.
	cause   reason.Cause
	details []string
	inner   *Fault
	place   string
	// words are what a developer's own tools show in place of the cause's sentence.
	words string
}

// New makes a fault. The details are strings and integers.
func New(cause reason.Cause, details ...any) *Fault {
	f := &Fault{cause: cause}
	for _, detail := range details {
		f.details = append(f.details, fmt.Sprint(detail))
	}
	return f
}

// Worded is New for a fault that another library has described. Those words are shown locally, and never certified.
func Worded(words string, cause reason.Cause, details ...any) *Fault {
	f := New(cause, details...)
	f.words = words
	return f
}

// Quote makes a detail of a name that someone else chose.
func Quote[Name string | []byte](name Name) string { return fmt.Sprintf("%.64q", name) }

// At says where an error lies. The places of a fault are listed from the outermost.
func At(place string, err error) *Fault {
	inner, ok := errors.AsType[*Fault](err)
	if !ok {
		inner = Worded(err.Error(), reason.ScriptInterpreter)
	}
	return &Fault{place: place, inner: inner}
}

func (f *Fault) unfold() (places []string, innermost *Fault) {
	for ; f.inner != nil; f = f.inner {
		places = append(places, f.place)
	}
	return places, f
}

func (f *Fault) certified() *wire.Fault {
	places, f := f.unfold()
	details := slices.Clone(f.details)
	if len(places) > 0 {
		details = slices.Insert(details, 0, strings.Join(places, ": "))
	}
	return &wire.Fault{Cause: string(f.cause), Details: details}
}

// Place is the outermost place of the fault. Unlike the details, it holds nothing of the data.
func (f *Fault) Place() string { return f.place }

// Because returns the part of the fault that is certified.
func (f *Fault) Because() (reason.Cause, []string) {
	certified := f.certified()
	for i, detail := range certified.Details {
		certified.Details[i] = reason.Stable(detail)
	}
	return reason.Cause(certified.Cause), certified.Details
}

func (f *Fault) Error() string {
	places, innermost := f.unfold()
	if innermost.words != "" {
		return strings.Join(append(places, innermost.words), ": ")
	}
	return reason.Text(f.certified())
}

// Host is the part of a contract.Host that ends a run.
type Host interface{ Reject(code, reason string) }

// Listener is a host that wants the words that are kept out of a certified fault, as a test's host does.
type Listener interface{ Uncertified(words string) }

// Tell passes words to a host that listens.
func Tell(host Host, words string) {
	if listener, ok := host.(Listener); ok {
		listener.Uncertified(words)
	}
}

// Reject aborts the tree for good, and does not return.
func (f *Fault) Reject(host Host, code string) {
	if _, innermost := f.unfold(); innermost.words != "" {
		Tell(host, f.Error())
	}
	if rejecter, ok := host.(reason.Rejecter); ok && !Format1(host) {
		cause, details := f.Because()
		rejecter.RejectFor(code, cause, details...)
	}
	host.Reject(code, f.Error())
}

// Format1 reports whether the host is replaying a block of format 1, which certified whole sentences.
func Format1(host Host) bool {
	_, replaying := host.(interface{ Format1() })
	return replaying
}

// BeforeFormat3 reports whether the host runs a tree by the rules of format 1 or 2, as it must to replay their blocks.
func BeforeFormat3(host Host) bool {
	versioned, ok := host.(interface{ BeforeFormat3() bool })
	return ok && versioned.BeforeFormat3() || Format1(host)
}

// BeforeFormat4 is BeforeFormat3 for the formats up to 3.
func BeforeFormat4(host Host) bool {
	versioned, ok := host.(interface{ BeforeFormat4() bool })
	return ok && versioned.BeforeFormat4() || BeforeFormat3(host)
}

// Follows reports whether the host runs a tree by a rule of format 5 or later. One that does not say follows them all.
func Follows(host Host, r rule.Rule) bool {
	if versioned, ok := host.(interface{ Follows(rule.Rule) bool }); ok {
		return versioned.Follows(r)
	}
	return !BeforeFormat4(host)
}
