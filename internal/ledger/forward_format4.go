package ledger

import (
	"runtime"
	"slices"
)

// Before format 5, Forward unwound its method as a wait does, so the method's own results were never seen. Format 4 at least
// looked for a panic that the unwinding would hide.

// isPanicking reports whether its caller runs beneath a function that a panic has called. Unwinding from there would replace
// that panic, and Go keeps no trace of one that was replaced, so a deferred Forward would commit half of a method.
func isPanicking() bool { return slices.Contains(wholeStack(runtime.Callers), panicSite) }

// wholeStack doubles its buffer until the stack fits. Fetching it in pieces would walk all the earlier frames for each piece.
func wholeStack(callers func(skip int, to []uintptr) int) []uintptr {
	for size := 64; ; size *= 2 {
		stack := make([]uintptr, size)
		if found := callers(0, stack); found < size {
			return stack[:found]
		}
	}
}

// panicSite is the place in Go's runtime from which a panic calls deferred functions.
var panicSite = func() (site uintptr) {
	defer func() {
		var caller [1]uintptr
		runtime.Callers(2, caller[:]) // It skips itself and this function.
		site, _ = caller[0], recover()
	}()
	panic(unwinding{})
}()
