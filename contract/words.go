package contract

import (
	"fmt"
	"reflect"
	"strings"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
)

// libraryError stands in a reason for the text of an error from Go's own packages. It is part of the format.
const libraryError = "[library error]"

// ownWords formats a reason, less the parts that depend on the release of Go that built the validator.
func ownWords(host Host, format string, args ...any) string {
	written := fmt.Sprintf(format, args...)
	if fault.Format1(host) {
		return written
	}
	own := make([]any, len(args))
	for i, arg := range args {
		own[i] = arg
		if !isNilPointer(arg) {
			if err, ok := arg.(error); ok && withoutLibraries(err) != err.Error() {
				own[i] = withoutLibraries(err)
			}
		}
	}
	certified := fmt.Sprintf(format, own...)
	if certified != written {
		fault.Tell(host, written)
	}
	return reason.Stable(certified)
}

func isNilPointer(value any) bool {
	v := reflect.ValueOf(value)
	return v.Kind() == reflect.Pointer && v.IsNil()
}

// withoutLibraries is an error's text, with each error in its chain whose type is Go's own replaced.
func withoutLibraries(err error) string {
	t := reflect.TypeOf(err)
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if first, _, _ := strings.Cut(t.PkgPath(), "/"); standardPackages[first] {
		return libraryError
	}
	var wrapped []error
	switch err := err.(type) { //nolint:errorlint // Each link of the chain is looked at in turn.
	case interface{ Unwrap() error }:
		wrapped = append(wrapped, err.Unwrap())
	case interface{ Unwrap() []error }:
		wrapped = err.Unwrap()
	}
	text := err.Error()
	for _, inner := range wrapped {
		if inner != nil {
			text = strings.Replace(text, inner.Error(), withoutLibraries(inner), 1)
		}
	}
	return text
}

// standardPackages are the roots of Go's packages that have error types and that a deterministic method can use.
// Packages errors and fmt are left out, because a contract makes its own errors with them.
var standardPackages = map[string]bool{
	"archive": true, "compress": true, "crypto": true, "encoding": true, "html": true, "internal": true, "io": true,
	"math": true, "mime": true, "net": true, "reflect": true, "regexp": true, "runtime": true, "strconv": true, "text": true,
	"time": true,
}
