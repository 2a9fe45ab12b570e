package untrusted

import "google.golang.org/protobuf/proto"

// Codec replaces Connect's protobuf codec with one that decodes by Unmarshal.
type Codec struct{}

// Name implements connect.Codec.
func (Codec) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (c Codec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets Connect reuse its buffers.
func (Codec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	message, err := asMessage(value)
	if err != nil {
		return nil, err
	}
	return proto.MarshalOptions{}.MarshalAppend(buffer, message)
}

// Unmarshal implements connect.Codec.
func (Codec) Unmarshal(encoded []byte, value any) error {
	message, err := asMessage(value)
	if err != nil {
		return err
	}
	return Unmarshal(encoded, message)
}
