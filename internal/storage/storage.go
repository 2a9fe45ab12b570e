// Package storage keeps named objects away from a validator's own disk: in a folder, or in a bucket of an S3-compatible server.
//
// An object is written and read whole, so those who have much to store cut it into objects of a few MiB. Storage is not trusted.
// Encryption hides what an object holds, but not its name or its size, and it does not say who wrote it.
package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
)

// MostBytes is the size of the largest object.
const MostBytes = 256 << 20

// Config says where storage is.
type Config struct {
	// Location is a folder that exists, or an address such as https://s3.example/bucket/prefix?region=eu-west-1.
	Location string
	// CredentialsFile holds the access key and the secret key for an address, with white space between them.
	CredentialsFile string
	// KeyFile, if it is set, holds a key of the age format. With its public half alone, objects can be written but not read.
	KeyFile string
}

// IsAddress reports whether a location names a server, and not a folder.
func IsAddress(location string) bool { return strings.Contains(location, "://") }

// Object is an entry of a list. Its Bytes are what it takes in storage.
type Object struct {
	Name  string
	Bytes int64
}

// Storage is safe for concurrent use. Names are paths as in package io/fs. Each method returns when its context ends.
type Storage struct {
	location string
	place    place
	key      key
}

// place is a folder or a bucket.
type place interface {
	put(ctx context.Context, name string, data []byte) error
	get(ctx context.Context, name string) ([]byte, error)
	list(ctx context.Context, dir string) ([]Object, error)
	remove(ctx context.Context, name string) error
}

// Open reads the credentials and the key. It does not touch the storage, which may be down.
func Open(config Config) (s *Storage, err error) {
	s = &Storage{location: config.Location}
	switch {
	case config.Location == "":
		err = errors.New("no folder or address is given")
	case IsAddress(config.Location):
		s.place, err = openBucket(config.Location, config.CredentialsFile)
	default:
		s.place = newFolder(config.Location)
	}
	if err == nil && config.KeyFile != "" {
		s.key, err = readKey(config.KeyFile)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// String returns the location.
func (s *Storage) String() string { return s.location }

// WriteOnly reports whether its key is only the public half, so that it cannot read what it writes.
func (s *Storage) WriteOnly() bool { return s.key.public != nil && s.key.secret == nil }

// Put stores an object durably, in the place of any that has its name. No reader ever sees a part of it.
func (s *Storage) Put(ctx context.Context, name string, data []byte) error {
	stored, err := s.key.encrypt(data)
	switch {
	case err != nil:
	case !fs.ValidPath(name):
		err = fs.ErrInvalid
	case len(stored) > MostBytes:
		err = errTooLarge
	default:
		err = s.place.put(ctx, name, stored)
	}
	return s.explain("writing", name, err)
}

// Get returns an object. If there is none, its error is fs.ErrNotExist.
func (s *Storage) Get(ctx context.Context, name string) ([]byte, error) {
	if !fs.ValidPath(name) {
		return nil, s.explain("reading", name, fs.ErrInvalid)
	}
	data, err := s.place.get(ctx, name)
	if err == nil {
		data, err = s.key.decrypt(data)
	}
	return data, s.explain("reading", name, err)
}

// List returns the objects at any depth below a path, such as "a/b", in the order of their names. Those are whole names.
func (s *Storage) List(ctx context.Context, dir string) ([]Object, error) {
	if !fs.ValidPath(dir) {
		return nil, s.explain("listing", dir, fs.ErrInvalid)
	}
	objects, err := s.place.list(ctx, dir)
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return objects, s.explain("listing", dir, err)
}

// Delete removes an object, if it is there.
func (s *Storage) Delete(ctx context.Context, name string) error {
	if !fs.ValidPath(name) {
		return s.explain("deleting", name, fs.ErrInvalid)
	}
	return s.explain("deleting", name, s.place.remove(ctx, name))
}

func (s *Storage) explain(action, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s in %s: %w", action, name, s.location, err)
}

var errTooLarge = fmt.Errorf("it is larger than %d MiB", MostBytes>>20)

func readObject(from io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(from, MostBytes+1))
	if len(data) > MostBytes {
		return nil, errTooLarge
	}
	return data, err
}
