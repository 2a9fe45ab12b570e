package contract

import (
	"encoding"
	standard "encoding/json"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/segmentio/encoding/json"

	"harbourline.example/calltree/internal/protocol/limits"
)

// A type that the quicker library gets wrong is walked here, by the fields that the reader will look for. That library writes
// only its leaves. Another library would read more or less of a tag or a type than the reader does, and lose fields.

// isEndless stops a value that holds itself, and none that could be stored. Such a value either soon outgrows any record, or is a
// ring of pointers, which goes deeper without writing anything.
func isEndless(depth, written int) bool {
	const usualDepth, levelsPerByte = 1000, 4
	return depth > usualDepth && (written > limits.ValueBytes || depth > usualDepth+levelsPerByte*written)
}

var errUnwritable = errors.New("the value cannot be written")

func encodeDelicate(pointer any) ([]byte, error) {
	written, err := appendValue(nil, reflect.ValueOf(pointer), 0)
	// A type's own method may have named a field twice, and that could never be read.
	if err == nil && !jsontext.Value(written).IsValid(jsontext.AllowInvalidUTF8(true)) && !isReadable(written) {
		err = errUnwritable
	}
	return written, err
}

// isReadable is slower than the library's check, which however refuses whatever is nested more than 10,000 deep.
func isReadable(text []byte) bool {
	_, err := readAs[any](&reader{tokens: tokens{text: text}, from: fromStore}, layoutOf(reflect.TypeFor[any]()))
	return err == nil
}

func appendValue(to []byte, v reflect.Value, depth int) ([]byte, error) {
	kind := v.Kind()
	switch {
	case isEndless(depth, len(to)):
		return nil, errUnwritable
	case (kind == reflect.Pointer || kind == reflect.Interface) && v.IsNil():
		return append(to, "null"...), nil
	case kind == reflect.Pointer, kind == reflect.Interface:
		return appendValue(to, v.Elem(), depth+1)
	case !v.CanInterface(): // Only a struct is embedded under a name that is not exported.
		return appendStruct(to, v, depth)
	}
	pointer := pointerTo(v)
	switch pointer.Interface().(type) {
	case standard.Marshaler, encoding.TextMarshaler:
		return json.Append(to, pointer.Interface(), 0)
	}
	switch {
	case kind == reflect.Struct:
		return appendStruct(to, pointer.Elem(), depth)
	case kind == reflect.Map && !v.IsNil():
		return appendMap(to, v, depth)
	case kind == reflect.Array, kind == reflect.Slice && !v.IsNil() && v.Type().Elem().Kind() != reflect.Uint8:
		return appendList(to, v, depth)
	case kind == reflect.Map, kind == reflect.Slice && v.IsNil():
		return append(to, "null"...), nil
	}
	return json.Append(to, pointer.Interface(), 0)
}

// pointerTo lets a value's own methods be called wherever it is, so that a big.Int in a map is not written as {}.
func pointerTo(v reflect.Value) reflect.Value {
	if v.CanAddr() {
		return v.Addr()
	}
	pointer := reflect.New(v.Type())
	pointer.Elem().Set(v)
	return pointer
}

func appendList(to []byte, v reflect.Value, depth int) (_ []byte, err error) {
	to = append(to, '[')
	for i := 0; i < v.Len() && err == nil; i++ {
		to, err = appendValue(separated(to), v.Index(i), depth+1)
	}
	return append(to, ']'), err
}

func separated(to []byte) []byte {
	if last := to[len(to)-1]; last == '[' || last == '{' {
		return to
	}
	return append(to, ',')
}

func appendName(to []byte, name string) []byte {
	return append(json.AppendEscape(separated(to), name, 0), ':')
}

func appendMap(to []byte, v reflect.Value, depth int) (_ []byte, err error) {
	values := map[string]reflect.Value{}
	for key, value := range v.Seq2() {
		name, err := keyText(key)
		if _, twice := values[name]; twice || err != nil {
			return nil, errUnwritable
		}
		values[name] = value
	}
	to = append(to, '{')
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if to, err = appendValue(appendName(to, name), values[name], depth+1); err != nil {
			return nil, err
		}
	}
	return append(to, '}'), nil
}

// keyText is the reverse of [setText], so it never calls MarshalJSON.
func keyText(key reflect.Value) (string, error) {
	if own, ok := reflect.TypeAssert[encoding.TextMarshaler](pointerTo(key)); ok {
		text, err := own.MarshalText()
		return string(text), err
	}
	switch {
	case key.Kind() == reflect.String:
		return key.String(), nil
	case key.CanInt():
		return strconv.FormatInt(key.Int(), 10), nil
	case key.CanUint():
		return strconv.FormatUint(key.Uint(), 10), nil
	}
	return "", errUnwritable
}

func appendStruct(to []byte, v reflect.Value, depth int) (_ []byte, err error) {
	to = append(to, '{')
	for _, f := range fieldsOf(v.Type()) {
		member, behindNil := v.FieldByIndexErr(f.index)
		if behindNil != nil || f.optional && isEmpty(member) {
			continue
		}
		to = appendName(to, f.name)
		start := len(to)
		if to, err = appendValue(to, member, depth+1); err != nil {
			return nil, err
		}
		if f.shape.kind == quotedKind && reflect.Indirect(member).IsValid() {
			to = json.AppendEscape(to[:start], string(to[start:]), 0)
		}
	}
	return append(to, '}'), nil
}

func isEmpty(v reflect.Value) bool {
	switch v.Kind() {
	case reflect.Array, reflect.Map, reflect.Slice:
		return v.Len() == 0
	default:
		return v.Kind() != reflect.Struct && v.IsZero()
	}
}

var structFields sync.Map // reflect.Type to []field

// fieldsOf also serves a struct that reads itself, whose shape lists no fields.
func fieldsOf(t reflect.Type) []field {
	known, ok := structFields.Load(t)
	if !ok {
		b := shaper{begun: map[reflect.Type]*shape{}}
		known, _ = structFields.LoadOrStore(t, b.distinct(t, b.fields(t, nil)))
	}
	return known.([]field)
}
