package untrusted

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"sync"
	"unicode/utf8"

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
	return new(inspection).walk(encoded, rulesOf(message), depth)
}

// UnmarshalPeer decodes a message from another validator, which must be Exact. A peer is charged by the byte, and a run of tiny
// fields that mean nothing would take ten times that to pass over.
func UnmarshalPeer(encoded []byte, message proto.Message) error {
	return Options{}.unmarshalInspected(&inspection{}, encoded, message)
}

// UnmarshalExact is Exact and Unmarshal, with one pass over the encoding for the checks of both.
func (o Options) UnmarshalExact(encoded []byte, message Generated) error {
	return o.unmarshalInspected(&inspection{}, encoded, message)
}

// UnmarshalEnvelope is UnmarshalExact for a message whose fields must also be in order. No signature covers an envelope, so
// anyone could make copies of one by shuffling its fields.
func (o Options) UnmarshalEnvelope(encoded []byte, message Generated) error {
	return o.unmarshalInspected(&inspection{inOrder: true}, encoded, message)
}

// Generated is a message with generated decoders.
type Generated interface {
	proto.Message
	generated
	Reset()
}

func (o Options) unmarshalInspected(in *inspection, encoded []byte, message proto.Message) error {
	err := in.walk(encoded, rulesOf(message), depth)
	switch {
	case err != nil:
		return err
	case o.swarm(in.survey, encoded):
		return ErrSwarm
	case in.garbled:
		return ErrMalformed
	}
	return o.decode(in.survey, encoded, message)
}

// rules are what a descriptor says of an exact encoding, by field number.
type rules struct {
	name   protoreflect.Name
	fields []rule
}

type rule struct {
	name protoreflect.Name // empty if there is no such field
	kind protoreflect.Kind
	wire protowire.Type
	// once is the field's bit among those that may not repeat. The fields of a oneof share the bit of the first.
	once    uint64
	message *rules
}

var knownRules sync.Map // reflect.Type to *rules

func rulesOf(message proto.Message) *rules {
	known, ok := knownRules.Load(reflect.TypeOf(message))
	if !ok {
		known = newRules(message.ProtoReflect().Descriptor(), map[protoreflect.FullName]*rules{})
		knownRules.Store(reflect.TypeOf(message), known)
	}
	return known.(*rules)
}

func newRules(message protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*rules) *rules {
	r := &rules{name: message.Name()}
	begun[message.FullName()] = r
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		f := rule{name: field.Name(), kind: field.Kind(), wire: wireType(field.Kind())}
		if field.IsPacked() {
			f.wire = protowire.BytesType
		}
		if field.IsPacked() || !field.IsList() {
			f.once = 1 << slotOf(field)
		}
		if inner := field.Message(); inner != nil {
			f.message = begun[inner.FullName()]
			if f.message == nil {
				f.message = newRules(inner, begun)
			}
		}
		for len(r.fields) <= int(field.Number()) {
			r.fields = append(r.fields, rule{})
		}
		r.fields[field.Number()] = f
	}
	return r
}

var errPadded = errors.New("is padded or cut short")

// inspection is one pass over an encoding that must be exact.
type inspection struct {
	survey
	inOrder bool
	// garbled is set if a string is not UTF-8.
	garbled bool
}

func (in *inspection) walk(encoded []byte, message *rules, depth int) error {
	var seen uint64
	var last protowire.Number
	for len(encoded) > 0 {
		tag, rest, ok := shortestVarint(encoded)
		if !ok || depth == 0 {
			return fmt.Errorf("%s %w", message.name, errPadded)
		}
		number, kind := protowire.DecodeTag(tag)
		if number < 0 || int(number) >= len(message.fields) || message.fields[number].name == "" {
			return fmt.Errorf("%s has a field %d that this version does not know", message.name, number)
		}
		field := &message.fields[number]
		value, rest, err := field.take(rest, kind)
		switch {
		case err != nil:
		case seen&field.once != 0:
			err = errors.New("is given twice")
		case in.inOrder && number < last:
			err = errors.New("is out of order")
		case field.message != nil:
			in.words += messageWords
			if err := in.walk(value, field.message, depth-1); err != nil {
				return err
			}
		case field.once == 0:
			in.words += elementWords
		}
		if err != nil {
			return fmt.Errorf("%s.%s %w", message.name, field.name, err)
		}
		in.garbled = in.garbled || field.kind == protoreflect.StringKind && !utf8.Valid(value)
		encoded, seen, last = rest, seen|field.once, number
	}
	return nil
}

// take takes the field's value off the front of an encoding, and returns it if it is a run of bytes.
func (field *rule) take(encoded []byte, kind protowire.Type) (value, rest []byte, err error) {
	if kind != field.wire {
		return nil, nil, errors.New("has the wrong wire type")
	}
	if kind == protowire.Fixed32Type || kind == protowire.Fixed64Type {
		size := protowire.ConsumeFieldValue(0, kind, encoded)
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
	case !fits(number, field.kind):
		return nil, nil, errors.New("is too large for its type")
	}
	return nil, rest, nil
}

func shortestVarint(encoded []byte) (value uint64, rest []byte, ok bool) {
	value, size := varint(encoded)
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
