package released

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// checkRequest looks at an envelope that has been parsed, and at the signed part that is its first field.
func checkRequest(format uint32, raw []byte, envelope, body proto.Message) error {
	if growthOf(format, body) == nil {
		return Check(format, raw, envelope)
	}
	return cmp.Or(Check(format, raw, envelope), Check(format, signedPart(raw), body))
}

func signedPart(raw []byte) []byte {
	_, _, tagSize := protowire.ConsumeTag(raw)
	part, _ := protowire.ConsumeBytes(raw[tagSize:])
	return part
}

// CheckCall refuses a well-formed call that a format would not have read.
func CheckCall(format uint32, call *request.Call) error {
	return checkRequest(format, call.Raw, (*wire.SignedCall)(nil), call.Call)
}

// CheckQuery does the same for a query, and for the draft that it may carry.
func CheckQuery(format uint32, query *request.Query) error {
	inbox := query.GetInbox()
	draft := slices.Concat(inbox.GetSend().GetCall(), inbox.GetWithdraw(), inbox.GetLookUp()) // It has at most one of them.
	return cmp.Or(checkRequest(format, query.Raw, (*wire.SignedQuery)(nil), query.Query), Check(format, draft, (*wire.Call)(nil)))
}

// CheckDecree does the same for a decree, but lets through one that does nothing except take the ledger out of format 4.
func CheckDecree(format uint32, decree *request.Decree) error {
	later := Later(format, signedPart(decree.Raw), decree.Proposal)
	if slices.Equal(later, []protoreflect.FullName{"calltree.v1.Proposal.upgrade"}) {
		return Check(format, decree.Raw, (*wire.Decree)(nil))
	}
	return checkRequest(format, decree.Raw, (*wire.Decree)(nil), decree.Proposal)
}
