package cuts

import (
	"encoding/json"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// unfinished says what is still to end.
func (w *world) unfinished() error {
	for _, n := range w.nodes {
		state := n.Inspect()
		if state.Cut.GetClosed() {
			return fmt.Errorf("%s is still closed, and waits for %v", n.name, state.Cut.Awaited)
		}
		if len(n.pending) > 0 {
			return fmt.Errorf("the thief has more calls for %s", n.name)
		}
		if state.Format < limits.Format && !w.stale {
			return fmt.Errorf("%s has not switched", n.name)
		}
		if len(state.Peers) < len(w.nodes)-1 {
			return fmt.Errorf("%s has not registered every ledger", n.name)
		}
		for i, p := range state.Peers {
			if other := w.node(p.Ledger); other != nil && (p.Levelling || p.Expelled || p.Cuts < other.View().Cuts) {
				return fmt.Errorf("%s is not level with its peer: %v", n.name, state.Peers[i])
			}
		}
		if err := n.unfinishedPort(); err != nil {
			return err
		}
		if left := n.View().Timers.Count; left > 0 {
			return fmt.Errorf("%s has %d timers left", n.name, left)
		}
		if holds := n.Holds("", ""); len(holds) > 0 || state.Undecided+state.Unacknowledged > 0 {
			return fmt.Errorf("%s holds %v, and has %d trees and %d commits left", n.name, holds, state.Undecided, state.Unacknowledged)
		}
	}
	if i := slices.IndexFunc(w.deals, func(d *deal) bool { return !d.answered }); i >= 0 {
		return fmt.Errorf("deal %d has no final answer", i)
	}
	return nil
}

// node is nil for the faulty ledger.
func (w *world) node(name string) *node {
	if i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.name == name }); i >= 0 {
		return w.nodes[i]
	}
	return nil
}

// judgeCommits demands that no part of a deal stands unless its root has committed that in some block.
func (w *world) judgeCommits() error {
	for _, n := range w.nodes {
		state := n.State()
		for _, d := range w.deals {
			if !d.certified && slices.ContainsFunc(d.parts, func(p *part) bool { return p.at == n && p.runs(state) != "" }) {
				return fmt.Errorf("deal %s has committed on %s without its root's certificate", d.id, n.name)
			}
		}
	}
	return nil
}

// judge goes by the ledgers' states, and by the blocks that they have kept.
func (w *world) judge() error {
	states, split, committed := map[*node]map[string]string{}, map[string][]*node{}, map[string]bool{}
	droppers := map[string][]string{}
	for _, n := range w.nodes {
		if n.outside != nil {
			if err := w.judgePort(n); err != nil {
				return err
			}
		}
		states[n] = n.State()
		for _, b := range n.history {
			for _, leaf := range b.leaves {
				switch e := leaf.GetEvent(); {
				case e.GetName() != request.SplitEvent:
				case isOfAPort(e) && !n.lossy:
					return fmt.Errorf("%s has lost nothing, yet its port names a split: %v", n.name, e)
				case isOfAPort(e):
				case w.dealOf(e.Id) == "":
					return fmt.Errorf("%s names a split of what is no deal: %v", n.name, e)
				default:
					var named struct {
						Dropper string `json:"dropped_by"`
						Says    string `json:"says"`
					}
					must(0, json.Unmarshal(e.Data, &named))
					d := w.deal(w.dealOf(e.Id))
					d.attested = d.attested || named.Says != rogue
					split[d.id], droppers[d.id] = append(split[d.id], n), append(droppers[d.id], named.Dropper)
				}
				if o := leaf.GetOutcome(); o.GetStatus() == wire.Status_STATUS_COMMITTED {
					committed[w.dealOf(o.Id)] = true
				}
			}
		}
	}
	if err := w.judgeLogs(states); err != nil {
		return err
	}
	for _, d := range w.deals {
		if w.Expiry { // Where records are gone, only the root's outcome names a ledger.
			outcome := w.lookUp(d)
			if len(outcome.DroppedBy) > 0 {
				split[d.id] = append(split[d.id], d.parts[0].at)
			}
			droppers[d.id] = slices.Concat(droppers[d.id], outcome.DroppedBy, outcome.Standing.GetDroppedBy())
		}
		err := w.judgeDeal(d, states, split[d.id], droppers[d.id], committed[d.id])
		if err == nil && d.timer != nil {
			err = w.judgeTimer(d, states, committed[d.id])
		}
		if err != nil {
			return fmt.Errorf("deal %s: %w", d.id, err)
		}
	}
	return nil
}

func (w *world) lookUp(d *deal) *wire.Outcome {
	root := d.parts[0].at
	query := &wire.Query{Ledger: root.name, Signer: submitter, ExpiresMs: w.nowMs() + 60_000}
	query.Calls = []*wire.CallRef{{Submitter: submitter, Id: d.id}}
	if d.timer != nil && d.timer.dealID != "" {
		query.Calls = []*wire.CallRef{{Submitter: request.ContractSigner(root.name, contractName), Id: d.timer.dealID}}
	}
	for range 1000 { // It may have to wait its turn.
		payload := &wire.Payload{Queries: [][]byte{testbed.SignQuery(query)}, Readings: root.Readings(w.nowMs())}
		for _, leaf := range must(root.Execute(payload)).Leaves {
			if outcomes := leaf.GetAnswer().GetOutcomes(); len(outcomes) > 0 {
				return outcomes[0]
			}
		}
	}
	panic(root.name + " answers no query")
}

func (w *world) judgeDeal(d *deal, states map[*node]map[string]string, namers []*node, droppers []string, committed bool) error {
	// A participant's naming outlasts the root's own loss of that commit, after which the call may run again.
	named, outdated := len(namers) > 0, d.parts[0].at.lossy && !slices.Contains(namers, d.parts[0].at)
	traces, onHealthy := map[*part]trace{}, map[bool]bool{}
	var where, unnamed []string
	again := false
	for _, p := range d.parts {
		runs := p.runs(states[p.at])
		where, again = append(where, p.at.name+":"+runs), again || runs != "" && runs != "1"
		if runs != "" {
			var t trace
			must(0, json.Unmarshal([]byte(states[p.at][contractName+"/trace/"+p.name]), &t))
			traces[p] = t
		}
		if runs == "" && !slices.Contains(droppers, p.at.name) {
			unnamed = append(unnamed, p.at.name)
		}
		overruled := d.guessed && p.at == d.parts[0].at // A guess may differ from the root, but from no ledger that it asked.
		if !p.at.lossy && !overruled && !slices.Contains(d.unheeding, p.at) {
			onHealthy[runs != ""] = true
		}
	}
	mixed := slices.ContainsFunc(d.parts, func(p *part) bool {
		for i, heard := range traces[p].Heard {
			if child, ran := traces[p.children[i]]; ran && child.Word != heard {
				return true
			}
		}
		return false
	})
	whole := len(traces) == len(d.parts) && !again && !mixed
	switch lossy := slices.ContainsFunc(d.parts, func(p *part) bool { return p.at.lossy }); {
	case again || mixed:
		return fmt.Errorf("its parts are of different runs: %v", where)
	case len(onHealthy) > 1:
		return fmt.Errorf("ledgers that have lost nothing differ: %v", where)
	case !whole && (len(traces) > 0 || committed) && !named:
		return fmt.Errorf("it is split, and nobody has said so: %v", where)
	case len(traces) > 0 && len(unnamed) > 0:
		return fmt.Errorf("nobody has said that %v lack it: %v", unnamed, where)
	case named && (d.attested || !d.slandered) && (whole && !outdated || !lossy && !d.guessed):
		return fmt.Errorf("it is named as split, though nothing of it was lost: %v", where)
	case whole && !committed:
		return fmt.Errorf("it has committed, and its root does not say so: %v", where)
	case named && len(onHealthy) == 1 && onHealthy[true] && len(traces) > 1:
		w.tally["split deals with several parts that stand"]++
	}
	w.tally[map[bool]string{true: "whole deals", false: "lost deals"}[whole]]++
	if named {
		_, root := traces[d.parts[0]]
		w.tally[map[bool]string{true: "splits at a participant", false: "splits at the root"}[root]]++
	}
	return nil
}
