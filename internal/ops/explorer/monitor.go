package explorer

import (
	"context"
	"slices"
	"sync"
	"time"

	"harbourline.example/calltree/wire"
)

const (
	beat = time.Second
	// pulses is how many beats the charts show.
	pulses = 60
)

// state is all that the page shows.
type state struct {
	Viewer string `json:"viewer"`
	// Auditor is set if the ledgers show the viewer every member's deals. It is nil until they have told.
	Auditor  *bool    `json:"auditor"`
	Ledgers  []ledger `json:"ledgers"`
	Pulses   []pulse  `json:"pulses"`
	Deals    []deal   `json:"deals"`
	Failures []deal   `json:"failures"`
	// These are set if blocks that have not been read may hold something that belongs in that list.
	DealsPartial    bool `json:"dealsPartial"`
	FailuresPartial bool `json:"failuresPartial"`
}

// monitor watches every ledger until its context ends.
type monitor struct {
	Config
	ctx context.Context

	mu sync.Mutex
	// feeds and ledgers are in the same order, and only grow.
	feeds   []*feed
	ledgers []ledger
	pulses  []pulse
	// shown are the deals that a page was last given.
	shown []deal
}

func startMonitor(ctx context.Context, config Config) *monitor {
	m := &monitor{Config: config, ctx: ctx, pulses: []pulse{}}
	time.AfterFunc(2*beat, func() { everyBeat(ctx, m.takePulse) }) // Until then nothing has been measured.
	return m
}

// watched returns a feed for every ledger that the client knows by now, since one may have joined.
func (m *monitor) watched() []*feed {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, name := range m.Client.Trust().Ledgers() {
		if !slices.ContainsFunc(m.feeds, func(f *feed) bool { return f.ledger == name }) {
			m.watch(name)
		}
	}
	return m.feeds
}

func (m *monitor) watch(name string) {
	ctx, i, f := m.ctx, len(m.feeds), newFeed(m.Config, name)
	m.feeds, m.ledgers = append(m.feeds, f), append(m.ledgers, ledger{Name: name, Condition: unasked})
	go everyBeat(ctx, func() { f.follow(ctx) })
	go everyBeat(ctx, func() { f.goBack(ctx) })
	go everyBeat(ctx, func() { f.askStandings(ctx, m.lastShown()) })
	go everyBeat(ctx, func() {
		surveyed := survey(ctx, m.Config, name, f.seesAll.Load())
		f.aheadMs.Store(surveyed.skewMs())
		m.mu.Lock()
		defer m.mu.Unlock()
		surveyed.dropOldTrips(m.ledgers[i], time.Now())
		surveyed.recall(m.ledgers[i], time.Now())
		m.ledgers[i] = surveyed
	})
}

func (m *monitor) lastShown() []deal {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.shown
}

func everyBeat(ctx context.Context, work func()) {
	for ticks := time.Tick(beat); ctx.Err() == nil; <-ticks {
		work()
	}
}

// takePulse looks a beat back, since the feeds have yet to hear of the latest blocks.
func (m *monitor) takePulse() {
	var readings []reading
	for _, f := range m.watched() {
		readings = append(readings, f.meter.read(time.Now().Add(-beat).UnixMilli()))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pulses = newest(append(m.pulses, combine(readings)), pulses)
}

func (m *monitor) state() state {
	s := state{Viewer: m.Viewer.Name, Auditor: isAuditor(m.watched())}
	var unreadMs int64
	splits := m.splits()
	for _, f := range m.watched() {
		deals, failures, untilMs := f.lists.recent(splits)
		f.standings.amend(deals)
		s.Deals, s.Failures, unreadMs = append(s.Deals, deals...), append(s.Failures, failures...), max(unreadMs, untilMs)
	}
	s.Deals, s.DealsPartial = latest(s.Deals, unreadMs)
	s.Failures, s.FailuresPartial = latest(s.Failures, unreadMs)
	m.mu.Lock()
	defer m.mu.Unlock()
	s.Ledgers, s.Pulses, m.shown = judge(m.ledgers), m.pulses, s.Deals
	return s
}

// isAuditor returns nil while no ledger has told, or while one that is still being asked may say yes.
func isAuditor(feeds []*feed) *bool {
	asked, told := true, false
	for _, f := range feeds {
		asked, told = asked && f.asked.Load(), told || f.told.Load()
		if f.seesAll.Load() {
			return new(true)
		}
	}
	if asked && told {
		return new(false)
	}
	return nil
}

// splits gathers the notices of all ledgers, since a port's comes from its own ledger and not from the root.
func (m *monitor) splits() (events []*wire.Event) {
	for _, f := range m.watched() {
		events = append(events, f.lists.splitEvents()...)
	}
	return events
}

// listed returns what the feeds have read of the calls with an id, newest first.
func (m *monitor) listed(id string) (found []deal) {
	splits := m.splits()
	for _, f := range m.watched() {
		deals, failures, _ := f.lists.recent(splits)
		found = append(found, slices.DeleteFunc(append(failures, deals...), func(d deal) bool { return d.ID != id })...)
	}
	found, _ = latest(found, 0)
	return found
}

// newest returns the end of a list.
func newest[T any](items []T, count int) []T { return items[max(0, len(items)-count):] }
