package mark

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// inMemory reports whether a path, which need not exist yet, is on a file system that a reboot empties.
func inMemory(path string) bool {
	var system unix.Statfs_t
	if err := unix.Statfs(path, &system); err != nil {
		return path != filepath.Dir(path) && inMemory(filepath.Dir(path))
	}
	return system.Type == unix.TMPFS_MAGIC || uint32(system.Type) == unix.RAMFS_MAGIC
}
