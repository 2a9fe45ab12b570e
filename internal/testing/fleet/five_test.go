package fleet

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/agenda"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 24, "how many seeds to simulate")
	tellStory = flag.Bool("story", false, "print the blocks, faults and changes of leader")
)

// survivors is one ledger that is left with five validators. The fleet's rules about time never apply, since two stay down.
type survivors struct {
	*group
	t      *testing.T
	ledger *testbed.Ledger
	calls  int
}

// newSurvivors may be given other ledgers, which are registered and have no validators running.
func newSurvivors(t *testing.T, seed uint64, others ...testbed.LedgerConfig) *survivors {
	return newSurvivorsWith(t, seed, func(*Config) {}, others...)
}

func newSurvivorsWith(t *testing.T, seed uint64, change func(*Config), others ...testbed.LedgerConfig) *survivors {
	ledgers := must(testbed.New(testbed.Config{Ledgers: append([]testbed.LedgerConfig{{Name: "cash"}}, others...)}))
	s := &survivors{t: t, ledger: ledgers[0]}
	own := s.ledger.Config
	own.Store = maps.Clone(s.ledger.Store)
	config := Config{
		Rand: rand.New(rand.NewPCG(seed, 0)), Agenda: new(agenda.Agenda), Keys: Cheap(), Ledgers: []ledger.Config{own},
		Tally: map[string]int{},
		Execute: func(_ string, _ []byte, block *ledger.Block) *ledger.Result {
			return must(s.ledger.Ledger.Execute(block))
		},
		Violate: func(rule Rule, format string, args ...any) { t.Errorf("%s: %s", rule, fmt.Sprintf(format, args...)) },
	}
	if *tellStory {
		config.Story = os.Stdout
	}
	change(&config)
	s.group = New(config).groups[0]
	t.Cleanup(s.Close)
	s.calmAt, s.retention = 24*time.Hour, true
	return s
}

func (s *survivors) makeQuick() {
	s.near, s.unit, s.leastGap, s.uplink, s.keptCheckpoints = leastUnit, leastUnit, 5*time.Millisecond, 0, 1000
}

func (s *survivors) await(what string, within time.Duration, reached func() bool) {
	s.t.Helper()
	for deadline := s.Now() + within; !reached(); s.Next()() {
		if s.t.Failed() || s.Now() > deadline {
			s.t.Fatalf("after %v, still not: %s\n%s", within, what, s.Fleet)
		}
	}
}

func (s *survivors) run(span time.Duration) {
	end := s.Now() + span
	s.await("the time has passed", span+time.Second, func() bool { return s.Now() >= end })
}

func (s *survivors) up() []*machine {
	return slices.DeleteFunc(s.seated(), func(m *machine) bool { return m.retired })
}

// submit sends a new call, and returns it.
func (s *survivors) submit() []byte {
	s.calls++
	call := &wire.Call{
		Method: "cash/none.none", Id: fmt.Sprint(s.calls), Signers: []string{testbed.Auditor},
		ExpiresMs: s.wall().UnixMilli() + 240_000,
	}
	signed := testbed.SignCall(call, 1)
	s.Submit(s.name, &wire.Payload{Calls: [][]byte{signed}})
	return signed
}

// commit demands that a new call is in a block, and that every seat which is not gone for good has its certificate.
func (s *survivors) commit(within time.Duration) {
	s.t.Helper()
	s.submit()
	began := s.Now()
	s.await("a call is ordered", within, func() bool { return len(s.requests) == 0 })
	height := s.tip().View.Height
	s.await("it is certified", began+within-s.Now(), func() bool {
		return !slices.ContainsFunc(s.up(), func(m *machine) bool { return m.published < height })
	})
}

// age takes the ledger through many terms.
func (s *survivors) age() {
	for range 40 {
		for _, m := range s.up() {
			if m.replica != nil {
				m.replica.engine.Complain()
			}
		}
		s.commit(time.Minute)
		s.commit(time.Minute)
	}
}

// replaceTheDead returns as soon as the newcomer has seen its handover sealed.
func (s *survivors) replaceTheDead() {
	seat := s.IntN(seven.Seats)
	dead := s.seated()[seat]
	dead.retired = true
	dead.kill(true)
	newcomer := s.rotate(seat)
	s.await("the newcomer knows it", time.Minute, func() bool { return len(s.chain[newcomer.published].View.Handovers) > 0 })
}

// rotate returns the newcomer as soon as its handover is sealed.
func (s *survivors) rotate(seat int) *machine {
	epoch := len(s.sets)
	newcomer := testbed.Validator(fmt.Sprint("newcomer-", epoch))
	rotation := &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: uint32(seat), Newcomer: newcomer}}}
	s.Submit(s.name, &wire.Payload{Decrees: [][]byte{s.ledger.Decree(rotation)}})
	s.await("the handover is sealed", time.Minute, func() bool { return len(s.tip().View.Handovers) >= epoch })
	return s.find(newcomer)
}

// leaveBehind stops a validator until the others' archives have dropped the block after its checkpoint.
func (s *survivors) leaveBehind(m *machine) {
	s.keptCheckpoints = 1000 // Their logs still have the blocks.
	busy := s.tip().View.Height
	s.await("it has a checkpoint of the idle ledger", time.Minute, func() bool { return m.disk.checkpoint >= busy })
	m.kill(true)
	m.disk.archivedThrough = m.disk.checkpoint
	others := slices.DeleteFunc(s.up(), func(other *machine) bool { return other == m })
	copied := s.chance(50) // Their archives begin at their checkpoint, as after a snapshot.
	s.await("the others have gone on", 5*time.Minute, func() bool {
		return !slices.ContainsFunc(others, func(other *machine) bool {
			d := other.disk
			between := m.published < d.checkpoint && d.checkpoint < other.published
			return !between || d.checkpoint != others[0].disk.checkpoint || !copied && d.archivedAfter <= m.published
		})
	})
	for _, other := range others {
		if copied {
			other.disk.archivedAfter = other.disk.checkpoint
		}
	}
}

func TestAnyFiveValidatorsMakeProgress(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSurvivors(t, seed)
			s.commit(time.Minute)
			s.age()
			for range s.IntN(3) {
				pick(s.Fleet, Faults...)(s.Fleet, s.name, time.Second)
				s.run(s.upTo(time.Second))
			}
			s.run(time.Second)
			s.commit(time.Minute)
			crashing := pick(s.Fleet, 2, 5, 5, 6, seven.Seats)
			if seed%3 == 0 {
				s.replaceTheDead()
				crashing = seven.Seats
			}
			seats := s.seated()
			s.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
			if seed%3 == 1 {
				s.leaveBehind(seats[seven.Faulty])
				crashing = seven.Seats
			}
			for i, m := range seats[:crashing] {
				m.retired = i < seven.Faulty
				m.cutPower(time.Second)
				m.disk.archivedThrough = min(m.disk.archivedThrough, max(m.disk.checkpoint, m.disk.archiveSynced))
			}
			const ms = time.Millisecond
			slow, far := pick(s.Fleet, s.up()...), pick(s.Fleet, s.up()...)
			slow.slowSync, far.distance = pick(s.Fleet, 0, 100*ms, 1000*ms, 3000*ms), pick(s.Fleet, 0, 100*ms)
			s.tell("five are left: %s syncs in %v, and %s is %v away", slow.member.Name, slow.slowSync, far.member.Name, far.distance)
			snapshots := s.Tally["snapshots"]
			s.commit(30*time.Second + 40*slow.slowSync)
			if s.Tally["snapshots"] > snapshots { // The validator that took one has started again, and abstains for two timeouts.
				s.commit(30*time.Second + 40*slow.slowSync)
			}

			const commits, mostChanges = 20, 3
			for range commits {
				s.commit(10*time.Second + 20*slow.slowSync)
			}
			before := s.Tally["changes of leader"]
			for range commits {
				s.commit(10*time.Second + 20*slow.slowSync)
			}
			if changes := (s.Tally["changes of leader"] - before) / seven.Quorum; changes > mostChanges {
				t.Errorf("the leader changed %d times in %d commits: %v", changes, commits, s.Tally)
			}
		})
	}
}

// At some distances, the far seat's reading would always reach the leader just when the others have grown old.
func TestALeaderHasFiveFreshReadingsHoweverFarTheFifthSeatIs(t *testing.T) {
	const ms = time.Millisecond
	for distance := 20 * ms; distance <= 200*ms; distance += 20 * ms {
		s := newSurvivors(t, 1)
		s.near, s.unit, s.leastGap, s.uplink = 40*ms, leastUnit, 5*ms, 0
		seats := s.seated()
		for _, m := range seats[seven.Quorum:] {
			m.retired = true
			m.kill(true)
		}
		seats[4].distance, seats[0].slowSync = distance, time.Second // A quick leader could use the readings that come with shares.
		for range 5 {
			s.commit(20 * time.Second)
		}
	}
}
