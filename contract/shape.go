package contract

import (
	"cmp"
	"encoding"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/segmentio/encoding/json"
)

// maxFields lets one word record which fields of an object have been seen.
const maxFields = 64

// shape is the JSON that a Go type accepts. JSON libraries let a missing field or a null pass for a zero, and take the
// last of two fields with one name. Neither will do for arguments that several parties sign.
type shape struct {
	kind    reflect.Kind // Int, Uint, Bool, String, Slice, Map, Struct, or Interface for any JSON at all
	bits    int          // of an integer
	length  int          // of a fixed array
	nilable bool         // Go writes the zero value as null
	element *shape
	fields  []field
}

type field struct {
	name     string
	optional bool
	shape    *shape
}

var nilableKinds = []reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Map, reflect.Interface}

var shapes sync.Map // reflect.Type to *shape

func shapeOf[T any]() *shape {
	t := reflect.TypeFor[T]()
	known, ok := shapes.Load(t)
	if !ok {
		known, _ = shapes.LoadOrStore(t, shaper{}.of(t))
	}
	return known.(*shape)
}

// shaper remembers the types that it has begun, since a type may contain itself.
type shaper map[reflect.Type]*shape

func (begun shaper) of(t reflect.Type) *shape {
	if s := begun[t]; s != nil {
		return s
	}
	s := &shape{nilable: slices.Contains(nilableKinds, t.Kind())}
	begun[t] = s
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch zero, pointer := reflect.Zero(t), reflect.PointerTo(t); {
	case t == reflect.TypeFor[time.Duration]():
		panic("contract: JSON libraries disagree on a time.Duration; use an integer, and name its unit")
	case t.Kind() == reflect.Interface, t == reflect.TypeFor[json.Number](),
		pointer.Implements(reflect.TypeFor[json.Unmarshaler]()):
		s.kind = reflect.Interface
	case t.Kind() == reflect.String, t.Kind() == reflect.Slice && t.Elem().Kind() == reflect.Uint8,
		pointer.Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		s.kind = reflect.String
	case zero.CanInt():
		s.kind, s.bits = reflect.Int, t.Bits()
	case zero.CanUint():
		s.kind, s.bits = reflect.Uint, t.Bits()
	case t.Kind() == reflect.Bool:
		s.kind = reflect.Bool
	case t.Kind() == reflect.Array:
		s.kind, s.length, s.element = reflect.Slice, t.Len(), begun.of(t.Elem())
	case t.Kind() == reflect.Slice, t.Kind() == reflect.Map:
		s.kind, s.element = t.Kind(), begun.of(t.Elem())
	case t.Kind() == reflect.Struct:
		s.kind, s.fields = reflect.Struct, begun.fields(t)
	default:
		panic(fmt.Sprintf("contract: a %v cannot be an argument or a result", t))
	}
	return s
}

func (begun shaper) fields(t reflect.Type) (fields []field) {
	for f := range t.Fields() {
		tag := strings.Split(f.Tag.Get("json"), ",")
		name, options := cmp.Or(tag[0], f.Name), tag[1:]
		optional := slices.Contains(options, "omitempty")
		switch {
		case f.Anonymous && tag[0] == "" && f.Type.Kind() == reflect.Struct:
			fields = append(fields, begun.fields(f.Type)...)
		case f.Anonymous && tag[0] == "" && f.Type.Kind() == reflect.Pointer:
			panic(fmt.Sprintf("contract: %v embeds a pointer; embed %v itself", t, f.Type.Elem()))
		case !f.IsExported() || name == "-":
		case slices.Contains(options, "omitzero"):
			panic(fmt.Sprintf("contract: %v.%s is tagged omitzero; an optional field is tagged omitempty", t, f.Name))
		case slices.Contains(options, "string"):
			fields = append(fields, field{name, optional, &shape{kind: reflect.String}})
		default:
			fields = append(fields, field{name, optional, begun.of(f.Type)})
		}
	}
	for i, f := range fields {
		if i == maxFields || slices.ContainsFunc(fields[:i], func(earlier field) bool { return earlier.name == f.name }) {
			panic(fmt.Sprintf("contract: %v has two fields named %q, or more than %d fields", t, f.name, maxFields))
		}
	}
	return fields
}
