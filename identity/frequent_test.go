package identity

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"harbourline.example/calltree/identity/internal/comb"
)

func TestOnlyGenuineSignaturesEarnATableAndItChangesNoVerdict(t *testing.T) {
	if !comb.Available {
		t.Skip("this processor has no lanes")
	}
	frequent.Purge()
	signature, err := Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Digest{1})
	if err != nil {
		t.Fatal(err)
	}
	claims := []Claim{{Digest{2}, signature}, {}, {Digest{1}, signature}}
	for n := range 2 * tableAfter {
		if got := confirmFrequent(claims); !slices.Equal(got, []bool{false, false, n >= tableAfter}) {
			t.Errorf("after %d genuine signatures, the table confirmed %v", n, got)
		}
		if got := Verify(claims); !slices.Equal(got, []bool{false, false, true}) {
			t.Errorf("after %d genuine signatures, the verdicts are %v", n, got)
		}
	}
}
