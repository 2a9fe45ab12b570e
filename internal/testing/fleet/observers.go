package fleet

import (
	"slices"
	"time"

	"harbourline.example/calltree/wire"
)

// Nothing that an observer does or suffers counts as a fault or a lie. So the ledger is held to the times of a calm one, however
// its observers behave.

// Followed is the rule for observers themselves.
const Followed Rule = "an honest observer has each block's certificate in time"

// observerTroubleLasts is how long after its admission an observer may suffer faults of its own.
const observerTroubleLasts = 6 * time.Second

// watcher is what a machine has besides, if it began as an observer.
type watcher struct {
	// wellAt is when it has joined, and its own faults have all ended.
	wellAt time.Duration
}

// startObservers gives a machine to each observer that has none.
func (g *group) startObservers(observers []*wire.Validator) {
	for _, member := range observers {
		if g.find(member) != nil {
			continue
		}
		m := g.add(member)
		m.watcher = &watcher{wellAt: g.Now() + joining + 2*heartbeat}
		g.After(g.upTo(time.Second), m.boot)
		switch {
		case slices.Contains(g.Heirs, member.Name):
		case g.chance(40):
			g.Tally["lying observers"]++
			m.becomeLiar(append(g.drawLies(), pick(g.Fleet, forcesBlocks, mutates, floods)), all, all)
		default:
			m.distance = pick(g.Fleet, 0, 0, 40*time.Millisecond, 150*time.Millisecond)
			m.troubleObserver()
		}
	}
}

// troubleObserver has some faults strike an observer alone.
func (m *machine) troubleObserver() {
	for range pick(m.Fleet, 0, 1, 3) {
		at, lasts := time.Second+m.upTo(observerTroubleLasts/2), m.upTo(observerTroubleLasts/2)
		m.watcher.wellAt = max(m.watcher.wellAt, m.Now()+at+lasts+observerRecovery)
		m.After(at, func() {
			m.Tally["faults of observers"]++
			pick(m.Fleet, m.cutPower, m.pause, m.wipe, m.isolate)(lasts)
		})
	}
}

// observerRecovery is how long an observer may take to find that it needs a snapshot, and then to get one.
const observerRecovery = 10 * time.Second

func (m *machine) wipe(lasts time.Duration) {
	m.cutPower(lasts)
	m.disk = newDisk()
}

func (m *machine) isolate(lasts time.Duration) {
	m.sever([]*machine{m}, m.machines, lasts)
	m.sever(m.machines, []*machine{m}, lasts)
}

// observers returns the machines of the honest ones.
func (g *group) observers() (machines []*machine) {
	for _, member := range g.tip().View.Observers {
		if m := g.find(member); m.honest() {
			machines = append(machines, m)
		}
	}
	return machines
}

// checkObservers allows each the delays of its polls, its fetches and its questions about certificates.
func (g *group) checkObservers() {
	const delays = 30
	for _, m := range g.observers() {
		longer := time.Second + 2*g.Usual() + delays*m.distance
		if old := g.lastOverdue(longer); g.overdue(m.watcher.wellAt+longer) && m.published < old.View.Height {
			g.Violate(Followed, "%s lacks the certificate of block %d, from %v", m.member.Name, old.View.Height, old.at)
		}
	}
}

// observersSettled reports whether each honest observer has a block from after its own faults and the ledger's.
func (g *group) observersSettled() bool {
	return !slices.ContainsFunc(g.observers(), func(m *machine) bool {
		return m.replica == nil || g.chain[m.replica.certified].at < max(g.calmAt, m.watcher.wellAt)
	})
}
