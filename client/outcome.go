package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/sealed"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// Outcome is what a root ledger has certified about the latest attempt of a call. It must not be changed.
// If it is Brief, it has no Result: that is in the ledger's history, at its Height.
type Outcome struct {
	*wire.Outcome
	// Statement holds the outcome, and gives its block, its signers and its Receipt.
	Statement receipt.Statement
	// SentAt is when this client last let the call go, after any wait for room. It is zero in the answer to a query.
	SentAt time.Time

	openingKey []byte
	fate       *fate
}

// Spans returns the segments of the call's tree, as its root heard of them. The holds that a dry run would take on other
// ledgers are opened for the client that submitted it, and stay sealed for anyone else.
func (o *Outcome) Spans() ([]*wire.Span, error) {
	trace := new(wire.Trace)
	err := proto.Unmarshal(o.Trace, trace)
	trace.Spans = slices.DeleteFunc(trace.Spans, request.IsMarks)
	for _, span := range trace.Spans {
		o.unseal(span)
	}
	return trace.Spans, err
}

func (o *Outcome) unseal(span *wire.Span) {
	if len(o.openingKey) != limits.SealingKeyBytes {
		return
	}
	inner := new(wire.Span)
	opened, err := sealed.Open(sealed.Secret(o.openingKey), span.SealedHolds)
	if err == nil && proto.Unmarshal(opened, inner) == nil {
		span.Holds, span.HiddenHolds, span.SealedHolds = inner.Holds, inner.HiddenHolds, nil
	}
}

// Err returns nil for a successful dry run or a commit that is not split, and otherwise the *Error that the outcome stands for.
func (o *Outcome) Err() error {
	if failure := o.failure(); failure != nil {
		return failure
	}
	return nil
}

// Unheard names the ledgers of a split call from which the root has had no answer. They may have dropped it too.
func (o *Outcome) Unheard() []string {
	if len(o.DroppedBy) == 0 {
		return nil
	}
	return o.Standing.GetDroppedBy()
}

func (o *Outcome) failure() *Error {
	if o.fate == nil || o.fate.failure == nil {
		return o.rootsFailure()
	}
	failure := *o.fate.failure
	failure.Attempts = int(o.Attempt)
	return &failure
}

// rootsFailure leaves out what ports have said.
func (o *Outcome) rootsFailure() *Error {
	var failure *Error
	ledger := o.Statement.Header().Ledger
	switch o.Status {
	case wire.Status_STATUS_COMMITTED, wire.Status_STATUS_REHEARSED:
		if len(o.DroppedBy) == 0 {
			return nil
		}
		failure = splitError(ledger, o.DroppedBy, o.Unheard())
	case wire.Status_STATUS_REJECTED, wire.Status_STATUS_REFUSED:
		failure = o.faultError()
	case wire.Status_STATUS_TOO_OLD:
		failure = unknown(CodeTooOld, ledger, errors.New("the ledger cannot tell whether the id ran, for its age or for a cut"))
		if request.AwaitsPorts(o.Outcome) {
			failure = unknown(CodeTooOld, ledger, errors.New(reason.Text(o.Standing.Fault)))
		}
	case wire.Status_STATUS_RUNNING:
		failure = unknown(CodePending, ledger, errors.New("the call has begun and is not decided"))
	default:
		failure = unknown(CodeNoRecord, ledger, errors.New("the ledger remembers no such call that this signer may see"))
		if o.Standing != nil { // See lastOutcome.
			cause := fmt.Errorf("the submitter has used the id %s for another call; %s", o.Id, describeStanding(o.Standing))
			failure = newError(ErrInvalid, CodeIDReused, ledger, cause)
		}
	}
	failure.Attempts = int(o.Attempt)
	return failure
}

func (o *Outcome) faultError() *Error {
	failure := faultError(o.Fault)
	if o.Status == wire.Status_STATUS_REFUSED {
		failure.Kind = ErrRefused
	}
	if o.Brief {
		failure.Code, failure.Ledger = cmp.Or(failure.Code, CodeNoDetail), cmp.Or(failure.Ledger, o.Statement.Header().Ledger)
		failure.Reason = fmt.Sprintf("it was decided in block %d, which has the reason", o.Height)
	}
	// A contract could choose the same code, but it cannot give a cause.
	if o.Fault.GetCause() == string(reason.IDReused) {
		failure.Kind = ErrInvalid
		failure.Reason += "; " + describeStanding(o.Standing)
		// A root that has lost a commit knows only its id, and so takes even the same call for another.
		if root := o.Statement.Header().Ledger; slices.Contains(o.Standing.GetDroppedBy(), root) {
			return splitError(root, o.Standing.DroppedBy, nil)
		}
	}
	return failure
}

func describeStanding(standing *wire.Outcome) string {
	switch standing.GetStatus() {
	case wire.Status_STATUS_COMMITTED:
		if len(standing.DroppedBy) > 0 {
			where := droppedOn(standing.DroppedBy, standing.Standing.GetDroppedBy())
			return fmt.Sprintf("that call is SPLIT: it committed in block %d, but %s", standing.Height, where)
		}
		return fmt.Sprintf("that call committed in block %d", standing.Height)
	case wire.Status_STATUS_REJECTED:
		return fmt.Sprintf("that call was rejected in block %d", standing.Height)
	case wire.Status_STATUS_REFUSED, wire.Status_STATUS_RUNNING:
		return "that call may yet commit, unless it has been withdrawn"
	default:
		return "that call may have committed, which its submitter can ask"
	}
}
