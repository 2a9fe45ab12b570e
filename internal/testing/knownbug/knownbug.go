// Package knownbug marks the tests that show the README's known issues, which are expected to fail.
package knownbug

import "strings"

// T is the part of a test that Expect reports to.
type T interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Expect takes the verdict of a check that an open bug breaks: nil if the product did right, and otherwise what went wrong.
// The test passes only if the check failed, with an error that contains reason. A test's set-up should fail in the usual way.
func Expect(t T, verdict error, reason string) {
	t.Helper()
	switch {
	case verdict == nil:
		t.Errorf("the known issue %q no longer shows: make this an ordinary test, and take it out of the known issues", reason)
	case !strings.Contains(verdict.Error(), reason):
		t.Errorf("expected the known issue %q, but got: %v", reason, verdict)
	default:
		t.Logf("expected failure: %v", verdict)
	}
}
