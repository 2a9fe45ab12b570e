package untrusted

import (
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Exact refuses an encoding that holds anything besides the values of a message's fields. A decoder passes over such
// bytes, so a signer never sees them, and decoders of different languages do not pass over them alike.
//
// It is not a test for one canonical encoding, since honest encoders differ: fields may come in any order, and a zero
// may be written out. Only the message's type is used.
func Exact(encoded []byte, message proto.Message) error {
	return exact(encoded, message.ProtoReflect().Descriptor(), false, depth)
}

// ExactInOrder is Exact for an envelope. No signature covers one, so anyone could make copies of it by shuffling its fields.
func ExactInOrder(encoded []byte, message proto.Message) error {
	return exact(encoded, message.ProtoReflect().Descriptor(), true, depth)
}

var errPadded = errors.New("is padded or cut short")

func exact(encoded []byte, message protoreflect.MessageDescriptor, inOrder bool, depth int) error {
	fields := message.Fields()
	var seen uint64 // One bit for each field. The fields of a oneof share the bit of the first.
	var last protowire.Number
	for len(encoded) > 0 {
		tag, rest, ok := shortestVarint(encoded)
		if !ok || depth == 0 {
			return fmt.Errorf("%s %w", message.Name(), errPadded)
		}
		number, kind := protowire.DecodeTag(tag)
		field := fields.ByNumber(number)
		if field == nil {
			return fmt.Errorf("%s has a field %d that this version does not know", message.Name(), number)
		}
		slot := field.Index()
		if oneof := field.ContainingOneof(); oneof != nil {
			slot = oneof.Fields().Get(0).Index()
		}
		value, rest, err := exactValue(rest, field, kind)
		switch {
		case err != nil:
		case seen&(1<<slot) != 0 && !field.IsList():
			err = errors.New("is given twice")
		case inOrder && number < last:
			err = errors.New("is out of order")
		case field.Message() != nil:
			if err := exact(value, field.Message(), inOrder, depth-1); err != nil {
				return err
			}
		}
		if err != nil {
			return fmt.Errorf("%s.%s %w", message.Name(), field.Name(), err)
		}
		encoded, seen, last = rest, seen|1<<slot, number
	}
	return nil
}

// exactValue takes one field's value off the front of an encoding, and returns it if it is a run of bytes.
func exactValue(encoded []byte, field protoreflect.FieldDescriptor, kind protowire.Type) (value, rest []byte, err error) {
	if kind != wireType(field.Kind()) {
		return nil, nil, errors.New("has the wrong wire type")
	}
	if kind == protowire.Fixed32Type || kind == protowire.Fixed64Type {
		size := protowire.ConsumeFieldValue(field.Number(), kind, encoded)
		if size < 0 {
			return nil, nil, errPadded
		}
		return nil, encoded[size:], nil
	}
	number, rest, ok := shortestVarint(encoded)
	switch {
	case !ok || kind == protowire.BytesType && number > uint64(len(rest)):
		return nil, nil, errPadded
	case kind == protowire.BytesType:
		return rest[:number], rest[number:], nil
	case !fits(number, field.Kind()):
		return nil, nil, errors.New("is too large for its type")
	}
	return nil, rest, nil
}

func shortestVarint(encoded []byte) (value uint64, rest []byte, ok bool) {
	value, size := protowire.ConsumeVarint(encoded)
	if size != protowire.SizeVarint(value) {
		return 0, nil, false
	}
	return value, encoded[size:], true
}

func wireType(kind protoreflect.Kind) protowire.Type {
	switch kind {
	case protoreflect.BytesKind, protoreflect.StringKind, protoreflect.MessageKind:
		return protowire.BytesType
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return protowire.Fixed32Type
	default:
		return protowire.VarintType
	}
}

// fits reports whether a decoder keeps every bit of a varint.
func fits(value uint64, kind protoreflect.Kind) bool {
	switch kind {
	case protoreflect.BoolKind:
		return value <= 1
	case protoreflect.Uint32Kind, protoreflect.Sint32Kind:
		return value <= math.MaxUint32
	case protoreflect.EnumKind:
		return value <= math.MaxInt32
	case protoreflect.Int32Kind:
		return int64(value) == int64(int32(value))
	default:
		return true
	}
}
