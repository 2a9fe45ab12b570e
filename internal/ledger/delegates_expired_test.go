package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func (w office) staffOfAlice() (names []string) {
	for _, d := range w.ledger("a").View().Delegates["alice"] {
		names = append(names, d.Name)
	}
	return names
}

func (w office) lasting(ms int64, prefix string) *wire.Delegate {
	return &wire.Delegate{Reads: []string{prefix}, ExpiresMs: w.nowMs + ms}
}

func TestAnExpiredKeyStaysUntilAGrantNeedsItsNameOrItsKey(t *testing.T) {
	w := newOffice(t, "")
	for _, name := range []string{"ann", "ben", "cat", "dan"} {
		w.add("a", "alice/"+name, w.lasting(10, "a/"))
	}
	w.nowMs += 1000
	w.add("a", "alice/ann", w.lasting(10, "a/"))
	w.add("a", "alice/ben", w.lasting(10, "b/"))
	successor := testbed.Adding("alice/other", w.lasting(10, "a/"))
	successor.GetAdd().Name = "cat"
	w.change("a", "alice", successor, "")
	require.ElementsMatch(t, []string{"ann", "ben", "cat", "dan"}, w.staffOfAlice())
}

func TestAtTheLimitOnlyTheFirstKeyToHaveExpiredMakesRoom(t *testing.T) {
	w := newOffice(t, "")
	w.restarts = false
	for n := range limits.Delegates {
		w.add("a", fmt.Sprint("alice/", n), w.lasting(int64(1000+(n+9)%limits.Delegates), "a/"))
	}
	w.nowMs += 2000
	w.add("a", "alice/new", w.lasting(10, "a/"))
	require.Len(t, w.staffOfAlice(), limits.Delegates)
	require.NotContains(t, w.staffOfAlice(), fmt.Sprint(limits.Delegates-9))
}
