//go:build amd64 || arm64

package warm

import "unsafe"

// fetch is in assembly, since Go has no way to prefetch.
//
//go:noescape
func fetch(from unsafe.Pointer, bytes uintptr)
