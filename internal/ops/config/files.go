// Package config reads and writes the files that operators and members keep: a validator's settings and keys, the
// public files that they exchange, and a client's network folder.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"
)

// ReadText reads a text file, less any byte order mark.
func ReadText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	return bytes.TrimPrefix(data, []byte("\ufeff")), err
}

// ReadTOML fills in settings from a file. Its errors name the line and the field, and an unknown field is one.
func ReadTOML(path string, settings any) error {
	data, err := ReadText(path)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(settings)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s, line %d: unknown field %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("%s, line %d: %.80s: %w", path, line, bytes.TrimSpace(bytes.Split(data, []byte("\n"))[line-1]), err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteTOML writes settings that ReadTOML reads.
func WriteTOML(path string, settings any) error {
	data, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o644)
}

// Resolve makes the paths that a file gives relative to that file's folder. Empty ones stay empty.
func Resolve(file string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(file), *path)
		}
	}
}

// WriteNew writes a file that does not exist yet.
func WriteNew(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}
