package explorer

import (
	"context"
	"sync"
	"time"

	"harbourline.example/calltree/client"
)

const (
	beat = time.Second
	// pulses is how many beats the charts show.
	pulses = 60
)

// state is all that the page shows.
type state struct {
	Viewer string `json:"viewer"`
	// Auditor is set if the ledgers show the viewer every member's deals.
	Auditor  bool     `json:"auditor"`
	Ledgers  []ledger `json:"ledgers"`
	Pulses   []pulse  `json:"pulses"`
	Deals    []deal   `json:"deals"`
	Failures []deal   `json:"failures"`
}

// monitor watches every ledger until its context ends.
type monitor struct {
	Config
	feeds []*feed

	mu      sync.Mutex
	ledgers []ledger
	pulses  []pulse
}

func startMonitor(ctx context.Context, config Config) *monitor {
	m := &monitor{Config: config, pulses: []pulse{}}
	for _, name := range config.Client.Trust().Ledgers() {
		m.ledgers = append(m.ledgers, ledger{Name: name, Condition: unasked})
		m.feeds = append(m.feeds, &feed{client: config.Client, viewer: config.Viewer, ledger: name})
	}
	for i, f := range m.feeds {
		go everyBeat(ctx, func() { f.follow(ctx) })
		go everyBeat(ctx, func() {
			surveyed := survey(ctx, config, f.ledger, f.seesAll.Load())
			m.mu.Lock()
			defer m.mu.Unlock()
			m.ledgers[i] = surveyed
		})
	}
	go everyBeat(ctx, m.takePulse)
	return m
}

func everyBeat(ctx context.Context, work func()) {
	for ticks := time.Tick(beat); ctx.Err() == nil; <-ticks {
		work()
	}
}

// takePulse looks a beat back, since the feeds have yet to hear of the latest blocks.
func (m *monitor) takePulse() {
	var readings []reading
	for _, f := range m.feeds {
		readings = append(readings, f.meter.read(time.Now().Add(-beat).UnixMilli()))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pulses = newest(append(m.pulses, combine(readings)), pulses)
}

func (m *monitor) state() state {
	s := state{Viewer: m.Viewer.Name}
	var deals, failures []*client.Outcome
	for _, f := range m.feeds {
		decided, failed := f.recent()
		deals, failures = append(deals, decided...), append(failures, failed...)
		s.Auditor = s.Auditor || f.seesAll.Load()
	}
	s.Deals, s.Failures = describeAll(latest(deals)), describeAll(latest(failures))
	m.mu.Lock()
	defer m.mu.Unlock()
	s.Ledgers, s.Pulses = judge(m.ledgers), m.pulses
	return s
}

// newest returns the end of a list.
func newest[T any](items []T, count int) []T { return items[max(0, len(items)-count):] }
