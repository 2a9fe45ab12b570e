package untrusted

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// JSONCodec replaces one of Connect's JSON codecs with one that refuses swarms.
type JSONCodec struct {
	// ContentType is the media type's part after application/.
	ContentType string
	// Parts is how many objects a message may have.
	Parts int
}

// Name implements connect.Codec.
func (c JSONCodec) Name() string { return c.ContentType }

// Marshal implements connect.Codec.
func (JSONCodec) Marshal(value any) ([]byte, error) {
	message, err := asMessage(value)
	if err != nil {
		return nil, err
	}
	return protojson.Marshal(message)
}

// Unmarshal implements connect.Codec.
func (c JSONCodec) Unmarshal(encoded []byte, value any) error {
	message, err := asMessage(value)
	if err != nil {
		return err
	}
	if bytes.Count(encoded, []byte("{")) > c.Parts {
		return ErrSwarm
	}
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message)
}

func asMessage(value any) (proto.Message, error) {
	message, ok := value.(proto.Message)
	if !ok {
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
	return message, nil
}
