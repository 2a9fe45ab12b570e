// Package format4 reads messages as 397c831 does, since a ledger of format 4 has validators of that release beside those of
// this one. A field that has been added since is found by comparing descriptors, so adding one needs no change here.
package format4

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harbourline.example/calltree/internal/protocol/format2"
)

// growth says where a message has gained fields. It is nil if there are none at any depth, and then nothing need be read.
type growth struct {
	message protoreflect.MessageDescriptor
	// fields has nil for a later field, and for an older one what has been added inside it.
	fields map[protowire.Number]*growth
}

var growths sync.Map // protoreflect.MessageDescriptor to *growth

func growthOf(message protoreflect.MessageDescriptor) *growth {
	if known, ok := growths.Load(message); ok {
		return known.(*growth)
	}
	found := newGrowth(message, map[protoreflect.FullName]*growth{})
	growths.Store(message, found)
	return found
}

// newGrowth takes a message that contains itself for one that has grown, which costs only a needless reading.
func newGrowth(message protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*growth) *growth {
	if known, ok := begun[message.FullName()]; ok {
		return known
	}
	found := &growth{message, map[protowire.Number]*growth{}}
	begun[message.FullName()] = found
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		if !slices.Contains(released[message.FullName()], field.Number()) {
			found.fields[field.Number()] = nil
		} else if field.Message() != nil && newGrowth(field.Message(), begun) != nil {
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

// Later returns the fields in an encoding that format 4 does not know, each once. Only the message's type is used.
func Later(encoded []byte, message proto.Message) (names []protoreflect.FullName) {
	growthOf(message.ProtoReflect().Descriptor()).eachLater(encoded, depth, func(_ []byte, field protoreflect.FieldDescriptor) {
		if !slices.Contains(names, field.FullName()) {
			names = append(names, field.FullName())
		}
	})
	return names
}

// Check refuses an encoding that has a later field, even an empty one.
func Check(encoded []byte, message proto.Message) error {
	if later := Later(encoded, message); len(later) > 0 {
		return fmt.Errorf("the field %s needs a ledger in format 5: see `propose format`", later[0])
	}
	return nil
}

// Hide returns an encoding in which the later fields are unknown ones, as format2.Hide does. It copies only if there are any.
func Hide(encoded []byte, message proto.Message) []byte {
	if len(Later(encoded, message)) == 0 {
		return encoded
	}
	hidden := bytes.Clone(encoded)
	growthOf(message.ProtoReflect().Descriptor()).eachLater(hidden, depth, func(tag []byte, field protoreflect.FieldDescriptor) {
		format2.HideTag(tag, field.ContainingMessage())
	})
	return hidden
}
