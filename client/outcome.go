package client

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// Outcome is what a root ledger has certified about the latest attempt of a call. It must not be changed.
type Outcome struct {
	*wire.Outcome
	// Statement holds the outcome, and gives its block, its signers and its Receipt.
	Statement receipt.Statement
}

// Spans returns the segments of the call's tree, as its root heard of them.
func (o *Outcome) Spans() ([]*wire.Span, error) {
	trace := new(wire.Trace)
	err := proto.Unmarshal(o.Trace, trace)
	return trace.Spans, err
}

// Err returns nil for a commit or a successful dry run, and otherwise the *Error that the outcome stands for.
func (o *Outcome) Err() error {
	if failure := o.failure(); failure != nil {
		return failure
	}
	return nil
}

func (o *Outcome) failure() *Error {
	var failure *Error
	ledger := o.Statement.Header().Ledger
	switch o.Status {
	case wire.Status_STATUS_COMMITTED, wire.Status_STATUS_REHEARSED:
		return nil
	case wire.Status_STATUS_REJECTED, wire.Status_STATUS_REFUSED:
		failure = faultError(o.Fault)
	case wire.Status_STATUS_TOO_OLD:
		failure = unknown(CodeTooOld, ledger, errors.New("the call expired so long ago that the ledger cannot tell whether it ran"))
	case wire.Status_STATUS_RUNNING:
		failure = unknown(CodePending, ledger, errors.New("the call has begun and is not decided"))
	default:
		failure = unknown(CodeNoRecord, ledger, errors.New("the ledger remembers no such call that this signer may see"))
	}
	failure.Attempts = int(o.Attempt)
	return failure
}
