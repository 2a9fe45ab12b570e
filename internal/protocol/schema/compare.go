package schema

import (
	"fmt"
	"slices"
)

// Problem says why a value does not fit.
type Problem uint8

// The problems.
const (
	// Unknown is a field that is written, and that the reader lacks.
	Unknown Problem = iota
	// Missing is a field that the reader needs, and that may not be written.
	Missing
	// Mistyped is a value of a kind that the reader never takes.
	Mistyped
	// Narrowed is a value that the reader takes only sometimes.
	Narrowed
)

// Elements stands in a path for those of a list or a map.
const Elements = "*"

// Misfit is a way in which a value of one type may not be of another.
type Misfit struct {
	Problem
	// Path names the fields that lead to it.
	Path          []string
	Written, Read *Type
}

// Arguments returns the ways in which arguments of one type may be rejected by a method that takes another.
func Arguments(written, read *Type) []Misfit {
	c := comparison{begun: map[[2]*Type]bool{}}
	c.compare(nil, Field{Type: written}, Field{Type: read})
	return c.misfits
}

// Results is Arguments for a result, whose reader passes over the fields that it lacks.
func Results(written, read *Type) []Misfit {
	return slices.DeleteFunc(Arguments(written, read), func(m Misfit) bool { return m.Problem == Unknown })
}

type comparison struct {
	// begun has the pairs that are being compared further out.
	begun   map[[2]*Type]bool
	misfits []Misfit
}

func (c *comparison) compare(path []string, from, to Field) {
	pair, written, read := [2]*Type{from.Type, to.Type}, from.values(), to.values()
	if c.begun[pair] || read.Kind == Any {
		return
	}
	c.begun[pair] = true
	defer delete(c.begun, pair)
	note := func(problem Problem) { c.misfits = append(c.misfits, Misfit{problem, path, written, read}) }
	switch {
	case written.form() != read.form() && written.form() != Any && read.form() != Any:
		note(Mistyped)
		return
	case narrows(written, read):
		note(Narrowed)
	}
	switch {
	case written.Kind == Struct && read.Kind == Struct:
		c.compareFields(path, written, read)
	case written.Kind == Struct && read.Kind == Map:
		for _, f := range written.Fields {
			c.compare(below(path, f.Name), f, Field{Type: read.Element})
		}
	case written.Element != nil && read.Element != nil:
		c.compare(below(path, Elements), Field{Type: written.Element}, Field{Type: read.Element})
	}
}

func (c *comparison) compareFields(path []string, written, read *Type) {
	for _, f := range written.Fields {
		if known := read.Field(f.Name); known != nil {
			c.compare(below(path, f.Name), f, *known)
		} else {
			c.misfits = append(c.misfits, Misfit{Unknown, below(path, f.Name), f.Type, nil})
		}
	}
	for _, f := range read.Fields {
		if given := written.Field(f.Name); !f.Optional && (given == nil || given.Optional) {
			c.misfits = append(c.misfits, Misfit{Missing, below(path, f.Name), nil, f.Type})
		}
	}
}

// values is the type of a field that is there. An optional one is left out, and is never null.
func (f Field) values() *Type {
	t := *f.Type
	t.Nullable = t.Nullable && !f.Optional
	return &t
}

func below(path []string, name string) []string { return append(slices.Clip(path), name) }

// form is the kind that the JSON has.
func (t *Type) form() Kind {
	switch {
	case t.InString:
		return String
	case t.Kind == Struct:
		return Map
	case slices.Contains([]Kind{Bool, Integer, String, List, Map}, t.Kind):
		return t.Kind
	}
	return Any
}

// narrows looks at two types that may have the same form, but not at their fields and elements.
func narrows(written, read *Type) bool {
	switch {
	case written.Nullable && !read.Nullable:
		return true
	case written.InString && read.Kind == String:
		return false
	case written.Kind == Struct && read.Kind == Map:
		return read.Key.Kind != String
	case written.Kind != read.Kind:
		return true
	case read.Kind == Map:
		return read.Key.Kind != String && narrows(written.Key, read.Key)
	case read.Length != nil:
		return written.Length == nil || *written.Length != *read.Length
	}
	return written.Bits > read.Bits || written.Signed && !read.Signed
}

// String describes a type, but not its fields and elements.
func (t *Type) String() string {
	words := string(t.Kind)
	switch {
	case t.Bits > 64:
	case t.Bits > 0 && t.Signed:
		words += fmt.Sprintf(" (int%d)", t.Bits+1)
	case t.Bits > 0:
		words += fmt.Sprintf(" (uint%d)", t.Bits)
	case t.Length != nil:
		words += fmt.Sprint(" of ", *t.Length)
	case t.Key != nil && t.Key.Kind != String:
		words += " keyed by " + t.Key.String()
	}
	if t.Nullable && t.Kind != Any {
		words += " or null"
	}
	return words
}
