//go:build unix

package identity

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// CheckPrivate refuses a secret's file that is open to other users. A group may hold all of a machine's users, and a file gets
// one by default. So it may have access only if it is root's, or if the file's folder has been given to it by the set-group-ID
// bit, which is how Kubernetes hands a volume to a pod.
func CheckPrivate(path string) error {
	file, err := os.Stat(path)
	if err != nil {
		return err
	}
	open := file.Mode().Perm() & 0o077
	if open != 0 && (groupOf(file) == 0 || inFolderOf(groupOf(file), path)) {
		open &^= 0o070
	}
	if open != 0 {
		return fmt.Errorf("%s is open to other users; run: chmod 600 %[1]s", path)
	}
	return nil
}

func inFolderOf(group uint32, path string) bool {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return false
	}
	folder, err := os.Stat(filepath.Dir(path))
	return err == nil && folder.Mode()&os.ModeSetgid != 0 && groupOf(folder) == group
}

func groupOf(info os.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Gid }
