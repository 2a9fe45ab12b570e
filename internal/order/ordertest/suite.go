// Package ordertest holds every ordering engine to what package order promises. It runs seven real engines on real
// folders, over a network in memory, and knows nothing about their messages.
package ordertest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/limits"
)

// Run tests an engine. Every case also checks that no height is skipped or delivered with two different payloads.
func Run(t *testing.T, factory order.Factory) {
	cases := map[string]func(*ledger){
		"orders, then falls silent":       ordersThenFallsSilent,
		"orders the largest payload":      ordersLargestPayload,
		"stops if delivery fails":         stopsIfDeliveryFails,
		"replaces two dead leaders":       replacesDeadLeaders,
		"replaces a censoring leader":     replacesCensoringLeader,
		"waits for a quorum":              waitsForQuorum,
		"works over slow links":           worksOverSlowLinks,
		"replays its own log":             replaysOwnLog,
		"survives restarts of all":        survivesRestartsOfAll,
		"rebuilds wiped and rewound logs": rebuildsLostDisks,
		"serves while delivery waits":     servesWhileDeliveryWaits,
		"rejoins from a snapshot":         rejoinsFromSnapshot,
		"replaces every validator":        replacesEveryValidator,
		"is not moved by an observer":     isNotMovedByAnObserver,
		"grows and shrinks":               growsAndShrinks,
		"withstands garbage":              withstandsGarbage,
		"withstands twins":                withstandsTwins,
	}
	// The cases mostly wait for timeouts, so they all run at once however few cores there are.
	var running sync.WaitGroup
	for name, run := range cases {
		running.Go(func() { t.Run(name, func(t *testing.T) { run(newLedger(t, factory)) }) })
	}
	running.Wait()
}

// RunUndisturbed tests that every validator names the seat that made the latest block as the leader, at the first try. It runs on
// a clock of its own, so that no stall of the machine can move the lead.
func RunUndisturbed(t *testing.T, factory order.Factory) {
	synctest.Test(t, func(t *testing.T) {
		l := newLedger(t, factory)
		l.order(20)
		l.settle()
		l.order(1)
		l.settle()
		leader := l.leader()
		l.awaitAll("name the leader", nil, func(v *validator) bool { return v.engine().Leader() == leader })
	})
}

// Benchmark times one block after another, for all seven validators together.
func Benchmark(b *testing.B, factory order.Factory) {
	for _, size := range []int64{1 << 10, 512 << 10} {
		b.Run(fmt.Sprint(size>>10, "KB"), func(b *testing.B) {
			l := newLedger(b, factory)
			l.payloadBytes.Store(size)
			l.order(5)
			for b.Loop() {
				l.order(1)
			}
		})
	}
}

func ordersThenFallsSilent(l *ledger) {
	l.order(20)
	l.settle()
	l.order(1)
	l.settle()
	// The lead may move just after a block, on a timeout or to a seat that the engine prefers. Another block is then needed.
	l.await("the seat that made the latest block to be named the leader", func() bool {
		proposer, first := l.leader(), l.seats[0].engine()
		l.settle()
		l.awaitAll("name the same leader", nil, func(v *validator) bool { return v.engine().Leader() == first.Leader() })
		return first.Leader() == proposer
	})
}

func ordersLargestPayload(l *ledger) {
	late := l.from(l.leader())[1]
	late.stop()
	l.payloadBytes.Store(limits.PayloadBytes)
	l.order(1)
	l.payloadBytes.Store(0)
	late.restart()
	l.order(1)
}

func stopsIfDeliveryFails(l *ledger) {
	l.order(1)
	l.seats[3].failing.Store(true)
	l.submit()
	l.seats[3].awaitFailure(errDelivery)
	l.order(1)
}

func replacesDeadLeaders(l *ledger) {
	dead := l.from(l.leader())[:l.present().Faulty()]
	for _, v := range dead {
		v.stop()
	}
	l.order(10)
	for _, v := range dead {
		v.restart()
	}
	l.order(3)
}

func replacesCensoringLeader(l *ledger) {
	byTurn := l.from(l.leader())
	for _, v := range byTurn[:l.present().Faulty()] {
		v.censors.Store(true)
	}
	done := l.submit()
	l.every(500*time.Millisecond, func() {
		for _, v := range byTurn[l.present().Faulty():] {
			if v.current().Done < done {
				v.ifRunning(order.Engine.Complain)
			}
		}
	})
	l.awaitAll("deliver the censored input", nil, func(v *validator) bool { return v.current().Done >= done })
}

func waitsForQuorum(l *ledger) {
	l.order(3)
	minority := l.seats[:3]
	l.partition(func(a, b *validator) bool { return slices.Contains(minority, a) && !slices.Contains(minority, b) })
	done := l.submit()
	time.Sleep(2 * time.Second)
	if l.tip().Done >= done {
		l.t.Fatal("four validators ordered a block")
	}
	l.partition(nil)
	l.order(3)
}

func worksOverSlowLinks(l *ledger) {
	l.delay.Store(int64(100 * time.Millisecond))
	l.seats[l.leader()].stop()
	l.order(3)
}

func replaysOwnLog(l *ledger) {
	l.order(10)
	v := l.seats[2]
	var reached uint64
	l.await("its digests to be recorded", func() bool { reached = v.current().Height; return v.unrecorded.Load() == 0 })
	v.stop()
	l.partition(func(a, _ *validator) bool { return a == v })
	v.start(3)
	l.await("the replay", func() bool { return v.current().Height >= reached })
	if v.engine().CaughtUp() {
		l.t.Fatal("a validator that has heard from nobody claims to have caught up")
	}
	if final := v.opened.Load(); final < reached {
		l.t.Errorf("it had delivered %d blocks, and found %d in its log", reached, final)
	}
	v.mu.Lock()
	for height := uint64(4); height <= reached; height++ {
		if !v.recalled[height] {
			l.t.Errorf("it replayed block %d of %d without what it had signed", height, reached)
		}
	}
	v.mu.Unlock()
	l.partition(nil)
	l.order(3)
	l.await("it to catch up", v.engine().CaughtUp)
}

func survivesRestartsOfAll(l *ledger) {
	random := rand.New(rand.NewPCG(1, 1))
	l.load()
	for range 6 {
		l.order(2)
		time.Sleep(time.Duration(random.IntN(20_000)) * time.Microsecond)
		l.partition(func(_, _ *validator) bool { return true })
		for _, v := range l.seats {
			v.stop()
		}
		l.partition(nil)
		for _, v := range l.seats {
			v.start(random.Uint64N(v.current().Height + 1))
		}
	}
	l.order(2)
}

func rebuildsLostDisks(l *ledger) {
	byTurn := l.from(l.leader())
	wiped, rewound := byTurn[0], byTurn[1]
	rewound.stop()
	backup, backupHeight := l.t.TempDir(), rewound.current().Height
	l.must(os.CopyFS(backup, os.DirFS(rewound.dir)))
	rewound.restart()
	l.order(20)

	wiped.wipe()
	rewound.wipe()
	l.must(os.CopyFS(rewound.dir, os.DirFS(backup)))
	wiped.start(0)
	rewound.start(backupHeight)
	l.order(3)
	byTurn[2].stop()
	byTurn[3].stop()
	l.order(3)
}

// servesWhileDeliveryWaits restarts three survivors, whose replay cannot end until two with empty disks keep up with it.
func servesWhileDeliveryWaits(l *ledger) {
	l.order(5)
	l.partition(func(_, _ *validator) bool { return true })
	for _, v := range l.seats {
		v.stop()
	}
	l.partition(nil)
	l.seats[3].wipe()
	l.seats[4].wipe()
	l.certifies.Store(true)
	for _, v := range l.seats[:l.present().Quorum()] {
		v.start(0)
	}
	l.order(1)
}

func rejoinsFromSnapshot(l *ledger) {
	// An engine may prune in large pieces, so there must be something worth pruning.
	const blocks, blockBytes = 24, 1 << 20
	byTurn := l.from(l.leader())
	late, peers := byTurn[6], byTurn[:6]
	late.wipe()
	l.payloadBytes.Store(blockBytes)
	l.order(blocks)
	l.payloadBytes.Store(0)
	snapshot := l.tip().Height
	l.order(1)
	for _, v := range peers {
		v.engine().Prune(snapshot)
	}
	l.order(3)

	late.start(0)
	late.awaitFailure(order.ErrBehind)
	late.start(snapshot)
	l.order(3)
	peers[0].stop()
	peers[1].stop()
	l.order(3)
	late.stop()
	late.restart()
	l.order(1)
}

func replacesEveryValidator(l *ledger) {
	l.load()
	for seat, leaver := range l.seats {
		l.seats[seat] = l.recruit()
		l.nameEpoch()
		l.order(2, leaver)
		l.await("the leaver to see its epoch end", func() bool { return leaver.current().Epoch == uint64(seat+1) })
		leaver.stop()
	}
	l.seats[0].stop()
	l.seats[1].stop()
	l.order(3)
}

// recruit returns a validator that follows the ledger, and has no seat yet.
func (l *ledger) recruit() *validator {
	newcomer := l.newValidator()
	recent := l.tip()
	l.awaitAll("reach the tip", nil, func(v *validator) bool { return v.current().Height >= recent.Height })
	newcomer.start(recent.Height)
	l.order(3)
	l.await("the newcomer to catch up", newcomer.engine().CaughtUp)
	return newcomer
}

// growsAndShrinks goes to nine seats and then to four. Each leaver is the leader, whose seat the last validator takes.
func growsAndShrinks(l *ledger) {
	l.load()
	survivesItsFaults := func() {
		if seats := len(l.seats); seats == 9 || seats == 5 {
			replacesDeadLeaders(l)
		}
	}
	for len(l.seats) < 9 {
		l.seats = append(l.seats, l.recruit())
		l.nameEpoch()
		l.order(2)
		survivesItsFaults()
	}
	for len(l.seats) > limits.FewestSeats {
		seat, last := l.leader(), len(l.seats)-1
		leaver := l.seats[seat]
		l.seats[seat] = l.seats[last]
		l.seats = l.seats[:last]
		l.nameEpoch()
		l.order(2, leaver)
		leaver.stop()
		survivesItsFaults()
	}
	l.seats[0].stop()
	l.order(3)
}

func withstandsGarbage(l *ledger) {
	liars := l.from(l.leader())[:l.present().Faulty()]
	random := rand.New(rand.NewPCG(2, 2))
	var overheard [][]byte
	l.setTamper(func(from *validator, message []byte) [][]byte {
		overheard = append(overheard, message)
		if !slices.Contains(liars, from) {
			return [][]byte{message}
		}
		flipped := slices.Clone(message)
		flipped[random.IntN(len(flipped))] ^= 1 << random.IntN(8)
		return [][]byte{flipped, message[:random.IntN(len(message))], overheard[random.IntN(len(overheard))], message}
	})
	l.order(20, liars...)
	late := l.seats[slices.IndexFunc(l.seats, func(v *validator) bool { return !slices.Contains(liars, v) })]
	late.stop()
	late.restart()
	l.order(10, liars...)
}

// withstandsTwins runs two copies each of the leader and its successor, on opposite sides of shifting partitions.
func withstandsTwins(l *ledger) {
	random := rand.New(rand.NewPCG(3, 3))
	byTurn := l.from(l.leader())
	originals, honest := byTurn[:l.present().Faulty()], byTurn[l.present().Faulty():]
	var twins []*validator
	for _, v := range originals {
		twin := l.withKey(v.private)
		twin.start(0)
		twins = append(twins, twin)
	}
	liars := slices.Concat(originals, twins)
	l.load()
	for range 5 {
		l.order(2, liars...)
		random.Shuffle(len(honest), func(i, j int) { honest[i], honest[j] = honest[j], honest[i] })
		side, apart := slices.Concat(twins, honest[:2]), random.IntN(2) == 0
		l.partition(func(a, b *validator) bool {
			return slices.Contains(side, a) && !slices.Contains(side, b) &&
				(apart || slices.Contains(liars, a) || slices.Contains(liars, b))
		})
		time.Sleep(time.Second)
		l.partition(nil)
	}
	l.order(3, liars...)
}
