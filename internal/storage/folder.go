package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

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
		_, err := os.Stat(f.root)
		if errors.Is(err, fs.ErrNotExist) {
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
		return done, durable.Replace(f.path(name), data, 0o600)
	})
	return err
}

func (f *folder) get(ctx context.Context, name string) ([]byte, error) {
	return inFolder(ctx, f, func() ([]byte, error) {
		file, err := os.Open(f.path(name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return readObject(file)
	})
}

// list leaves out hidden files, which are writes that have not ended.
func (f *folder) list(ctx context.Context, dir string) ([]Object, error) {
	return inFolder(ctx, f, func() (objects []Object, err error) {
		err = fs.WalkDir(os.DirFS(f.root), dir, func(name string, entry fs.DirEntry, err error) error {
			var info fs.FileInfo
			if err == nil && !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
				info, err = entry.Info()
			}
			if info != nil {
				objects = append(objects, Object{name, info.Size()})
			}
			return unlessMissing(err)
		})
		return objects, err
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
