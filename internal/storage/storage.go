// Package storage keeps named objects away from a validator's own disk: in a folder, or in a bucket of an S3-compatible server.
//
// An object is written and read whole, so those who have much to store cut it into objects of a few MiB. Storage is not trusted.
// Encryption hides what an object holds, but not its name or its size, and it does not say who wrote it.
//
// A read fails in one of four ways: the object is absent (fs.ErrNotExist), is for another key (ErrKey) or is damaged
// (ErrDamaged), or nothing is known of it (ErrUnreachable).
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"time"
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

// Storage is safe for concurrent use. Names are paths as in package io/fs. Each method returns when its context ends, or
// when the storage has stalled.
type Storage struct {
	config Config
	place  place
	key    atomic.Pointer[key]
	// secondKeys is the file of a writer's second keys, or empty.
	secondKeys string
	// rottenAt is when an object was last found rotten, in Unix nanoseconds.
	rottenAt atomic.Int64
	patience
}

// place is a folder or a bucket.
type place interface {
	put(ctx context.Context, name string, data []byte) error
	// get returns the first bytes of an object. If it fails, it returns those that have arrived.
	get(ctx context.Context, name string, most int64) ([]byte, error)
	// list returns the objects at any depth below a path, or else only the folders that are in it.
	list(ctx context.Context, dir string, deep bool) ([]Object, error)
	remove(ctx context.Context, name string) error
	identity(ctx context.Context) (string, error)
}

// Open reads the credentials and the key. It does not touch the storage, which may be down.
func Open(config Config) (s *Storage, err error) {
	s = &Storage{config: config, patience: usualPatience}
	s.key.Store(&key{})
	switch {
	case config.Location == "":
		err = errors.New("no folder or address is given")
	case IsAddress(config.Location):
		s.place, err = openBucket(config.Location, config.CredentialsFile)
	default:
		s.place = newFolder(config.Location)
	}
	if err == nil {
		err = s.ReadKey(false)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// String returns the location.
func (s *Storage) String() string { return s.config.Location }

// Identity changes when the location comes to lead somewhere else, as a mount point does when its disk is unmounted. It may also
// change when the machine is restarted.
func (s *Storage) Identity(ctx context.Context) (identity string, err error) {
	err = watched(ctx, s.silence, func(ctx context.Context) (err error) {
		identity, err = s.place.identity(ctx)
		return err
	})
	return identity, s.explain("finding", ".", unreachable(err))
}

// slowestMount is the bytes a second that a folder must take. A write there shows no progress until it is synced.
const slowestMount = 8 << 10

// Put stores an object durably, in the place of any that has its name. No reader ever sees a part of it.
func (s *Storage) Put(ctx context.Context, name string, data []byte) error {
	return s.put(ctx, s.key.Load(), name, data)
}

// PutForWriters is Put for an object that the public half of the key opens too.
func (s *Storage) PutForWriters(ctx context.Context, name string, data []byte) error {
	k := s.key.Load()
	return s.put(ctx, cmp.Or(k.forWriters, k), name, data)
}

func (s *Storage) put(ctx context.Context, k *key, name string, data []byte) error {
	stored, err := k.encrypt(data)
	silence := 2 * s.silence
	if !IsAddress(s.config.Location) {
		silence += time.Duration(len(stored)/slowestMount) * time.Second
	}
	switch {
	case err != nil:
	case !fs.ValidPath(name):
		err = fs.ErrInvalid
	case len(stored) > MostBytes:
		err = errTooLarge
	default:
		err = unreachable(watched(ctx, silence, func(ctx context.Context) error { return s.place.put(ctx, name, stored) }))
	}
	return s.explain("writing", name, err)
}

// Get returns an object. If there is none, its error is fs.ErrNotExist.
func (s *Storage) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := s.getStored(ctx, name, MostBytes+1)
	if len(data) > MostBytes {
		data, err = nil, fmt.Errorf("%w: %w", ErrDamaged, errTooLarge)
	} else if err == nil {
		data, err = s.key.Load().decrypt(data)
	}
	return data, s.explain("reading", name, err)
}

func (s *Storage) getStored(ctx context.Context, name string, most int64) ([]byte, error) {
	if !fs.ValidPath(name) {
		return nil, fs.ErrInvalid
	}
	stored, err := s.read(ctx, name, most)
	if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return stored, err
	}
	return nil, unreachable(err)
}

// List returns the objects at any depth below a path, such as "a/b", in the order of their names. Those are whole names.
func (s *Storage) List(ctx context.Context, dir string) ([]Object, error) {
	return s.list(ctx, dir, true)
}

// Folders is List for the folders that are in a path, without what they hold. Some may be empty.
func (s *Storage) Folders(ctx context.Context, dir string) ([]Object, error) {
	return s.list(ctx, dir, false)
}

func (s *Storage) list(ctx context.Context, dir string, deep bool) (objects []Object, err error) {
	if !fs.ValidPath(dir) {
		return nil, s.explain("listing", dir, fs.ErrInvalid)
	}
	err = s.persist(ctx, func(ctx context.Context) (err error) {
		objects, err = s.place.list(ctx, dir, deep)
		return err
	})
	slices.SortFunc(objects, func(a, b Object) int { return cmp.Compare(a.Name, b.Name) })
	return objects, s.explain("listing", dir, unreachable(err))
}

// Delete removes an object, if it is there.
func (s *Storage) Delete(ctx context.Context, name string) error {
	if !fs.ValidPath(name) {
		return s.explain("deleting", name, fs.ErrInvalid)
	}
	err := watched(ctx, s.silence, func(ctx context.Context) error { return s.place.remove(ctx, name) })
	return s.explain("deleting", name, unreachable(err))
}

func unreachable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnreachable, err)
}

func (s *Storage) explain(action, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s in %s: %w", action, name, s, err)
}

var errTooLarge = fmt.Errorf("it is larger than %d MiB", MostBytes>>20)
