package replica

import (
	"math/rand/v2"
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

// storm is a world's random faults.
type storm struct {
	*world
	liars int
	// backups are old copies of disks, to be rewound to.
	backups map[*node]backup
}

type backup struct {
	disk       *disk
	checkpoint state
}

// simulate runs the world that a seed chooses: faults under load, then a calm in which it demands progress and silence.
func simulate(w *world) {
	s := &storm{world: w, liars: pick(w, []int{0, 1, w.tolerated(), w.tolerated()}), backups: map[*node]backup{}}
	w.delay, w.jitter = w.upTo(100*time.Millisecond), w.upTo(50*time.Millisecond)
	if w.latePings = w.chance(2); w.chance(2) {
		w.delay = w.upTo(order.FarTrip/2 - 1)
	}
	w.checkpointEvery = pick(w, []uint64{0, 3, 10, 30})
	w.fileBytes = pick(w, []int64{1 << 10, 8 << 10})
	s.corrupt()
	w.startAll()

	stormy := true
	apart := 10*time.Millisecond + w.upTo(400*time.Millisecond)
	if w.busy {
		w.delay += 20 * time.Millisecond
		apart = w.delay / 3
		for _, n := range w.nodes {
			n.gap = apart
		}
	}
	w.every(apart, func() {
		if stormy {
			w.submit(pick(w, w.nodes), pick(w, w.nodes), w.someLeader())
		}
	})
	// Each seed leaves out some kinds of fault, so that the others strike more often.
	faults := slices.DeleteFunc([]func(){
		s.crash, s.crashAtWrite, s.crashMany, s.blackOut, s.loseDisk, s.loseDisk, s.pause, s.leapClock, s.leapClock,
		s.slowDown, s.complain, s.partition, s.partition, s.loseVotes, s.loseVotes, s.loseVotes, w.heal, s.rotate,
	}, func(func()) bool { return w.chance(3) })
	faults = append(faults, w.heal)
	if w.scattered {
		faults = append(faults, s.standAside, s.standAside, s.moveSite, s.misplace)
	}
	if w.fewest > 0 {
		faults = append(faults, s.grow, s.shrink)
	}
	for range 5 + w.random.IntN(30) {
		w.run(w.upTo(time.Second))
		pick(w, faults)()
	}

	s.calm()
	stormy = false
	s.settle()
}

// corrupt chooses the liars. Each is silent, one replica, or twins, and a schemer may speak for them all.
func (s *storm) corrupt() {
	first, gap := s.random.IntN(3), 1+s.random.IntN(3)
	schemer := &schemer{world: s.world, forgiving: !s.chance(4)}
	for i := range s.liars {
		n := s.seats[first+i*gap]
		n.liar, n.censors, n.retired = true, s.chance(4), s.chance(4)
		if !n.retired && !s.chance(4) {
			s.newNode(n.key).liar = true
		}
		schemer.liars = append(schemer.liars, n)
	}
	if s.liars > 0 && !s.chance(3) {
		s.every(10*time.Millisecond+s.upTo(100*time.Millisecond), schemer.scheme)
	}
}

// calm ends every fault but lying, and waits under load for every validator to catch up.
func (s *storm) calm() {
	for _, n := range s.nodes {
		n.disk.failAt, n.slowness = 0, min(n.slowness, 5*time.Millisecond)
	}
	s.onNotarizable = nil
	s.retention = 5 * time.Second // Nobody can catch up if a snapshot is out of date before it is installed.
	s.startAll()
	if s.chance(2) {
		s.broken = nil // A full inbox loses messages without a word.
	}
	s.heal()
	s.await("every validator to catch up", func() bool {
		return !slices.ContainsFunc(s.seats, func(n *node) bool { return !n.liar && (!n.running() || !n.replica.CaughtUp()) })
	})
}

// settle demands progress, with and without the validators that have left, and then silence.
func (s *storm) settle() {
	for range s.sets { // A block begins at most one epoch.
		s.order()
	}
	s.await("every validator to enter the last epoch", func() bool {
		return !slices.ContainsFunc(s.seats, func(n *node) bool { return !n.liar && int(n.state.epoch) < len(s.sets)-1 })
	})
	for _, n := range s.nodes {
		if !n.liar && !slices.Contains(s.seats, n) {
			n.retire()
		}
	}
	s.order()
	s.order()
	if s.liars == 0 {
		s.awaitSilence()
	}
}

func (w *world) awaitSilence() {
	for range 10 {
		sent := w.sent
		if w.run(2 * greatestTimeout); w.sent == sent {
			return
		}
	}
	violate("silence: an idle ledger goes on talking\n%s", w)
}

func (n *node) retire() {
	n.kill()
	n.retired = true
}

func (n *node) leader() int {
	if !n.running() {
		return 0
	}
	return n.replica.Leader()
}

func (w *world) someLeader() *node { return w.seats[pick(w, w.nodes).leader()%len(w.seats)] }

// victim is a validator, and often the leader.
func (s *storm) victim() *node {
	if s.chance(3) {
		return s.someLeader()
	}
	return pick(s.world, s.nodes)
}

func (s *storm) stop(n *node) {
	if n.kill(); s.chance(2) {
		s.backups[n] = backup{n.disk.clone(), n.checkpoint}
	}
	if s.chance(2) {
		n.disk.losePower(s.random)
	}
	s.after(s.upTo(3*time.Second), n.start)
}

func (s *storm) crash() { s.stop(s.victim()) }

func (s *storm) crashAtWrite() {
	n := s.victim()
	n.disk.failAt = n.disk.writes + 1 + s.random.IntN(12)
	n.onDiskFailure = func() { s.stop(n) }
	if s.chance(4) {
		n.onDiskFailure = func() {
			s.stop(n)
			s.crashMany()
		}
	}
}

func (s *storm) crashMany() {
	spared := pick(s.world, []*node{nil, s.victim()})
	for _, n := range s.nodes {
		if n != spared {
			s.stop(n)
		}
	}
}

// blackOut cuts the power of nearly everyone as soon as the next block can be notarized, which is before it is synced.
func (s *storm) blackOut() {
	s.onNotarizable = func() {
		s.onNotarizable = nil
		s.after(s.upTo(2*s.delay), func() {
			spared := pick(s.world, []*node{nil, s.victim()})
			for _, n := range s.nodes {
				if n != spared {
					n.kill()
					n.disk.losePower(pick(s.world, []*rand.Rand{nil, s.random}))
					s.after(s.upTo(time.Second), n.start)
				}
			}
		})
	}
}

// loseDisk wipes, rewinds or damages a disk, unless that would make too many validators faulty.
func (s *storm) loseDisk() {
	n := s.victim()
	if _, again := s.forgot[n]; !again && !n.liar && s.liars+len(s.forgot) >= s.tolerated() {
		return
	}
	if !n.liar {
		s.forget(n)
	}
	switch old, saved := s.backups[n]; {
	case saved && s.chance(2):
		n.disk, n.checkpoint = old.disk.clone(), old.checkpoint
	case s.chance(3):
		n.disk, n.checkpoint = newDisk(), state{}
	case s.chance(2):
		n.disk = newDisk()
	default:
		n.disk.flipBit(s.random)
	}
	s.stop(n)
}

func (s *storm) pause() { s.victim().pausedUntil = s.now + s.upTo(3*time.Second) }

// leapClock makes some validators run out of patience early.
func (s *storm) leapClock() {
	for _, n := range s.nodes {
		if n.running() && s.chance(2) {
			for range 2 {
				s.after(s.upTo(s.delay), n.guard(func() {
					n.clock, n.alarm = n.clock+greatestTimeout, 0
					n.take(nil)
				}))
			}
		}
	}
}

func (s *storm) slowDown() { s.victim().slowness = s.upTo(300 * time.Millisecond) }

func (s *storm) complain() {
	for _, n := range s.nodes {
		if n.running() && s.chance(2) {
			n.take((*Replica).Complain)
		}
	}
}

// partition splits the nodes in two, one way or both. Twins often land on opposite sides.
func (s *storm) partition() {
	s.heal()
	left, oneWay := s.some(), s.chance(3)
	s.filter = func(from, to *node, m *Message) *Message {
		if left[from] && !left[to] || left[to] && !left[from] && !oneWay {
			return nil
		}
		return m
	}
}

// loseVotes keeps each kind of news from some validators, which is how they come to know different things.
func (s *storm) loseVotes() {
	s.heal()
	proposals, notarizations, finalizations, skips := s.some(), s.some(), s.some(), s.some()
	s.filter = func(_, to *node, m *Message) *Message {
		return without(m, withheld{proposals[to], notarizations[to], finalizations[to], skips[to]})
	}
}

// some returns a set of nodes, of any size.
func (s *storm) some() map[*node]bool {
	set, share := map[*node]bool{}, s.random.IntN(5)
	for _, n := range s.nodes {
		set[n] = s.random.IntN(4) < share
	}
	return set
}

func (s *storm) mayEndEpoch() bool {
	return (int(s.snapshot.epoch) >= len(s.sets)-1 || s.checkpointEvery == 0) && len(s.sets) <= 3
}

// rotate starts a newcomer, and gives it a seat at the next block.
func (s *storm) rotate() {
	if s.mayEndEpoch() {
		seat := s.random.IntN(len(s.seats))
		leaver := s.seats[seat]
		s.bringIn(seat)
		s.release(leaver)
	}
}

func (s *storm) grow() {
	if s.mayEndEpoch() && len(s.seats) < limits.MostSeats {
		s.seats = append(s.seats, nil)
		s.bringIn(len(s.seats) - 1)
	}
}

func (s *storm) shrink() {
	if last := len(s.seats) - 1; s.mayEndEpoch() && last >= s.fewest {
		seat := s.random.IntN(len(s.seats))
		leaver := s.seats[seat]
		s.seats[seat] = s.seats[last]
		s.seats = s.seats[:last]
		s.nameEpoch()
		s.release(leaver)
	}
}

func (s *storm) bringIn(seat int) {
	s.seats[seat] = s.newNode(s.newKey())
	s.seats[seat].checkpoint = s.snapshot
	s.nameEpoch()
	s.seats[seat].start()
}

// release stops the leaver of the epoch that has just been named, a while after.
func (s *storm) release(leaver *node) {
	epoch := uint64(len(s.sets) - 1)
	s.every(time.Second, func() {
		// It stays until a quorum of its own set has executed the handover, since they must certify it.
		passed := 0
		for _, n := range s.nodes {
			if !n.liar && n.checkpoint.epoch >= epoch {
				passed++
			}
		}
		if !leaver.liar && passed >= s.sets[epoch-1].Quorum() {
			leaver.retire()
		}
	})
}

// withheld says which parts of a message are lost.
type withheld struct{ proposals, notarizations, finalizations, skips bool }

func without(sent *Message, lost withheld) *Message {
	if lost == (withheld{}) {
		return sent
	}
	// What is left is not a whole answer, so it has no echo.
	m := &simplexpb.Message{Epoch: sent.Epoch, Wish: sent.Wish, Abstaining: sent.Abstaining, Nudge: sent.Nudge, Fetch: sent.Fetch}
	m.Survey = sent.Survey
	if !lost.proposals {
		m.Proposal, m.Fetched, m.FetchEnd, m.Transfer = sent.Proposal, sent.Fetched, sent.FetchEnd, sent.Transfer
	}
	if !lost.notarizations {
		m.Notarize, m.Notarized = sent.Notarize, sent.Notarized
	}
	if !lost.finalizations {
		m.Finalize, m.Finalized = sent.Finalize, sent.Finalized
	} else if m.Notarized.GetStatement().GetKind() == finalize {
		m.Notarized = nil
	}
	if !lost.skips {
		m.Skip, m.Skipped = sent.Skip, sent.Skipped
	}
	return &Message{m, sent.hash}
}
