package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// encodable is a message with a generated encoder, whose output no library's release can change.
type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// encode encodes a message that the ledger built. Every string in one has been checked to be UTF-8.
func encode(message encodable) []byte {
	return appendEncoded(nil, message)
}

func appendEncoded(to []byte, message encodable) []byte {
	size := message.SizeVT()
	to = slices.Grow(to, size)[:len(to)+size]
	encodeInto(to[len(to)-size:], message)
	return to
}

// encodeInto needs room of exactly the message's size.
func encodeInto(room []byte, message encodable) {
	if _, err := message.MarshalToSizedBufferVT(room); err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err))
	}
}

// decodeStored decodes what the ledger itself has stored.
func decodeStored[M interface{ UnmarshalVT([]byte) error }](encoded []byte, message M) M {
	if err := message.UnmarshalVT(encoded); err != nil {
		panic(fmt.Errorf("decode stored %T: %w", message, err))
	}
	return message
}

func appendField[T string | []byte](to []byte, field T) []byte {
	return append(binary.AppendUvarint(to, uint64(len(field))), field...)
}

// cutField undoes appendField. An empty field is nil.
func cutField(from []byte) (field, rest []byte) {
	size, read := binary.Uvarint(from)
	end := read + int(size)
	if size == 0 {
		return nil, from[end:]
	}
	return from[read:end:end], from[end:]
}
