package storage_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/storage"
)

func TestAnEarlierSecretKeyOpensWhatWasStoredForItsWriters(t *testing.T) {
	config := storage.Config{Location: t.TempDir(), KeyFile: filepath.Join(t.TempDir(), "key")}
	openWith := func(keys string) *storage.Storage {
		written := os.WriteFile(config.KeyFile, []byte(keys), 0o600)
		opened, err := storage.Open(config)
		if err = errors.Join(written, err); err != nil {
			t.Fatal(err)
		}
		return opened
	}
	earlier, public, first := storage.NewKey()
	present, _, second := storage.NewKey()
	if err := errors.Join(first, second, openWith(public).PutForWriters(t.Context(), "tip", []byte("certificate"))); err != nil {
		t.Fatal(err)
	}
	if _, err := openWith(present).Get(t.Context(), "tip"); !errors.Is(err, storage.ErrKey) {
		t.Error("without that key it gives", err)
	}
	if got, err := openWith(present+earlier).Get(t.Context(), "tip"); string(got) != "certificate" {
		t.Errorf("with that key it gives %q: %v", got, err)
	}
}
