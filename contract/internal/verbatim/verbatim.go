// Package verbatim lets the Starlark runtime, which writes its own JSON, use the typed API of package contract.
package verbatim

// JSON is a well-formed text that package contract hands to its host as it is.
type JSON []byte

// Value is read like any, except that it may hold a *Flat in place of a map.
type Value any

// Object is read like map[string]any, and holds either that or a *Flat.
type Object any

// Flat is an object whose members are all strings and small integers.
type Flat struct {
	// Members are in the order of their names, and begin in Room.
	Members []Member
	Room    [3]Member
}

// Member is one member of a Flat.
type Member struct {
	Name, Text string
	Integer    int64
	IsText     bool
}
