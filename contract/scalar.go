package contract

import (
	"bytes"
	"encoding"
	"encoding/base64"
	"reflect"
	"regexp"
	"strconv"
	"time"
	"unicode/utf16"
	"unicode/utf8"
	"unsafe"

	"github.com/segmentio/encoding/json"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
)

// view is a string that shares the bytes, which a host has promised not to change.
func view(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

// unquote returns the text of the current token. Libraries turn every lone surrogate into U+FFFD, and so would make
// one name of many.
func (r *reader) unquote() ([]byte, *fault.Fault) {
	if r.escaped && bytes.ContainsRune(r.content, utf8.RuneError) && hasLoneSurrogate(r.token) {
		return r.content, r.inexact(fault.New(reason.JSONHalfChar))
	}
	return r.content, nil
}

// hasLoneSurrogate reports whether a JSON string escapes a surrogate that has no partner.
func hasLoneSurrogate(token []byte) bool {
	for i := 0; i < len(token); i++ {
		if token[i] != '\\' {
			continue
		}
		switch first := escapedUnit(token[i:]); {
		case !utf16.IsSurrogate(first):
			i++
		case utf16.DecodeRune(first, escapedUnit(token[i+escapeBytes:])) == utf8.RuneError:
			return true
		default:
			i += 2*escapeBytes - 1
		}
	}
	return false
}

const escapeBytes = len(`\u0000`)

// escapedUnit returns the number in the \u escape with which a text begins, or 0 if it begins otherwise.
func escapedUnit(text []byte) rune {
	if len(text) < escapeBytes || text[0] != '\\' || text[1] != 'u' {
		return 0
	}
	unit, _ := strconv.ParseUint(view(text[2:escapeBytes]), 16, 16) // The tokenizer has checked the digits.
	return rune(unit)
}

func notOfType(v reflect.Value) *fault.Fault { return fault.New(reason.JSONNotOfType, v.Type()) }

// refused is the fault for an error, if any, from a type's own method.
func refused(v reflect.Value, err error) *fault.Fault {
	if err != nil {
		return fault.Worded(err.Error(), reason.JSONNotOfType, v.Type())
	}
	return nil
}

func setInteger(v reflect.Value, digits []byte) *fault.Fault {
	name := "uint"
	if v.CanInt() {
		name = "int"
		if n, err := strconv.ParseInt(view(digits), 10, 64); err == nil && !v.OverflowInt(n) && digits[0] != '+' {
			v.SetInt(n)
			return nil
		}
	} else if n, err := strconv.ParseUint(view(digits), 10, 64); err == nil && !v.OverflowUint(n) {
		v.SetUint(n)
		return nil
	}
	return fault.New(reason.JSONNotInteger, name+strconv.Itoa(v.Type().Bits()))
}

// setText gives v the meaning of a string or of a map's key.
func setText(s *shape, v reflect.Value, text []byte) *fault.Fault {
	switch s.kind {
	case stringKind:
		v.SetString(view(text))
		return nil
	case integerKind:
		return setInteger(v, text)
	case timeKind:
		return setTime(v, view(text))
	case bytesKind:
		decoded, err := base64.StdEncoding.AppendDecode([]byte{}, text)
		if err != nil {
			return fault.New(reason.JSONNotBase64)
		}
		v.SetBytes(decoded)
		return nil
	case quotedKind:
		if s.element.kind == integerKind {
			return setInteger(v, text)
		}
		inner := &reader{tokens: tokens{text: text}}
		return inner.read(&shape{kind: s.element.kind}, v)
	}
	if custom, ok := reflect.TypeAssert[encoding.TextUnmarshaler](v.Addr()); ok {
		return refused(v, custom.UnmarshalText(text))
	}
	if v.Kind() == reflect.String { // A key does not go through UnmarshalJSON.
		return setText(&shape{kind: stringKind}, v, text)
	} else if v.CanInt() || v.CanUint() {
		return setInteger(v, text)
	}
	return notOfType(v)
}

// setJSON gives v the meaning of a value, which is passed both as it was written and as it was read.
func setJSON(s *shape, v reflect.Value, written []byte, data any) *fault.Fault {
	switch {
	case !v.CanInterface():
		return notOfType(v)
	case s.kind == timeKind:
		text, _ := data.(string)
		return setTime(v, text)
	case s.kind == scalarKind:
		return refused(v, json.Unmarshal(written, v.Addr().Interface()))
	}
	if err := v.Addr().Interface().(json.Unmarshaler).UnmarshalJSON(written); err != nil {
		return refused(v, err)
	}
	if v.Kind() == reflect.Struct { // A type that wraps a time has probably parsed it in the machine's zone.
		for _, member := range v.Fields() {
			if !member.CanSet() {
				continue
			}
			// A zone that the type has named is its own choice.
			if t, ok := reflect.TypeAssert[time.Time](member); ok && (t.Location() == time.Local || t.Location().String() == "") {
				member.Set(reflect.ValueOf(atFixedOffset(t)))
			}
		}
	}
	return nil
}

// rfc3339 leaves out what package time takes beyond the standard, or rounds, since its releases differ on that.
var rfc3339 = regexp.MustCompile(`^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d{1,9})?(Z|[+-]([01]\d|2[0-3]):[0-5]\d)$`)

func setTime(v reflect.Value, text string) *fault.Fault {
	t, err := time.Parse(time.RFC3339, text)
	if err != nil || !rfc3339.MatchString(text) {
		return fault.New(reason.JSONNotTime)
	}
	v.Set(reflect.ValueOf(atFixedOffset(t)))
	return nil
}

// atFixedOffset takes a time out of the machine's zone, in which package time puts it whenever the offsets agree. The
// zone's summer time would otherwise move the result of AddDate on some validators.
func atFixedOffset(t time.Time) time.Time {
	if _, offset := t.Zone(); offset != 0 {
		return t.In(time.FixedZone("", offset))
	}
	return t.UTC()
}
