package bls

import (
	"sync"
	"testing"

	"harbourline.example/calltree/internal/protocol/certify/bls/lanes"
)

// OnEachPath runs a test with the library's arithmetic, and again in lanes if this processor has them.
func OnEachPath(t *testing.T, test func(*testing.T)) {
	available := lanes.Available
	for name, use := range map[string]bool{"library": false, "lanes": true} {
		t.Run(name, func(t *testing.T) {
			if use && !available {
				t.Skip("this processor has no lanes")
			}
			choose := func(use bool) {
				lanes.Available, base = use, sync.OnceValue(newBase)
				hashes.Purge()
			}
			choose(use)
			defer choose(available)
			test(t)
		})
	}
}
