// Package format2 reads messages as format 2 did, for the replay of its blocks.
//
// Format 2 passed over the fields that have been added since, whatever was in them, or refused a request that had one. Nothing
// stopped a liar from sending them. So before such a message is decoded, those fields are given a number that no format knows.
// Cutting them out would be simpler, but would change the message's size, and with it which messages are too dense to decode.
package format2

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// LastFields has the highest field that a format knew of each message. It knew all the fields of any other.
type LastFields map[protoreflect.FullName]protowire.Number

// lastField has the highest field of each message that could be in a batch, a leaf or a query.
var lastField = LastFields{
	"calltree.ledger.v1.Batch": 13, "calltree.ledger.v1.Call": 17, "calltree.ledger.v1.Tree": 10, "calltree.ledger.v1.Hop": 2,
	"calltree.ledger.v1.Result": 9, "calltree.ledger.v1.Vote": 3, "calltree.ledger.v1.Failure": 4, "calltree.v1.Fault": 8,
	"calltree.v1.Leaf": 5, "calltree.v1.Outcome": 19, "calltree.v1.Applied": 2, "calltree.v1.Event": 6, "calltree.v1.Answer": 4,
	"calltree.v1.Value": 2, "calltree.v1.StreamHead": 3, "calltree.v1.Query": 8, "calltree.v1.CallRef": 2,
}

// depth is more than any decoder follows.
const depth = 32

// Hide returns a copy of a message's encoding in which the later fields are unknown ones. Only the message's type is used.
func Hide(encoded []byte, message proto.Message) []byte { return lastField.Hide(encoded, message) }

// Hide does the same for any format.
func (f LastFields) Hide(encoded []byte, message proto.Message) []byte {
	hidden := bytes.Clone(encoded)
	f.hide(hidden, message.ProtoReflect().Descriptor(), depth)
	return hidden
}

func (f LastFields) hide(encoded []byte, message protoreflect.MessageDescriptor, depth int) {
	last, grown := f[message.FullName()]
	for len(encoded) > 0 && depth > 0 {
		number, kind, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return
		}
		_, _, tagSize := protowire.ConsumeTag(encoded)
		switch field := message.Fields().ByNumber(number); {
		case field == nil || kind == protowire.StartGroupType: // It is unknown as it is.
		case grown && number > last:
			HideTag(encoded[:tagSize], message)
		case field.Message() != nil && kind == protowire.BytesType:
			inner, _ := protowire.ConsumeBytes(encoded[tagSize:])
			f.hide(inner, field.Message(), depth-1)
		}
		encoded = encoded[size:]
	}
}

// HideTag gives a field of a message a number that the message does not use.
func HideTag(tag []byte, message protoreflect.MessageDescriptor) {
	_, kind, _ := protowire.ConsumeTag(tag)
	putPadded(tag, protowire.EncodeTag(unusedNumber(message), kind))
}

func unusedNumber(message protoreflect.MessageDescriptor) protowire.Number {
	number := protowire.MinValidNumber
	for message.Fields().ByNumber(number) != nil {
		number++
	}
	return number
}

// putPadded writes a varint that fills some room exactly.
func putPadded(room []byte, value uint64) {
	for i := range room {
		room[i] = byte(value>>(7*i)) | 0x80
	}
	room[len(room)-1] &^= 0x80
}

// ParseQuery is request.ParseQuery, but it refuses a query that has a later field, even an empty one.
func ParseQuery(consortium, raw []byte) (*request.Query, error) {
	return lastField.ParseQuery(consortium, raw)
}

// ParseQuery does the same for any format.
func (f LastFields) ParseQuery(consortium, raw []byte) (*request.Query, error) {
	query, err := request.ParseQuery(consortium, raw)
	if err != nil {
		return nil, err
	}
	var signed wire.SignedQuery
	if signed.UnmarshalVT(raw) != nil || !bytes.Equal(f.Hide(signed.Query, query.Query), signed.Query) {
		return nil, errors.New("the query has a field that its format does not know")
	}
	return query, nil
}

// ParseDecree is request.ParseDecree, but it refuses a proposal that has a later field, even an empty one.
func ParseDecree(consortium, raw []byte) (*request.Decree, error) {
	return LastFields{"calltree.v1.Proposal": 12, "calltree.v1.Settlement": 3, "calltree.v1.Member": 3}.ParseDecree(consortium, raw)
}

// ParseDecree does the same for any format.
func (f LastFields) ParseDecree(consortium, raw []byte) (*request.Decree, error) {
	decree, err := request.ParseDecree(consortium, raw)
	if err != nil {
		return nil, err
	}
	var signed wire.Decree
	if signed.UnmarshalVT(raw) != nil || !bytes.Equal(f.Hide(signed.Proposal, decree.Proposal), signed.Proposal) {
		return nil, errors.New("the proposal has a field that its format does not know")
	}
	return decree, nil
}
