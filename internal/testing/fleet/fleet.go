// Package fleet simulates whole validators: the real driver, with the real engine and its log, the real block path and the
// real ledger, on machines, disks and links that one seed controls.
//
// The driver's threads run as coroutines (scheduler.go). Only what is outside the driver is a model: sockets, the store,
// the archive and snapshots. The fleet checks the rules of validators (rules.go). Its user supplies the contracts and the
// clients, and is shown each block once, so that it can check the promises of ledgers.
package fleet

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/testing/agenda"
	"harbourline.example/calltree/internal/testing/geography"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// tick is how often links are dialled, clients look for another validator, and progress is checked.
const tick = 100 * time.Millisecond

// TrialLasts is how long the clients must keep the ledgers busy in a trial.
const TrialLasts = 5 * time.Second

// Config describes a fleet.
type Config struct {
	*rand.Rand
	*agenda.Agenda
	// Keys made the validators of the ledgers' genesis.
	Keys Keys
	// Ledgers are at height 0, each with a testbed.Store, which every validator copies.
	Ledgers []ledger.Config
	// Lies allows liars and twins. Trial instead makes everything quick, and has the first two leaders waste time in one way.
	Lies, Trial bool
	// Burst is how many bytes of large calls the clients will send at once. Siege has f liars flood each ledger.
	Burst int
	Siege bool
	// Heirs names the observers that are to be given seats. They are honest and near, and suffer only what their ledgers do.
	Heirs []string
	// Fewest has the fewest seats that a ledger will have, if it is going to shrink. That bounds its liars.
	Fewest map[string]int
	// Earlier has the validators take any request in any format, as those of earlier releases did.
	Earlier bool
	// Detours has validators go round cut links, as real ones do. Without it, a cut is more than a network could bring about.
	Detours bool
	// Slowest makes every machine as slow as any can be.
	Slowest bool
	// Layout, if it is set, puts the machines at sites. Otherwise the seed draws one delay within ledgers, and one between them.
	Layout *geography.Layout
	// Unit, if it is set, is how long every machine takes to notice something. Clocks are then true, uplinks have no limit, no
	// core is ever waited for, and the least gap is the default, so that a run can be measured.
	Unit time.Duration
	// Client, if it is set, sits beside each leader: requests go there, and it is shown what that one's API would be.
	Client Client
	// GivesUp, if it is set, is told of each call that no validator has taken within limits.QueueFor, and which is not sent again.
	GivesUp func(id string)
	// Execute runs each block on the user's own copy of its ledger, just before the first validator does.
	Execute func(name string, payload []byte, block *ledger.Block) *ledger.Result
	// Violate reports a broken rule, and Tally counts the cases that were reached.
	Violate func(rule Rule, format string, args ...any)
	Tally   map[string]int
	// Census, if it is set, counts the messages of each kind, the writes that carry them, the syncs and the checks.
	Census map[string]int
	// Story, if it is set, is told of every block, fault, complaint and change of leader.
	Story io.Writer
}

// Fleet is the validators of a consortium.
type Fleet struct {
	Config
	climate
	traffic
	groups   []*group
	machines []*machine
	// calmAt is when the faults that have begun so far will all have ended. It is zero if there has been none.
	calmAt time.Duration
	// misledAt is when an honest validator last followed a liar.
	misledAt time.Duration
	// unfinalUntil is the end of a partition that waits for the next notarization.
	unfinalUntil time.Duration
	// trace is a checksum of every message and its time.
	trace uint32
	// coroutines are all that there are, and idle those that have no thread.
	coroutines, idle []*coroutine
}

// climate is what holds for all machines throughout a run.
type climate struct {
	// near is the delay of a message within a ledger, and across the delay between two.
	near, across time.Duration
	// uplink is how many bytes a second a machine can send, or 0 for any number.
	uplink int
	// unit is how long a machine takes to notice something. All its work takes a multiple of that.
	unit time.Duration
	// skew is the most by which an honest clock is wrong.
	skew     time.Duration
	leastGap time.Duration
	// keptCheckpoints is how many checkpoints' worth of blocks a log keeps.
	keptCheckpoints int
	// checkpointSyncs is how many syncs it takes to write one.
	checkpointSyncs int
	// retention has archives keep only the certificates that a restart may need.
	retention bool
	// heavyBlocks counts all the time of executing a block as CPU time, and none as waiting for a core.
	heavyBlocks bool
}

// megabit is a megabit a second, in bytes.
const megabit = 125_000

// leastUnit is the unit of a machine that never waits for a CPU, and greatestUnit that of the slowest.
const leastUnit, greatestUnit = 50 * time.Microsecond, 3 * time.Millisecond

// The work of a machine, in units.
const (
	executeUnits = 6
	decodeUnits  = 4
	checkUnits   = 6
	syncUnits    = 10
)

const leastCheckpointSyncs, mostCheckpointSyncs = 4, 20

// group is one ledger's validators, and its one true history.
type group struct {
	*Fleet
	name   string
	config ledger.Config
	// chain[h] is block h, and sets[e] the validators of epoch e.
	chain       []*block
	sets        []*wire.ValidatorSet
	checkpoints map[uint64]testbed.Checkpoint
	// ahead has the runs of blocks that honest validators have executed past the end of the chain.
	ahead [][]unfinal
	// faulty has the validators that lie or have lost a disk.
	faulty []*wire.Validator
	lied   bool
	// tolerated is how many of those there may be.
	tolerated int
	// honest has the hashes of the payloads that honest leaders have proposed.
	honest map[[sha256.Size]byte]*machine
	// wasted counts those that were skipped while nothing failed, and wastedInARow the latest that were for any reason.
	wasted, wastedInARow int
	// requests are those that are not in a block yet, and ordered has the rest.
	requests []*errand
	ordered  map[string]bool
	// places says how often each request may still be ordered, and repeating counts the blocks in a row that went past that.
	places    map[string]int
	repeating int
	// shown is the last block that the fleet's client has been shown.
	shown uint64
	// largestBlock is the size of the largest payload so far.
	largestBlock int
	// returnSeenAt is when an honest validator last saw the first seat take the lead.
	returnSeenAt time.Duration
	// ambushes are the faults that wait for a step of a rotation. Each lasts for a time.
	ambushes []time.Duration
	// strandUntil is the end of a partition that waits for the next proposal.
	strandUntil time.Duration
	// sharesLost has the network lose every share and certificate, which is more than any liars could bring about.
	sharesLost bool
}

type block struct {
	*ledger.Result
	at     time.Duration
	byLiar bool
	// proposer is nil for an empty block, and for a liar's.
	proposer *machine
	// proposed is the size of the largest payload that was proposed while it was the last.
	proposed int
	// certificate is the first that an honest validator had.
	certificate *wire.Certificate
}

// New starts each ledger's validators. The fleet must be closed.
func New(config Config) *Fleet {
	f := &Fleet{Config: config}
	const µs, ms = time.Microsecond, time.Millisecond
	f.near = pick(f, 50*µs, 50*µs, ms, 3*ms, 12*ms, 40*ms)
	f.across = max(f.near, pick(f, 0, 0, 10*ms, 60*ms))
	f.unit = pick(f, 20*µs, 50*µs, 50*µs, 300*µs, ms, greatestUnit)
	f.skew, f.leastGap, f.keptCheckpoints = pick(f, 0, 5*ms, 100*ms), pick(f, 5*ms, 25*ms, 50*ms), pick(f, 1, 2, 1000)
	f.heavyBlocks, f.uplink = f.chance(50), pick(f, 0, 1000*megabit, 100*megabit)
	f.checkpointSyncs = leastCheckpointSyncs + f.IntN(mostCheckpointSyncs-leastCheckpointSyncs+1)
	if f.Burst > 0 && !f.Siege {
		f.uplink = 100 * megabit
	}
	if f.Slowest {
		f.unit = greatestUnit
	}
	if f.Trial {
		f.near, f.unit, f.leastGap = 50*µs, leastUnit, 5*ms
	}
	if f.Unit > 0 {
		f.unit, f.skew, f.leastGap, f.uplink, f.heavyBlocks, f.keptCheckpoints = f.Unit, 0, 16*ms, 0, true, 1000
	}
	if f.Layout != nil {
		f.lay()
	}
	for _, config := range f.Ledgers {
		g := &group{
			Fleet: f, name: config.Ledger.Validators.Ledger, config: config, sets: []*wire.ValidatorSet{config.Ledger.Validators},
			checkpoints: map[uint64]testbed.Checkpoint{0: {Store: maps.Clone(config.Store.(testbed.Store))}},
			honest:      map[[sha256.Size]byte]*machine{}, ordered: map[string]bool{}, places: map[string]int{},
		}
		g.tolerated = (cmp.Or(f.Fewest[g.name], g.sets[0].Seats()) - 1) / 3
		first, _ := g.open(0, nil)
		g.chain = []*block{{Result: &ledger.Result{View: first.View()}}}
		f.groups = append(f.groups, g)
		for _, member := range g.sets[0].Validators {
			g.add(member)
		}
		if f.Lies || f.Trial {
			g.corrupt()
		}
	}
	for _, m := range f.machines {
		m.boot()
	}
	f.watch()
	return f
}

// open returns a copy of the ledger as it was at a checkpoint.
func (g *group) open(height uint64, crew ledger.Crew) (opened *ledger.Ledger, store testbed.Store) {
	config, from := g.config, g.checkpoints[height]
	store = maps.Clone(from.Store)
	config.Store, config.Crew = store, crew
	if height == 0 {
		return must(ledger.New(config)), store
	}
	return must(ledger.Restore(config, from.Saved)), store
}

// record extends the history with the block that a validator is about to execute, unless it has it already.
func (g *group) record(height uint64, payload []byte, decoded *ledger.Block) {
	if height < uint64(len(g.chain)) {
		return
	}
	for _, delivery := range decoded.Deliveries {
		for _, source := range g.groups {
			source.recordIfCertified(delivery.GetCertificate())
		}
	}
	result := g.Execute(g.name, payload, ledger.Decode(testbed.Consortium, g.name, payload, g.Keys))
	proposer := g.honest[decoded.Hash]
	g.chain = append(g.chain, &block{Result: result, at: g.Now(), byLiar: len(payload) > 0 && proposer == nil, proposer: proposer})
	g.tell("%s orders block %d: %d readings, %d calls, %d deliveries, skipped %t",
		g.name, height, len(decoded.Readings), len(decoded.Calls), len(decoded.Deliveries), result.Skipped)
	g.checkBlock(decoded, result)
	g.checkRepeats(payload, decoded, result)
	g.noteOrdered(decoded, result)
	g.springAmbush(g.chain[height-1].View, result.View)
	if next := result.Header.Next; next != nil {
		g.sets = append(g.sets, next)
	}
	g.startObservers(result.View.Observers)
	if newcomer := result.View.Rotation.GetNewcomer(); newcomer != nil && g.find(newcomer) == nil {
		g.After(g.upTo(time.Second), g.add(newcomer).boot)
	}
}

// recordIfCertified takes a block into the history that distant validators have certified before any has seen it become
// final. Every validator's header is then compared with that one.
func (g *group) recordIfCertified(certificate *wire.Certificate) {
	header, err := certify.ParseHeader(testbed.Consortium, g.name, certificate.GetHeader())
	if err != nil || header.Height < uint64(len(g.chain)) || header.Epoch >= uint64(len(g.sets)) ||
		!g.Keys.Certificates([]certify.Claim{{Set: g.sets[header.Epoch], Certificate: certificate}})[0] {
		return
	}
	g.Tally["blocks that were delivered before they were final"]++
	for _, run := range g.ahead {
		if bytes.Equal(run[len(run)-1].result.HeaderBytes, certificate.GetHeader()) {
			for _, b := range run {
				g.record(b.result.View.Height, b.payload, ledger.Decode(testbed.Consortium, g.name, b.payload, g.Keys))
			}
			break
		}
	}
	if !bytes.Equal(g.tip().HeaderBytes, certificate.GetHeader()) {
		g.Violate(OneHeader, "%s has certified another header for block %d than it has executed", g.name, header.Height)
	}
}

func (g *group) tip() *block { return g.chain[len(g.chain)-1] }

func (g *group) present() *wire.ValidatorSet { return g.tip().View.Validators }

func (g *group) find(member *wire.Validator) *machine {
	if i := slices.IndexFunc(g.machines, func(m *machine) bool { return m.member.Name == member.Name }); i >= 0 {
		return g.machines[i]
	}
	return nil
}

// seated returns the machine of each seat. Of twins, it returns the first.
func (g *group) seated() (machines []*machine) {
	for _, member := range g.tip().View.Validators.Validators {
		machines = append(machines, g.find(member))
	}
	return machines
}

func (f *Fleet) named(name string) *group {
	return f.groups[slices.IndexFunc(f.groups, func(g *group) bool { return g.name == name })]
}

func (f *Fleet) watch() {
	f.dial()
	f.checkTraffic()
	for _, m := range f.machines {
		m.noteLeader()
	}
	for _, g := range f.groups {
		g.resubmit()
		g.checkProgress()
		g.checkObservers()
	}
	f.After(tick, f.watch)
}

// Trace is a checksum of every message so far, with its time.
func (f *Fleet) Trace() uint32 { return f.trace }

func (f *Fleet) note(message []byte) {
	f.trace = crc32.Update(f.trace+uint32(f.Now()), crc32.IEEETable, message)
}

func (f *Fleet) tell(format string, args ...any) {
	if f.Story != nil {
		fmt.Fprintf(f.Story, "%9.3f %s\n", f.Now().Seconds(), fmt.Sprintf(format, args...))
	}
}

// String describes the machines, for the report of a broken rule.
func (f *Fleet) String() string {
	lines := []string{fmt.Sprintf("near %v, across %v, unit %v, skew %v, gap %v, uplink %d, burst %d, calm at %v, misled at %v",
		f.near, f.across, f.unit, f.skew, f.leastGap, f.uplink/megabit, f.Burst, f.calmAt, f.misledAt)}
	if f.Layout != nil {
		lines = append(lines, fmt.Sprint("round trips: ", f.Layout.RoundTripMs))
	}
	for _, m := range f.machines {
		lines = append(lines, m.String())
	}
	return strings.Join(lines, "\n\t")
}

// wall is the true time.
func (f *Fleet) wall() time.Time { return time.UnixMilli(testbed.StartMs).Add(f.Now()) }

func (f *Fleet) chance(percent int) bool { return f.IntN(100) < percent }

func (f *Fleet) upTo(most time.Duration) time.Duration {
	return time.Duration(f.Int64N(int64(most) + 1))
}

// about returns between a half and one and a half times a duration.
func (f *Fleet) about(usual time.Duration) time.Duration { return usual/2 + f.upTo(usual) }

func pick[T any](f *Fleet, choices ...T) T { return choices[f.IntN(len(choices))] }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
