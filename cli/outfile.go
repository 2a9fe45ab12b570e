package cli

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"harbourline.example/calltree/internal/durable"
)

// A command replaces a file, or adds to it, only if it is empty or begins as that command's own output does. A slip of the hand
// may name a private key, or the only copy of the day's payments.

// beginning returns the first bytes of a file that is about to be written, after any byte order mark. It returns none if
// there is nothing to lose, as with a new name or a pipe.
func beginning(path string) ([]byte, error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil, nil //nolint:nilerr // If the path is unusable, that is reported when it is written.
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	begins, err := io.ReadAll(io.LimitReader(file, 1<<10))
	return bytes.TrimPrefix(begins, []byte("\ufeff")), err
}

// firstRow returns nil for text that is not CSV.
func firstRow(text []byte) []string {
	row, _ := csv.NewReader(bytes.NewReader(text)).Read()
	return row
}

// writeWhole makes a file appear only once all of it has been written, so that part of a statement is never taken for the whole.
func writeWhole(path string, write func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return usageError("--csv: %s is not an ordinary file; use - for standard output", path)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return fmt.Errorf("writing %s: %w", path, err)
	}
	if err := write(file); err != nil {
		return errors.Join(err, file.Cleanup())
	}
	return errors.Join(file.CloseAtomicallyReplace(), file.Cleanup(), durable.SyncDir(filepath.Dir(path)))
}
