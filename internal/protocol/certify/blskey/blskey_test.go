package blskey

import (
	"bytes"
	"testing"
)

func TestThePublicKeyIsNotDerivedAgain(t *testing.T) {
	key := New([32]byte{1})
	first := key.Public().([]byte)
	want := bytes.Clone(first)
	clear(first)
	key.secret = New([32]byte{2}).secret
	if again := key.Public().([]byte); !bytes.Equal(again, want) {
		t.Errorf("the public key was %x, and is now %x", want, again)
	}
}
