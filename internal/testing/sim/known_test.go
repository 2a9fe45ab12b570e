package sim

import (
	"testing"

	"harbourline.example/calltree/internal/testing/knownbug"
)

// A liar loses the lead to the very seat that is changing hands.
func TestANewcomerKeepsALeadThatCameWithItsHandover(t *testing.T) {
	_, err := runWholeIntoFormat5(1862)
	knownbug.Expect(t, err, "no longer follows newcomer-1")
}
