package knownbug_test

import (
	"errors"
	"testing"

	"harbourline.example/calltree/internal/testing/knownbug"
)

type spy struct {
	*testing.T
	failed bool
}

func (s *spy) Errorf(string, ...any) { s.failed = true }

func TestOnlyTheStatedFailureIsExpected(t *testing.T) {
	for verdict, fails := range map[error]bool{nil: true, errors.New("no such file"): true, errors.New("it was paid twice"): false} {
		s := &spy{T: t}
		knownbug.Expect(s, verdict, "paid twice")
		if s.failed != fails {
			t.Errorf("with the verdict %v, the test failed: %v", verdict, s.failed)
		}
	}
}
