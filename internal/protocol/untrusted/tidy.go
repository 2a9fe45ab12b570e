package untrusted

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A list of numbers, or a single message with lists in it, may come in any number of pieces, and the members of a oneof may
// replace each other. A decoder then grows or copies each list again and again. So a scattered encoding is tidied first: each
// such field is put in one piece, and what is replaced is left out. Whatever decodes it afterwards sees each list whole.

// lengthBytes is the size to which the length of a nested message is padded, so that it can be filled in afterwards.
const lengthBytes = 5

// tidied returns an encoding of the same message that is not scattered. The survey has found it well formed.
func (v *survey) tidied(encoded []byte, s *shape) []byte {
	return appendTidy(make([]byte, 0, len(encoded)+v.listedNumbers+lengthBytes*v.words/messageWords), encoded, s)
}

func appendTidy(to, encoded []byte, s *shape) []byte {
	var sizes [slots]int
	for rest := encoded; len(rest) > 0; {
		number, kind, value, size := nextField(rest)
		if field := s.field(number); field.takes(kind) && field.joins() {
			sizes[field.slot] += len(value)
		}
		rest = rest[size:]
	}
	var joined [slots]struct {
		number protowire.Number
		value  []byte
		// last is a value that replaces earlier ones, with its tag.
		last []byte
	}
	for len(encoded) > 0 {
		number, kind, value, size := nextField(encoded)
		field := s.field(number)
		switch whole := &joined[field.slot]; {
		case !field.takes(kind):
			to = append(to, encoded[:size]...)
		case field.joins():
			if whole.number != number {
				whole.number, whole.value = number, slices.Grow(whole.value[:0], sizes[field.slot])
			}
			whole.value, whole.last = append(whole.value, value...), nil
		case field.single():
			whole.number, whole.last = 0, encoded[:size]
		case field.message != nil:
			to = appendTidyField(to, number, value, field.message)
		default:
			to = append(to, encoded[:size]...)
		}
		encoded = encoded[size:]
	}
	for i := range joined {
		to = append(to, joined[i].last...)
		if whole := &joined[i]; whole.number != 0 {
			to = appendTidyField(to, whole.number, whole.value, s.field(whole.number).message)
		}
	}
	return to
}

// appendTidyField appends a nested message, or packed numbers if there is no shape.
func appendTidyField(to []byte, number protowire.Number, value []byte, s *shape) []byte {
	to = protowire.AppendTag(to, number, protowire.BytesType)
	if s == nil || len(value) == 0 {
		return protowire.AppendBytes(to, value)
	}
	start := len(to) + lengthBytes
	to = appendTidy(append(to, make([]byte, lengthBytes)...), value, s)
	for i := range lengthBytes {
		to[start-lengthBytes+i] = byte((len(to)-start)>>(7*i)) | 0x80
	}
	to[start-1] &^= 0x80
	return to
}

// nextField returns the first field of a well-formed encoding. The value has no tag or length.
func nextField(encoded []byte) (number protowire.Number, kind protowire.Type, value []byte, size int) {
	number, kind, head := protowire.ConsumeTag(encoded)
	if kind == protowire.BytesType {
		value, size = protowire.ConsumeBytes(encoded[head:])
	} else {
		size = protowire.ConsumeFieldValue(number, kind, encoded[head:])
		value = encoded[head : head+size]
	}
	return number, kind, value, head + size
}
