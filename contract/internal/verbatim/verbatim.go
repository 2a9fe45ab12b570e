// Package verbatim lets the Starlark runtime, which writes its own JSON, use the typed API of package contract.
package verbatim

// JSON is a well-formed text that package contract hands to its host as it is.
type JSON []byte
