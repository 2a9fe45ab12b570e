package cut

import (
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/wire"
)

// Call names a call that a cut bars. A cut lists it among its barred keys, which are all longer, since programs of format 5 would
// refuse a header with a further field.
type Call [16]byte

// CallOf names a call by its id and its intent, which includes its signers.
func CallOf(id string, intent []byte) Call {
	hash := identity.Hash("calltree barred call", intent, []byte(id))
	return Call(hash[:])
}

// BarredCalls is empty for a nil cut.
func BarredCalls(terms *wire.Cut) (calls []Call) {
	for _, entry := range terms.GetBarred() {
		if len(entry) == len(Call{}) {
			calls = append(calls, Call(entry))
		}
	}
	return calls
}
