package hold

import (
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/tree"
)

// Save returns a tree's holds and waits as plain data.
func (o *Owner) Save() (holds []*ledgerpb.Hold, waits []*ledgerpb.Wait) {
	for _, h := range o.holds {
		saved := &ledgerpb.Hold{
			Key: h.entry.Key, Prefix: h.entry.Prefix, Modes: uint32(h.modes), SinceMs: h.SinceMs,
			Written: h.written, Value: h.provisional, Net: h.net, Low: h.low, High: h.high, Votes: h.votes,
			Debits: h.debits.saved(), Credits: h.credits.saved(), SpareLow: h.spareLow, SpareHigh: h.spareHigh,
		}
		for i := range h.stretches {
			saved.Stretches = append(saved.Stretches, h.stretches[i].saved())
		}
		for _, c := range h.earlier {
			saved.Earlier = append(saved.Earlier, c.saved())
		}
		for _, e := range h.edits {
			saved.Edits = append(saved.Edits, &ledgerpb.Edit{Path: []byte(e.Path), Started: uint32(e.Started), Before: e.before.saved()})
		}
		if o.Private {
			saved.Seen = h.entry.committed
		}
		for _, t := range h.touches {
			saved.Touches = append(saved.Touches, &ledgerpb.Touch{
				Path: []byte(t.Path), Started: uint32(t.Started), Mode: uint32(t.mode), After: []byte(t.after),
			})
		}
		holds = append(holds, saved)
	}
	for _, w := range o.waiters {
		waits = append(waits, &ledgerpb.Wait{
			Key: w.entry.Key, Prefix: w.entry.Prefix, Path: []byte(w.Path), Mode: uint32(w.Mode),
			Amount: w.Amount, ForFunds: w.ForFunds, SinceMs: w.SinceMs,
			Forecast: w.Forecast, Guess: w.guess, Started: uint32(w.started),
		})
	}
	return holds, waits
}

func (c *change) saved() *ledgerpb.Change {
	return &ledgerpb.Change{Votes: c.votes, Written: c.written, Value: c.provisional, Net: c.net}
}

func restoreChange(c *ledgerpb.Change) change {
	return change{c.GetVotes(), c.GetWritten(), c.GetValue(), c.GetNet()}
}

// Restore gives a new owner what Save returned.
func (t *Table) Restore(owner *Owner, holds []*ledgerpb.Hold, waits []*ledgerpb.Wait) {
	for _, saved := range holds {
		e, _ := t.find(owner, Target{saved.Key, saved.Prefix})
		if owner.Private {
			e.committed = saved.Seen
		}
		h := t.attach(owner, e, saved.SinceMs)
		h.change = change{votes: saved.Votes, written: saved.Written, provisional: saved.Value}
		for _, c := range saved.Earlier {
			h.earlier = append(h.earlier, restoreChange(c))
		}
		for _, e := range saved.Edits {
			h.edits = append(h.edits, edit{tree.Step{Path: string(e.Path), Started: int(e.Started)}, restoreChange(e.Before)})
		}
		t.setModes(h, Mode(saved.Modes))
		h.reserve(saved.Net, saved.Low, saved.High)
		h.debits, h.credits = restoreFlow(saved.Debits), restoreFlow(saved.Credits)
		h.spareLow, h.spareHigh = saved.SpareLow, saved.SpareHigh
		for _, s := range saved.Stretches {
			h.stretches = append(h.stretches, restoreStretch(s))
		}
		for _, touched := range saved.Touches {
			step := tree.Step{Path: string(touched.Path), Started: int(touched.Started)}
			h.touches = append(h.touches, touch{step, use{Mode(touched.Mode), string(touched.After)}})
		}
	}
	for _, saved := range waits {
		e, _ := t.find(owner, Target{saved.Key, saved.Prefix})
		t.enqueue(e, &Waiter{
			Owner: owner, Path: string(saved.Path), Mode: Mode(saved.Mode),
			Amount: saved.Amount, ForFunds: saved.ForFunds, SinceMs: saved.SinceMs,
			Forecast: saved.Forecast, guess: saved.Guess, started: int(saved.Started),
		})
	}
}
