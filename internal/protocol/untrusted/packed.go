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

// appendUnpacked appends an encoding of the same message in which no list is packed. A survey has found it well formed.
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
			to = protowire.AppendBytes(append(to, whole[:tagSize]...), appendUnpacked(make([]byte, 0, len(value)), value, field.message))
			continue
		}
		for len(value) > 0 {
			size := protowire.ConsumeFieldValue(number, field.kind, value)
			to, value = append(protowire.AppendTag(to, number, field.kind), value[:size]...), value[size:]
		}
	}
	return to
}
