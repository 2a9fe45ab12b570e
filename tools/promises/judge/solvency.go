package judge

import (
	"slices"

	"harbourline.example/calltree/tools/promises/record"
)

// funds is the most that each balance can have at one moment. A commit's credits count from when it may have been decided and
// all its own debits are covered, so that no ring of commits pays for itself. Its debits count only once it has been saved.
type funds struct {
	most     map[string]int64
	credited map[*commit]bool
	// waiting has each commit that is not covered under a balance that it lacks.
	waiting map[string][]*commit
}

// checkOverdrafts checks that every debit was covered by the time that it was saved.
func (j *judge) checkOverdrafts() {
	f := funds{map[string]int64{}, map[*commit]bool{}, map[string][]*commit{}}
	for key := range j.First {
		f.most[key] = amount(j.First[key])
	}
	undecided := slices.SortedFunc(slices.Values(j.commits), func(a, b *commit) int { return a.earliest().Compare(b.earliest()) })
	for _, c := range slices.SortedFunc(slices.Values(j.commits), func(a, b *commit) int { return a.saved.Compare(b.saved) }) {
		for ; len(undecided) > 0 && !undecided[0].undecidedAt(c.saved); undecided = undecided[1:] {
			f.offer(undecided[0])
		}
		if key := f.lacking(c); key != "" {
			j.fail(record.Solvent, "%s was at most %d once %s was saved", key, f.most[key]+c.Plan.Moves[key], c.Name())
		}
		f.credit(c)
		for key, change := range c.Plan.Moves {
			f.most[key] += min(change, 0)
		}
	}
}

func (f funds) lacking(c *commit) string {
	for key, change := range c.Plan.Moves {
		if change < 0 && f.most[key]+change < 0 {
			return key
		}
	}
	return ""
}

func (f funds) offer(c *commit) {
	if key := f.lacking(c); key != "" {
		f.waiting[key] = append(f.waiting[key], c)
	} else {
		f.credit(c)
	}
}

func (f funds) credit(c *commit) {
	if f.credited[c] {
		return
	}
	f.credited[c] = true
	var woken []*commit
	for key, change := range c.Plan.Moves {
		if change > 0 {
			f.most[key] += change
			woken = append(woken, f.waiting[key]...)
			delete(f.waiting, key)
		}
	}
	for _, other := range woken {
		f.offer(other)
	}
}
