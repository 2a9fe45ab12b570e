package mark

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// CheckPlace fails if the mark cannot be written, or would not last as long as the votes. It changes nothing.
func (m *Mark) CheckPlace() error {
	dir := filepath.Dir(m.file)
	if err := unix.Access(dir, unix.W_OK); err != nil {
		return fmt.Errorf("it cannot write its mark in %s: %w", dir, err)
	}
	if err := unix.Access(m.file, unix.W_OK); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("it cannot write its mark, %s: %w", m.file, err)
	}
	if inMemory(m.file) && !inMemory(m.votes) {
		return fmt.Errorf("its mark would be lost at each boot, since %s is in memory", dir)
	}
	return nil
}

// PassesForUnused reports whether the mark is that of a new key, although the folder has been in use.
func (m *Mark) PassesForUnused() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.found == Unmarked && m.kept.place(nobody) >= 0
}
