// Package warm asks the processor to bring memory into its cache, and does not wait for it. That changes no result, and it
// is harmless for any address, even nil.
package warm

import "unsafe"

// Record fetches all of a record.
func Record[T any](record *T) { fetch(unsafe.Pointer(record), unsafe.Sizeof(*record)) }

// usualBytes is as much of a text as is fetched. The processor sees by itself that a longer one is being read in order.
const usualBytes = 256

// Bytes fetches the beginning of a run of bytes.
func Bytes(run []byte) {
	fetch(unsafe.Pointer(unsafe.SliceData(run)), uintptr(min(len(run), usualBytes)))
}

// String fetches the beginning of a string.
func String(text string) {
	fetch(unsafe.Pointer(unsafe.StringData(text)), uintptr(min(len(text), usualBytes)))
}

// List fetches the beginning of a list.
func List[T any](list []T) {
	if len(list) > 0 {
		fetch(unsafe.Pointer(&list[0]), min(uintptr(len(list))*unsafe.Sizeof(list[0]), 2*usualBytes))
	}
}

// Closure fetches the first variables that a function has captured.
func Closure[T any](f func(T)) { fetch(*(*unsafe.Pointer)(unsafe.Pointer(&f)), usualBytes/4) }
