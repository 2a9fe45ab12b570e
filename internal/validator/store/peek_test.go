package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/validator/store"
)

func TestPeekingAtARottenTableFindsDamage(t *testing.T) {
	options, _ := withTable(t)
	s, err := store.Open(options) // This leaves nothing in the log.
	if err != nil {
		t.Fatal(err)
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	tables, _ := filepath.Glob(filepath.Join(options.Dir, "*.sst"))
	for _, table := range tables {
		contents, err := os.ReadFile(table)
		if err != nil {
			t.Fatal(err)
		}
		contents[0] ^= 1
		if err := os.WriteFile(table, contents, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	err = store.Peek(options.Dir, func(_ []byte, get func(string) []byte) { get("key") })
	if !errors.Is(err, store.ErrDamaged) {
		t.Errorf("it ended with %v", err)
	}
}
