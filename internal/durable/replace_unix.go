//go:build !windows

package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// replace makes the new file in the folder of the old one, so that it gets that folder's group and default access.
func replace(path string, data []byte, mode fs.FileMode, masked bool) error {
	permissions := renameio.WithStaticPermissions(mode)
	if masked {
		permissions = renameio.WithPermissions(mode)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), permissions,
		renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	if old, err := os.Stat(path); err == nil {
		ownLike(file.File, old)
	}
	if _, err = file.Write(data); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	return errors.Join(err, file.Cleanup())
}

// ownLike gives a file another's group and owner. Only a member of the group may give that, and only root the owner. Anyone else
// keeps the file as their own.
func ownLike(file *os.File, model fs.FileInfo) {
	owner := model.Sys().(*syscall.Stat_t)
	_, _ = file.Chown(-1, int(owner.Gid)), file.Chown(int(owner.Uid), -1)
}
