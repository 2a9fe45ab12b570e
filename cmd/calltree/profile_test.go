package main

import (
	"testing"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/merkle"
)

// This package's tests are compiled with default.pgo, like the program. A profile that shows the inside of SHA-256 makes the
// compiler inline so much into its constructor that no caller can inline that, and then every hash and its input are allocated.
func TestTheCompilersProfileLeavesHashingOnTheStack(t *testing.T) {
	var digest identity.Digest
	allocations := testing.AllocsPerRun(10, func() {
		digest = identity.Hash("calltree test", digest[:])
		digest = merkle.LeafHash(digest[:16], digest[16:])
	})
	if allocations > 0 {
		t.Errorf("two hashes made %v allocations; renew default.pgo with `make profile`", allocations)
	}
}
