package durable

import (
	"io/fs"
	"os"
)

// replace is not atomic, since Windows has no such rename.
func replace(path string, data []byte, mode fs.FileMode, _ bool) error {
	return os.WriteFile(path, data, mode)
}

// ownLike does nothing, since a new file inherits its folder's access.
func ownLike(*os.File, fs.FileInfo) {}
