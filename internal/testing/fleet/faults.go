package fleet

import (
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Fault goes wrong in one ledger for a while.
type Fault func(f *Fleet, name string, lasts time.Duration)

// Faults are all that machines and their links can suffer.
var Faults = []Fault{
	within((*group).crash), within((*group).cutPowerAtSync), within((*group).loseDisk), within((*group).cutAllPower),
	within((*group).pause), within((*group).starve), within((*group).split), within((*group).resetLinks),
	within((*group).cutLinks), within((*group).holdUpLinks), within((*group).restart),
}

func within(fault func(*group, time.Duration)) Fault {
	return func(f *Fleet, name string, lasts time.Duration) {
		f.disturb(lasts)
		fault(f.named(name), lasts)
	}
}

func (f *Fleet) disturb(lasts time.Duration) {
	f.calmAt = max(f.calmAt, f.Now()+lasts)
	f.upsets++
}

// some returns one, a few or all of the seated machines. The leader is often among them.
func (g *group) some() []*machine {
	machines, set := g.seated(), g.present()
	leader := machines[0]
	if r := pick(g.Fleet, machines...).replica; r != nil {
		leader = machines[r.leader%len(machines)]
	}
	g.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	if i := slices.Index(machines, leader); g.chance(50) {
		machines[0], machines[i] = leader, machines[0]
	}
	return machines[:pick(g.Fleet, 1, 1, set.Faulty(), set.Faulty(), set.Witnesses(), set.Quorum()-1, set.Seats())]
}

func (m *machine) cutPower(lasts time.Duration) {
	m.Tally["power cuts"]++
	m.kill(false)
	m.disk = m.disk.synced()
	if d, synced := m.disk, max(m.disk.checkpoint, m.disk.archiveSynced); d.archivedThrough > synced {
		d.archivedThrough -= m.Uint64N(d.archivedThrough - synced + 1)
	}
	m.After(m.upTo(lasts), m.boot)
}

// crash kills processes, or cuts their machines' power.
func (g *group) crash(lasts time.Duration) { g.stop(g.some(), lasts) }

// restart stops a whole ledger at once, with its newcomer and any leaver that is still there.
func (g *group) restart(lasts time.Duration) {
	g.Tally["restarts of a whole ledger"]++
	g.stop(slices.DeleteFunc(slices.Clone(g.machines), func(m *machine) bool { return m.group != g || m.process == nil }), lasts)
}

// Forget restarts every ledger after its next checkpoint, so that its validators forget what they knew of the liars.
func (f *Fleet) Forget(lasts time.Duration) {
	const checkpointEvery = limits.CheckpointEveryMs * time.Millisecond
	f.disturb(2*checkpointEvery + lasts)
	for _, g := range f.groups {
		f.After(checkpointEvery+f.upTo(checkpointEvery), func() { g.restart(lasts) })
	}
}

// Ambush crashes some or all of a ledger's validators soon after a step of its next rotation.
func (f *Fleet) Ambush(name string, lasts time.Duration) {
	g := f.named(name)
	g.ambushes = append(g.ambushes, lasts)
}

func (g *group) springAmbush(before, after *ledger.View) {
	stepped := (before.Rotation == nil) != (after.Rotation == nil) || (before.Unsealed == nil) != (after.Unsealed == nil)
	if len(g.ambushes) == 0 || !stepped || g.chance(50) {
		return
	}
	delay, lasts := g.upTo(pick(g.Fleet, 20*g.unit, 10*g.near+200*g.unit, time.Second)), g.ambushes[0]
	g.ambushes = g.ambushes[1:]
	g.disturb(delay + lasts)
	g.After(delay, func() {
		g.Tally["crashes around a handover"]++
		pick(g.Fleet, g.crash, g.restart)(lasts)
	})
}

func (g *group) stop(machines []*machine, lasts time.Duration) {
	for _, m := range machines {
		if g.chance(70) {
			m.cutPower(lasts)
		} else {
			m.kill(true)
			g.After(g.upTo(lasts), m.boot)
		}
	}
}

// cutPowerAtSync strikes just before a sync, when the most has been said that is not on the disk.
func (g *group) cutPowerAtSync(lasts time.Duration) {
	until := g.Now() + lasts
	for _, m := range g.some() {
		if m.replica != nil {
			m.replica.beforeSync = func() {
				if g.Now() < until {
					g.Tally["power cuts at a sync"]++
					m.cutPower(until - g.Now())
				}
			}
		}
	}
}

// loseDisk brings a validator back with an empty disk, or with the one that it has now.
func (g *group) loseDisk(lasts time.Duration) {
	m := g.some()[0]
	if !g.mayFail(m.member) {
		return
	}
	replacement, name := newDisk(), "wiped disks"
	if g.chance(50) {
		replacement, name = m.disk.synced(), "rewound disks"
	}
	g.After(g.upTo(lasts/2), func() {
		g.Tally[name]++
		m.cutPower(lasts / 2)
		m.disk = replacement
	})
}

// mayFail counts a validator among those that may lie or lose a disk, if there is room.
func (g *group) mayFail(member *wire.Validator) bool {
	if !slices.Contains(g.faulty, member) && len(g.faulty) < g.tolerated {
		g.faulty = append(g.faulty, member)
	}
	return slices.Contains(g.faulty, member)
}

func (g *group) cutAllPower(lasts time.Duration) {
	for _, m := range g.seated() {
		m.cutPower(lasts)
	}
}

func (g *group) pause(lasts time.Duration) {
	for _, m := range g.some() {
		m.pause(lasts)
	}
}

func (m *machine) pause(lasts time.Duration) {
	m.Tally["pauses"]++
	m.tell("%s is paused", m.member.Name)
	m.freeze(m.upTo(lasts))
}

func (m *machine) freeze(lasts time.Duration) {
	m.pauses++
	m.After(lasts, func() {
		m.pauses--
		stalled := m.stalled
		m.stalled = nil
		for _, do := range stalled {
			do()
		}
	})
}

func (g *group) starve(lasts time.Duration) {
	for _, m := range g.some() {
		g.tell("%s is starved for %v", m.member.Name, lasts)
		added := pick(g.Fleet, 2*time.Millisecond, 10*time.Millisecond)
		m.starved += added
		g.After(lasts, func() { m.starved -= added })
	}
}

// sever loses all that some machines send to others. The two ends notice once it heals.
func (f *Fleet) sever(from, to []*machine, lasts time.Duration) {
	change := func(by int) {
		for _, a := range from {
			for _, b := range to {
				a.cuts[b] += by
			}
		}
	}
	from, to = slices.Clone(from), slices.Clone(to)
	change(1)
	f.After(lasts, func() { change(-1) })
}

// split parts some machines from all the others, in one direction or in both.
func (g *group) split(lasts time.Duration) {
	g.Tally["partitions"]++
	if 2*g.near >= order.FarTrip && g.chance(50) {
		g.strandUntil = g.Now() + lasts
		return
	}
	side := g.some()
	rest := slices.DeleteFunc(slices.Clone(g.machines), func(m *machine) bool { return slices.Contains(side, m) })
	const in, out, both = 0, 1, 2
	direction := pick(g.Fleet, in, out, both, both)
	if direction != in {
		g.sever(side, rest, lasts)
	}
	if direction != out {
		g.sever(rest, side, lasts)
	}
}

// strand has a leader's proposal notarized for itself and one follower, and for nobody else. Those two execute it, and the
// others go on without it.
func (g *group) strand(leader *machine) {
	lasts, rest := g.strandUntil-g.Now(), slices.DeleteFunc(g.seated(), func(m *machine) bool { return m.key == leader.key })
	g.strandUntil = 0
	g.tell("%s is stranded with its proposal", leader.member.Name)
	g.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	g.sever(rest[:1], rest[1:], lasts)
	g.sever([]*machine{leader}, rest[1:1+g.present().Faulty()], lasts)
	g.After(min(3*g.near/2, lasts), func() { g.sever([]*machine{leader}, rest[1:], max(lasts-3*g.near/2, 0)) })
}

// HoldUpFinality parts the distant validators of one ledger from each other, once they have notarized a block that a tree waits
// for. They still send their shares to the other ledgers, which may then act on a block that is final for nobody.
func (f *Fleet) HoldUpFinality(lasts time.Duration) {
	if 2*f.near >= order.FarTrip {
		f.disturb(lasts)
		f.unfinalUntil = f.Now() + lasts
	}
}

// noteAhead is shown each block that an honest validator executes before any has seen it become final.
func (g *group) noteAhead(run []unfinal, result *ledger.Result) {
	recorded := func(run []unfinal) bool { return run[len(run)-1].result.View.Height < uint64(len(g.chain)) }
	g.ahead = append(slices.DeleteFunc(g.ahead, recorded), run)
	urgent := slices.ContainsFunc(result.Batches, func(b ledger.Batch) bool { return b.Urgent })
	if left := g.unfinalUntil - g.Now(); left > 0 && urgent {
		g.unfinalUntil = 0
		delay := min(g.about(g.near/2), left)
		g.After(delay, func() { g.sever(g.seated(), g.seated(), left-delay) })
	}
}

// Cut loses all that one ledger's validators send to another's.
func (f *Fleet) Cut(from, to string, lasts time.Duration) {
	f.disturb(lasts)
	of := func(name string) []*machine {
		return slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return m.name != name })
	}
	f.sever(of(from), of(to), lasts)
}

// atRandomLinks does something to the links of some machines, at random times.
func (g *group) atRandomLinks(lasts time.Duration, do func(a, b *machine, left time.Duration)) {
	ends := g.some()
	for range pick(g.Fleet, 3, 20, 100) {
		a, b, at := pick(g.Fleet, ends...), pick(g.Fleet, g.machines...), g.upTo(lasts)
		if g.chance(50) {
			a, b = b, a
		}
		g.After(at, func() { do(a, b, lasts-at) })
	}
}

// resetLinks loses the messages that are under way.
func (g *group) resetLinks(lasts time.Duration) {
	g.atRandomLinks(lasts, func(a, b *machine, _ time.Duration) { a.disconnect(b, true) })
}

func (g *group) cutLinks(lasts time.Duration) {
	g.atRandomLinks(lasts, func(a, b *machine, left time.Duration) { g.sever([]*machine{a}, []*machine{b}, g.upTo(left)) })
}

// holdUpLinks lets the messages on other links overtake.
func (g *group) holdUpLinks(lasts time.Duration) {
	g.atRandomLinks(lasts, func(a, b *machine, left time.Duration) {
		if l := a.links[b.index]; l != nil {
			l.lastAt = max(l.lastAt, g.Now()+g.upTo(left))
		}
	})
}
