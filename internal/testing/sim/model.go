package sim

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
)

// state is the reference model of one ledger: each key's JSON, with no holds and no concurrency.
type state map[string]string

func (s state) amount(key string) int64 {
	amount, _ := strconv.ParseInt(s[key], 10, 64)
	return amount
}

func (s state) setAmount(key string, amount int64) { s[key] = strconv.FormatInt(amount, 10) }

// fits reports whether a balance can take a change.
func fits(balance, change int64) bool {
	if change < 0 {
		return balance+change >= 0
	}
	return balance <= math.MaxInt64-change
}

// expect reports whether a step that ran alone on this state would have been answered as it was.
func (s state) expect(done answered) bool {
	switch done.operation {
	case getShared, getForUpdate, readBalance:
		return done.answer == s[done.key]
	case open:
		return done.answer == strconv.FormatBool(s[done.key] == "")
	case add:
		return s[done.key] != "" && fits(s.amount(done.key), done.amount)
	case scan:
		var found []string
		for _, key := range slices.Sorted(maps.Keys(s)) {
			if strings.HasPrefix(key, done.key) && len(found) < scanLimit {
				found = append(found, key+"="+s[key]+" ")
			}
		}
		return done.answer == strings.Join(found, "")
	}
	return true
}

func (s step) shared() bool {
	return s.operation == getShared || s.operation == readBalance || s.operation == scan
}

func (s state) apply(done answered) {
	switch {
	case done.operation == put:
		s[done.key] = done.answer
	case done.operation == remove:
		delete(s, done.key)
	case done.operation == appendEntry:
		s.appendEntry(done.answer)
	case done.operation == add:
		s.setAmount(done.key, s.amount(done.key)+done.amount)
	case done.operation == open && done.answer == "true":
		s.setAmount(done.key, 0)
	}
}

// checkSerializable replays the committed trees one at a time. Each must be told what it really was, and the ledgers
// must end as the model does.
//
// The order is that of the decisions in real time, which makes it strict. Wild clocks, or a block that is ordered
// long after its readings, let a lease lapse on one ledger before its root's time gets there. Then it is by horizon first.
func (w *world) checkSerializable() {
	order := slices.Clone(w.committed)
	if w.wildClocks || w.jumps || w.fleet != nil {
		slices.SortStableFunc(order, func(a, b *attempt) int { return cmp.Compare(a.horizonMs, b.horizonMs) })
	}
	models := map[*node]state{}
	for _, n := range w.nodes {
		models[n] = maps.Clone(n.first)
	}
	for _, a := range order {
		for _, done := range appendsLast(a.history) {
			if !done.counts() {
				continue
			}
			// The rogue chooses the lease of what it calls, so those shared locks may have lapsed.
			if (done.by.faithful() || !done.shared()) && !models[done.node].expect(done) {
				w.violate(Serializable, "%v: on %s, %+v was told %q, but in series the state is %v",
					a, done.node.Name, done.step, done.answer, models[done.node])
			}
			models[done.node].apply(done)
		}
	}
	for _, n := range w.nodes {
		if !maps.Equal(models[n].sortLog(n.unordered), n.state().sortLog(n.unordered)) {
			w.violate(Serializable, "%s ends as %v, but in series as %v", n.Name, n.state(), models[n])
		}
	}
}

// checkConserved adds up every balance. The sum may wrap round, which does it no harm.
func (w *world) checkConserved() {
	var gained int64
	for _, n := range w.nodes {
		last := n.state()
		for key := range last {
			gained += last.amount(key) - n.first.amount(key)
		}
	}
	if gained != 0 && !w.faulty { // Scripts keep the sum only if they all run once.
		w.violate(Atomic, "the consortium has gained %d from nowhere", gained)
	}
}

// checkEscrow demands that a balance covers the lowest running sums of all the undecided trees at once. A serial replay
// seldom shows that it does not, because the trees would have to commit in just the wrong order.
func (n *node) checkEscrow(key string) {
	if n.leastAmount(key, func(*attempt) bool { return false }) >= 0 { // Asking the roots is slow.
		return
	}
	if least := n.leastAmount(key, (*attempt).superseded); least < 0 {
		n.world.violate(Escrow, "on %s, undecided trees could take %s to %d", n.Name, key, least)
	}
}

// superseded reports whether the root has aborted a tree to run it again, and the new one has yet to run. That may wait for its
// time, or for room in a block.
func (a *attempt) superseded() bool {
	if a.mayRunAgain() != a {
		return false
	}
	trees := slices.DeleteFunc(a.root.saved().Presences, func(p *ledgerpb.Presence) bool {
		return p.Attempt == nil || p.Tree.Id != a.id
	})
	return len(trees) == 1 && trees[0].Tree.StartedMs > a.startedMs
}

func (n *node) leastAmount(key string, aborted func(*attempt) bool) int64 {
	least := n.applied.amount(key)
	for _, a := range n.world.running {
		var sum, lowest int64
		for _, done := range a.history {
			if done.node == n && done.key == key && done.operation == add {
				sum += done.amount
				lowest = min(lowest, sum)
			}
		}
		if lowest < 0 && !a.signed.DryRun && !a.exposed && !aborted(a) {
			least += lowest
		}
	}
	return least
}

// checkRejection demands that a change to a balance was rejected for a reason that did not rest on undecided trees: at
// some moment of the attempt, the trees that had committed and its own changes left no room for it.
func (w *world) checkRejection(a *attempt, failed *segment) {
	if failed == nil || len(failed.answers) == len(failed.steps) || failed.steps[len(failed.answers)].operation != add {
		w.violate(Rejection, "%v was rejected over a balance by a step that changes none", a)
		return
	}
	refused := answered{node: failed.node, step: failed.steps[len(failed.answers)]}
	concerns := func(done answered) bool { return done.node == refused.node && done.key == refused.key }
	model := maps.Clone(refused.node.first)
	for commits := 0; commits <= len(w.committed); commits++ {
		if commits >= a.commitsBefore && !model.alwaysAllows(refused, a.history[:failed.historyAt], concerns) {
			return
		}
		for i := 0; commits < len(w.committed) && i < len(w.committed[commits].history); i++ {
			if done := w.committed[commits].history[i]; concerns(done) && done.counts() {
				model.apply(done)
			}
		}
	}
	w.violate(Rejection, "%v: on %s, %+v was rejected, though it always fitted", a, refused.node.Name, refused.step)
}

// alwaysAllows reports whether a step fits after a tree's own history.
func (s state) alwaysAllows(refused answered, own []answered, concerns func(answered) bool) bool {
	s = maps.Clone(s)
	for _, done := range own {
		if concerns(done) {
			s.apply(done)
		}
	}
	return s.expect(refused)
}
