package contract

import (
	"bytes"
	"reflect"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/segmentio/encoding/json"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
)

// maxNesting bounds how deep arrays and objects may lie within each other.
const maxNesting = 32

// mapSteps is the charge for making a map, which takes a few hundred bytes however little is in it.
const mapSteps = 8

// source is who wrote a text, which decides how closely it must fit its type.
type source uint8

const (
	// fromCaller has every field and no other.
	fromCaller source = iota
	// fromCallee may have more fields.
	fromCallee
	// fromStore may have more or fewer, and may be nested to any depth.
	fromStore
)

// reader checks JSON against a shape and fills in a Go value, in one pass.
//
// JSON libraries let a missing field or a null pass for a zero, take the last of two fields with one name, and repair
// what they cannot represent. None of that will do for a text that several parties sign. Checking the text and then
// giving it to a library's decoder is not enough either, because wherever the two read it differently, the contract
// gets a value that nobody checked.
type reader struct {
	tokens
	from  source
	depth int
	// lax lets a value pass that has the right form but does not mean exactly one thing.
	lax bool
	// listsEnums has a list of bytes read by their own methods, if they have any.
	listsEnums bool
	// host is set with listsEnums.
	host Host
	// steps is what a block is charged for the lists and maps that have been read, besides the bytes of their text. Each
	// element is one step, since it may take far more memory than its two bytes.
	steps int
	// skipped is set once a member has been passed over.
	skipped bool
}

var (
	errMalformed = fault.New(reason.JSONMalformed)
	errNull      = fault.New(reason.JSONNull)
)

// read fills in v, which is zero, from the whole text.
func (r *reader) read(s *shape, v reflect.Value) *fault.Fault {
	if !utf8.Valid(r.text) {
		return fault.New(reason.JSONEncoding)
	}
	if !r.advance(0, 0) {
		return errMalformed
	}
	if err := r.value(s, v); err != nil {
		return err
	}
	if r.mispunctuated || len(bytes.TrimLeft(r.text[r.end:], " \t\r\n")) > 0 {
		return errMalformed
	}
	return nil
}

// inexact passes on a fault in the meaning of a value, as opposed to its form.
func (r *reader) inexact(err *fault.Fault) *fault.Fault {
	if r.lax {
		return nil
	}
	return err
}

// begin checks that a value can begin at the current token.
func (r *reader) begin() *fault.Fault {
	switch {
	case r.token[0] == '}' || r.token[0] == ']':
		return errMalformed
	case r.depth > maxNesting && r.from != fromStore:
		return fault.New(reason.JSONNesting, maxNesting)
	}
	return nil
}

var expectations = map[kind]reason.Cause{
	booleanKind: reason.JSONNotBool, listKind: reason.JSONNotArray, mapKind: reason.JSONNotObject,
	structKind: reason.JSONNotObject, stringKind: reason.JSONNotString, bytesKind: reason.JSONNotString,
	textKind: reason.JSONNotString, quotedKind: reason.JSONNotString,
}

// value reads the value that begins at the current token, and stops on its last token.
func (r *reader) value(s *shape, v reflect.Value) *fault.Fault {
	if err := r.begin(); err != nil {
		return err
	}
	if r.token.Null() {
		return r.null(s, v)
	}
	if s.kind == quotedKind && s.element.nilable && string(r.token) == `"null"` { // The encoder writes nil so.
		return nil
	}
	for v.Kind() == reflect.Pointer && v.CanSet() {
		v.Set(reflect.New(v.Type().Elem()))
		v = v.Elem()
	}
	switch {
	case v.Kind() == reflect.Pointer:
		return notOfType(v)
	case s.kind == integerKind:
		return setInteger(v, r.token)
	case s.kind == booleanKind && (r.token.True() || r.token.False()):
		v.SetBool(r.token.True())
		return nil
	case s.kind == bytesKind && r.listsEnums && r.from != fromStore && isDelicate(v.Type().Elem(), s.element.kind):
		return r.enums(s, v)
	case (s.kind == stringKind || s.kind == textKind || s.kind == bytesKind || s.kind == quotedKind) && r.token.String():
		text, err := r.unquote()
		if err == nil {
			err = r.inexact(setText(s, v, text))
		}
		return err
	case (s.kind == listKind || s.kind == bytesKind && r.from == fromStore) && r.token[0] == '[':
		return r.list(s, v)
	case s.kind == mapKind && r.token[0] == '{' && v.Type() == reflect.TypeFor[map[string]any]():
		object, err := r.anything()
		v.Set(reflect.ValueOf(object))
		return err
	case s.kind == mapKind && r.token[0] == '{':
		return r.mapping(s, v)
	case s.kind == structKind && r.token[0] == '{':
		return r.object(s, v)
	case s.kind == anyKind || s.kind >= timeKind:
		return r.whole(s, v)
	}
	return fault.New(expectations[s.kind])
}

func (r *reader) null(s *shape, v reflect.Value) *fault.Fault {
	ownRecord := r.from == fromStore
	switch {
	case v.Kind() == reflect.Pointer && (s.nilable || ownRecord):
		return nil
	case s.kind == customKind && (s.nilable || ownRecord):
		return r.whole(s, v)
	case s.nilable:
		return nil
	}
	return errNull
}

// whole reads a value that may be any JSON, and then sees whether its type takes it.
func (r *reader) whole(s *shape, v reflect.Value) *fault.Fault {
	start := r.end - len(r.token)
	lax := r.lax
	r.lax = lax || r.from == fromStore && s.kind == customKind // Such a type wrote the text, and may have kept it as it came.
	data, err := r.anything()
	switch r.lax = lax; {
	case err != nil:
		return err
	case s.kind != anyKind:
		return r.inexact(setJSON(s, v, r.text[start:r.end], data))
	case v.Kind() != reflect.Interface || v.NumMethod() > 0:
		return r.inexact(notOfType(v))
	}
	v.Set(reflect.ValueOf(data))
	return nil
}

// anything reads a value that has no type to fit.
func (r *reader) anything() (any, *fault.Fault) {
	switch err := r.begin(); {
	case err != nil:
		return nil, err
	case r.token[0] == '[':
		list := []any{}
		err = r.elements(func() *fault.Fault {
			element, err := r.anything()
			list = append(list, element)
			return err
		})
		return list, err
	case r.token[0] == '{':
		object := map[string]any{}
		r.steps += mapSteps
		err = r.members(func(name []byte) (err *fault.Fault) {
			if _, seen := object[string(name)]; seen {
				return repeated(name)
			}
			object[view(name)], err = r.anything()
			return within(name, err)
		})
		return object, err
	case r.token.String():
		text, err := r.unquote()
		return view(text), err
	case r.token.Null():
		return nil, nil
	case r.token.True() || r.token.False():
		return r.token.True(), nil
	}
	return json.Number(view(r.token)), nil
}

// elements calls read at the first token of each of an array's elements.
func (r *reader) elements(read func() *fault.Fault) *fault.Fault {
	r.depth++
	for n, separator := 0, byte(0); r.advance(separator, ']'); n, separator = n+1, ',' {
		if r.token[0] == ']' {
			r.depth--
			return nil
		}
		r.steps++
		if err := read(); err != nil {
			return fault.At("element "+strconv.Itoa(n), err)
		}
	}
	return errMalformed
}

// members calls read at the first token of each of an object's values.
func (r *reader) members(read func(name []byte) *fault.Fault) *fault.Fault {
	r.depth++
	for separator := byte(0); r.advance(separator, '}'); separator = ',' {
		if r.token[0] == '}' {
			r.depth--
			return nil
		}
		if !r.token.String() {
			break
		}
		name, err := r.unquote()
		if err != nil {
			return err
		}
		if !r.advance(':', '}') {
			break
		}
		if err := read(name); err != nil {
			return err
		}
	}
	return errMalformed
}

func within(name []byte, err *fault.Fault) *fault.Fault {
	if err == nil {
		return nil
	}
	return fault.At(fault.Quote(name), err)
}

func repeated(name []byte) *fault.Fault { return fault.New(reason.JSONRepeated, fault.Quote(name)) }

func (r *reader) list(s *shape, v reflect.Value) *fault.Fault {
	fixed, n := v.Kind() == reflect.Array, 0
	if !fixed {
		v.Set(reflect.MakeSlice(v.Type(), 0, 0))
	}
	err := r.elements(func() *fault.Fault {
		n++
		if !fixed {
			v.Grow(1)
			v.SetLen(n)
		} else if n > v.Len() {
			return r.value(s.element, reflect.New(v.Type().Elem()).Elem())
		}
		return r.value(s.element, v.Index(n-1))
	})
	if err == nil && n != v.Len() {
		return fault.New(reason.JSONLength, v.Len())
	}
	return err
}

// enums reads a list of bytes that have methods. Those with none for writing come in base64, and are checked all the same.
// A method for text cannot check a number, so then only a contract may send that.
func (r *reader) enums(s *shape, v reflect.Value) *fault.Fault {
	if r.token[0] == '[' {
		return r.list(s, v)
	}
	checked := s.element.kind == customKind
	if !r.token.String() || writesItself(v.Type().Elem()) || !checked && r.from == fromCaller && r.host.Caller() == "" {
		return fault.New(reason.JSONNotArray)
	}
	text, err := r.unquote()
	if err == nil {
		err = setText(s, v, text)
	}
	for i := 0; checked && err == nil && i < v.Len(); i++ {
		each := reader{tokens: tokens{text: strconv.AppendUint(nil, v.Index(i).Uint(), 10)}, from: r.from}
		r.steps++
		v.Index(i).SetZero()
		err = each.read(s.element, v.Index(i))
	}
	return err
}

func (r *reader) mapping(s *shape, v reflect.Value) *fault.Fault {
	v.Set(reflect.MakeMap(v.Type()))
	seen := map[string]bool{}
	r.steps += mapSteps
	return r.members(func(name []byte) *fault.Fault {
		if seen[string(name)] {
			return repeated(name)
		}
		seen[view(name)] = true
		key, element := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		if err := r.inexact(setText(s.key, key, name)); err != nil {
			return within(name, err)
		}
		if v.MapIndex(key).IsValid() && !r.lax { // Two spellings may name one key.
			return repeated(name)
		}
		err := r.value(s.element, element)
		v.SetMapIndex(key, element)
		return within(name, err)
	})
}

func (r *reader) object(s *shape, v reflect.Value) *fault.Fault {
	seen, i := uint64(0), -1
	err := r.members(func(name []byte) *fault.Fault {
		i++
		if i == len(s.fields) || s.fields[i].name != string(name) { // Fields nearly always come in order.
			i = slices.IndexFunc(s.fields, func(f field) bool { return f.name == string(name) })
		}
		switch {
		case i < 0:
			return r.unknown(s, name)
		case seen&(1<<i) != 0:
			return repeated(name)
		case s.fields[i].optional && r.token.Null() && r.from != fromStore:
			return within(name, errNull)
		}
		seen |= 1 << i
		member := v
		for _, index := range s.fields[i].index {
			if member.Kind() == reflect.Pointer && member.IsNil() {
				if !member.CanSet() {
					return within(name, notOfType(member))
				}
				member.Set(reflect.New(member.Type().Elem()))
			}
			member = reflect.Indirect(member).Field(index)
		}
		return within(name, r.value(s.fields[i].shape, member))
	})
	if err != nil || r.from == fromStore {
		return err
	}
	for i, f := range s.fields {
		if !f.optional && seen&(1<<i) == 0 {
			return fault.New(reason.JSONMissingField, fault.Quote(f.name))
		}
	}
	return nil
}

// unknown passes over a member that the struct lacks, unless other readers would take it for one of its fields.
func (r *reader) unknown(s *shape, name []byte) *fault.Fault {
	if r.from == fromCaller {
		return fault.New(reason.JSONUnknownField, fault.Quote(name))
	}
	if i := slices.IndexFunc(s.fields, func(f field) bool { return bytes.EqualFold([]byte(f.name), name) }); i >= 0 && !r.lax {
		return fault.New(reason.JSONFieldCase, fault.Quote(name), fault.Quote(s.fields[i].name))
	}
	r.skipped = true
	_, err := r.anything()
	return within(name, err)
}
