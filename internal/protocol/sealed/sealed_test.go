package sealed_test

import (
	"bytes"
	"testing"

	"harbourline.example/calltree/internal/protocol/sealed"
)

func TestOnlyTheSecretOpensAnIntactBox(t *testing.T) {
	secret, message := sealed.Secret{1: 1}, []byte("account/7")
	box, err := sealed.Seal(sealed.PublicKey(secret), sealed.Secret{1: 2}, message)
	if err != nil || bytes.Contains(box, message) {
		t.Fatalf("got %x, %v", box, err)
	}
	if opened, err := sealed.Open(secret, box); err != nil || !bytes.Equal(opened, message) {
		t.Errorf("got %q, %v", opened, err)
	}
	if _, err := sealed.Open(sealed.Secret{1: 3}, box); err == nil {
		t.Error("another secret opened the box")
	}
	for size := range box {
		if _, err := sealed.Open(secret, box[:size]); err == nil {
			t.Errorf("the first %d bytes were opened", size)
		}
	}
}

func TestNothingIsSealedToAKeyThatAnyoneCouldUse(t *testing.T) {
	for _, public := range [][]byte{nil, make([]byte, 32)} {
		if box, err := sealed.Seal(public, sealed.Secret{1: 2}, []byte("account/7")); err == nil {
			t.Errorf("got %x for key %x", box, public)
		}
	}
}
