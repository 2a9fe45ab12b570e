package contract

import (
	"errors"

	"github.com/segmentio/encoding/json"
)

// The library's own error texts are never passed on. A reason is part of a certified outcome, so it must not differ
// between validators that were built with different releases of the library.
var errMalformed = errors.New("malformed JSON")

// usualBytes holds most values, so that encoding one allocates once.
const usualBytes = 128

// parse decodes JSON that a client or another contract wrote.
func parse[T any](encoded []byte, unknown unknownFields) (value T, err error) {
	if err := shapeOf[T]().check(encoded, unknown); err != nil {
		return value, err
	}
	return decode[T](encoded)
}

func decode[T any](encoded []byte) (value T, err error) {
	const flags = json.DontCopyString | json.DontMatchCaseInsensitiveStructFields | json.UseNumber
	if rest, err := json.Parse(encoded, &value, flags); err != nil || len(rest) > 0 {
		return value, errMalformed
	}
	return value, nil
}

func encode[T any](ctx Context, value T) []byte {
	encoded, err := json.Append(make([]byte, 0, usualBytes), &value, json.SortMapKeys)
	if err != nil {
		ctx.Reject(Failed, "a %T cannot be written as JSON", value)
	}
	return encoded
}

// operand encodes the value for the host's next operation, unless that was done in an earlier run.
func operand[T any](ctx Context, value T) []byte {
	if ctx.host.Replaying() {
		return nil
	}
	return encode(ctx, value)
}
