package explorer

import (
	"cmp"
	"math"
	"slices"
	"sync"
)

// windowMs is how far back a reading looks.
const windowMs = 5000

// sample is one decision, at its block's time.
type sample struct {
	atMs, tookMs int64
	failed       bool
	// local is set for a call on one ledger. Most begin and end in one block, which takes no time by the ledger's clock.
	local bool
}

// gap is a time whose blocks were not read.
type gap struct{ fromMs, toMs int64 }

// meter measures one ledger's decisions, over those parts of the window that were read.
type meter struct {
	mu      sync.Mutex
	samples []sample
	gaps    []gap
}

func (m *meter) pause(atMs int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.gaps = append(m.gaps, gap{atMs, math.MaxInt64})
}

func (m *meter) resume(atMs int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if last := len(m.gaps) - 1; last >= 0 {
		m.gaps[last].toMs = min(m.gaps[last].toMs, atMs)
	}
}

func (m *meter) add(s sample) {
	m.resume(s.atMs)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.samples = append(m.samples, s)
}

// reading is a window's samples, each of which stands for perSecond decisions a second.
type reading struct {
	samples   []sample
	perSecond float64
	sampled   bool
}

func (m *meter) read(nowMs int64) reading {
	m.mu.Lock()
	defer m.mu.Unlock()
	startMs, readMs := nowMs-windowMs, int64(windowMs)
	m.samples = slices.DeleteFunc(m.samples, func(s sample) bool { return s.atMs <= startMs })
	m.gaps = slices.DeleteFunc(m.gaps, func(g gap) bool { return g.toMs <= startMs })
	samples := slices.DeleteFunc(slices.Clone(m.samples), func(s sample) bool { return s.atMs > nowMs })
	for _, g := range m.gaps {
		readMs -= max(0, min(g.toMs, nowMs)-max(g.fromMs, startMs))
		// The block that ends a gap holds what was decided during it.
		samples = slices.DeleteFunc(samples, func(s sample) bool { return s.atMs == g.toMs })
	}
	return reading{samples: samples, perSecond: 1000 / float64(max(readMs, 1)), sampled: len(m.gaps) > 0}
}

// pulse is the whole consortium at one moment. Rates are a second, and latencies are those of commits across ledgers.
type pulse struct {
	Committed float64 `json:"committed"`
	Failed    float64 `json:"failed"`
	MedianMs  *int64  `json:"medianMs"`
	TailMs    *int64  `json:"tailMs"`
	Sampled   bool    `json:"sampled"`
}

func combine(readings []reading) pulse {
	type commit struct {
		tookMs int64
		weight float64
	}
	var p pulse
	var commits []commit
	var timed float64
	for _, r := range readings {
		p.Sampled = p.Sampled || r.sampled
		for _, s := range r.samples {
			if s.failed {
				p.Failed += r.perSecond
				continue
			}
			p.Committed += r.perSecond
			if !s.local {
				commits, timed = append(commits, commit{s.tookMs, r.perSecond}), timed+r.perSecond
			}
		}
	}
	slices.SortFunc(commits, func(a, b commit) int { return cmp.Compare(a.tookMs, b.tookMs) })
	quicker := 0.0
	for _, c := range commits {
		if quicker < 0.5*timed {
			p.MedianMs = &c.tookMs
		}
		if quicker < 0.99*timed {
			p.TailMs = &c.tookMs
		}
		quicker += c.weight
	}
	return p
}
