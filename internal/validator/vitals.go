package validator

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/wire"
)

const (
	// Naps last for napLasts on average. They vary, so that they cannot fall into step with a quota's period.
	napLasts = 100 * time.Millisecond
	// The vitals are found after every napsABeat naps, and cover the last beatsKept times that they were.
	napsABeat, beatsKept = 10, 10
	// lateAfter is more than a timer's slack, or the wait for a core on a machine that has one to spare.
	lateAfter = 3 * time.Millisecond
)

// vitals is what a validator measures of its own machine, for its operator. Unlike a seat's fitness to lead, it is not compared
// with the other seats', so it also shows what ails them all.
type vitals struct {
	latest atomic.Pointer[wire.Vitals]
	// declined is set when a request is turned away.
	declined atomic.Bool
	// executedAt is when its height last changed, or when it started.
	executedAt atomic.Pointer[time.Time]
}

// beat is what about a second has shown.
type beat struct {
	lateNaps   int
	lateness   time.Duration
	overloaded bool
}

func (n *node) watchVitals(ctx context.Context) error {
	var beats [beatsKept]beat
	var height uint64
	n.vitals.executedAt.Store(new(time.Now()))
	for turn := 0; ctx.Err() == nil; turn++ {
		b := takeNaps(ctx)
		b.overloaded = n.vitals.declined.Swap(false)
		var sync time.Duration
		if r := n.current.Load(); r != nil {
			r.driver.Look(func(m *blockpath.Machine) {
				sync, b.overloaded = m.SyncTime(), b.overloaded || m.Overloaded(time.Now())
			})
			if now := r.driver.View().Height; now != height {
				height = now
				n.vitals.executedAt.Store(new(time.Now()))
			}
		}
		beats[turn%beatsKept] = b
		n.vitals.latest.Store(vitalsOf(beats, sync))
	}
	return nil
}

func takeNaps(ctx context.Context) (b beat) {
	for range napsABeat {
		nap := napLasts/2 + rand.N(napLasts)
		due := time.Now().Add(nap)
		select {
		case <-ctx.Done():
			return b
		case <-time.After(nap):
		}
		// One long freeze is one late nap, and says little of the others.
		late := min(time.Since(due), napLasts)
		b.lateness += late
		if late > lateAfter {
			b.lateNaps++
		}
	}
	return b
}

func vitalsOf(beats [beatsKept]beat, sync time.Duration) *wire.Vitals {
	// A sync passes through as many threads, each of which may wait to run. That is not the disk's doing.
	const naps, threads = napsABeat * beatsKept, 3
	v := new(wire.Vitals)
	for _, b := range beats {
		v.LatePercent += uint32(b.lateNaps * 100 / naps)
		sync -= threads * b.lateness / naps
		if b.overloaded {
			v.OverloadedPercent += 100 / beatsKept
		}
	}
	v.SyncUs = uint32(max(sync, 0).Microseconds())
	return v
}

func (s scrape) vitals(v *vitals) {
	latest := v.latest.Load()
	s.put("sync_seconds", "How long a write to its log has lately waited for the disk.", float64(latest.GetSyncUs())/1e6)
	s.put("late_wakeups_ratio", "The share of its timers that lately ran over 3 ms late.", float64(latest.GetLatePercent())/100)
	s.put("overloaded_ratio", "The share of the last 10 s in which it had more requests than it could serve on time.",
		float64(latest.GetOverloadedPercent())/100)
	if at := v.executedAt.Load(); at != nil {
		s.put("since_block_seconds", "How long ago it last executed a block, or started.", time.Since(*at).Seconds())
	}
}
