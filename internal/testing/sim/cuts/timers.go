package cuts

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// In a world with timers, most deals' calls only set a timer, whose firing is the deal. It is judged as any other, so it runs
// at most once and is whole or named as split. Besides that, it must not be dropped, fire early, or commit as well as its
// removal. The clocks may leap ahead, and timers must then not catch up too fast.

// timer is how a deal is begun in such a world.
type timer struct {
	dueMs int64
	// defaults has the timer's method rejected, so that on_reject is the deal.
	defaults bool
	// removeAt is the tick from which a call tries to remove it, or 0.
	removeAt int
	// setAt is the tick in which it was last set.
	setAt int
	// removed is set from its removal, even in a block that is then lost, until it is set again or operators release it.
	removed bool
	// branch is the latest on which it was set or released. Old validators that run on cannot remove it from a later one.
	branch int
	// removedOn is the branch of the removal. On an earlier one the timer may still fire.
	removedOn int
	// peersCuts counts the cuts of its deal's other ledgers that its root had accepted when it was last set or released.
	peersCuts uint32
	// dealID is that of the firing which is the deal, once the timer has been set.
	dealID string
}

const (
	removal = "remove-"
	// late follows that in the id of a call which removes a timer that is in doubt.
	late   = "late-"
	leapMs = 15_000
)

func (w *world) newTimer() *timer {
	delay := pick(w, 0, 5, 20, 60, 300)
	t := &timer{dueMs: w.nowMs() + int64(delay)*tickMs, defaults: w.chance(30)}
	if w.chance(30) {
		t.removeAt = w.tick + min(delay, 60) + 1 + w.IntN(4)
	}
	return t
}

// removals are sent once each. Those of timers that are in doubt are sent until none is left, since nothing else ends them.
func (w *world) removals(n *node, r *replica) (calls [][]byte) {
	if view := r.View(); !w.stormy() && view.Timers.Stuck > 0 && len(view.Cut.GetUnlisted()) > 0 && w.tick%20 == 0 {
		for _, name := range w.timersInDoubt(n) {
			w.tally["removals of timers in doubt"]++
			calls = append(calls, r.SignCall(w.deal(name).parts[0].call(removal+late+name), uint32(w.tick)))
		}
	}
	for _, d := range w.deals {
		if root := d.parts[0]; root.at == n && d.timer != nil && d.timer.removeAt != 0 && w.tick >= d.timer.removeAt {
			d.timer.removeAt = 0
			calls = append(calls, r.SignCall(root.call(removal+d.id), 1))
		}
	}
	return calls
}

func (w *world) timersInDoubt(n *node) (names []string) {
	n.Estate().Export(func(key string, value []byte) bool {
		if name, isTimer := strings.CutPrefix(key, request.TimerPrefix+contractName+"/"); isTimer &&
			bytes.Contains(value, []byte(`"in_doubt"`)) {
			names = append(names, name)
		}
		return true
	})
	return names
}

// judgeTimers is the proposal of operators who find that an outside system has paid for timers that are in doubt, or nil. A port
// cannot show that a timer which a call has set again is the one that it has paid.
func (w *world) judgeTimers(n *node) *wire.Proposal {
	view := n.View()
	if !w.Ports || w.stormy() || view.Timers.Stuck == 0 || len(view.Cut.GetUnlisted()) > 0 || w.tick%20 != 0 {
		return nil
	}
	verdict := &wire.TimerVerdict{Height: view.Height}
	for _, name := range w.timersInDoubt(n) {
		if slices.ContainsFunc(w.deal(name).parts, (*part).isPaid) {
			verdict.Fired = append(verdict.Fired, contractName+"/"+name)
		}
	}
	if len(verdict.Fired) == 0 {
		return nil
	}
	w.tally["verdicts on paid timers"]++
	return &wire.Proposal{Change: &wire.Proposal_TimerVerdict{TimerVerdict: verdict}}
}

// release is the proposal of operators who do not ask which removals have been lost.
func (w *world) release(n *node, held *wire.HeldTimers) *wire.Proposal {
	w.tally["releases of timers"]++
	for _, d := range w.deals {
		if d.parts[0].at == n && d.timer != nil {
			d.timer.removed, d.timer.branch, d.timer.peersCuts = false, n.branch, d.peersCuts(n.accepted())
		}
	}
	return &wire.Proposal{Change: &wire.Proposal_HeldTimers{HeldTimers: &wire.HeldTimers{Height: held.Height}}}
}

// accepted has the number of each peer's latest cut.
func (r *replica) accepted() map[string]uint32 {
	cuts := map[string]uint32{}
	for _, peer := range r.Inspect().Peers {
		cuts[peer.Ledger] = peer.Cuts
	}
	return cuts
}

func (d *deal) peersCuts(accepted map[string]uint32) (sum uint32) {
	for _, p := range d.parts {
		sum += accepted[p.at.name]
	}
	return sum
}

// runTimer begins a root's method, and reports whether that is to go on with the deal.
func (d *deal) runTimer(host contract.Host, args []byte) bool {
	timers := host.(contract.Scheduler)
	_, fired := timers.Firing()
	switch {
	case fired:
	case host.ID() == d.id:
		timers.Schedule(d.id, d.timer.dueMs, "run", args, "run", nil)
	default:
		timers.Unschedule(d.id)
	}
	return fired
}

// rejectIfDefaults ends a root's method.
func (d *deal) rejectIfDefaults(host contract.Host) {
	if firing, _ := host.(contract.Scheduler).Firing(); d.timer.defaults && firing.Rejection == "" {
		host.Reject(contract.Insufficient, "as planned")
	}
}

// hearOfTimer reports whether a leaf is of no concern to a deal's client.
func (w *world) hearOfTimer(r *replica, leaf *wire.Leaf) bool {
	if e := leaf.GetEvent(); e.GetName() == request.ScheduledEvent {
		t := w.deal(e.Id).timer
		t.setAt, t.removed, t.branch = w.tick, false, max(t.branch, r.branch)
		if r == w.node(r.Name).replica {
			t.peersCuts = w.deal(e.Id).peersCuts(r.accepted())
		}
		var set struct{ ID string }
		must(0, json.Unmarshal(e.Data, &set))
		w.firings[set.ID], w.firings[set.ID+"-rejected"] = e.Id, e.Id
		t.dealID = set.ID
		if t.defaults {
			t.dealID += "-rejected"
		}
	} else if e.GetName() == request.UnscheduledEvent {
		t := w.deal(strings.TrimPrefix(strings.TrimPrefix(e.Id, removal), late)).timer
		if !t.removed && r.branch >= t.branch {
			t.removed, t.removedOn = true, r.branch
		}
	}
	o := leaf.GetOutcome()
	if o.GetFiring().GetName() == "" {
		return strings.HasPrefix(o.GetId(), removal) || o != nil && o.Signers[0] != submitter
	}
	t := w.deal(o.Firing.Name).timer
	w.tally["firings "+o.Status.String()]++
	if t.removed && r.branch >= t.removedOn && o.Status == wire.Status_STATUS_COMMITTED {
		panic(fmt.Sprintf("timer %s has come back, and has fired unasked", o.Firing.Name))
	}
	if r == w.node(r.Name).replica && o.Status == wire.Status_STATUS_COMMITTED && o.StartedMs != 0 &&
		w.deal(o.Firing.Name).peersCuts(r.acceptedBefore) > t.peersCuts {
		panic(fmt.Sprintf("timer %s has fired unasked after a peer's cut", o.Firing.Name))
	}
	if o.Status == wire.Status_STATUS_TOO_OLD { // It stands for a refusal, and has no times.
		return true
	}
	// A block before the leap may have left some active time uncounted.
	activeMs := int64(w.tick-w.leapAt)*tickMs + limits.StallMs
	leapt := t.setAt < w.leapAt && w.leapAt <= w.tick
	if o.StartedMs < t.dueMs || leapt && t.dueMs > testbed.StartMs+int64(w.leapAt)*tickMs+limits.TimerPace*activeMs {
		panic(fmt.Sprintf("timer %s has fired early", o.Firing.Name))
	}
	return true
}

// dealOf returns the deal that a tree is, or "" if the tree only sets a timer.
func (w *world) dealOf(id string) string {
	id = numberOf(id)
	if _, err := strconv.Atoi(id); err == nil && w.deal(id).timer == nil {
		return id
	}
	return w.firings[id]
}

// judgeTimer goes by the blocks that a deal's root has kept.
func (w *world) judgeTimer(d *deal, states map[*node]map[string]string, ended bool) error {
	kept := func(sought func(ledger.Leaf) bool) bool {
		return slices.ContainsFunc(d.parts[0].at.history, func(b block) bool { return slices.ContainsFunc(b.leaves, sought) })
	}
	told := func(event, id string) bool {
		return kept(func(leaf ledger.Leaf) bool { return leaf.GetEvent().GetName() == event && leaf.GetEvent().Id == id })
	}
	// A deal with a ledger that has yet to be registered is rejected for good, as a client's would be.
	hasLatecomer := slices.ContainsFunc(d.parts, func(p *part) bool { return p.at.latecomer })
	ended = ended || hasLatecomer && kept(func(leaf ledger.Leaf) bool {
		o := leaf.GetOutcome()
		return o.GetFiring().GetName() == d.id && o.Firing.Rejection != "" && o.Fault.GetCause() == string(reason.Unregistered)
	})
	ran := slices.ContainsFunc(d.parts, func(p *part) bool { return states[p.at][contractName+"/runs/"+p.name] != "" })
	switch removed := told(request.UnscheduledEvent, removal+d.id) || told(request.UnscheduledEvent, removal+late+d.id); {
	case removed && ran && !d.parts[0].at.expels:
		return errors.New("its timer has both fired and been removed")
	case removed:
		w.tally["removed timers"]++
	case told(request.ScheduledEvent, d.id) && !ended:
		return errors.New("its timer has been dropped")
	}
	return nil
}
