// Package limits holds every limit of the protocol. docs/limits.md lists those that users meet.
package limits

import (
	"cmp"

	"harbourline.example/calltree/wire"
)

// Format is the newest edition of a ledger's rules, and the version of what only validators read: payloads, saved
// ledgers, snapshots and links. A ledger follows the rules of the format that it is in until its validators raise that.
const Format = 8

// SharedFormat is that of the oldest release whose validators can run beside this one's. A ledger of an earlier
// format comes into it as soon as its validators have been restarted, and stays in it until it enacts a later one.
const SharedFormat = 4

// Written returns the format of all that a validator writes and says while its ledger is in some format.
func Written(format uint32) uint32 { return max(format, SharedFormat) }

// Version is the version of the messages that clients and other ledgers read: genesis files, requests, headers, batches
// and receipts. What was signed under an earlier one, back to FirstVersion, is still read.
const (
	Version      = 2
	FirstVersion = 1
)

// OrderVersion is the version of the ordering engines' votes and logs, which are as they were in format 1.
const OrderVersion = 1

// Readable reports whether this program reads a version of a message.
func Readable(version uint32) bool { return FirstVersion <= version && version <= Version }

// How many validators a ledger has. Its wire.ValidatorSet says how many of them may be faulty, and how many are a quorum.
const (
	FewestSeats  = 4
	MostSeats    = 31 // so that a set of seats is a bitmap of 32 bits
	DefaultSeats = 7
	FixedSeats   = 7 // of every ledger, in the formats before rule.AnySize
)

// Observers is how many may follow one ledger without a seat.
const Observers = 8

// What a proposal may be.
const (
	Changes              = 500 // to one ledger
	ProposalLifetimeDays = 90  // how far ahead it may expire
	ProposalLifetimeMs   = ProposalLifetimeDays * 24 * 3600_000
)

// What a client may send.
const (
	NameBytes         = 64 // an id, or the name of a ledger, contract, method, member, event or code
	Signers           = 16
	ArgsBytes         = 64 << 10 // also a result
	RequestBytes      = 80 << 10 // one signed call or query
	QueryItems        = 1000     // keys and calls in one query
	AnswerBytes       = 4 << 20
	DefaultDeadlineMs = 10_000
	DeadlineMs        = 10 * 60_000
	LifetimeMs        = 7 * 24 * 3600_000 // how far ahead a call may expire
	SourceBytes       = 256 << 10         // a deployed contract
	DecreeBytes       = SourceBytes + 16<<10
	Reruns            = 16  // of one submitter's dry runs, at once
	RerunEveryMs      = 250 // and after that
)

// What a tree may do.
const (
	Depth       = 16   // levels below the root
	FanOut      = 64   // calls started by one segment
	Segments    = 256  // segments of one tree on one ledger
	Operations  = 4096 // reads, writes, calls and events of one segment
	KeyBytes    = 512
	ValueBytes  = 64 << 10 // a record, or an event's data
	TreeBytes   = 8 << 20  // what one tree reads, writes and sends on one ledger
	ScanEntries = 1000

	ForecastOperations = 64 // of a waiting writer, past which readers wait for it

	RawIDPrefixes = 64   // under which one contract may have keys from ids that were not escaped
	ReasonBytes   = 1024 // a fault's reason, or its details together
	Details       = 8
	TraceBytes    = 32 << 10 // spans past this are left out of a trace
)

// What one run of a Starlark method may do. A step is one node of the source, one element, or 16 bytes of a string.
const (
	ScriptSteps       = 500_000 // also the top level of a file
	ScriptReadSteps   = 10_000  // one call of may_read
	ScriptIntBits     = 256
	ScriptNesting     = 32 // of values
	ScriptCallDepth   = 64
	ScriptParameters  = 64
	ScriptSyntaxDepth = 200
)

// Blocks and streams.
const (
	PayloadBytes     = 8 << 20
	HeaderBytes      = 64 << 10             // of another ledger, whose latest certificate is kept
	Deliveries       = 256                  // in one block
	Requests         = 4096                 // calls, queries and governance transactions in one block
	Handovers        = 8                    // of one other ledger, in one block
	QueueBytes       = 8 << 20              // of one member's work that came by way of one ledger and waits for a block
	CommittedBytes   = 8 << 20              // used by one root's trees, after which a block commits no more of them
	CheckpointBytes  = 16 << 20             // writes after which a block is a checkpoint
	BusyBytes        = 128 << 10            // writes since a checkpoint, from which the next waits for BusyCheckpointMs
	Forgotten        = 20_000               // ids forgotten in one block
	ParkedBytes      = 128 << 10            // of holds long in doubt, after which one block stores no more
	CheckpointBlocks = 2000                 // at most this many blocks lie between two checkpoints
	BatchBytes       = 1 << 20              // a batch is closed once it passes this
	LargestBatch     = BatchBytes + 256<<10 // so no batch is larger than this
	LargestOldBatch  = 3 << 20              // format 1 did not count all of a batch, and delivered up to this
	HeadBytes        = 256                  // the leaf that names a stream's last batch
	// A stream is jammed when this many batches, or this much beyond its window, are unacknowledged. Next to nothing is added then.
	JamBatches = 8192
	JamBytes   = 16 << 20
	Backlog    = 2 * JamBatches // so no stream has more unconsumed batches than this
)

// Secrets and keys in messages between ledgers.
const (
	TokenBytes       = 16
	FingerprintBytes = 16
	SealingKeyLimit  = 32
)

// Times, in a ledger's own milliseconds.
const (
	LeaseGraceMs      = 2000   // a shared lock outlives its tree's deadline by this
	FundsWaitMs       = 2000   // a reservation that depends on undecided trees waits this long
	LendAfterMs       = 500    // and lends its age to those that have been here this long
	WoundAfterMs      = 250    // before format 3, an older tree waited this long and two round trips to wound a younger one
	TickMs            = 200    // a ledger with anything in flight makes a block at least this often
	PatienceMs        = 100    // a leader holds back a batch that is not urgent for this long, or for one block
	SweepMs           = 50     // timers are looked at no more often than this
	StampSlackMs      = 1000   // a batch waits while its stamp is further ahead than this
	ClockLeadMs       = 30_000 // a call is refused if its root's time is further ahead than this
	SetBackMs         = 2000   // the time goes back if a quorum of clocks are further behind it than this
	AskEveryMs        = 5000   // a participant asks this often for a decision that is overdue
	RetryAfterMs      = 500    // advice to a client whose call was refused as unavailable or overloaded
	StallMs           = 500    // a longer gap between two blocks is this ledger's own stall
	SuspectAfterMs    = 1400   // plus two round trips
	SuspectCapMs      = 6000
	SlowestRoundTrip  = 5000 // a slower acknowledgement is an outage, and teaches nothing
	UnknownRoundTrip  = 800  // is assumed of a peer until one has been measured
	CheckpointEveryMs = 4000
	BusyCheckpointMs  = 12_000
	OldHoldMs         = 2000
)

// WithDefaults fills in the limits that a ledger's governance has not set.
func WithDefaults(set *wire.Limits) *wire.Limits {
	return &wire.Limits{
		IdRetentionMs:     cmp.Or(set.GetIdRetentionMs(), 3600_000),
		Trees:             cmp.Or(set.GetTrees(), 40_000),
		LocksPerRoot:      cmp.Or(set.GetLocksPerRoot(), 1900),
		HoldsPerRoot:      cmp.Or(set.GetHoldsPerRoot(), 200_000),
		StreamWindowBytes: cmp.Or(set.GetStreamWindowBytes(), 16<<20),
		BlockSteps:        cmp.Or(set.GetBlockSteps(), 400_000),
		BytesPerRoot:      cmp.Or(set.GetBytesPerRoot(), 128<<20),
	}
}
