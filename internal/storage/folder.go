package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"harbourline.example/calltree/internal/durable"
)

// folderCalls is how many calls may be in the file system at once. One on a mount that hangs holds a thread, even after its
// caller has given up.
const folderCalls = 16

// folder never makes its own root, since one that is missing is usually a disk that has not been mounted.
type folder struct {
	root  string
	calls chan struct{}
}

func newFolder(root string) *folder { return &folder{root, make(chan struct{}, folderCalls)} }

func (f *folder) path(name string) string { return filepath.Join(f.root, filepath.FromSlash(name)) }

// inFolder does some work if the root is there, and waits for it no longer than the context lasts.
func inFolder[T any](ctx context.Context, f *folder, work func() (T, error)) (none T, err error) {
	select {
	case f.calls <- struct{}{}:
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer func() { <-f.calls }()
		root, err := os.Stat(f.root)
		if errors.Is(err, fs.ErrNotExist) || err == nil && !root.IsDir() {
			err = fmt.Errorf("there is no folder %s: make it, or mount it", f.root)
		} else if err == nil {
			result, err = work()
		}
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

func (f *folder) put(ctx context.Context, name string, data []byte) error {
	_, err := inFolder(ctx, f, func() (done struct{}, err error) {
		if err := durable.MkdirAll(filepath.Dir(f.path(name))); err != nil {
			return done, err
		}
		return done, writeWhole(f.path(name), data)
	})
	return err
}

func (f *folder) get(ctx context.Context, name string, most int64) ([]byte, error) {
	data, err := inFolder(ctx, f, func() ([]byte, error) {
		file, err := os.Open(f.path(name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return io.ReadAll(io.LimitReader(progressing{file, ctx}, most))
	})
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) {
		err = passingError{err, true}
	}
	return data, err
}

func (f *folder) list(ctx context.Context, dir string, deep bool) ([]Object, error) {
	return inFolder(ctx, f, func() ([]Object, error) { return f.walk(ctx, dir, deep) })
}

// walk follows links, and leaves out hidden files, which are writes that have not ended. A file that is deleted meanwhile is
// listed, since the one that has replaced it may not be.
func (f *folder) walk(ctx context.Context, dir string, deep bool) (objects []Object, err error) {
	entries, err := os.ReadDir(f.path(dir))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, f.refuseBrokenLink(dir)
	} else if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		found := []Object{{Name: path.Join(dir, entry.Name())}}
		info, err := os.Stat(f.path(found[0].Name))
		switch {
		case errors.Is(err, fs.ErrNotExist):
			err = f.refuseBrokenLink(found[0].Name)
		case err != nil:
		case deep && info.IsDir():
			found, err = f.walk(ctx, found[0].Name, deep)
		case deep:
			found[0].Bytes = info.Size()
		case !info.IsDir():
			found = nil
		}
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return nil, err
		}
		noteProgress(ctx)
		objects = append(objects, found...)
	}
	return objects, nil
}

// refuseBrokenLink fails if a name is missing only because a link on its path leads nowhere, as to a disk that is not mounted.
func (f *folder) refuseBrokenLink(name string) error {
	for ; name != "."; name = path.Dir(name) {
		if _, err := os.Stat(f.path(name)); err == nil {
			break
		}
		if target, err := os.Readlink(f.path(name)); err == nil {
			return fmt.Errorf("%s is a link to %s, which does not exist: mount it", f.path(name), target)
		}
	}
	return nil
}

func (f *folder) identity(ctx context.Context) (string, error) {
	return inFolder(ctx, f, func() (string, error) {
		var root syscall.Stat_t
		err := syscall.Stat(f.root, &root)
		return fmt.Sprintf("%d:%d", root.Dev, root.Ino), err
	})
}

func (f *folder) remove(ctx context.Context, name string) error {
	_, err := inFolder(ctx, f, func() (done struct{}, err error) { return done, unlessMissing(os.Remove(f.path(name))) })
	return err
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
