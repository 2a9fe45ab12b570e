package contract

import (
	"bytes"
	"reflect"
	"time"
	"unicode/utf8"
	"unsafe"
)

// A type that writes itself chooses what to keep. But its method may pass a string or a time to a library that alters it, which
// is not its author's choice.

// altersWhatItHolds reports whether a value that writes itself has done so. The text is all that has been handed over.
func altersWhatItHolds(v reflect.Value, as form, text []byte) bool {
	shows := func(text []byte) bool { return (&alterations{text: text}).findIn(v) }
	return shows(text) && shows([]byte(as.write(v))) // The first is cheap, but may have found another value's text.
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
