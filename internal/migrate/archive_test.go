package migrate_test

import (
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/testing/fixture"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path ...string) []byte {
	t.Helper()
	contents, err := os.ReadFile(filepath.Join(path...))
	must(t, err)
	return contents
}

// unpack returns a new copy of a folder that testdata/make.sh made.
func unpack(t *testing.T, name string) string {
	return fixture.Unpack(t, filepath.Join("testdata", name+".tar.zst"))
}
