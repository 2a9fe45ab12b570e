package hold

// A root commits a participant's work up to one of its votes, and that is its last vote unless a faulty ledger has called
// it since. What such a call did must not be applied, and it cannot have affected what came before. So a hold remembers
// what it was at each vote that was followed by another change, and goes back to that.

// change is what a tree has done to a key.
type change struct {
	// votes is how many votes had been cast when it was last added to.
	votes       uint32
	written     bool
	provisional Value
	// net is the running sum of the tree's changes to a balance.
	net int64
}

// over returns what has been written over a committed value, or else that value.
func (c *change) over(committed Value) Value {
	if c.written {
		return c.provisional
	}
	return committed
}

// appliedTo returns what the change makes of a committed value.
func (c *change) appliedTo(committed Value) Value {
	if c.net != 0 {
		return Balance(max(0, clampedSum(c.over(committed).Amount(), c.net))) // Only what a dry run has assumed can be out of range.
	}
	return c.over(committed)
}

// begin must come before anything is added to the change.
func (h *Hold) begin() {
	if h.votes != h.owner.Votes && (h.written || h.net != 0 || h.earlier != nil) {
		h.earlier = append(h.earlier, h.change)
	}
	h.votes = h.owner.Votes
}

func (h *Hold) write(value Value) {
	h.begin()
	h.written, h.provisional = true, value
}

// rollBack leaves only what was done before the last of the counted votes was cast.
func (h *Hold) rollBack(counted uint32) {
	for h.votes >= counted {
		last := len(h.earlier) - 1
		if last < 0 {
			h.change = change{}
			return
		}
		h.change, h.earlier = h.earlier[last], h.earlier[:last]
	}
}
