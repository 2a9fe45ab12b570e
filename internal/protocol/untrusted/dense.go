package untrusted

import (
	"reflect"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A decoder grows a long list by a quarter at a time, and so allocates five times what the list ends with. That matters only
// when the elements are tiny, which honest ones seldom are. The lists of such an encoding are given their room beforehand.

// denseBytes is the size from which lists can be long enough for that.
const denseBytes = 1 << 10

func (v *survey) dense(encoded []byte) bool {
	return len(encoded) >= 4*denseBytes && 3*(v.words+v.listedNumbers) > len(encoded)
}

// piecemeal reports whether an encoding is mostly small numbers, which may come in many runs.
func (v *survey) piecemeal(encoded []byte) bool {
	return len(encoded) >= 4*denseBytes && 3*v.listedNumbers > len(encoded)
}

// mergeDense decodes a well-formed encoding. Merging its fields into a message in runs equals decoding them at once.
func mergeDense(encoded []byte, message proto.Message, merge func([]byte, proto.Message) error) error {
	reflected, s, from := message.ProtoReflect(), shapeOf(message), 0
	var counts census
	counts.add(encoded, s)
	counts.reserve(reflected)
	for at := 0; at < len(encoded); {
		number, value, size := nextField(encoded[at:])
		if at += size; s.field(number).message == nil || s.field(number).mapped || len(value) < denseBytes {
			continue
		}
		if err := merge(encoded[from:at-size], message); err != nil {
			return err
		}
		from = at
		inner := reflected.Mutable(reflected.Descriptor().Fields().ByNumber(number))
		var err error
		if s.field(number).list {
			err = mergeDense(value, inner.List().AppendMutable().Message().Interface(), merge)
		} else {
			err = mergeDense(value, inner.Message().Interface(), merge)
		}
		if err != nil {
			return err
		}
	}
	return merge(encoded[from:], message)
}

// nextField returns the value of a field only if it is a run of bytes.
func nextField(encoded []byte) (number protowire.Number, value []byte, size int) {
	number, kind, head := protowire.ConsumeTag(encoded)
	if kind == protowire.BytesType {
		value, size = protowire.ConsumeBytes(encoded[head:])
	} else {
		size = protowire.ConsumeFieldValue(number, kind, encoded[head:])
	}
	return number, value, head + size
}

// census counts, by field number, the elements of a message's lists, and of those in its single messages.
type census []struct {
	elements int
	inner    census
}

func (c *census) add(encoded []byte, s *shape) {
	if *c == nil {
		*c = make(census, len(s.fields))
	}
	for len(encoded) > 0 {
		number, value, size := nextField(encoded)
		switch field := s.field(number); {
		case field.list:
			(*c)[number].elements++
		case field.message != nil && !field.mapped && len(value) > 0:
			(*c)[number].inner.add(value, field.message)
		}
		encoded = encoded[size:]
	}
}

// reserve changes no value, but for making the single messages that the encoding is about to make.
func (c census) reserve(message protoreflect.Message) {
	const few = 16
	for number, counted := range c {
		field := message.Descriptor().Fields().ByNumber(protowire.Number(number))
		if counted.elements > few {
			listOf(message, number).Grow(counted.elements)
		} else if counted.inner != nil && (field.ContainingOneof() == nil || message.WhichOneof(field.ContainingOneof()) == nil) {
			counted.inner.reserve(message.Mutable(field).Message())
		}
	}
}

// listOf finds the slice of a field in a generated struct, whose tags begin with the encoding and the number.
func listOf(message protoreflect.Message, number int) reflect.Value {
	fields := reflect.ValueOf(message.Interface()).Elem()
	for i := range fields.NumField() {
		_, rest, _ := strings.Cut(fields.Type().Field(i).Tag.Get("protobuf"), ",")
		if strings.HasPrefix(rest, strconv.Itoa(number)+",") {
			return fields.Field(i)
		}
	}
	panic("a generated message lacks a field of its descriptor")
}
