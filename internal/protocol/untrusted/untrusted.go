// Package untrusted decodes protobuf messages whose sender may be lying.
//
// A limit on a message's size is not a limit on its memory: an empty element takes two bytes to send and up to a few
// hundred to hold, so eight megabytes of them would take a gigabyte.
package untrusted

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A message may take a word of memory for each of its bytes, and a few to spare, by these estimates of its parts.
const (
	spareWords   = 256
	messageWords = 16
	elementWords = 3
	depth        = 16
)

// ErrSwarm refuses a message that would take many times its size once decoded.
var ErrSwarm = errors.New("the message has too many parts for its size")

// Unmarshal is proto.Unmarshal in memory proportional to the input. It drops unknown fields, which could pad a message
// that is passed on.
func Unmarshal(encoded []byte, message proto.Message) error {
	return Options{DiscardUnknown: true}.Unmarshal(encoded, message)
}

// Options are for a caller that must see unknown fields, or that allows many small parts.
type Options struct {
	DiscardUnknown bool
	// SmallParts is how many messages may be nested inside however few bytes they have.
	SmallParts int
}

// Unmarshal decodes a message unless it is a swarm.
func (o Options) Unmarshal(encoded []byte, message proto.Message) error {
	if words(encoded, message.ProtoReflect().Descriptor(), depth) > spareWords+o.SmallParts*messageWords+len(encoded) {
		return ErrSwarm
	}
	return proto.UnmarshalOptions{DiscardUnknown: o.DiscardUnknown, RecursionLimit: depth}.Unmarshal(encoded, message)
}

// words stops where the decoder will stop: at malformed input, and past the depth.
func words(encoded []byte, message protoreflect.MessageDescriptor, depth int) (total int) {
	fields := message.Fields()
	for len(encoded) > 0 && depth >= 0 {
		number, kind, tagSize := protowire.ConsumeTag(encoded)
		if tagSize < 0 {
			break
		}
		size := protowire.ConsumeFieldValue(number, kind, encoded[tagSize:])
		if size < 0 {
			break
		}
		value := encoded[tagSize : tagSize+size]
		encoded = encoded[tagSize+size:]
		if kind != protowire.BytesType {
			continue
		}
		switch field := fields.ByNumber(number); {
		case field == nil:
		case field.Message() != nil:
			inner, _ := protowire.ConsumeBytes(value)
			total += messageWords + words(inner, field.Message(), depth-1)
		case field.IsList():
			total += elementWords
		}
	}
	return total
}
