//go:build !amd64 && !arm64

package warm

import "unsafe"

func fetch(unsafe.Pointer, uintptr) {}
