// Package released reads messages as the release of some format does, since a ledger of that format may have validators of that
// release beside those of this one. Earlier formats are read as format 4 is, and their own packages do the rest.
// A field that has been added since is found by comparing descriptors, so adding one needs no change here.
package released

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harbourline.example/calltree/internal/protocol/format2"
	"harbourline.example/calltree/internal/protocol/rule"
)

// growth says where a message has gained fields. It is nil if there are none at any depth, and then nothing need be read.
type growth struct {
	message protoreflect.MessageDescriptor
	// fields has nil for a later field, and for an older one what has been added inside it.
	fields map[protowire.Number]*growth
}

type fields map[protoreflect.FullName][]protoreflect.FieldNumber

// edition is the messages of one release.
type edition struct {
	fields  fields
	growths sync.Map // protoreflect.MessageDescriptor to *growth
}

// growthOf says what a message has gained since a format.
func growthOf(format uint32, message proto.Message) *growth {
	switch {
	case rule.FieldsOfFormat8.In(format):
		return nil
	case rule.FieldsOfFormat7.In(format):
		return format7.growthOf(message.ProtoReflect().Descriptor())
	case rule.FieldsOfFormat6.In(format):
		return format6.growthOf(message.ProtoReflect().Descriptor())
	case rule.FieldsOfFormat5.In(format):
		return format5.growthOf(message.ProtoReflect().Descriptor())
	}
	return format4.growthOf(message.ProtoReflect().Descriptor())
}

func (e *edition) growthOf(message protoreflect.MessageDescriptor) *growth {
	if known, ok := e.growths.Load(message); ok {
		return known.(*growth)
	}
	found := e.newGrowth(message, map[protoreflect.FullName]*growth{})
	e.growths.Store(message, found)
	return found
}

// newGrowth takes a message that contains itself for one that has grown, which costs only a needless reading.
func (e *edition) newGrowth(message protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*growth) *growth {
	if known, ok := begun[message.FullName()]; ok {
		return known
	}
	found := &growth{message, map[protowire.Number]*growth{}}
	begun[message.FullName()] = found
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		if !slices.Contains(e.fields[message.FullName()], field.Number()) {
			found.fields[field.Number()] = nil
		} else if field.Message() != nil && e.newGrowth(field.Message(), begun) != nil {
			found.fields[field.Number()] = begun[field.Message().FullName()]
		}
	}
	if len(found.fields) == 0 {
		begun[message.FullName()] = nil
	}
	return begun[message.FullName()]
}

// depth is more than any decoder follows.
const depth = 32

// eachLater shows the tag of every later field.
func (g *growth) eachLater(encoded []byte, depth int, show func(tag []byte, field protoreflect.FieldDescriptor)) {
	for g != nil && depth > 0 && len(encoded) > 0 {
		number, kind, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return
		}
		if inner, grown := g.fields[number]; grown && kind != protowire.StartGroupType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			if inner == nil {
				show(encoded[:tagSize], g.message.Fields().ByNumber(number))
			} else if kind == protowire.BytesType {
				value, _ := protowire.ConsumeBytes(encoded[tagSize:])
				inner.eachLater(value, depth-1, show)
			}
		}
		encoded = encoded[size:]
	}
}

// Later returns the fields in an encoding that a format does not know, each once. Only the message's type is used.
func Later(format uint32, encoded []byte, message proto.Message) (names []protoreflect.FullName) {
	growthOf(format, message).eachLater(encoded, depth, func(_ []byte, field protoreflect.FieldDescriptor) {
		if !slices.Contains(names, field.FullName()) {
			names = append(names, field.FullName())
		}
	})
	return names
}

// Check refuses an encoding that has a later field, even an empty one.
func Check(format uint32, encoded []byte, message proto.Message) error {
	later := Later(format, encoded, message)
	if len(later) == 0 {
		return nil
	}
	for slices.Contains(Later(format, encoded, message), later[0]) {
		format++
	}
	return fmt.Errorf("the field %s %s %d: see `propose format`", later[0], NeedsFormat, format)
}

// NeedsFormat is in every error of Check. A client gets only its words.
const NeedsFormat = "needs a ledger in format"

// Hide returns an encoding in which the later fields are unknown ones, as format2.Hide does. It copies only if there are any.
func Hide(format uint32, encoded []byte, message proto.Message) []byte {
	if len(Later(format, encoded, message)) == 0 {
		return encoded
	}
	hidden := bytes.Clone(encoded)
	growthOf(format, message).eachLater(hidden, depth, func(tag []byte, field protoreflect.FieldDescriptor) {
		format2.HideTag(tag, field.ContainingMessage())
	})
	return hidden
}
