// Package untrusted decodes protobuf messages whose sender may be lying.
//
// A limit on a message's size is not a limit on its memory: an empty element takes two bytes to send and up to a few
// hundred to hold, so eight megabytes of them would take a gigabyte.
package untrusted

import (
	"errors"

	"google.golang.org/protobuf/proto"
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

// ErrMalformed refuses what is not protobuf, is nested too deeply, or has a string that is not UTF-8.
var ErrMalformed = errors.New("the encoding is not valid protobuf, or has text that is not UTF-8")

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
	// Borrow lets strings and bytes point into the input, which must never change afterwards. Any one of them then keeps all of
	// the input in memory, and appending to one would overwrite what follows it.
	Borrow bool
}

// generated is a message with generated decoders. They are quick, but they take any bytes for a string, keep unknown fields,
// and are lax about malformed input. So they are given only what a survey has found to be regular.
type generated interface{ UnmarshalVT([]byte) error }

// Unmarshal decodes a message unless it is a swarm.
func (o Options) Unmarshal(encoded []byte, message proto.Message) error {
	var found survey
	switch wellFormed := found.walk(encoded, shapeOf(message), depth); {
	case o.swarm(found, encoded):
		return ErrSwarm
	case !wellFormed:
		return ErrMalformed
	}
	return o.decode(found, encoded, message)
}

// decode is the one way from a survey to a message. It makes each long list once, however the encoding is arranged.
func (o Options) decode(found survey, encoded []byte, message proto.Message) error {
	proto.Reset(message)
	dense := found.dense(encoded)
	if found.scattered {
		encoded = found.tidied(encoded, shapeOf(message))
	}
	if dense {
		return mergeDense(encoded, message, func(part []byte, into proto.Message) error { return o.merge(found, part, into) })
	}
	return o.merge(found, encoded, message)
}

// merge prefers a generated decoder. Only some messages have one that borrows.
func (o Options) merge(found survey, encoded []byte, message proto.Message) error {
	quick, ok := message.(generated)
	if !ok || found.unknown {
		return proto.UnmarshalOptions{DiscardUnknown: o.DiscardUnknown, RecursionLimit: depth, Merge: true}.Unmarshal(encoded, message)
	}
	if borrower, ok := message.(interface{ UnmarshalVTUnsafe([]byte) error }); ok && o.Borrow {
		return borrower.UnmarshalVTUnsafe(encoded)
	}
	return quick.UnmarshalVT(encoded)
}

// Regular returns an encoding that the generated decoders of an empty message may be given, whole or field by field. It is the
// input, unless that has unknown fields to drop, or long lists of numbers to put in one piece.
func (o Options) Regular(encoded []byte, message proto.Message) ([]byte, error) {
	if o.IsRegular(encoded, message) {
		return encoded, nil
	}
	o.DiscardUnknown, message = true, message.ProtoReflect().New().Interface()
	if err := o.Unmarshal(encoded, message); err != nil {
		return nil, err
	}
	return proto.Marshal(message)
}

// IsRegular reports whether Regular would return its input. It decodes nothing.
func (o Options) IsRegular(encoded []byte, message proto.Message) bool {
	var found survey
	return found.walk(encoded, shapeOf(message), depth) && !found.unknown && !found.piecemeal(encoded) && !o.swarm(found, encoded)
}

// Accepts reports whether Unmarshal would succeed. It decodes nothing, and only the message's type is used.
func (o Options) Accepts(encoded []byte, message proto.Message) bool {
	var found survey
	return found.walk(encoded, shapeOf(message), depth) && !o.swarm(found, encoded)
}

func (o Options) swarm(found survey, encoded []byte) bool {
	return found.words > spareWords+o.SmallParts*messageWords+len(encoded)
}
