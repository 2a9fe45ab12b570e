// Package schema describes what a contract's methods take and give, alike for Go and Starlark, and compares two versions of that.
package schema

import "slices"

// Program is a contract.Program that can list its methods.
type Program interface{ MethodNames() []string }

// Handler is a contract.Handler that can describe itself.
type Handler interface{ Schema() Method }

// Method is what is declared of one.
type Method struct {
	// Result is nil in Starlark, which does not declare it.
	Args, Result *Type
	// Named are the members and contracts that the rules of a Starlark method list. Go's rules are functions, and name nobody.
	Named []string
}

// Kind is a kind of JSON value, in words. A Go type that reads itself is a kind of its own.
type Kind string

// The kinds that both languages have.
const (
	Any     Kind = "any JSON"
	Bool    Kind = "a bool"
	Integer Kind = "an integer"
	String  Kind = "a string"
	List    Kind = "a list"
	Map     Kind = "an object"
	Struct  Kind = "an object with fixed fields"
)

// Type is a set of JSON values. It may contain itself.
type Type struct {
	Kind Kind
	// InString is set for a kind that is written as certain strings.
	InString bool
	Nullable bool
	// An integer has this many Bits, besides any sign.
	Bits   int
	Signed bool
	// Length is that of a list, if it is fixed.
	Length *int
	// Key is for a map, and Element for a map or a list.
	Key, Element *Type
	Fields       []Field
}

// Field is a part of a struct.
type Field struct {
	Name     string
	Optional bool
	*Type
}

// Field returns nil if a struct has none of that name.
func (t *Type) Field(name string) *Field {
	if i := slices.IndexFunc(t.Fields, func(f Field) bool { return f.Name == name }); i >= 0 {
		return &t.Fields[i]
	}
	return nil
}
