package receipt

import (
	"bytes"
	"encoding/json"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Marshal returns a receipt as one line of JSON, without a line end.
func Marshal(receipt *wire.Receipt) ([]byte, error) {
	return encode(receipt)
}

// Unmarshal reads what Marshal wrote. The receipt means nothing until it is verified.
func Unmarshal(text []byte) (*wire.Receipt, error) {
	receipt := new(wire.Receipt)
	if err := decode("receipt", text, receipt); err != nil {
		return nil, err
	}
	return receipt, nil
}

type versioned interface {
	proto.Message
	GetVersion() uint32
}

// encode compacts protojson's output, whose spacing is deliberately unstable.
func encode(message proto.Message) ([]byte, error) {
	text, err := protojson.Marshal(message)
	if err != nil {
		return nil, err
	}
	var compact bytes.Buffer
	err = json.Compact(&compact, text)
	return compact.Bytes(), err
}

// decode passes over unknown fields, so that a newer format is refused for its version.
func decode(what string, text []byte, message versioned) error {
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(trimText(text), message); err != nil {
		return fmt.Errorf("not a %s: %w", what, err)
	}
	return checkVersion(what, message)
}

func checkVersion(what string, message versioned) error {
	switch version := message.GetVersion(); version {
	case limits.FirstVersion, limits.Version:
		return nil
	case 0:
		return fmt.Errorf("not a %s: it has no version", what)
	default:
		return fmt.Errorf("the %s has format %d, and this program knows only %d: upgrade it", what, version, limits.Version)
	}
}

func trimText(text []byte) []byte {
	return bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff")))
}
