package throttle

import (
	"math"
	"time"
)

// fullShare is the share of its time above which a validator's long blocks are all its own doing. Below that they are
// discounted: slow links, slow disks and dead validators also make few and large blocks, with time to spare between them.
const fullShare = 0.8

// memory is the weight of the past in each reading, so that one slow block, such as a checkpoint, is no strain.
const memory = 0.75

// Gauge measures strain: the time that a validator takes to execute a block.
type Gauge struct {
	readAt time.Time
	// working is when the block in hand began, or was last counted. It is zero between blocks.
	working time.Time
	// These fade with time. Work and elapsed are in nanoseconds.
	work, blocks, elapsed float64
}

// Begin marks the start of the work on a block.
func (g *Gauge) Begin(now time.Time) { g.working = now }

// End marks its end.
func (g *Gauge) End(now time.Time) {
	g.work += float64(now.Sub(g.working))
	g.blocks++
	g.working = time.Time{}
}

// Read returns the strain of the last few periods.
func (g *Gauge) Read(now time.Time) time.Duration {
	if !g.working.IsZero() {
		g.work += float64(now.Sub(g.working))
		g.working = now
	}
	passed := float64(now.Sub(g.readAt))
	g.readAt, g.elapsed = now, g.elapsed+passed
	block, share := g.work/max(g.blocks, 1), g.work/g.elapsed

	fade := math.Pow(memory, passed/float64(Period))
	g.work, g.blocks, g.elapsed = g.work*fade, g.blocks*fade, g.elapsed*fade
	return time.Duration(block * min(1, share/fullShare))
}
