package untrusted

import (
	"reflect"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A decoder grows a long list by a quarter at a time, and so allocates five times what the list ends with. That matters only
// when the elements are tiny, which honest ones seldom are. The lists of such an encoding are given their room beforehand.

const (
	// denseBytes is the size from which that is worth more than the charge for any message.
	denseBytes = 4 << 10
	// A list of few elements, or a nested message of under fewBytes, is left to the decoder.
	few, fewBytes = 16, 64
)

func (v *survey) dense(encoded []byte) bool {
	return len(encoded) >= denseBytes && 3*v.words > len(encoded)
}

// piecemeal reports whether an encoding is mostly small numbers, which may come in many runs.
func (v *survey) piecemeal(encoded []byte) bool {
	return len(encoded) >= denseBytes && 3*v.listedNumbers > len(encoded)
}

// mergeDense decodes a well-formed encoding that is not scattered. Merging its fields in runs equals decoding them at once.
func mergeDense(encoded []byte, message proto.Message, merge func([]byte, proto.Message) error) error {
	reflected, s, from := message.ProtoReflect(), shapeOf(message), 0
	reserve(encoded, reflected, s)
	for at := 0; at < len(encoded); {
		number, kind, value, size := nextField(encoded[at:])
		field := s.field(number)
		at += size
		if field.message == nil || field.mapped || !field.takes(kind) || len(value) < fewBytes {
			continue
		}
		if err := merge(encoded[from:at-size], message); err != nil {
			return err
		}
		from = at
		inner := reflected.Mutable(reflected.Descriptor().Fields().ByNumber(number))
		var err error
		if field.list {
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

// reserve makes room in a message's own lists. Every decoder does that itself for packed numbers.
func reserve(encoded []byte, message protoreflect.Message, s *shape) {
	var elements [slots]int
	for len(encoded) > 0 {
		number, kind, _, size := nextField(encoded)
		if field := s.field(number); field.list && kind == field.kind {
			elements[field.slot]++
		}
		encoded = encoded[size:]
	}
	for number, field := range s.fields {
		if field.list && elements[field.slot] > few {
			listOf(message, number).Grow(elements[field.slot])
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
