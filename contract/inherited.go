package contract

import (
	"bytes"
	"reflect"
	"slices"
	"time"
	"unicode/utf8"
	"unsafe"
)

// A type that writes itself chooses what to keep, so most of what it does is no fault. Two things are not its author's choice.
// A method may pass a string or a time to a library that alters it. And a struct that embeds a time.Time, or anything else that
// writes itself, inherits that method, which drops the struct's other fields. Reflection cannot tell an inherited method from a
// declared one, so both faults are judged by what is written.

// keepsWhatItHolds reports whether a value that writes itself has neither fault. The text is all that has been handed over.
func keepsWhatItHolds(v reflect.Value, as form, text []byte) bool {
	shows := func(text []byte) bool { return (&alterations{text: text}).findIn(v) }
	altered := shows(text) && shows([]byte(as.write(v))) // The first is cheap, but may have found another value's text.
	return !altered && !dropsField(v, as)
}

// form is how a value is written and read. Each gives no sign of an error, which only matters as a difference.
type form struct {
	write func(v reflect.Value) string
	read  func(v reflect.Value, text string)
}

var (
	asValue = form{
		write: func(v reflect.Value) string { text, _ := appendValue(nil, v, 0); return string(text) },
		read: func(v reflect.Value, text string) {
			_ = (&reader{tokens: tokens{text: []byte(text)}, from: fromStore}).read(layoutOf(v.Type()).shape, v)
		},
	}
	asKey = form{
		write: func(v reflect.Value) string { text, _ := keyText(v); return text },
		read:  func(v reflect.Value, text string) { _ = setText(layoutOf(v.Type()).shape, v, []byte(text)) },
	}
)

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

// alterations searches the exported fields of a value for a string or a time that a text shows in its altered form.
type alterations struct {
	text []byte
	// seen is needed because a value that writes itself may hold itself.
	seen map[reference]bool
}

type reference struct {
	to     unsafe.Pointer
	length int
	goType reflect.Type
}

func (a *alterations) findIn(v reflect.Value) bool {
	switch v.Kind() {
	case reflect.String:
		return !utf8.ValidString(v.String()) && bytes.Contains(a.text, replacement)
	case reflect.Interface:
		return a.findIn(v.Elem())
	case reflect.Pointer:
		return a.isNew(v, 0) && a.findIn(v.Elem())
	case reflect.Struct:
		return a.findInStruct(v)
	case reflect.Map:
		if a.isNew(v, 0) {
			for key, element := range v.Seq2() {
				if a.findIn(key) || a.findIn(element) {
					return true
				}
			}
		}
	case reflect.Array, reflect.Slice:
		if v.Type().Elem().Kind() != reflect.Uint8 && (v.Kind() == reflect.Array || a.isNew(v, v.Len())) {
			for i := range v.Len() {
				if a.findIn(v.Index(i)) {
					return true
				}
			}
		}
	default:
	}
	return false
}

func (a *alterations) findInStruct(v reflect.Value) bool {
	if v.Type() == reflect.TypeFor[time.Time]() && v.CanInterface() {
		t, _ := reflect.TypeAssert[time.Time](v)
		shows := func(layout string) bool { return bytes.Contains(a.text, t.AppendFormat(nil, layout)) }
		return !isExactTime(t) && (shows(time.RFC3339Nano) || shows(time.RFC3339))
	}
	for f, member := range v.Fields() {
		if (f.IsExported() || f.Anonymous) && a.findIn(member) {
			return true
		}
	}
	return false
}

func (a *alterations) isNew(v reflect.Value, length int) bool {
	r := reference{v.UnsafePointer(), length, v.Type()}
	if r.to == nil || a.seen[r] {
		return false
	}
	if a.seen == nil {
		a.seen = map[reference]bool{}
	}
	a.seen[r] = true
	return true
}
