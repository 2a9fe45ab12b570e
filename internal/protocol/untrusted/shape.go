package untrusted

import (
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// shape is what a descriptor says of a message's fields, by their numbers, in a form that is quick to ask.
type shape struct{ fields []fieldShape }

type fieldShape struct {
	known, list, text bool
	kind              protowire.Type
	message           *shape
	// mapped is set for a map, whose entries are encoded as messages but cannot be reached as such.
	mapped bool
	slot   uint8
}

// slots is the most fields that a message may have.
const slots = 64

// slotOf numbers a message's fields from zero. The members of a oneof share the number of the first.
func slotOf(field protoreflect.FieldDescriptor) uint8 {
	if oneof := field.ContainingOneof(); oneof != nil {
		field = oneof.Fields().Get(0)
	}
	if field.Index() >= slots {
		panic("a message has too many fields")
	}
	return uint8(field.Index())
}

func (s *shape) field(number protowire.Number) fieldShape {
	if int(number) < len(s.fields) {
		return s.fields[number]
	}
	return fieldShape{}
}

// packable reports whether the field is a list of numbers.
func (f fieldShape) packable() bool { return f.list && f.kind != protowire.BytesType }

// takes reports whether a decoder reads a value of a wire type as this field, and not as an unknown one.
func (f fieldShape) takes(kind protowire.Type) bool {
	return f.known && (kind == f.kind || f.list && kind == protowire.BytesType)
}

// single reports whether the field is neither a list nor a map.
func (f fieldShape) single() bool { return !f.list && !f.mapped }

// joins reports whether the field's values, end to end, are the one value that they add up to.
func (f fieldShape) joins() bool { return f.packable() || f.message != nil && f.single() }

var shapes sync.Map // descriptor to *shape

func shapeOf(message proto.Message) *shape {
	descriptor := message.ProtoReflect().Descriptor()
	known, ok := shapes.Load(descriptor)
	if !ok {
		known, _ = shapes.LoadOrStore(descriptor, newShape(descriptor, map[protoreflect.FullName]*shape{}))
	}
	return known.(*shape)
}

func newShape(message protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*shape) *shape {
	if s := begun[message.FullName()]; s != nil {
		return s
	}
	s := &shape{}
	begun[message.FullName()] = s
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		f := fieldShape{known: true, list: field.IsList(), text: field.Kind() == protoreflect.StringKind, kind: wireType(field.Kind())}
		f.slot = slotOf(field)
		if field.Message() != nil {
			f.message, f.mapped = newShape(field.Message(), begun), field.IsMap()
		}
		s.fields = append(s.fields, make([]fieldShape, max(0, int(field.Number())+1-len(s.fields)))...)
		s.fields[field.Number()] = f
	}
	return s
}

// survey is what one pass over an encoding has found, without allocating.
type survey struct {
	// words estimates the memory that decoding would take.
	words int
	// unknown is set if there is a field that the message lacks, or has with another wire type.
	unknown bool
	// scattered is set if a message has a single field, a oneof or a list of numbers more than once.
	scattered bool
	// listedNumbers counts the numbers in all lists, packed or not.
	listedNumbers int
}

// walk reports whether the library's decoder would accept an encoding.
func (v *survey) walk(encoded []byte, s *shape, depth int) bool {
	var seen uint64
	for len(encoded) > 0 {
		tag, size := varint(encoded)
		number, kind := protowire.DecodeTag(tag)
		if size < 0 || number < protowire.MinValidNumber || number > protowire.MaxValidNumber {
			return false
		}
		encoded = encoded[size:]
		field := s.field(number)
		if field.known && (field.single() || field.packable()) {
			v.scattered = v.scattered || seen&(1<<field.slot) != 0
			seen |= 1 << field.slot
		}
		if kind == protowire.BytesType {
			length, prefix := varint(encoded)
			if prefix < 0 || length > uint64(len(encoded)-prefix) {
				return false
			}
			size = prefix + int(length)
			if !v.run(encoded[prefix:size], field, depth) {
				return false
			}
		} else {
			size = protowire.ConsumeFieldValue(number, kind, encoded)
			if size < 0 {
				return false
			}
			v.unknown = v.unknown || !field.known || kind != field.kind
			if field.list {
				v.listedNumbers++
			}
		}
		encoded = encoded[size:]
	}
	return true
}

// run looks at a field that came as a run of bytes.
func (v *survey) run(value []byte, field fieldShape, depth int) bool {
	switch {
	case field.message != nil:
		v.words += messageWords
		return depth > 1 && v.walk(value, field.message, depth-1)
	case field.kind == protowire.BytesType:
		if field.list {
			v.words += elementWords
		}
		return !field.text || utf8.Valid(value)
	case field.list:
		for ; len(value) > 0; v.listedNumbers++ {
			size := protowire.ConsumeFieldValue(0, field.kind, value)
			if size < 0 {
				return false
			}
			value = value[size:]
		}
	default:
		v.unknown = true
	}
	return true
}

// varint is short enough to be inlined, and most tags and lengths are one byte.
func varint(encoded []byte) (value uint64, size int) {
	if len(encoded) > 0 && encoded[0] < 0x80 {
		return uint64(encoded[0]), 1
	}
	return protowire.ConsumeVarint(encoded)
}
