package reuse

import "unsafe"

// lineBytes is how much memory a processor fetches at once.
const lineBytes = 64

// Warm reads a record into the processor's cache. The caller must keep the sum, or the compiler would drop the reads.
func Warm[T any](record *T) (sum byte) {
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(record)), unsafe.Sizeof(*record))
	for i := 0; i < len(bytes); i += lineBytes {
		sum += bytes[i]
	}
	return sum + bytes[len(bytes)-1]
}

// WarmText is Warm for both ends of a string or a run of bytes.
func WarmText[T ~string | ~[]byte](text T) byte {
	if len(text) == 0 {
		return 0
	}
	return text[0] + text[len(text)-1]
}
