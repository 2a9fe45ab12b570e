package contract

import (
	"bytes"
	standard "encoding/json"
	"fmt"
	"reflect"
	"unsafe"

	"github.com/segmentio/encoding/json"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/contract/internal/verbatim"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
)

// usualBytes holds most values, so that encoding one allocates once.
const usualBytes = 128

func decode[T any](host Host, encoded []byte, from source) (T, *fault.Fault) {
	var skipped bool
	return decodeNoting[T](host, encoded, from, &skipped)
}

// decodeNoting also says whether the text has members that the type lacks.
func decodeNoting[T any](host Host, encoded []byte, from source, skipped *bool) (value T, err *fault.Fault) {
	if t := reflect.TypeFor[T](); t == reflect.TypeFor[verbatim.Value]() || t == reflect.TypeFor[verbatim.Object]() {
		data, err := decodeUntyped(host, encoded, from, t)
		value, _ = data.(T)
		return value, err
	}
	if fault.Format1(host) {
		return decodeFormat1[T](encoded, from)
	}
	if integer, wanted := any(&value).(*int64); wanted && len(encoded) > 0 { // A balance is read so.
		if n, size := plainInteger(view(encoded)); size == len(encoded) {
			*integer = n
			return value, nil
		}
	}
	layout := layoutOf(reflect.TypeFor[T]())
	if layout.plain != nil {
		if value, ok := decodePlain[T](layout.plain, encoded); ok {
			return value, nil
		}
	}
	// A read rule has no host, and so cannot tell whether its ledger has switched.
	follows := func(r rule.Rule) bool { return host != nil && fault.Follows(host, r) }
	switch {
	case layout.unread != nil && follows(rule.ValuesReadBack):
		return value, layout.unread.unreadable()
	case layout.unreadIn5 != nil && follows(rule.TypesJudged):
		return value, layout.unreadIn5.unreadable()
	}
	if layout.rivals && fault.BeforeFormat3(host) {
		layout = layout.format2
	}
	r := reader{tokens: tokens{text: encoded}, from: from, host: host, listsEnums: layout.delicate && follows(rule.EnumsListed)}
	value, err = readAs[T](&r, layout)
	*skipped = r.skipped
	if meter, ok := host.(Meter); ok && r.steps > 0 && !fault.BeforeFormat3(host) {
		meter.Spend(r.steps)
	}
	if err == nil && layout.heirs && follows(rule.ValuesReadBack) {
		if lost := passedOver(reflect.ValueOf(value), untyped(encoded)); lost != nil {
			return value, lost.unreadable()
		}
	}
	return value, err
}

func (l *loss) unreadable() *fault.Fault { return fault.New(reason.JSONUnreadField, l.of, l.field) }

func decodePlain[T any](p *plain, encoded []byte) (value T, ok bool) {
	size := p.read(view(encoded), unsafe.Pointer(&value))
	return value, size > 0 && size == len(encoded)
}

func readAs[T any](r *reader, layout *layout) (value T, err *fault.Fault) {
	err = r.read(layout.shape, reflect.ValueOf(&value).Elem())
	return value, err
}

func encode[T any](ctx Context, value T) []byte {
	p, place := layoutOf(reflect.TypeFor[T]()).plain, unsafe.Pointer(&value)
	if boxed, isAny := any(&value).(*any); isAny { // An event's data is.
		p, place = plainIn(boxed)
	}
	if p == nil {
		return encodeAny(ctx, value)
	}
	return bytes.Clone(p.write(make([]byte, 0, 4*usualBytes), place))
}

func encodeAny[T any](ctx Context, value T) []byte {
	t := reflect.TypeFor[T]()
	if t.Kind() == reflect.Interface {
		t = reflect.TypeOf(value)
	}
	switch {
	case t != nil && layoutOf(t).endless:
	case t != nil && layoutOf(t).delicate && !fault.BeforeFormat4(ctx.host):
		if encoded, err := encodeDelicate(&value); err == nil {
			return encoded
		}
	case t != nil && layoutOf(t).rivals && !fault.BeforeFormat3(ctx.host):
		if encoded, err := standard.Marshal(&value); err == nil {
			return encoded
		}
	default:
		if encoded, err := json.Append(make([]byte, 0, usualBytes), &value, json.SortMapKeys); err == nil {
			return encoded
		}
	}
	ctx.fail(Failed, reason.Unwritable, fmt.Sprintf("%T", value))
	return nil
}

// operand encodes the value for the host's next operation, unless that was done in an earlier run.
func operand[T any](ctx Context, value T) []byte {
	if !ctx.host.Replaying() {
		return encodeExactly(ctx, value)
	}
	// A type's own method may change its value, as a set that sorts itself does, so every run must call it alike.
	if layoutOf(reflect.TypeFor[T]()).delicate && fault.Follows(ctx.host, rule.WritersReplayed) {
		encodeExactly(ctx, value)
	}
	return nil
}
