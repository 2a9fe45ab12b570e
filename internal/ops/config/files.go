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
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"harbourline.example/calltree/internal/durable"
)

// ReadText reads a file as Text does.
func ReadText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, err := Text(data)
	return text, blame(path, err)
}

// Text returns UTF-8 text less any byte order mark, and refuses any other encoding.
func Text(data []byte) ([]byte, error) {
	switch {
	case bytes.IndexByte(data, 0) >= 0:
		return nil, errors.New("it is in UTF-16, or is not text: save it as UTF-8")
	case !utf8.Valid(data):
		return nil, errors.New("it is not in UTF-8: save it as UTF-8")
	}
	return bytes.TrimPrefix(data, []byte("\ufeff")), nil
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
	return durable.Replace(path, data, 0o644)
}

// Resolve makes the paths that a file gives relative to that file's folder. Empty ones stay empty.
func Resolve(file string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(file), *path)
		}
	}
}

// WriteNew writes a public file that does not exist yet.
func WriteNew(path string, data []byte) error { return durable.WriteNew(path, data, 0o644) }
