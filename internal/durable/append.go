package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// AppendLine adds a line to a file, which it makes if need be. If the last line there has no end, it ends that first.
// The path may also name a pipe or a terminal.
func AppendLine(path string, line []byte, mode fs.FileMode) (err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, mode)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var text []byte
	if info.Mode().IsRegular() && info.Size() > 0 && !endsLine(path, info.Size()) {
		text = []byte{'\n'}
	}
	if _, err := file.Write(append(append(text, line...), '\n')); err != nil || !info.Mode().IsRegular() {
		return err
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	return errors.Join(syncFile(file), SyncDir(filepath.Dir(path)))
}

// endsLine reports false if it cannot tell, since a blank line does no harm.
func endsLine(path string, size int64) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var last [1]byte
	_, err = file.ReadAt(last[:], size-1)
	return err == nil && last[0] == '\n'
}
