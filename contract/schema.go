package contract

import (
	"maps"
	"reflect"
	"slices"

	"harbourline.example/calltree/internal/protocol/schema"
)

// MethodNames lists the methods, so that a proposed version can be compared with the one that runs.
func (n Native) MethodNames() []string { return slices.Sorted(maps.Keys(n.Methods)) }

// Schema implements schema.Handler.
func (f *function[A, R]) Schema() schema.Method {
	args, result := reflect.TypeFor[A](), reflect.TypeFor[R]()
	return schema.Method{Args: schemas{}.of(args, layoutOf(args).shape), Result: schemas{}.of(result, layoutOf(result).shape)}
}

// schemas has the types that have been begun, since one may contain itself.
type schemas map[*shape]*schema.Type

var schemaKinds = map[kind]schema.Kind{
	booleanKind: schema.Bool, integerKind: schema.Integer, stringKind: schema.String, listKind: schema.List, mapKind: schema.Map,
	structKind: schema.Struct, anyKind: schema.Any, bytesKind: "bytes in base64", timeKind: "a time",
}

func (begun schemas) of(t reflect.Type, s *shape) *schema.Type {
	if known := begun[s]; known != nil {
		return known
	}
	d := &schema.Type{Kind: schemaKinds[s.kind], Nullable: s.nilable}
	d.InString = s.kind == bytesKind || s.kind == textKind || s.kind == quotedKind || s.kind == timeKind
	begun[s] = d
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch s.kind {
	case integerKind:
		d.Bits, d.Signed = t.Bits(), reflect.Zero(t).CanInt()
		if d.Signed {
			d.Bits--
		}
	case listKind:
		d.Element = begun.of(t.Elem(), s.element)
		if t.Kind() == reflect.Array {
			d.Length = new(t.Len())
		}
	case mapKind:
		d.Key, d.Element = begun.of(t.Key(), s.key), begun.of(t.Elem(), s.element)
	case structKind:
		for _, f := range s.fields {
			part := begun.of(t.FieldByIndex(f.index).Type, f.shape)
			d.Fields = append(d.Fields, schema.Field{Name: f.name, Optional: f.optional, Type: part})
		}
	case quotedKind:
		inner := begun.of(t, s.element)
		d.Kind, d.Bits, d.Signed = "a string that holds "+inner.Kind, inner.Bits, inner.Signed
	case textKind, customKind, scalarKind:
		d.Kind = schema.Kind("a " + t.String())
	}
	return d
}
