package contract

import (
	"bytes"
	"encoding"
	standard "encoding/json"
	"fmt"
	"reflect"
	"strings"
	"time"
	"unicode/utf8"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/contract/internal/verbatim"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
)

// JSON libraries write some values that cannot be read, or are read as others. They put U+FFFD for each byte that is not UTF-8,
// write any year, drop the seconds of a zone's offset, and look only at the start of a json.Number. From format 4 such a value
// fails the tree. Reading every text back would more than double the cost of a write and still miss what was altered, so the
// value is searched instead, and only if its type or its text leaves room for doubt.

// replacement is how a byte that is not UTF-8 is written. A true U+FFFD is not escaped.
var replacement = []byte(`\ufffd`)

// encodeExactly is encode for a value that a method hands to its host.
func encodeExactly[T any](ctx Context, value T) []byte {
	if text, ok := any(value).(verbatim.JSON); ok {
		return text
	}
	layout := layoutOf(reflect.TypeFor[T]())
	if layout.kind == anyKind && any(value) != nil {
		layout = layoutOf(reflect.TypeOf(value))
	}
	if lost := layout.lossFor(ctx.host); lost != nil {
		ctx.fail(Failed, reason.LossyType, layout.goType, lost.of, lost.field)
	}
	encoded := encode(ctx, value)
	if layout.unchecked || layout.delicate || layout.rivals || bytes.Contains(encoded, replacement) {
		requireExact(ctx, value, encoded)
	}
	return encoded
}

// requireExact is a function of its own so that only a value which is searched moves to the heap.
func requireExact[T any](ctx Context, value T, encoded []byte) {
	w := writing{text: encoded, host: ctx.host, typesJudged: fault.Follows(ctx.host, rule.TypesJudged)}
	w.copiesJudged = fault.Follows(ctx.host, rule.CopiedWritersJudged)
	if !fault.BeforeFormat4(ctx.host) && (!utf8.Valid(encoded) || !w.isExact(reflect.ValueOf(&value))) {
		ctx.fail(Failed, reason.Inexact, fmt.Sprintf("%T", value))
	}
}

// readable is operand for a record. Only reading it shows whether a type's own methods agree, or an interface can be filled.
func readable[T any](ctx Context, key string, record T) []byte {
	encoded, t := operand(ctx, record), reflect.TypeFor[T]()
	if layout := layoutOf(t); encoded == nil || !layout.delicate && !layout.rivals || fault.BeforeFormat4(ctx.host) {
		return encoded
	}
	switch read, err := decode[T](ctx.host, encoded, fromStore); {
	case err != nil:
		fault.Tell(ctx.host, fault.At(key, err).Error())
	case fault.Follows(ctx.host, rule.ValuesReadBack) && layoutOf(t).delicate && !readsBack(&read, encoded):
		fault.Tell(ctx.host, key+": its type's methods read it back without something that was written, or with another value")
	default:
		return encoded
	}
	ctx.fail(Failed, reason.UnreadableRecord, key, t)
	return nil
}

// writing is a text that has been written from a value.
type writing struct {
	text []byte
	host Host
	// typesJudged is set unless values must be tried for lost fields, as in format 4.
	typesJudged  bool
	copiesJudged bool
}

// keeps reports whether a value that writes itself has been written unchanged.
func (w writing) keeps(v reflect.Value, as form) bool {
	return !altersWhatItHolds(v, as, w.text) && (w.typesJudged || !dropsField(v, as)) &&
		(!w.copiesJudged || !writesOnlyEmbedded(v, as))
}

// isExact reports whether a value was written unchanged. It has been written, so it does not hold itself. The answer is
// no more than yes or no, since which fault comes first depends on the order of a map.
func (w writing) isExact(v reflect.Value) bool {
	kind := v.Kind()
	if kind == reflect.Interface && !v.IsNil() && layoutOf(v.Elem().Type()).lossFor(w.host) != nil {
		return false
	}
	if kind == reflect.Pointer || kind == reflect.Interface {
		return v.IsNil() || w.isExact(v.Elem())
	}
	if v.CanInterface() && (kind == reflect.Struct || v.Type().PkgPath() != "") { // No other type has methods.
		switch own := pointerTo(v).Interface().(type) {
		case *time.Time:
			return isExactTime(*own)
		case *standard.Number:
			return *own == "" || standard.Valid([]byte(*own)) && strings.TrimSpace(string(*own)) == string(*own)
		case standard.Marshaler:
			return w.keeps(v, asValue)
		case encoding.TextMarshaler:
			written, _ := own.MarshalText()
			return utf8.Valid(written) && w.keeps(v, asValue)
		}
	}
	switch kind {
	case reflect.String:
		return utf8.ValidString(v.String())
	case reflect.Struct:
		return w.isExactStruct(v)
	case reflect.Map:
		return w.isExactMap(v)
	case reflect.Array, reflect.Slice:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			if !w.isExact(v.Index(i)) {
				return false
			}
		}
	default:
	}
	return true
}

func (w writing) isExactStruct(v reflect.Value) bool {
	if !w.typesJudged && holdsOpaque(v, -1) { // Two embedded types have a method of one name, so the struct has inherited neither.
		return false
	}
	for _, f := range fieldsOf(v.Type()) {
		member, behindNil := v.FieldByIndexErr(f.index)
		if behindNil == nil && (!f.optional || !isEmpty(member)) && !w.isExact(member) {
			return false
		}
	}
	return true
}

func (w writing) isExactMap(v reflect.Value) bool {
	for key, element := range v.Seq2() {
		name, _ := keyText(key)
		if t, isTime := reflect.TypeAssert[time.Time](key); isTime && !isExactTime(t) {
			return false
		}
		if !utf8.ValidString(name) || key.Kind() == reflect.Struct && !w.keeps(key, asKey) || !w.isExact(element) {
			return false
		}
	}
	return true
}

// isExactTime reports whether RFC 3339 has room for a time's year and offset.
func isExactTime(t time.Time) bool {
	const lastYear, minute, day = 9999, 60, 24 * 60 * 60
	_, offset := t.Zone()
	return t.Year() >= 0 && t.Year() <= lastYear && offset%minute == 0 && -day < offset && offset < day
}
