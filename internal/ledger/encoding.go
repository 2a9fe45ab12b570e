package ledger

import (
	"encoding/binary"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
)

// encode encodes a message that the ledger built. Every string in one has been checked to be UTF-8.
func encode(message proto.Message) []byte {
	return appendEncoded(nil, message)
}

func appendEncoded(to []byte, message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(to, message)
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err))
	}
	return encoded
}

// decodeStored decodes what the ledger itself has stored.
func decodeStored[M proto.Message](encoded []byte, message M) M {
	if err := proto.Unmarshal(encoded, message); err != nil {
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

// clip makes a reason fit to be sent.
func clip(reason string) string {
	return strings.ToValidUTF8(reason[:min(len(reason), limits.ReasonBytes)], "?")
}
