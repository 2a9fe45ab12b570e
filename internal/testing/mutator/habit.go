package mutator

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Habit gets a few fields wrong, and always in the same way. A receiver may shrug off a lie that is told once, and still be
// stopped by one that is told every time.
type Habit struct {
	mutator *Mutator
	// percent of the fields are wrong. ways has nil for the others.
	percent int
	ways    map[protoreflect.FieldDescriptor]func(slot)
}

// NewHabit draws a habit.
func (m *Mutator) NewHabit() *Habit {
	return &Habit{m, pick(m, 2, 5, 15), map[protoreflect.FieldDescriptor]func(slot){}}
}

// Apply changes the habit's fields wherever they are in a message.
func (h *Habit) Apply(message proto.Message) {
	for _, s := range slots(message.ProtoReflect()) {
		way, met := h.ways[s.field]
		if !met && h.mutator.chance(h.percent) {
			way = h.mutator.drawWay(s)
		}
		h.ways[s.field] = way
		if way != nil {
			way(s)
		}
	}
}

// drawWay leaves a field out, holds it at one value, or changes it anew each time.
func (m *Mutator) drawWay(first slot) func(slot) {
	const omit, hold = 0, 1
	switch way := m.random.IntN(3); {
	case way == omit:
		return func(s slot) { s.message.Clear(s.field) }
	case way == hold && !first.field.IsList():
		held := m.vary(first.field, first.message.Get(first.field))
		return func(s slot) { s.message.Set(s.field, m.recall(s.field, []protoreflect.Value{held})) }
	default:
		return m.change
	}
}

// Variants returns messages that are like a model in its plain fields, and each have something else in one other field. The
// field is the same in all, so together they try one part of the receiver in many ways.
func (m *Mutator) Variants(model proto.Message, count int) (variants []proto.Message) {
	fields := model.ProtoReflect().Descriptor().Fields()
	tried := fields.Get(m.random.IntN(fields.Len()))
	for range count {
		variant := model.ProtoReflect().New()
		for _, s := range slots(variant) {
			if s.field.Message() == nil && !s.field.IsList() && model.ProtoReflect().Has(s.field) {
				variant.Set(s.field, model.ProtoReflect().Get(s.field))
			}
		}
		m.change(slot{variant, tried})
		if tried.Message() != nil && !tried.IsList() && m.chance(50) {
			m.borrow(variant.Mutable(tried).Message())
		}
		variants = append(variants, variant.Interface())
	}
	return variants
}

// borrow fills the plain fields of a message with values of their types that have been seen anywhere, at any time.
func (m *Mutator) borrow(message protoreflect.Message) {
	for _, s := range slots(message) {
		if seen := m.byType[typeOf(s.field)]; s.field.Message() == nil && !s.field.IsList() && len(seen) > 0 {
			s.message.Set(s.field, pick(m, seen...))
		}
	}
}

// Pad adds a field that no receiver knows, at any depth.
func (m *Mutator) Pad(message proto.Message, bytes int) {
	const unknown = 1000
	padded := pick(m, Parts(message)...).ProtoReflect()
	padded.SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, unknown, protowire.BytesType), make([]byte, bytes)))
}

// Parts returns a message, and all the messages within it.
func Parts(message proto.Message) []proto.Message {
	parts := []proto.Message{message}
	for _, s := range slots(message.ProtoReflect()) {
		if s.field.Message() != nil {
			for _, value := range s.values() {
				parts = append(parts, value.Message().Interface())
			}
		}
	}
	return parts
}
