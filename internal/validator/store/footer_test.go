package store_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/validator/store"
)

// withTable makes a closed store that has a table, and returns the table's path.
func withTable(t *testing.T) (options store.Options, table string) {
	options = store.Options{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Failed: func(error) {}}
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
	if len(tables) == 0 {
		t.Fatal("the store has no table")
	}
	return options, tables[0]
}

func TestAClosedStoreThatHasATableCanBePeekedAt(t *testing.T) {
	options, _ := withTable(t)
	if record, err := store.ReadRecord(options.Dir); err != nil || string(record) != "record" {
		t.Errorf("its record is %q: %v", record, err)
	}
	var value, absent []byte
	err := store.Peek(options.Dir, func(_ []byte, get func(string) []byte) { value, absent = get("key"), get("other") })
	if err != nil || string(value) != "value" || absent != nil {
		t.Errorf("it read %q and %q: %v", value, absent, err)
	}
}

func TestAnyFlippedBitOfATablesVersionIsDamage(t *testing.T) {
	options, table := withTable(t)
	whole, err := os.ReadFile(table)
	if err != nil {
		t.Fatal(err)
	}
	for bit := range 32 {
		damaged := append([]byte{}, whole...)
		damaged[len(damaged)-12+bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(table, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := store.Open(options); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("with bit %d flipped, it opened with %v", bit, err)
		}
	}
}
