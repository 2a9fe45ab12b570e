// Package long marks the tests that the quick tier leaves out.
package long

import "testing"

// Test leaves a test that takes seconds to `make test-all`.
func Test(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("it is run by make test-all")
	}
}
