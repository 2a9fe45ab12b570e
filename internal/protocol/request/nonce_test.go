package request_test

import (
	"bytes"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A nonce that is left on shows that the walk stopped short of it.
func TestTheSearchForANonceEndsWhereTheLongestCallDoes(t *testing.T) {
	envelope := func(signers int) []byte {
		signed := &wire.SignedCall{Call: []byte{1}, Attempt: 1}
		signed.Signatures, signed.Paths = slices.Repeat([]*wire.Signature{{}}, signers), make([][]byte, signers)
		encoded, _ := signed.MarshalVT()
		return encoded
	}
	for name, test := range map[string]struct {
		call []byte
		cut  bool
	}{
		"the most signers": {envelope(limits.Signers), true},
		"more":             {envelope(limits.Signers + 1), false},
		"a group":          {append([]byte{0x0b, 0x0c}, envelope(1)...), false},
	} {
		got := request.WithoutNonce(request.WithNonce(test.call, make([]byte, limits.CallNonceBytes)))
		if bytes.Equal(got, test.call) != test.cut {
			t.Errorf("%s: got %x", name, got)
		}
	}
}
