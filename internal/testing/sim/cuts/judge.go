package cuts

import (
	"encoding/json"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// unfinished says what is still to end.
func (w *world) unfinished() error {
	for _, n := range w.nodes {
		state := n.Inspect()
		if state.Cut.GetClosed() {
			return fmt.Errorf("%s is still closed: %v", n.name, state.Cut)
		}
		if err := n.unfinishedPort(); err != nil {
			return err
		}
		for i, p := range state.Peers {
			other := w.nodes[slices.IndexFunc(w.nodes, func(other *node) bool { return other.name == p.Ledger })]
			if p.Levelling || p.Expelled || p.Cuts < other.View().Cuts {
				return fmt.Errorf("%s is not level with its peer: %v", n.name, state.Peers[i])
			}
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

// judge goes by the ledgers' states, and by the blocks that they have kept.
func (w *world) judge() error {
	states, split, committed := map[*node]map[string]string{}, map[string][]*node{}, map[string]bool{}
	for _, n := range w.nodes {
		if n.outside != nil {
			if err := w.judgePort(n); err != nil {
				return err
			}
		}
		states[n] = n.State()
		for _, b := range n.history {
			for _, leaf := range b.leaves {
				if e := leaf.GetEvent(); e.GetName() == request.SplitEvent && !isOfAPort(e) {
					split[w.dealOf(e.Id)] = append(split[w.dealOf(e.Id)], n)
				} else if e.GetName() == request.SplitEvent && !n.lossy {
					return fmt.Errorf("%s has lost nothing, yet its port names a split: %v", n.name, e)
				}
				if o := leaf.GetOutcome(); o.GetStatus() == wire.Status_STATUS_COMMITTED {
					committed[w.dealOf(o.Id)] = true
				}
			}
		}
	}
	for _, d := range w.deals {
		err := w.judgeDeal(d, states, split[d.id], committed[d.id])
		if err == nil && d.timer != nil {
			err = w.judgeTimer(d, states, committed[d.id])
		}
		if err != nil {
			return fmt.Errorf("deal %s: %w", d.id, err)
		}
	}
	return nil
}

func (w *world) judgeDeal(d *deal, states map[*node]map[string]string, namers []*node, committed bool) error {
	// A participant's naming outlasts the root's own loss of that commit, after which the call may run again.
	named, outdated := len(namers) > 0, d.parts[0].at.lossy && !slices.Contains(namers, d.parts[0].at)
	// A peer that was expelled could not be asked in time, so then the naming is all that is promised.
	expelled := slices.ContainsFunc(d.parts, func(p *part) bool { return p.at.expels })
	traces, onHealthy := map[*part]trace{}, map[bool]bool{}
	var where []string
	again := false
	for _, p := range d.parts {
		runs := states[p.at][contractName+"/runs/"+p.name]
		where, again = append(where, p.at.name+":"+runs), again || runs != "" && runs != "1"
		if runs != "" {
			var t trace
			must(0, json.Unmarshal([]byte(states[p.at][contractName+"/trace/"+p.name]), &t))
			traces[p] = t
		}
		if p.at.file == nil {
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
	switch lossy := slices.ContainsFunc(d.parts, func(p *part) bool { return p.at.lossy || p.at.expels }); {
	case (again || mixed) && (!expelled || !named):
		return fmt.Errorf("its parts are of different runs: %v", where)
	case len(onHealthy) > 1 && !expelled:
		return fmt.Errorf("ledgers that were never cut differ: %v", where)
	case !whole && (len(traces) > 0 || committed) && !named:
		return fmt.Errorf("it is split, and nobody has said so: %v", where)
	case named && (whole && !outdated || !lossy):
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
