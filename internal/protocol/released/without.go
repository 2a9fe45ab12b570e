package released

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Without returns a message without the fields that a format does not know. It copies only if there are any.
func Without[M proto.Message](format uint32, message M) M {
	grown, has := growthOf(format, message), false
	grown.eachSet(message.ProtoReflect(), func(protoreflect.Message, protoreflect.FieldDescriptor) { has = true })
	if has {
		message = proto.CloneOf(message)
		grown.eachSet(message.ProtoReflect(), protoreflect.Message.Clear)
	}
	return message
}

// eachSet shows every later field that is set, with the message that has it.
func (g *growth) eachSet(message protoreflect.Message, show func(protoreflect.Message, protoreflect.FieldDescriptor)) {
	if g == nil {
		return
	}
	for number, inner := range g.fields {
		switch field := g.message.Fields().ByNumber(number); {
		case !message.Has(field):
		case inner == nil:
			show(message, field)
		case field.IsList():
			for list, i := message.Get(field).List(), 0; i < list.Len(); i++ {
				inner.eachSet(list.Get(i).Message(), show)
			}
		default:
			inner.eachSet(message.Get(field).Message(), show)
		}
	}
}
