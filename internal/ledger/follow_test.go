package ledger_test

import (
	"fmt"
	"slices"
	"testing"
)

func (w *world) wantFollowed(ledger, id string, want ...string) {
	w.t.Helper()
	var got []string
	for _, h := range w.ledger(ledger).Follow(id) {
		got = append(got, tidy(fmt.Sprintf("%s %s %s queued=%t: %s", h.Id, h.Mode, h.Key, h.Queued, h.WaitingFor)))
	}
	if !slices.Equal(got, want) {
		w.t.Errorf("following %s on %s gives %q, want %q", id, ledger, got, want)
	}
}

func TestFollowingACallShowsWhatItWaitsForAndWhoIsInItsWay(t *testing.T) {
	w := newWorld(t, "b x {}\nb y {}\nb z {}", nil)
	w.cut["b>a"] = true
	w.submit(w.fresh("holder", "a", "call b [ put x 2 put y 2 ]"), w.fresh("bystander", "a", "call b [ put z 2 ]"))
	w.settle()
	w.pass(50)
	w.submit(w.fresh("stuck", "b", "get x"))

	w.wantFollowed("b", "stuck",
		"stuck shared s/x queued=true: a hold on s/x",
		"holder exclusive s/x queued=false: the decision of a")
	w.wantFollowed("a", "holder", "holder none queued=false: the result of b/s.run")
	w.wantFollowed("c", "holder")

	w.cut["b>a"] = false
	w.settle()
	w.wantFollowed("b", "stuck")
	w.wantFollowed("a", "holder")
}

func TestFollowingACommitNamesTheLedgersThatHaveNotAcknowledgedIt(t *testing.T) {
	w := newWorld(t, "b f 0\nc f 0", nil)
	w.strand("t")
	w.wantFollowed("a", "t", "t none queued=false: c to acknowledge its commit")
	w.wantFollowed("a", "another")
	w.wantFollowed("b", "t")
	w.wantFollowed("c", "t", "t reservation s/f queued=false: the decision of a")
}
