package contract

import (
	"reflect"
	"slices"
	"strings"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/contract/internal/verbatim"
)

// mostFlatMembers keeps the search for a repeated name short.
const mostFlatMembers = 16

// decodeUntyped reads for a script. Nearly all that it reads are small objects of strings and integers, which need no map.
func decodeUntyped(host Host, encoded []byte, from source, as reflect.Type) (any, *fault.Fault) {
	if members := readFlat(view(encoded)); members != nil && !fault.BeforeFormat3(host) {
		if meter, ok := host.(Meter); ok {
			meter.Spend(mapSteps)
		}
		return members, nil
	}
	if as == reflect.TypeFor[verbatim.Object]() {
		return decode[map[string]any](host, encoded, from)
	}
	return decode[any](host, encoded, from)
}

// readFlat decides nothing. Like a plain struct, it gives up at whatever is not compact and plainly right, and returns nil.
func readFlat(text string) *verbatim.Flat {
	flat := new(verbatim.Flat)
	flat.Members = flat.Room[:0]
	for opener := byte('{'); len(text) > 1 && text[0] == opener && len(flat.Members) < mostFlatMembers; opener = ',' {
		var m verbatim.Member
		var size int
		m.Name, size = plainString(text[1:])
		if size == 0 || len(text) < size+3 || text[size+1] != ':' {
			return nil
		}
		text = text[size+2:]
		m.IsText = text[0] == '"'
		if m.IsText {
			m.Text, size = plainString(text)
		} else {
			m.Integer, size = plainInteger(text)
		}
		place, repeated := slices.BinarySearchFunc(flat.Members, m.Name, func(other verbatim.Member, name string) int {
			return strings.Compare(other.Name, name)
		})
		if size == 0 || repeated {
			return nil
		}
		flat.Members, text = slices.Insert(flat.Members, place, m), text[size:]
	}
	if len(flat.Members) == 0 || text != "}" {
		return nil
	}
	return flat
}
