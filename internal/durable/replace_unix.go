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
func replace(path string, data []byte, mode fs.FileMode) error {
	file, err := renameio.NewPendingFile(path,
		renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(mode), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	if old, err := os.Stat(path); err == nil {
		// Only a member of the group may keep that, and only root the owner. Anyone else makes the file their own.
		was := old.Sys().(*syscall.Stat_t)
		_, _ = file.Chown(-1, int(was.Gid)), file.Chown(int(was.Uid), -1)
	}
	if _, err = file.Write(data); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	return errors.Join(err, file.Cleanup())
}
