package shipment

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"harbourline.example/calltree/internal/storage"
)

func TestDamageInAnEncryptedHeaderIsToldFromAnotherKey(t *testing.T) {
	b := newLightBench(t)
	b.rekey(false)
	b.restart()
	b.settle()
	listed := must(b.Shelf.List(t.Context()))
	span := listed.Log[len(listed.Log)-1]
	file := b.files(span.name(logDir))[0]
	b.check(os.WriteFile(file, bytes.ReplaceAll(must(os.ReadFile(file)), []byte("X25519"), []byte("X25518")), 0o600))
	for _, want := range []error{errDamaged, storage.ErrKey} {
		if _, err := b.Shelf.ListedBlocks(t.Context(), listed.Label, span); !errors.Is(err, want) {
			t.Errorf("want %q, and got %v", want, err)
		}
		b.rekey(false)
		b.restart()
	}
}
