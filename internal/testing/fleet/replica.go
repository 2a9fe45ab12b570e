package fleet

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"maps"
	"math/rand/v2"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// logFileBytes is small, so that logs are really pruned.
const logFileBytes = 16 << 10

// replica is the host of a driver: a ledger from one checkpoint on.
type replica struct {
	*machine
	threads *scheduler
	runtime thread.Runtime
	driver  *driver.Driver
	engine  order.Engine
	ledger  *ledger.Ledger
	store   testbed.Store

	// unfinal are the blocks that it has executed and that are not final yet, oldest first.
	unfinal []unfinal
	// unsealed are the results whose headers have yet to be checked.
	unsealed []*ledger.Result
	// certified is the last height that has been published, and saved are those of the checkpoints since the start.
	certified uint64
	saved     []uint64
	// approved is the last height at which it has published a rotation's approval. It offers no older snapshot.
	approved uint64
	// finalAt is when its last block became final, and waitedForDisk how long checkpoints have held its blocks up in all.
	finalAt, waitedForDisk time.Duration
	// unusedBytes have been read from the log, and neither executed nor sent. reading is set during a read.
	unusedBytes int
	reading     bool
	// beforeSync is a fault that waits for the next sync of the log.
	beforeSync func()
	term
	// exiledAt is when it last saw the first seat lose the lead, unless it was catching up, and exiledFrom the height at
	// which that term had begun. exiles and returns count how often it has gone and come back.
	exiledAt        time.Duration
	exiledFrom      uint64
	exiles, returns int
	// moves counts the times that it has handed the lead to a better placed seat, and movedAt is the last.
	moves   int
	movedAt time.Duration
}

// unfinal is a block that a validator has executed before it knew it to be final.
type unfinal struct {
	payload []byte
	block   *ledger.Block
	result  *ledger.Result
	// state is set if the block is a checkpoint.
	state *testbed.Checkpoint
}

// term is what a replica has seen of its leader.
type term struct {
	leader   int
	ledSince time.Duration
	// ledFrom is the height at which that leader took over, and offences counts its bad blocks since.
	ledFrom    uint64
	offences   int
	offendedAt time.Duration
	// seats is the size of the set, and resized says that it has changed in this term.
	seats   int
	resized bool
}

func (m *machine) newReplica(ctx context.Context, stop context.CancelCauseFunc) *replica {
	r := &replica{machine: m, threads: m.process.threads, certified: m.disk.checkpoint}
	r.runtime.Simulator, m.published = r.threads, r.certified
	// Every third validator tries its inputs ahead of their turns, and must sign the same headers as the others.
	crew := testbed.Crew{Size: []int{1, 3, 1}[m.index%3], Shuffle: rand.NewPCG(uint64(m.index), m.disk.checkpoint)}
	r.ledger, r.store = m.open(m.disk.checkpoint, crew)
	keys, log := costly{m.Keys, r.threads}, slog.New(diary{r})
	r.driver = must(driver.New(ctx, stop, driver.Config{
		Host: r, Runtime: r.runtime, View: r.ledger.View(), Outbox: r.ledger.Outbox(),
		Path: blockpath.Config{
			Consortium: testbed.Consortium, Self: m.key, Keys: m.keys, Verifier: keys, Gather: keys.Gather,
			Archived: r.archived, Validators: m.process.directory.Validators, RoundTrip: m.RoundTrip, Clock: m.clock,
			LeastGap: m.leastGap, Log: log, Starts: r.ledger.Starts,
			Speaks: func([]byte) uint32 { return limits.Format }, TakesAll: m.Earlier, Link: m.linkQuality,
		},
		CautiousUntil: m.process.cautiousUntil, Overhear: r.overhear,
		NewEngine: r.newEngine, Order: order.Config{Network: orderNetwork{r}, Log: log},
	}))
	return r
}

func (r *replica) newEngine(config order.Config) (engine order.Engine, err error) {
	config.Application = proposer{config.Application, r}
	on := simplex.Machine{Files: timedFS{r.disk.files, r}, FileBytes: logFileBytes, Verify: r.Keys.Signatures}
	r.engine, err = on.New(config)
	return r.engine, err
}

func (r *replica) sync() {
	if fault := r.beforeSync; fault != nil {
		r.beforeSync = nil
		fault()
	}
	r.count("syncs")
	r.threads.sleep(r.takes(syncUnits) + r.slowSync)
}

func (r *replica) running() bool { return r.replica == r }

// observe checks what a process has just done.
func (m *machine) observe() {
	r := m.replica
	if r == nil {
		return
	}
	for ; len(r.unsealed) > 0 && r.unsealed[0].HeaderBytes != nil; r.unsealed = r.unsealed[1:] {
		r.checkHeader(r.unsealed[0])
	}
	r.checkReads()
	if seats := r.driver.View().Validators.Seats(); seats != r.seats {
		r.seats, r.resized = seats, r.seats != 0
	}
	if leader := r.driver.Leader(); leader != r.leader {
		r.tell("%s follows seat %d: %v", r.member.Name, leader, r.driver.Lead().Cause)
		r.checkDeposed(r.leader)
		r.followFirstSeat(r.leader, leader)
		r.noteLeader()
		r.term = term{leader: leader, ledSince: r.Now(), ledFrom: r.driver.View().Height, seats: r.seats}
	}
}

// noteLeader is called now and then, and at the end of each term.
func (m *machine) noteLeader() {
	r := m.replica
	if r == nil || r.driver.Seat() < 0 {
		return
	}
	leader := r.holder(r.leader)
	if m.honest() && !leader.honest() {
		m.misledAt = m.Now()
	} else if m.liar != nil && m.liar.waitsToLead && leader.key == m.key && m.chance(30) {
		m.liar.turn()
	}
}

// Send implements driver.Host. It follows every step of the block path, so this is where a liar meddles with its engine.
func (r *replica) Send(messages ...mesh.Message) {
	for _, message := range messages {
		r.send(message)
	}
	if r.liar.does(forcesBlocks) && r.driver.Leader() != r.driver.Seat() {
		r.engine.Wake()
	}
	if r.liar.does(complains) && r.chance(10) {
		r.engine.Complain()
	}
}

// Follow implements driver.Host.
func (r *replica) Follow(roster mesh.Roster) {
	r.noteSeat(roster.Validators)
	if r.process.directory.Update(roster) {
		r.dropStrangers()
	}
}

// Decode implements driver.Host.
func (r *replica) Decode(payload []byte, verifier ledger.Verifier) *ledger.Block {
	r.threads.work(decodeUnits)
	if _, unchecked := verifier.(ledger.Credulous); !unchecked {
		verifier = r.Keys // The work above stands for its checks.
	}
	return ledger.Decode(testbed.Consortium, r.name, payload, verifier)
}

// Prepare implements driver.Host.
func (r *replica) Prepare(block *ledger.Block) {
	if block.Forged {
		r.checkForgery(block)
	}
}

// Execute implements driver.Host. The ledger runs at some moment of the work, so the last block may not be sealed yet.
func (r *replica) Execute(payload []byte, block *ledger.Block, _ time.Time) (*driver.Executed, error) {
	r.noteUsed(len(payload))
	work := r.takes(executeUnits)
	if r.liar.does(crawls) {
		work += 100 * time.Millisecond
	}
	before := r.upTo(work)
	r.threads.sleep(before)
	if block.Unchecked {
		r.Tally["blocks that others had checked"]++
	}
	result := must(r.ledger.Run(block))
	r.unfinal = append(r.unfinal, unfinal{payload: payload, block: block, result: result})
	if r.honest() && result.View.Height >= uint64(len(r.chain)) {
		r.noteAhead(r.unfinal, result)
	}
	done := &driver.Executed{Result: result, Work: work, Contention: max(r.unit+r.starved-leastUnit, 0)}
	if r.Unit > 0 {
		done.Contention = 0
	}
	if !r.heavyBlocks {
		done.Work = min(work, executeUnits*leastUnit)
	} else if result.HeaderBytes == nil && len(r.unsealed) > 0 {
		r.Tally["blocks run while the last was being sealed"]++
	}
	if result.Checkpoint {
		r.unfinal[len(r.unfinal)-1].state = &testbed.Checkpoint{Store: maps.Clone(r.store), Saved: r.ledger.Save()}
		done.State = checkpoint{r, result.View.Height}
	}
	r.threads.sleep(work - before)
	done.At = r.wall()
	return done, nil
}

// Final implements driver.Host.
func (r *replica) Final(done *driver.Executed) {
	height := done.View.Height
	r.finalAt = r.Now()
	final := r.unfinal[0]
	r.unfinal = r.unfinal[1:]
	r.record(height, final.payload, final.block)
	r.unsealed = append(r.unsealed, done.Result)
	if _, saved := r.checkpoints[height]; done.Checkpoint && !saved {
		r.checkpoints[height] = *final.state
	}
	r.checkOffence(final.block)
	if r.liar != nil {
		r.liar.forward(final.block)
		r.liar.keep(final.block)
	}
}

// Publish implements driver.Host.
func (r *replica) Publish(block *driver.Executed, certificate *wire.Certificate) error {
	r.certified++
	if block.View.Height != r.certified {
		r.Violate(Certified, "%s published block %d in place of %d", r.member.Name, block.View.Height, r.certified)
	}
	r.published, r.disk.archivedThrough = r.certified, max(r.disk.archivedThrough, r.certified)
	if block.View.Rotation != nil && r.chain[r.certified-1].View.Rotation == nil {
		r.approved = r.certified
	}
	r.checkCertificate(r.certified, certificate)
	r.show(r.certified)
	return nil
}

// SyncPublished implements driver.Host.
func (r *replica) SyncPublished() func() error {
	certified := r.certified
	return func() error {
		r.threads.work(2 * syncUnits)
		if r.disk.slowArchive > 0 {
			r.threads.sleep(r.disk.slowArchive)
		}
		r.disk.archiveSynced = max(r.disk.archiveSynced, certified)
		return nil
	}
}

func (r *replica) archived(from uint64, count int) (certificates []*wire.Certificate, _ int) {
	r.threads.work(syncUnits)
	for height := from; from > r.disk.archivedAfter && height <= r.disk.archivedThrough && len(certificates) < count; height++ {
		certificates = append(certificates, r.chain[height].certificate)
	}
	return certificates, 0
}

// checkpoint is a driver.State.
type checkpoint struct {
	*replica
	height uint64
}

// Capture comes before Final or follows it at once, unless too many checkpoints are unwritten.
func (c checkpoint) Capture() (bytes int) {
	if height := c.ledger.View().Height; height != c.height {
		c.Violate(Certified, "%s captures block %d after it has executed block %d", c.member.Name, c.height, height)
	}
	if len(c.unfinal) > 0 {
		c.Tally["checkpoints captured before they were final"]++
		return len(c.unfinal[len(c.unfinal)-1].state.Saved)
	}
	c.waitedForDisk += c.Now() - c.finalAt
	return len(c.checkpoints[c.height].Saved)
}

func (c checkpoint) Save() (driver.Retention, error) {
	if c.height > c.certified {
		c.Violate(Certified, "%s saves block %d, which it has not published", c.member.Name, c.height)
	}
	c.threads.work(c.checkpointSyncs * syncUnits)
	if d := c.disk; c.retention {
		d.archivedAfter, d.previous = max(d.archivedAfter, min(d.previous, c.height)), d.checkpoint
	}
	c.disk.checkpoint, c.saved = c.height, append(c.saved, c.height)
	return driver.Retention{Offered: c.saved[max(len(c.saved)-c.keptCheckpoints, 0)]}, nil
}

// proposer stands between an engine and its driver, where it sees what is proposed.
type proposer struct {
	order.Application
	replica *replica
}

func (p proposer) Propose(height uint64) []byte {
	r := p.replica
	if r.liar.does(dawdles) && !r.liar.mayPropose(r) {
		return nil
	}
	payload := p.Application.Propose(height)
	if payload != nil && r.Now() < r.strandUntil {
		r.strand(r.machine)
	}
	if payload != nil && r.liar != nil {
		payload = r.liar.tamper(payload, r.driver.View())
		if r.liar.does(proposesForgeries) {
			r.vouchFalsely(payload)
		}
	} else {
		r.group.honest[sha256.Sum256(payload)] = r.machine
	}
	r.tip().proposed = max(r.tip().proposed, len(payload))
	return payload
}
