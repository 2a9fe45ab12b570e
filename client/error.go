package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// The five kinds of Error, for errors.Is.
var (
	// ErrRejected is final: the same call will never commit. For a call, only a certified outcome says so.
	ErrRejected = errors.New("rejected")
	// ErrRefused means that nothing changed, and that the same call may work later.
	ErrRefused = errors.New("refused")
	// ErrUnknown means that the call may or may not have committed. Submitting the same call again finds out.
	ErrUnknown = errors.New("not known")
	// ErrInvalid means that the call cannot be taken as it was made, so nothing ran this time. It is no verdict on the id,
	// which may have committed before or may commit later: put the call right, and keep the id.
	ErrInvalid = errors.New("not taken")
	// ErrSplit means that the call has committed on some of its ledgers, and that others will never apply it, because they have
	// lost it in a cut, or have expelled its root and settled it as an abort, or that an outside system has not booked it. Sending
	// it again changes nothing: its parties must put it right.
	ErrSplit = errors.New("done only in part")
)

// Codes that the client or a ledger gives. The others are in package contract, or are a contract's own. A contract may reject a
// call with any of these but CodeIDReused, so look at an Error's Kind before its Code.
const (
	// CodeSigner refuses a request because a key failed to sign it.
	CodeSigner = "signer"
	// CodePending means that the wait ended before the answer came.
	CodePending = "pending"
	// CodeUnsigned refuses a draft that lacks a signature.
	CodeUnsigned = "unsigned"
	// CodeTooOld means that the id is a UUIDv7 so old that its ledger cannot tell whether it ran. It will not run now.
	CodeTooOld = "too_old"
	// CodeIDReused means that the submitter has used the id for another call. See Outcome.Standing for what became of that.
	CodeIDReused = request.IDReused
	// CodeSplit is the code of every ErrSplit. The outcome's DroppedBy names the ledgers that lack the commit.
	CodeSplit = "split"
	// CodeNoDetail is the code of a rejection or a refusal so old that its ledger keeps only its status and height.
	CodeNoDetail = "no_detail"
	// CodePruned rejects a cursor that is older than what the validators keep.
	CodePruned = "pruned"
	// CodeNoRecord means that the ledger remembers no such call that the asker may see.
	CodeNoRecord = "no_record"
)

// Error says why a call did not commit, or why a question was not answered.
type Error struct {
	// Kind is ErrRejected, ErrRefused, ErrUnknown, ErrInvalid or ErrSplit.
	Kind error
	Code string
	// Ledger caused it. For unavailable, it is the missing one, unless Port is set.
	Ledger string
	// Port is set, as ledger/port, if a port has refused the call. Nothing need be wrong with its ledger.
	Port string
	// Method is the one that failed, as ledger/contract.method, if any did.
	Method string
	Reason string
	// RetryAfter is how long to wait before trying again, if that is known.
	RetryAfter time.Duration
	// Attempts is how many attempts were made. A call refused by the client itself, before it was signed, has none.
	Attempts int
	// ID and Expires are the call's. Submitted again under that ID, however much later, it never commits twice.
	ID      string
	Expires time.Time

	cause error
	// certified is the cause that a ledger has given, if any.
	certified reason.Cause
}

func (e *Error) Error() string {
	text := fmt.Sprintf("%v: %s", e.Kind, e.Code)
	if where := cmp.Or(e.Method, e.Ledger); where != "" {
		text += " at " + where
	}
	if e.Code == contract.Unavailable && e.Method != "" && e.Port == "" {
		text += ", which needs ledger " + e.Ledger
	}
	if e.Reason != "" {
		text += ": " + e.Reason
	}
	return text
}

func (e *Error) about(call *wire.Call) *Error {
	if call != nil {
		e.ID, e.Expires = call.Id, time.UnixMilli(call.ExpiresMs)
	}
	return e
}

// Unwrap returns the kind, and the cause if there is one, such as a context's error.
func (e *Error) Unwrap() []error {
	if e.cause == nil {
		return []error{e.Kind}
	}
	return []error{e.Kind, e.cause}
}

func newError(kind error, code, ledger string, cause error) *Error {
	return &Error{Kind: kind, Code: code, Ledger: ledger, Reason: cause.Error(), cause: cause}
}

func rejected(code, ledger string, cause error) *Error {
	return newError(ErrRejected, code, ledger, cause)
}
func refused(code, ledger string, cause error) *Error {
	return newError(ErrRefused, code, ledger, cause)
}
func unknown(code, ledger string, cause error) *Error {
	return newError(ErrUnknown, code, ledger, cause)
}

func splitError(root string, droppedBy, unheard []string) *Error {
	why := "the call committed, but " + droppedOn(droppedBy, unheard)
	if slices.Contains(droppedBy, root) {
		why = "a call with this id committed, and other ledgers have kept it, but it was lost in a cut on " +
			strings.Join(droppedBy, ", ") + "; it will not run again"
	}
	return newError(ErrSplit, CodeSplit, droppedBy[0], errors.New(why))
}

func droppedOn(droppedBy, unheard []string) string {
	where := "was lost in a cut or settled as an abort on " + strings.Join(droppedBy, ", ")
	if len(unheard) > 0 {
		where += fmt.Sprintf(", and perhaps on %s, from which the root has not heard", strings.Join(unheard, ", "))
	}
	return where
}

func faultError(fault *wire.Fault) *Error {
	kind := ErrRejected
	if contract.Retryable(fault.GetCode()) {
		kind = ErrRefused
	}
	var port string
	if reason.Cause(fault.GetCause()).IsOfPort() && len(fault.Details) > 0 && strings.HasPrefix(fault.Details[0], fault.Ledger+"/") {
		port = fault.Details[0]
	}
	return &Error{
		Kind:       kind,
		Port:       port,
		Code:       codeOf(fault),
		Ledger:     fault.GetLedger(),
		Method:     fault.GetMethod(),
		Reason:     fault.GetReason(),
		RetryAfter: time.Duration(fault.GetRetryAfterMs()) * time.Millisecond,
		certified:  reason.Cause(fault.GetCause()),
	}
}

// declineError is the word of three validators, so at least one of them is honest.
func declineError(ledger string, decline *wire.Decline, taken bool) *Error {
	if taken {
		return unknown(decline.Code, ledger, fmt.Errorf("%.1024s, but another validator may have taken it before", decline.Reason))
	}
	return rejected(decline.Code, ledger, fmt.Errorf("%.1024s", decline.Reason))
}
