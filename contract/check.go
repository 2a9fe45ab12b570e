package contract

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/segmentio/encoding/json"
)

// maxNesting bounds how deep arrays and objects may lie within each other.
const maxNesting = 32

var (
	errNesting = fmt.Errorf("nested more than %d deep", maxNesting)
	errNull    = errors.New("must not be null")
	anyJSON    = &shape{kind: reflect.Interface, nilable: true}
)

type unknownFields bool

const (
	refuseUnknown unknownFields = false
	ignoreUnknown unknownFields = true
)

// check says how a JSON text departs from the shape. It leaves punctuation to the decoder.
func (s *shape) check(encoded []byte, unknown unknownFields) error {
	if !utf8.Valid(encoded) {
		return errors.New("not UTF-8")
	}
	c := checker{unknown: unknown}
	c.Reset(encoded)
	defer c.Reset(nil)
	if !c.advance() {
		return errMalformed
	}
	return c.value(s)
}

type checker struct {
	json.Tokenizer
	unknown unknownFields
}

// advance moves to the next token that is not a comma or a colon.
func (c *checker) advance() bool {
	for c.Next() {
		if c.Delim != ',' && c.Delim != ':' {
			return true
		}
	}
	return false
}

// value checks the value that begins at the current token, and stops on its last token.
func (c *checker) value(s *shape) error {
	switch {
	case c.Delim == '}' || c.Delim == ']':
		return errMalformed
	case c.Depth > maxNesting:
		return errNesting
	case c.Value.Null() && s.nilable:
		return nil
	case c.Value.Null():
		return errNull
	case s.kind == reflect.Interface:
		return c.skip()
	case s.kind == reflect.Int || s.kind == reflect.Uint:
		return c.integer(s)
	case s.kind == reflect.String && c.Value.String(), s.kind == reflect.Bool && (c.Value.True() || c.Value.False()):
		return nil
	case s.kind == reflect.Slice && c.Delim == '[':
		return c.array(s)
	case s.kind == reflect.Map && c.Delim == '{':
		return c.mapping(s)
	case s.kind == reflect.Struct && c.Delim == '{':
		return c.object(s)
	}
	return errors.New(expectations[s.kind])
}

var expectations = map[reflect.Kind]string{
	reflect.String: "must be a string",
	reflect.Bool:   "must be true or false",
	reflect.Slice:  "must be an array",
	reflect.Map:    "must be an object",
	reflect.Struct: "must be an object",
}

func (c *checker) skip() error {
	switch c.Delim {
	case '[':
		return c.array(&shape{element: anyJSON})
	case '{':
		return c.mapping(&shape{element: anyJSON})
	}
	return nil
}

func (c *checker) integer(s *shape) (err error) {
	if s.kind == reflect.Int {
		_, err = strconv.ParseInt(string(c.Value), 10, s.bits)
	} else {
		_, err = strconv.ParseUint(string(c.Value), 10, s.bits)
	}
	if err != nil {
		return fmt.Errorf("must be an integer that fits %v%d", s.kind, s.bits)
	}
	return nil
}

func (c *checker) array(s *shape) error {
	for n := 0; c.advance(); n++ {
		if c.Delim == ']' {
			if s.length != 0 && n != s.length {
				return fmt.Errorf("must have %d elements", s.length)
			}
			return nil
		}
		if err := c.value(s.element); err != nil {
			return fmt.Errorf("element %d: %w", n, err)
		}
	}
	return errMalformed
}

// member moves to the value of an object's next member, and returns its name. At the object's end, more is false.
func (c *checker) member() (name []byte, more bool, err error) {
	if !c.advance() {
		return nil, false, errMalformed
	}
	if c.Delim == '}' {
		return nil, false, nil
	}
	if !c.Value.String() {
		return nil, false, errMalformed
	}
	if name = c.String(); !c.advance() {
		return nil, false, errMalformed
	}
	return name, true, nil
}

func (c *checker) mapping(s *shape) error {
	seen := map[string]bool{}
	for {
		name, more, err := c.member()
		if !more {
			return err
		}
		if seen[string(name)] {
			return fmt.Errorf("%.64q appears twice", name)
		}
		seen[string(name)] = true
		if err := c.value(s.element); err != nil {
			return fmt.Errorf("%.64q: %w", name, err)
		}
	}
}

func (c *checker) object(s *shape) error {
	var seen uint64
	for {
		name, more, err := c.member()
		if err != nil {
			return err
		}
		if !more {
			return s.missing(seen)
		}
		switch i := slices.IndexFunc(s.fields, func(f field) bool { return f.name == string(name) }); {
		case i < 0 && c.unknown == refuseUnknown:
			return fmt.Errorf("%.64q is not a known field", name)
		case i < 0:
			err = c.value(anyJSON)
		case seen&(1<<i) != 0:
			return fmt.Errorf("%q appears twice", name)
		case s.fields[i].optional && c.Value.Null():
			err = errNull
		default:
			seen |= 1 << i
			err = c.value(s.fields[i].shape)
		}
		if err != nil {
			return fmt.Errorf("%.64q: %w", name, err)
		}
	}
}

func (s *shape) missing(seen uint64) error {
	for i, f := range s.fields {
		if !f.optional && seen&(1<<i) == 0 {
			return fmt.Errorf("%q is missing", f.name)
		}
	}
	return nil
}
