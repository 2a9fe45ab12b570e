package migrate_test

import (
	"archive/tar"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"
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
	file, err := os.Open(filepath.Join("testdata", name+".tar.zst"))
	must(t, err)
	defer file.Close()
	unzipped, err := zstd.NewReader(file)
	must(t, err)
	defer unzipped.Close()
	dir := t.TempDir()
	for archive := tar.NewReader(unzipped); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return dir
		}
		must(t, err)
		if path := filepath.Join(dir, header.Name); header.Typeflag == tar.TypeDir {
			must(t, os.MkdirAll(path, 0o700))
		} else {
			contents, err := io.ReadAll(archive)
			must(t, errors.Join(err, os.WriteFile(path, contents, 0o600)))
		}
	}
}
