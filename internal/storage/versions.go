package storage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
)

// mostCopies is as many as a server lists in one answer.
const mostCopies = 1000

// ErrVersionsHidden means that a bucket refuses to show whether it keeps what has been replaced or deleted.
var ErrVersionsHidden = errors.New("the bucket does not show its old versions")

// Copy is an object. With a Version it has been replaced or deleted, and its bucket keeps it all the same.
type Copy struct {
	Object
	Version string
}

// FirstCopies returns the copies below a path that come first by name. With ErrVersionsHidden it returns the present ones.
func (s *Storage) FirstCopies(ctx context.Context, dir string) ([]Copy, error) {
	return s.copies(ctx, dir, true)
}

// FoldersOfCopies is Folders, with those that have only old versions left. It fails as FirstCopies does.
func (s *Storage) FoldersOfCopies(ctx context.Context, dir string) ([]Copy, error) {
	return s.copies(ctx, dir, false)
}

func (s *Storage) copies(ctx context.Context, dir string, deep bool) (copies []Copy, err error) {
	b, isBucket := s.place.(*bucket)
	if !isBucket {
		objects, err := s.list(ctx, dir, deep)
		for _, object := range objects[:min(len(objects), mostCopies)] {
			copies = append(copies, Copy{Object: object})
		}
		return copies, err
	}
	list := func(withVersions bool) error {
		return s.persist(ctx, func(ctx context.Context) (err error) {
			copies, err = b.copies(ctx, dir, deep, withVersions)
			return err
		})
	}
	refusal := list(true)
	if !errors.Is(refusal, ErrVersionsHidden) && !errors.Is(refusal, errors.ErrUnsupported) {
		return copies, s.explain("listing", dir, unreachable(refusal))
	}
	if err = unreachable(list(false)); err == nil && errors.Is(refusal, ErrVersionsHidden) {
		err = refusal
	}
	return copies, s.explain("listing", dir, err)
}

func (b *bucket) copies(ctx context.Context, dir string, deep, withVersions bool) (copies []Copy, err error) {
	below := b.below(dir)
	options := minio.ListObjectsOptions{Prefix: below, Recursive: deep, WithVersions: withVersions}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil && withVersions {
			return nil, weighOfVersions(object.Err)
		} else if object.Err != nil {
			return nil, weigh(object.Err)
		}
		if strings.HasSuffix(object.Key, "/") == deep || object.Key == below || object.IsDeleteMarker {
			continue
		}
		found := Copy{Object: Object{path.Join(dir, strings.TrimPrefix(object.Key, below)), object.Size}}
		if withVersions && !object.IsLatest {
			found.Version = object.VersionID
		}
		copies = append(copies, found)
		if len(copies) == mostCopies {
			break
		}
	}
	return copies, context.Cause(ctx)
}

// weighOfVersions tells a server that has no versions from one that keeps quiet about them.
func weighOfVersions(err error) error {
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusNotImplemented:
		return errors.ErrUnsupported
	case http.StatusForbidden:
		return fmt.Errorf("%w: %w", ErrVersionsHidden, err)
	}
	return weigh(err)
}

// startOf returns enough of a copy to tell which keys open it.
func (s *Storage) startOf(ctx context.Context, c Copy) (start []byte, err error) {
	b, isBucket := s.place.(*bucket)
	if !isBucket || c.Version == "" {
		return s.getStored(ctx, c.Name, headerBytes)
	}
	err = s.persist(ctx, func(ctx context.Context) (err error) {
		start, err = b.getVersion(ctx, c.Name, c.Version, headerBytes)
		if minio.ToErrorResponse(err).StatusCode == http.StatusForbidden {
			return weighOfVersions(err)
		}
		return err
	})
	return start, err
}
