package contract

import (
	"reflect"
	"slices"
)

// Format 4 did not know whether a struct had declared its method or inherited it, and so experimented on each value.

// embedsWriter reports whether a field embeds a type that writes itself, or a pointer to one.
func embedsWriter(f reflect.StructField) bool {
	return f.Anonymous && (writesItself(f.Type) || f.Type.Kind() == reflect.Pointer && writesItself(f.Type.Elem()))
}

// isOpaque reports whether a field embeds a struct that only its own method can write, since it has no fields for JSON.
func isOpaque(f reflect.StructField) bool {
	if !embedsWriter(f) || f.Tag.Get("json") != "" {
		return false
	}
	t := f.Type
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	return t.Kind() == reflect.Struct && len(fieldsOf(t)) == 0
}

// opened returns a field of an addressable struct, even one that is embedded under a name that is not exported.
func opened(v reflect.Value, i int) reflect.Value {
	return reflect.NewAt(v.Field(i).Type(), v.Field(i).Addr().UnsafePointer()).Elem()
}

// dropsField reports whether a struct is written as just one part that it embeds, and loses some other field by that. The outer
// types are the parts that led to it, since a type may embed a pointer to itself.
func dropsField(v reflect.Value, as form, outer ...reflect.Type) bool {
	// An inherited method is indifferent to the other fields. So one that panics without them is the struct's own.
	defer func() { _ = recover() }()
	for i := 0; v.Kind() == reflect.Struct && i < v.NumField(); i++ {
		if !embedsWriter(v.Type().Field(i)) {
			continue
		}
		v = pointerTo(v).Elem()
		part := opened(v, i)
		inner, more := reflect.Indirect(part), holdsMore(v, i)
		if !inner.IsValid() || slices.Contains(outer, inner.Type()) {
			continue
		}
		deeper := dropsField(inner, as, append(outer, inner.Type())...)
		if !more && !deeper {
			continue
		}
		alone, read := reflect.New(v.Type()).Elem(), reflect.New(v.Type()).Elem()
		opened(alone, i).Set(part)
		if text := as.write(v); text == as.write(part) && text == as.write(alone) {
			if part.Kind() == reflect.Pointer {
				opened(read, i).Set(reflect.New(inner.Type()))
			}
			as.read(read, text) // A method of the struct's own may fill in the other fields.
			return deeper || !holdsMore(read, i)
		}
	}
	return false
}

// holdsMore reports whether a struct has anything for JSON besides one of its fields.
func holdsMore(v reflect.Value, besides int) bool {
	return holdsOpaque(v, besides) || slices.ContainsFunc(fieldsOf(v.Type()), func(f field) bool {
		member, behindNil := v.FieldByIndexErr(f.index)
		return f.index[0] != besides && behindNil == nil && !member.IsZero() && !isEmpty(member)
	})
}

func holdsOpaque(v reflect.Value, besides int) bool {
	for i := range v.NumField() {
		if i != besides && isOpaque(v.Type().Field(i)) && !v.Field(i).IsZero() {
			return true
		}
	}
	return false
}
