// Package mutator changes messages by reflection alone, so it covers the fields that are added to a protocol later.
package mutator

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// PaddedBytes is larger than any field may be, and than all that healthy ledgers say to each other in one block.
const PaddedBytes = 600 << 10

const (
	dayMs  = 24 * 3600_000
	yearMs = 365 * dayMs
)

// Mutator draws its changes from one source of random numbers.
type Mutator struct {
	random *rand.Rand
	// tally counts the changes to each field.
	tally map[string]int
	// names returns some that mean something to the receiver.
	names func() []string
	// The values that it has seen, by field and by type. A secret that is used in the wrong place does more harm than
	// a random number.
	byField map[protoreflect.FieldDescriptor][]protoreflect.Value
	byType  map[any][]protoreflect.Value
}

// New returns a Mutator that has seen nothing.
func New(random *rand.Rand, tally map[string]int, names func() []string) *Mutator {
	return &Mutator{random, tally, names, map[protoreflect.FieldDescriptor][]protoreflect.Value{}, map[any][]protoreflect.Value{}}
}

func (m *Mutator) chance(percent int) bool { return m.random.IntN(100) < percent }

func (m *Mutator) around(most int64) int64 { return m.random.Int64N(2*most+1) - most }

func pick[T any](m *Mutator, choices ...T) T { return choices[m.random.IntN(len(choices))] }

func typeOf(field protoreflect.FieldDescriptor) any {
	if field.Message() != nil {
		return field.Message()
	}
	return field.Kind()
}

// slot is one field of one message.
type slot struct {
	message protoreflect.Message
	field   protoreflect.FieldDescriptor
}

func (s slot) values() (values []protoreflect.Value) {
	switch {
	case s.field.IsList():
		for list, i := s.message.Get(s.field).List(), 0; i < list.Len(); i++ {
			values = append(values, list.Get(i))
		}
	case s.message.Has(s.field):
		values = append(values, s.message.Get(s.field))
	}
	return values
}

// slots lists every field of a message and of the messages in it, whether it is set or not.
func slots(message protoreflect.Message) (all []slot) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		s := slot{message, fields.Get(i)}
		all = append(all, s)
		if s.field.Message() != nil {
			for _, value := range s.values() {
				all = append(all, slots(value.Message())...)
			}
		}
	}
	return all
}

// Remember keeps the values in a message, for use in others.
func (m *Mutator) Remember(message proto.Message) {
	for _, s := range slots(proto.Clone(message).ProtoReflect()) {
		values := s.values()
		m.byField[s.field] = append(m.byField[s.field], values...)
		m.byType[typeOf(s.field)] = append(m.byType[typeOf(s.field)], values...)
	}
}

// recall returns a value that has been seen, and most often a recent one.
func (m *Mutator) recall(field protoreflect.FieldDescriptor, seen []protoreflect.Value) protoreflect.Value {
	value := seen[len(seen)-1-m.random.IntN(min(len(seen), pick(m, 2, 8, len(seen))))]
	if field.Message() != nil {
		return protoreflect.ValueOfMessage(proto.Clone(value.Message().Interface()).ProtoReflect())
	}
	return value
}

// Mutate changes one field, at any depth.
func (m *Mutator) Mutate(message proto.Message) {
	m.change(pick(m, slots(message.ProtoReflect())...))
}

func (m *Mutator) count(how string, s slot) { m.tally[how+" "+string(s.field.FullName())]++ }

func (m *Mutator) change(s slot) {
	m.count("mutated", s)
	switch {
	case s.field.IsList():
		m.mutateList(s.field, s.message.Mutable(s.field).List())
	case m.chance(10):
		s.message.Clear(s.field)
	default:
		s.message.Set(s.field, m.vary(s.field, s.message.Get(s.field)))
	}
}

// mutateList adds, drops, repeats, moves or changes an element. In a batch, the elements are the protocol's messages.
func (m *Mutator) mutateList(field protoreflect.FieldDescriptor, list protoreflect.List) {
	const add, drop, repeat, swap, change = 0, 1, 2, 3, 4
	last := list.Len() - 1
	if last < 0 {
		list.Append(m.vary(field, list.NewElement()))
		return
	}
	chosen := m.random.IntN(last + 1)
	element := m.recall(field, []protoreflect.Value{list.Get(chosen)})
	switch pick(m, add, drop, drop, repeat, swap, change) {
	case add:
		list.Append(m.vary(field, list.NewElement()))
	case drop:
		list.Set(chosen, list.Get(last))
		list.Truncate(last)
	case repeat:
		for range pick(m, 1, 1, 1, 2, 20) {
			list.Append(m.recall(field, []protoreflect.Value{element}))
		}
	case swap:
		list.Set(chosen, list.Get(last))
		list.Set(last, element)
	case change:
		list.Set(chosen, m.vary(field, element))
	}
}

// vary returns another value for a field: one that has been seen, one near the old one, or an extreme.
func (m *Mutator) vary(field protoreflect.FieldDescriptor, old protoreflect.Value) protoreflect.Value {
	if seen := pick(m, m.byField[field], m.byField[field], m.byType[typeOf(field)], nil, nil); len(seen) > 0 {
		return m.recall(field, seen)
	}
	switch value := old.Interface().(type) {
	case protoreflect.Message:
		return protoreflect.ValueOfMessage(m.invent(value.New()))
	case bool:
		return protoreflect.ValueOf(!value)
	case string:
		return protoreflect.ValueOf(string(bytes.ToValidUTF8(m.varyBytes([]byte(value)), nil)))
	case []byte:
		return protoreflect.ValueOf(m.varyBytes(value))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(varyNumber(m, value))
	case int32:
		return protoreflect.ValueOf(varyNumber(m, value))
	case uint32:
		return protoreflect.ValueOf(varyNumber(m, value))
	case int64:
		return protoreflect.ValueOf(varyNumber(m, value))
	default:
		return protoreflect.ValueOf(varyNumber(m, old.Uint()))
	}
}

// invent fills most fields of an empty message.
func (m *Mutator) invent(message protoreflect.Message) protoreflect.Message {
	for _, s := range slots(message) {
		if m.chance(10) {
			continue
		}
		m.count("invented", s)
		switch seen := m.byField[s.field]; {
		case s.field.IsList():
			m.mutateList(s.field, message.Mutable(s.field).List())
		case len(seen) > 0 && m.chance(80):
			message.Set(s.field, m.recall(s.field, seen))
		default:
			message.Set(s.field, m.vary(s.field, message.Get(s.field)))
		}
	}
	return message
}

func varyNumber[N ~int32 | ~uint32 | ~int64 | ~uint64](m *Mutator, old N) N {
	if m.chance(60) {
		return old + N(pick(m, -1, 1, m.around(3000), m.around(20_000), dayMs, yearMs))
	}
	return N(pick(m, 0, 1, 2, 64, -1, math.MaxInt32, math.MinInt32, math.MaxInt64, math.MinInt64, m.random.Int64()))
}

func (m *Mutator) varyBytes(old []byte) []byte {
	if m.random.IntN(200) == 0 {
		return append(slices.Clone(old), bytes.Repeat([]byte(" "), PaddedBytes)...)
	}
	changed := slices.Clone(old)
	if len(old) > 0 {
		changed[m.random.IntN(len(old))] ^= pick[byte](m, 1, 2, 0xff)
	}
	return pick(m, changed, changed, old[:len(old)/2], slices.Concat(old, old),
		slices.Concat(old, []byte{0}), slices.Concat(old, []byte{1}),
		[]byte(pick(m, append([]string{"{}", "null", `{"`, `{"a":1},{"b":2}`, `{"a":{}`}, m.names()...)...)))
}
