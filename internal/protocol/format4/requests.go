package format4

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
func checkRequest(raw []byte, envelope, body proto.Message) error {
	if growthOf(body.ProtoReflect().Descriptor()) == nil {
		return Check(raw, envelope)
	}
	return cmp.Or(Check(raw, envelope), Check(signedPart(raw), body))
}

func signedPart(raw []byte) []byte {
	_, _, tagSize := protowire.ConsumeTag(raw)
	part, _ := protowire.ConsumeBytes(raw[tagSize:])
	return part
}

// CheckCall refuses a well-formed call that format 4 would not have read.
func CheckCall(call *request.Call) error {
	return checkRequest(call.Raw, (*wire.SignedCall)(nil), call.Call)
}

// CheckQuery does the same for a query.
func CheckQuery(query *request.Query) error {
	return checkRequest(query.Raw, (*wire.SignedQuery)(nil), query.Query)
}

// CheckDecree does the same for a decree, but lets through one that does nothing except take the ledger out of format 4.
func CheckDecree(decree *request.Decree) error {
	if slices.Equal(Later(signedPart(decree.Raw), decree.Proposal), []protoreflect.FullName{"calltree.v1.Proposal.upgrade"}) {
		return Check(decree.Raw, (*wire.Decree)(nil))
	}
	return checkRequest(decree.Raw, (*wire.Decree)(nil), decree.Proposal)
}
