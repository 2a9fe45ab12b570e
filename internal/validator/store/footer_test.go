package store_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/validator/store"
)

func TestAnyFlippedBitOfATablesVersionIsDamage(t *testing.T) {
	options := store.Options{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Failed: func(error) {}}
	for range 2 { // The second opening turns the first one's log into a table.
		s, err := store.Open(options)
		if err != nil {
			t.Fatal(err)
		}
		s.Set("key", []byte("value"))
		if err := errors.Join(s.Commit(s.Freeze(), []byte("record")), s.Close()); err != nil {
			t.Fatal(err)
		}
	}
	tables, _ := filepath.Glob(filepath.Join(options.Dir, "*.sst"))
	whole, err := os.ReadFile(tables[0])
	if err != nil {
		t.Fatal(err)
	}
	for bit := range 32 {
		damaged := append([]byte{}, whole...)
		damaged[len(damaged)-12+bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(tables[0], damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := store.Open(options); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("with bit %d flipped, it opened with %v", bit, err)
		}
	}
}
