package contract

import (
	"encoding"
	"reflect"
	"strconv"
	"unicode/utf8"
	"unsafe"

	"github.com/segmentio/encoding/json"
)

// plain is a struct whose fields are strings, int64s, bools, optional *strings and such structs. Nearly every argument,
// result and record is one, and is read and written in place, with no reflection and without moving it to the heap.
//
// It decides nothing. It reads only compact text with no escapes, in which it finds nothing wrong or unknown, and leaves
// any other to the reader. FuzzPlain holds it to the reader's values and to the library's bytes.
type plain struct {
	fields []plainField
	// required has a bit for each field that is not optional.
	required uint64
}

type plainField struct {
	// label is the quoted name and the colon.
	label    string
	offset   uintptr
	kind     reflect.Kind
	optional bool
	inner    *plain
}

// plainOf returns nil if the type is not plain. The type must be fit to cross ledgers.
func plainOf(t reflect.Type, s *shape, depth int) *plain {
	if t.Kind() != reflect.Struct || s.kind != structKind || writesItself(t) || depth == maxNesting {
		return nil
	}
	p := new(plain)
	for i, f := range s.fields {
		each := plainField{label: string(json.AppendEscape(nil, f.name, 0)) + ":", optional: f.optional}
		member := reflect.StructField{Type: t}
		for _, index := range f.index {
			member = member.Type.Field(index)
			each.offset += member.Offset
		}
		switch each.kind = member.Type.Kind(); {
		case member.Anonymous || writesItself(member.Type):
			return nil
		case f.shape.kind == booleanKind && each.kind == reflect.Bool,
			f.shape.kind == integerKind && each.kind == reflect.Int64,
			f.shape.kind == stringKind && (each.kind == reflect.String || f.optional && member.Type == reflect.TypeFor[*string]()):
		default:
			each.inner = plainOf(member.Type, f.shape, depth+1)
			if each.inner == nil || f.optional {
				return nil
			}
		}
		p.fields = append(p.fields, each)
		if !f.optional {
			p.required |= 1 << i
		}
	}
	return p
}

// plainIn finds a plain struct in an interface, or returns nil. An interface is a type and then the address of its value, unless
// that is no larger than an address.
func plainIn(boxed *any) (*plain, unsafe.Pointer) {
	t := reflect.TypeOf(*boxed)
	if t == nil || t.Size() <= unsafe.Sizeof(boxed) {
		return nil, nil
	}
	if layout := layoutOf(t); !layout.rivals && !layout.delicate && !layout.unchecked {
		return layout.plain, (*[2]unsafe.Pointer)(unsafe.Pointer(boxed))[1]
	}
	return nil, nil
}

func writesItself(t reflect.Type) bool {
	t = reflect.PointerTo(t)
	return t.Implements(reflect.TypeFor[json.Marshaler]()) || t.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}

// read fills in a zero struct from the object with which the text begins. It returns the object's size, or zero if it
// gives up, as the functions below do.
func (p *plain) read(text string, value unsafe.Pointer) int {
	seen, size, next := uint64(0), 0, 0
	for opener := byte('{'); size < len(text) && text[size] == opener; opener = ',' {
		size++
		i := p.labelled(text[size:], next)
		if i < 0 || seen&(1<<i) != 0 {
			return 0
		}
		f := &p.fields[i]
		size += len(f.label)
		n := f.read(text[size:], unsafe.Add(value, f.offset))
		if n == 0 {
			return 0
		}
		seen, size, next = seen|1<<i, size+n, i+1
	}
	if size == 0 || size == len(text) || text[size] != '}' || p.required&^seen != 0 {
		return 0
	}
	return size + 1
}

// labelled finds the field whose label begins the text, trying the likely one first.
func (p *plain) labelled(text string, likely int) int {
	for i := likely; i < likely+len(p.fields); i++ {
		at := i
		if at >= len(p.fields) {
			at -= len(p.fields)
		}
		if label := p.fields[at].label; len(text) > len(label) && text[:len(label)] == label {
			return at
		}
	}
	return -1
}

func (f *plainField) read(text string, value unsafe.Pointer) (size int) {
	switch f.kind {
	case reflect.String:
		*(*string)(value), size = plainString(text)
	case reflect.Pointer:
		s := new(string)
		*s, size = plainString(text)
		*(**string)(value) = s
	case reflect.Int64:
		*(*int64)(value), size = plainInteger(text)
	case reflect.Bool:
		*(*bool)(value) = text[0] == 't'
		if word := strconv.FormatBool(text[0] == 't'); len(text) >= len(word) && text[:len(word)] == word {
			size = len(word)
		}
	default:
		size = f.inner.read(text, value)
	}
	return size
}

func plainString(text string) (content string, size int) {
	var bits byte
	for i := 1; text[0] == '"' && i < len(text) && text[i] >= ' ' && text[i] != '\\'; i++ {
		if text[i] == '"' {
			if bits < utf8.RuneSelf || utf8.ValidString(text[1:i]) {
				return text[1:i], i + 1
			}
			break
		}
		bits |= text[i]
	}
	return "", 0
}

// safeDigits cannot overflow an int64.
const safeDigits = 18

// plainInteger stops after a leading zero or safeDigits, so that the digit which follows makes its caller give up.
func plainInteger(text string) (n int64, size int) {
	sign, first := int64(1), 0
	if text[0] == '-' {
		sign, first = -1, 1
	}
	for i := first; i < min(len(text), first+safeDigits) && text[i]-'0' <= 9 && (i == first || n > 0); i++ {
		n, size = 10*n+int64(text[i]-'0'), i+1
	}
	return sign * n, size
}

func (p *plain) write(text []byte, value unsafe.Pointer) []byte {
	text = append(text, '{')
	opened := len(text)
	for i := range p.fields {
		f, before := &p.fields[i], len(text)
		if before > opened {
			text = append(text, ',')
		}
		text = append(text, f.label...)
		empty := false
		switch member := unsafe.Add(value, f.offset); f.kind {
		case reflect.String:
			text, empty = json.AppendEscape(text, *(*string)(member), 0), *(*string)(member) == ""
		case reflect.Pointer:
			empty = *(**string)(member) == nil
			if !empty {
				text = json.AppendEscape(text, **(**string)(member), 0)
			}
		case reflect.Int64:
			text, empty = strconv.AppendInt(text, *(*int64)(member), 10), *(*int64)(member) == 0
		case reflect.Bool:
			text, empty = strconv.AppendBool(text, *(*bool)(member)), !*(*bool)(member)
		default:
			text = f.inner.write(text, member)
		}
		if empty && f.optional {
			text = text[:before]
		}
	}
	return append(text, '}')
}
