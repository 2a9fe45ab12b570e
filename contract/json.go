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

func decode[T any](encoded []byte) (value T, ok bool) {
	const flags = json.DontCopyString | json.DontMatchCaseInsensitiveStructFields | json.UseNumber
	rest, err := json.Parse(encoded, &value, flags)
	return value, err == nil && len(rest) == 0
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
