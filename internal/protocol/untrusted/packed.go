package untrusted

import "google.golang.org/protobuf/encoding/protowire"

// A list of numbers may come in any number of packed runs, and the library's decoder copies the whole list at each one. It
// appends single numbers in constant time, so an encoding that would make it copy much is unpacked first.

// copiesPerByte is how many numbers the library may copy for each byte of an encoding.
const copiesPerByte = 4

// copiesMuch assumes the worst, that all the runs belong to one list.
func (v *survey) copiesMuch(encoded []byte) bool {
	return v.packedRuns*v.listedNumbers > copiesPerByte*len(encoded)
}

// lengthBytes is the size to which the length of a nested message is padded, so that it can be filled in afterwards.
const lengthBytes = 5

// unpacked returns an encoding of the same message in which no list is packed. The survey has found it well formed.
func (v *survey) unpacked(encoded []byte, s *shape) []byte {
	const tagBytes = 2
	return appendUnpacked(make([]byte, 0, len(encoded)+tagBytes*v.listedNumbers+lengthBytes*v.words/messageWords), encoded, s)
}

func appendUnpacked(to, encoded []byte, s *shape) []byte {
	for len(encoded) > 0 {
		number, kind, size := protowire.ConsumeField(encoded)
		whole, field := encoded[:size], s.field(number)
		if encoded = encoded[size:]; kind != protowire.BytesType || field.message == nil && !field.packable() {
			to = append(to, whole...)
			continue
		}
		_, _, tagSize := protowire.ConsumeTag(whole)
		value, _ := protowire.ConsumeBytes(whole[tagSize:])
		if field.message != nil {
			to = append(append(to, whole[:tagSize]...), make([]byte, lengthBytes)...)
			start := len(to)
			to = appendUnpacked(to, value, field.message)
			for i := range lengthBytes {
				to[start-lengthBytes+i] = byte((len(to)-start)>>(7*i)) | 0x80
			}
			to[start-1] &^= 0x80
			continue
		}
		for len(value) > 0 {
			size := protowire.ConsumeFieldValue(number, field.kind, value)
			to, value = append(protowire.AppendTag(to, number, field.kind), value[:size]...), value[size:]
		}
	}
	return to
}
