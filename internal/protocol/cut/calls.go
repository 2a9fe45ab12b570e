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

// ID names an id that a rejected call has used up. It is long enough that no member can find one of its own to match another's.
type ID [12]byte

// IDOf names a submitter's id.
func IDOf(submitter, id string) ID {
	hash := identity.Hash("calltree barred id", []byte(submitter), []byte(id))
	return ID(hash[:])
}

// RejectionOf is CallOf for a call that has used up its id, as a withdrawn one need not have. The name begins with that id's.
func RejectionOf(submitter, id string, intent []byte) Call {
	call, used := CallOf(id, intent), IDOf(submitter, id)
	copy(call[:], used[:])
	return call
}

// ID returns the id that the call has used up. If it has used up none, no id has that name.
func (c Call) ID() ID { return ID(c[:]) }

// BarredCalls is empty for a nil cut.
func BarredCalls(terms *wire.Cut) (calls []Call) {
	for _, entry := range terms.GetBarred() {
		if len(entry) == len(Call{}) {
			calls = append(calls, Call(entry))
		}
	}
	return calls
}
