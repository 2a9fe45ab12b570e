package view

import (
	"errors"
	"strings"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
)

// IsStranger reports whether a ledger has turned down a member's question because it has no member of that name. Validators tell
// that from a wrong key only in words.
func IsStranger(err error, member string) bool {
	why, denied := denial(err)
	return denied && strings.HasSuffix(why, member+" is not a member")
}

// IsWrongKey reports whether a ledger that has a member has turned down the key that signed its question.
func IsWrongKey(err error, member string) bool {
	_, denied := denial(err)
	return denied && !IsStranger(err, member)
}

func denial(err error) (why string, denied bool) {
	if failure, ok := errors.AsType[*client.Error](err); ok && failure.Code == contract.Unauthorized {
		return failure.Reason, true
	}
	return "", false
}
