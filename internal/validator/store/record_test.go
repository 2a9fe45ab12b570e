package store_test

import (
	"bytes"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/validator/store"
)

func TestALargeRecordLastsAsLongAsItsSnapshot(t *testing.T) {
	dir := t.TempDir()
	s := open(t, options(dir, nil))
	record := func(n byte) []byte { return bytes.Repeat([]byte{n}, 1<<18) }
	must(t, s.Commit(s.Freeze(), record(0)))
	first := s.Snapshot()
	for n := range byte(9) {
		must(t, s.Commit(s.Freeze(), record(n+1)))
	}
	if got, err := first.Record(); err != nil || !bytes.Equal(got, record(0)) {
		t.Errorf("the snapshot has the record %.9q, %v", got, err)
	}
	first.Close()
	must(t, s.Close())
	if got, err := store.ReadRecord(dir); err != nil || !bytes.Equal(got, record(9)) {
		t.Errorf("the store has the record %.9q, %v", got, err)
	}
	s = open(t, options(dir, nil))
	defer s.Close()
	must(t, s.Commit(s.Freeze(), record(10)))
	if left, _ := filepath.Glob(filepath.Join(dir, "record-*")); len(left) != 1 {
		t.Errorf("these files are left: %v", left)
	}
}
