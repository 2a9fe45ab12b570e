package request

import (
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

const (
	// Withdrawn is the code that rejects a call which one of its signers has withdrawn.
	Withdrawn = "withdrawn"
	// OverQuota is the code that turns down a draft whose sender has too many others open.
	OverQuota = "over_quota"
)

// dryRunField is Call.dry_run, set.
var dryRunField = []byte{9 << 3, 1}

// Rehearsal returns the dry run of an encoded Call that is not one. Every signer derives the same bytes.
func Rehearsal(encoded []byte) []byte { return slices.Concat(encoded, dryRunField) }

// CheckInbox refuses a query for the inbox that its signer may not make of its ledger.
func CheckInbox(query *wire.Query) error {
	if len(query.Keys)+len(query.Calls) > 0 || query.Head != "" || query.List != nil {
		return errors.New("a query for the inbox can ask for nothing else")
	}
	switch action := query.Inbox.GetAction().(type) {
	case *wire.InboxQuery_Send:
		return checkSent(query, action.Send)
	case *wire.InboxQuery_Withdraw:
		_, err := openOwnDraft(query, action.Withdraw)
		return err
	case *wire.InboxQuery_LookUp:
		_, err := openOwnDraft(query, action.LookUp)
		return err
	case *wire.InboxQuery_List:
		if size := len(action.List.GetCursor()); size > limits.InboxCursorBytes {
			return fmt.Errorf("the inbox's cursor has %d bytes, and the limit is %d", size, limits.InboxCursorBytes)
		}
		return nil
	}
	return errors.New("the query for the inbox has no action")
}

func openOwnDraft(query *wire.Query, encoded []byte) (*wire.Call, error) {
	call, err := OpenCall(query.Consortium, encoded)
	if err != nil {
		return nil, err
	}
	switch root, _, _, _ := SplitMethod(call.Method); {
	case root != query.Ledger:
		return nil, fmt.Errorf("the draft's root is %s, and not %.80s", root, query.Ledger)
	case !slices.Contains(call.Signers, query.Signer):
		return nil, fmt.Errorf("%.80q is not one of the call's signers, %v", query.Signer, call.Signers)
	case call.DryRun:
		return nil, errors.New("a dry run cannot be sent or withdrawn: send the real call, which its signers can then rehearse")
	}
	return call, nil
}

func checkSent(query *wire.Query, sent *wire.SharedDraft) error {
	call, err := openOwnDraft(query, sent.GetCall())
	if err != nil {
		return err
	}
	if _, err := OpenCall(query.Consortium, Rehearsal(sent.Call)); err != nil {
		return fmt.Errorf("the draft could not be rehearsed: %w", err)
	}
	for _, signatures := range [][]*wire.Signature{sent.Signatures, sent.Rehearsal} {
		if len(signatures) != len(call.Signers) {
			return fmt.Errorf("the draft has %d signers and room for %d signatures", len(call.Signers), len(signatures))
		}
		for i, signature := range signatures {
			if signature.GetSecond() != nil && signature.Second.SizeVT() == 0 { // It only says that a second is wanted.
				signature = signature.First()
			}
			if signature.SizeVT() > 0 && !wellFormedPair(signature) {
				return fmt.Errorf("the signature of %s is malformed", call.Signers[i])
			}
		}
	}
	return CheckCurrent(call)
}

// AwaitsPorts reports whether an outcome says that a call may have been carried out in lost blocks, and that the root is finding
// out. A later attempt may learn more.
func AwaitsPorts(outcome *wire.Outcome) bool {
	return outcome.Status == wire.Status_STATUS_TOO_OLD && outcome.Standing.GetFault() != nil
}

// Over reports whether a call with this outcome will never run again. One that is too old only until a cut has been dealt
// with has a standing outcome.
func Over(outcome *wire.Outcome) bool {
	status := outcome.Status
	return status == wire.Status_STATUS_COMMITTED || status == wire.Status_STATUS_REJECTED ||
		status == wire.Status_STATUS_TOO_OLD && outcome.Standing == nil
}
