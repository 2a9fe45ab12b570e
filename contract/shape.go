package contract

import (
	"cmp"
	"encoding"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"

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
	s := &shape{nilable: slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Map}, t.Kind())}
	begun[t] = s
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch zero, pointer := reflect.Zero(t), reflect.PointerTo(t); {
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
		if len(s.fields) > maxFields {
			panic(fmt.Sprintf("contract: %v has more than %d fields", t, maxFields))
		}
	default:
		panic(fmt.Sprintf("contract: a %v cannot be an argument or a result", t))
	}
	return s
}

func (begun shaper) fields(t reflect.Type) (fields []field) {
	for f := range t.Fields() {
		tag := strings.Split(f.Tag.Get("json"), ",")
		name, options := tag[0], tag[1:]
		switch {
		case f.Anonymous && name == "" && f.Type.Kind() == reflect.Struct:
			fields = append(fields, begun.fields(f.Type)...)
		case !f.IsExported() || name == "-":
		case slices.Contains(options, "string"):
			fields = append(fields, field{cmp.Or(name, f.Name), optional(options), &shape{kind: reflect.String}})
		default:
			fields = append(fields, field{cmp.Or(name, f.Name), optional(options), begun.of(f.Type)})
		}
	}
	return fields
}

func optional(options []string) bool { return slices.Contains(options, "omitempty") }
