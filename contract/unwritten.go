package contract

import (
	"reflect"
	"strings"
)

// A method for writing that encodes a copy of its struct, as most do, still inherits the method of whatever that embeds, and so
// writes nothing else. Its author has not chosen that. The sign of it is a text that has the embedded field, and no other.

func hasEmbeddedWriter(t reflect.Type) bool {
	for f := range t.Fields() {
		if embedsWriter(f) {
			return true
		}
	}
	return false
}

// writesOnlyEmbedded reports whether a value that writes itself has lost a field in that way, at any depth.
func writesOnlyEmbedded(v reflect.Value, as form) bool {
	s := stripper{as: as, entered: map[uintptr]bool{}}
	stripped := s.strip(v)
	return s.changed && s.textOf(stripped) == s.textOf(v)
}

// textOf returns nothing for a value that cannot be written. A type's method need not expect one that its contract has not made.
func (s *stripper) textOf(v reflect.Value) string {
	defer func() { _ = recover() }()
	return s.as.write(v)
}

func (s *stripper) readInto(v reflect.Value, text string) {
	defer func() { _ = recover() }()
	s.as.read(v, text)
}

// stripper copies a value without the fields that such structs leave out.
type stripper struct {
	as      form
	entered map[uintptr]bool
	changed bool
}

func (s *stripper) strip(v reflect.Value) reflect.Value {
	t, kind := v.Type(), v.Kind()
	if !layoutOf(t).embedsWriters || v.IsZero() {
		return v
	}
	if kind == reflect.Pointer || kind == reflect.Map || kind == reflect.Slice {
		if s.entered[v.Pointer()] { // What a type's own method does not write may be a ring.
			return v
		}
		s.entered[v.Pointer()] = true
	}
	copied := reflect.New(t).Elem()
	switch copied.Set(v); kind {
	case reflect.Pointer:
		copied.Set(reflect.New(t.Elem()))
		copied.Elem().Set(s.strip(v.Elem()))
	case reflect.Map:
		copied.Set(reflect.MakeMap(t))
		for key, element := range v.Seq2() {
			copied.SetMapIndex(key, s.strip(element))
		}
	case reflect.Struct:
		s.stripFields(copied, v)
	default:
		if kind == reflect.Slice {
			copied.Set(reflect.MakeSlice(t, v.Len(), v.Len()))
		}
		for i := range v.Len() {
			copied.Index(i).Set(s.strip(v.Index(i)))
		}
	}
	if kind != reflect.Struct && kind != reflect.Array {
		delete(s.entered, v.Pointer()) // Otherwise the order of a map would choose which holder of a shared value is stripped.
	}
	return copied
}

func (s *stripper) stripFields(copied, v reflect.Value) {
	t, giver, alone := v.Type(), -1, false
	var text string
	if hasEmbeddedWriter(t) {
		text = s.textOf(v)
	}
	for f := range t.Fields() {
		if !embedsWriter(f) || alone {
			continue
		}
		if given := s.textOf(exposed(copied, f)); given != "" && strings.Contains(text, given) {
			giver, alone = f.Index[0], text == given
		}
	}
	read := reflect.New(t).Elem()
	if giver >= 0 {
		s.readInto(read, text)
	}
	for f := range t.Fields() {
		// A struct that writes more than its embedded field may keep a cache, or have a default for what is empty.
		if !holdsData(f) || !f.IsExported() && !f.Anonymous && !alone {
			continue
		}
		// A field that the reader works out from the text is not lost.
		member, restored := exposed(copied, f), exposed(read, f)
		if giver < 0 || f.Index[0] == giver || isEmpty(member) && (!alone || isEmpty(restored)) || isSame(member, restored) {
			member.Set(s.strip(member))
		} else {
			member.SetZero()
			s.changed = true
		}
	}
}

// exposed returns a field of an addressable struct, even one that is embedded under a name that is not exported.
func exposed(v reflect.Value, f reflect.StructField) reflect.Value {
	return reflect.NewAt(f.Type, v.Field(f.Index[0]).Addr().UnsafePointer()).Elem()
}
