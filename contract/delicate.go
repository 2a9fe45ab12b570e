package contract

import (
	standard "encoding/json"
	"errors"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// encodeDelicate writes what encoding/json would, but for three things. It calls a value's own method wherever the value is, so
// that a big.Int in a map is not written as {}. And like the quicker library, it escapes no HTML and writes a duration as text.
func encodeDelicate(value any) ([]byte, error) { return json.Marshal(value, delicateOptions) }

var delicateOptions = json.JoinOptions(
	jsonv1.DefaultOptionsV1(), jsonv1.CallMethodsWithLegacySemantics(false), jsontext.EscapeForHTML(false),
	json.WithMarshalers(json.JoinMarshalers(
		writeAs(time.Duration.String),
		writeAs(func(n standard.Number) jsonv1.Number { return jsonv1.Number(n) }),
	)),
)

// writeAs has the values of one type written as those of another. Maps' keys stay as they are.
func writeAs[T, U any](convert func(T) U) *json.Marshalers {
	return json.MarshalToFunc(func(to *jsontext.Encoder, value T) error {
		if kind, length := to.StackIndex(to.StackDepth()); kind == '{' && length%2 == 0 {
			return errors.ErrUnsupported
		}
		return json.MarshalEncode(to, convert(value))
	})
}
