package throttle

import (
	"math"
	"time"
)

// Strain is how hard a validator is working.
type Strain uint8

const (
	// Calm means that more calls would slow nobody.
	Calm Strain = iota
	// Busy means that execution adds noticeably to each block's latency.
	Busy
	// Overloaded means that it adds most of it.
	Overloaded
)

// A deal waits for about eight blocks, and each of those waits for two or three like it, so overloadedBlock is a deal
// of about a second. Long blocks alone are no strain: slow links between validators make few and large ones.
const (
	busyBlock       = 6 * time.Millisecond
	busyShare       = 0.2
	overloadedBlock = 40 * time.Millisecond
	overloadedShare = 0.35
)

// memory is the weight of the past in each reading, so that one slow block, such as a checkpoint, is no strain.
const memory = 0.75

// Gauge measures the time that a validator spends on blocks.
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
func (g *Gauge) Read(now time.Time) Strain {
	if !g.working.IsZero() {
		g.work += float64(now.Sub(g.working))
		g.working = now
	}
	passed := float64(now.Sub(g.readAt))
	g.readAt, g.elapsed = now, g.elapsed+passed
	block, share := time.Duration(g.work/max(g.blocks, 1)), g.work/g.elapsed

	fade := math.Pow(memory, passed/float64(Period))
	g.work, g.blocks, g.elapsed = g.work*fade, g.blocks*fade, g.elapsed*fade
	switch {
	case block >= overloadedBlock && share >= overloadedShare:
		return Overloaded
	case block >= busyBlock && share >= busyShare:
		return Busy
	}
	return Calm
}
