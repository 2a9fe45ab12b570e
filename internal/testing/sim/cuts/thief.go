package cuts

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const (
	// thiefsAttempt is above any client's. Nobody signs an attempt's number, so the thief may choose it.
	thiefsAttempt = 1 << 20
	// replaysInBlock is how many calls the thief gets into one block.
	replaysInBlock = 8
)

// loot is what the thief has of one root's calls.
type loot struct {
	stolen []stolenCall
	// pending are those that it has yet to send to the open ledger since the latest cut.
	pending []stolenCall
}

type stolenCall struct {
	id     string
	branch int
	signed []byte
}

// steal keeps a call that a client has just signed, unless the thief has the same signature already.
func (w *world) steal(n *node, r *replica, call *wire.Call) {
	if w.Thief && !slices.ContainsFunc(n.stolen, func(c stolenCall) bool { return c.id == call.Id && c.branch == r.branch }) {
		n.stolen = append(n.stolen, stolenCall{call.Id, r.branch, testbed.SignCall(call, thiefsAttempt)})
	}
}

// replays returns the next few calls. Those that go to a closed ledger are sent again once it has opened.
func (w *world) replays(n *node) (calls [][]byte) {
	w.Shuffle(len(n.pending), func(i, j int) { n.pending[i], n.pending[j] = n.pending[j], n.pending[i] })
	for _, call := range n.pending[:min(len(n.pending), replaysInBlock)] {
		calls = append(calls, call.signed)
	}
	if len(calls) > 0 && !n.View().Cut.GetClosed() {
		n.pending = n.pending[len(calls):]
		w.tally["replayed calls"] += len(calls)
	}
	return calls
}

// judgeReplay demands that no attempt of the thief's has started.
func (w *world) judgeReplay(o *wire.Outcome) {
	if o.Attempt == thiefsAttempt && o.StartedMs != 0 && w.breach == nil {
		w.breach = fmt.Errorf("deal %s has run on a signature from before its root's cut", o.Id)
	}
}
