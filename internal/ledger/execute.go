package ledger

import (
	"cmp"
	"hash/crc32"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Result is what one block produced. The header's hashes, HeaderBytes, Tree and the salts are missing until it
// is sealed, and then nothing changes.
type Result struct {
	Header      *wire.Header
	HeaderBytes []byte
	// Leaves end with a StreamHead for every stream that has been used, so any certificate covers a whole backlog.
	Leaves []Leaf
	Tree   *merkle.Tree
	// SaltSeed gives the leaves' salts, and is as secret as they are. It is nil before format 3.
	SaltSeed *[32]byte
	Batches  []Batch
	View     *View
	// Checkpoint marks the blocks after which every validator saves its ledger.
	Checkpoint bool
	// Skipped is set if the block's deliveries and requests were ignored, because too few seats vouch for its time,
	// it is of another format, or the ledger awaits the certificate of a handover.
	Skipped bool
	// Started counts the block's calls that began a tree. The rest were repeats, or not their signers', and had
	// RepeatedBytes in all.
	Started, RepeatedBytes int
	// Steps is the work that the meter counted.
	Steps int
	// Trials differ between validators.
	Trials Trials

	seal *seal
}

// Leaf is one statement of a block, with its encoding.
type Leaf struct {
	*wire.Leaf
	Bytes, Salt []byte
}

// Batch is one sealed batch of an outgoing stream.
type Batch = stream.Batch

// Proof places a leaf under the header's Merkle root.
func (r *Result) Proof(leaf int) *wire.Proof {
	return &wire.Proof{Leaf: r.Leaves[leaf].Bytes, Salt: r.Leaves[leaf].Salt, Index: uint32(leaf), Path: r.Tree.Path(leaf)}
}

// Execute is Run, with the result sealed.
func (l *Ledger) Execute(block *Block) (*Result, error) {
	result, err := l.Run(block)
	result.Seal()
	return result, err
}

// Run executes the next block. An error means that this validator lacks something that the others may have, and must stop.
func (l *Ledger) Run(block *Block) (*Result, error) { return l.runBlock(block, true) }

// RunBeforeCut is Run for the last block that a cut keeps. It ends no epoch, so a rotation goes on waiting, and a change of
// scheme is dropped. All else is as in Run, including what is sent to peers.
func (l *Ledger) RunBeforeCut(block *Block) (*Result, error) { return l.runBlock(block, false) }

func (l *Ledger) runBlock(block *Block, mayHandOver bool) (*Result, error) {
	block, foreign := l.followFormat(block)
	l.chain.Height++
	seed := identity.Hash("calltree seed", l.chain.Seed, block.Hash[:])
	l.chain.Seed, l.random = seed[:], newGenerator(l.format(), seed[:])
	l.beginWaves()
	rotation := l.charter.Rotation
	l.passed = block.passed && l.has(rule.ChecksRemembered)

	sealed := l.sealHandover(block.Handover)
	result := &Result{Skipped: true}
	var next *wire.ValidatorSet
	if l.charter.Unsealed == nil {
		timed := l.readClocks(block.Readings)
		if timed {
			l.noteResumed()
		}
		if l.clock.TimeMs > 0 && (timed || !block.hasInputs()) {
			result.Skipped = foreign
			result.Started, result.RepeatedBytes = l.executeInputs(block)
			result.Steps, next = l.spent(), l.nextValidators(block.Readings)
		}
	}
	if l.broken != nil {
		return nil, l.broken
	}
	if !mayHandOver {
		next, l.successors = nil, nil
	}
	switched := l.switchFormat()
	l.storeMembers()
	l.closeBlock(result)
	l.beginSeal(result, next)
	if l.passed {
		result.seal.mark = block.Mark()
	}
	if next != nil {
		l.sealAll()
		l.beginEpoch(next, result.HeaderBytes)
	}
	result.Checkpoint = l.checkpoint(l.chain.Height == 1 || sealed || switched || l.charter.Rotation != rotation)
	result.View, result.Trials = l.View(), l.trialCounts
	return result, nil
}

// searchPart divides a block's budget, and gives what it may spend on searching for waiters that can go on.
const searchPart = 4

func (l *Ledger) executeInputs(block *Block) (started, repeatedBytes int) {
	l.holds.TimeMs, l.holds.ActiveMs = l.clock.TimeMs, l.clock.ActiveMs
	set := l.charter.Limits
	l.holds.Caps = hold.Amounts{
		hold.Locks: int(set.LocksPerRoot), hold.Others: int(set.HoldsPerRoot), hold.Bytes: int(set.BytesPerRoot),
	}
	l.holds.Work, l.holds.Allowance, l.holds.Format = 0, int(set.BlockSteps)/searchPart, l.format()
	l.meter.beginBlock(int(set.BlockSteps), l.heldBack)
	l.meter.disksFull = l.has(rule.FullDisks) && l.disksFull(block.Readings)
	l.activateContracts()
	agenda{l.state}.moveClock()
	agenda{l.state}.inherit()
	if l.predecessor.hasPorts {
		l.broken = cmp.Or(l.broken, porting{l.state}.inherit())
	}
	l.makeRoom()
	l.restartStreams()
	l.concludePostponed()
	l.deliver(block)
	calls, queries := block.Calls, block.Queries
	var reports []portReport
	if l.closed() {
		calls, queries = nil, slices.DeleteFunc(slices.Clone(queries), func(query *request.Query) bool {
			return !TakenWhileClosed(l.format(), l.charter.Cut, query)
		})
	} else {
		reports, queries = witnessing{l.strand}.takeReports(queries)
		l.sweep()
		l.meetPeers(block)
	}
	started, repeatedBytes = l.admitAll(calls)
	for _, query := range queries {
		l.takeQuery(query)
	}
	for _, decree := range block.Decrees {
		l.govern(decree)
	}
	l.endGuesses()
	l.level()
	l.seekWitnesses()
	l.settle()
	firings{l.strand}.fireDue()
	l.runQueued()
	l.report()
	l.reviseAnswers()
	witnessing{l.strand}.emitPages(reports)
	l.emitPostings()
	l.writePages()
	return started, repeatedBytes
}

func (l *Ledger) closeBlock(result *Result) {
	l.emitAwaited()
	l.showOutcomes()
	for _, p := range l.peers {
		p.sentLog.endBlock()
		p.takenLog.endBlock()
		p.makeUpForJam()
		p.tellFates(l.format())
	}
	sealed := make([][]Batch, len(l.peers))
	l.spread(len(l.peers), func(_, n int) {
		sealed[n] = l.peers[n].Seal(nil, l.format(), l.takeStamp(l.peers[n]), l.clock.TimeMs, l.clock.ActiveMs)
	})
	result.Batches = slices.Concat(sealed...)
	l.emitChangeLog()
	for _, p := range l.peers {
		if p.Used() {
			l.emit(&wire.Leaf{Statement: &wire.Leaf_StreamHead{StreamHead: l.head(p)}})
		}
	}
	result.Leaves = slices.Clone(l.leaves)
	l.leaves, l.leafRoom = slices.Delete(l.leaves, 0, len(l.leaves)), nil
}

// The encodings of leaves are allocated together, in pieces that grow by leafRoomStep for each leaf that the block has.
const leafRoomStep, mostLeafRoom = 64, 8 << 10

// emit adds a leaf to the block, and returns its encoding.
func (l *state) emit(leaf *wire.Leaf) []byte {
	size := leaf.SizeVT()
	if size > len(l.leafRoom) {
		l.leafRoom = make([]byte, max(size, min(len(l.leaves)*leafRoomStep, mostLeafRoom)))
	}
	encoded := l.leafRoom[:size:size]
	l.leafRoom = l.leafRoom[size:]
	encodeInto(encoded, leaf)
	l.meter.spent += len(encoded) / bytesPerStep
	l.leaves = append(l.leaves, Leaf{Leaf: leaf, Bytes: encoded})
	return encoded
}

// checkpoint decides whether this block is one. None falls within a handover, so that a restart executes the old
// epoch's last block again, and can still certify it.
//
// A busy ledger makes fewer. Each saves all that is in flight and writes the popular keys again, however short its interval,
// and the store takes a large one far more cheaply than several small ones. The price is a longer replay after a restart.
// A rotation calls for two at moments of its own, so the beat rests after each of those.
func (l *Ledger) checkpoint(wanted bool) bool {
	l.chain.BlocksSinceCheckpoint++
	beatMs := int64(limits.CheckpointEveryMs)
	if l.has(rule.RestingCheckpoints) && l.chain.BytesSinceCheckpoint >= limits.BusyBytes {
		beatMs = limits.BusyCheckpointMs
	}
	// Each ledger has its own beat, since validators of several may share a machine.
	offsetMs := int64(crc32.ChecksumIEEE([]byte(l.name)))
	resting := l.has(rule.RestingCheckpoints) && l.clock.TimeMs < l.chain.CheckpointMs
	due := !resting && (l.clock.TimeMs+offsetMs)/beatMs != (l.chain.CheckpointMs+offsetMs)/beatMs ||
		l.chain.BlocksSinceCheckpoint >= limits.CheckpointBlocks || l.chain.BytesSinceCheckpoint >= limits.CheckpointBytes
	if l.charter.Unsealed != nil || !wanted && !due {
		return false
	}
	l.chain.CheckpointMs, l.chain.BlocksSinceCheckpoint, l.chain.BytesSinceCheckpoint = l.clock.TimeMs, 0, 0
	l.readPages = nil
	if wanted && l.has(rule.RestingCheckpoints) && l.chain.Height > 1 {
		l.chain.CheckpointMs += limits.CheckpointEveryMs
	}
	return true
}
