package contract

import (
	"reflect"

	"github.com/segmentio/encoding/json"

	"harbourline.example/calltree/contract/internal/fault"
)

// decodeFormat1 reads a text as format 1 did, misreadings included, so that its last blocks replay to the state that was
// certified. It checked only the form of arguments and results, and left their meaning to the library.
func decodeFormat1[T any](encoded []byte, from source) (value T, err *fault.Fault) {
	if from != fromStore {
		mustCrossLedgers[T]()
		r := reader{tokens: tokens{text: encoded}, from: from, lax: true}
		if err := r.read(layoutOf(reflect.TypeFor[T]()).shape, reflect.ValueOf(new(T)).Elem()); err != nil {
			return value, err
		}
	}
	const flags = json.DontCopyString | json.DontMatchCaseInsensitiveStructFields | json.UseNumber
	if rest, err := json.Parse(encoded, &value, flags); err != nil || len(rest) > 0 {
		return value, errMalformed
	}
	return value, nil
}
