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

// PassesForUnused reports whether the mark is that of a new key, although the key has used the folder. Unless it is a
// founder's, that takes a stamp which names it, since a new key may have been given a copy of a peer's folder.
func (m *Mark) PassesForUnused(founder bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.found == Unmarked && m.kept.place(nobody) >= 0 && (founder || m.ownStamp)
}
