package blockpath

import "time"

// A leader may have only a few blocks under way. If it followed a large block with others at the usual gap, they would be
// nearly empty, and would fill that window. All of them would then be certified together, and the next block would be large
// again, with every executing thread idle while it is ordered. So the leader pauses after a block for most of the time that
// the block will take to execute, and the next one is ordered meanwhile. A small block takes less than any gap, and so is
// not affected.

// cadence is what a validator knows of how long blocks take to execute. The recent ones have had so many bytes, and have
// taken so much CPU time. Both fade with each block.
type cadence struct {
	bytes int64
	work  time.Duration
}

func (c *cadence) learn(b Block) {
	c.bytes, c.work = c.bytes*7/8+int64(len(b.Payload)), c.work*7/8+min(b.Work, greatestStretch)
}

// pause is the least time from a leader's last block to its next. It ends when that block has been executed. It leaves a
// quarter of the estimate out, since a block that comes early only waits, and one that comes late wastes time.
func (p *proposer) pause() time.Duration {
	c, waiting := p.pace.cadence, p.proposals
	if len(waiting) == 0 || c.bytes == 0 {
		return 0
	}
	estimate := c.work * time.Duration(len(waiting[len(waiting)-1].payload)) / time.Duration(c.bytes)
	return min(estimate*3/4, greatestGap)
}
