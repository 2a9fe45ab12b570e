package reason_test

import (
	"os"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/reason"
)

// Format 1 certified the whole sentence of a fault, and its replay takes the contract library's from this package. A fault that
// needs other words therefore needs another cause.
func TestTheContractLibrarysOldSentencesNeverChange(t *testing.T) {
	released, err := os.ReadFile("testdata/format1.txt")
	if err != nil {
		t.Fatal(err)
	}
	sentences := reason.Sentences()
	for line := range strings.Lines(string(released)) {
		if cause, want, _ := strings.Cut(strings.TrimSpace(line), " "); sentences[reason.Cause(cause)] != want {
			t.Errorf("%s is now %q, and was %q", cause, sentences[reason.Cause(cause)], want)
		}
	}
}
