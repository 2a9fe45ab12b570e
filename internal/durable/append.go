package durable

import (
	"errors"
	"io"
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
	if err := WriteLine(file, append(append(text, line...), '\n')); err != nil || !info.Mode().IsRegular() {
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

// WriteLine writes a line to an output. If that is a file which takes only a part of it, as on a full disk, that is taken back.
// It would otherwise be joined to the next line that is added there, and both would be lost.
func WriteLine(out io.Writer, line []byte) error {
	written, err := out.Write(line)
	if file, ok := out.(*os.File); ok && err != nil && written > 0 {
		if info, _ := file.Stat(); info != nil && info.Mode().IsRegular() {
			return errors.Join(err, file.Truncate(info.Size()-int64(written)))
		}
	}
	return err
}
