// Package ledger is the whole protocol, as a pure state machine: an ordered block goes in, and new state, batches for
// other ledgers and leaves for clients come out. It has no clock, socket or goroutine, and no result depends on the
// order of a map. Bad input gets an answer or is passed over; only a broken invariant or a failed disk panics.
//
// A deal passes through the files in this order:
//
//	block.go     a payload is parsed, and its signatures are checked
//	format.go    it is executed by the rules of its time
//	execute.go   the steps of one block, and its header
//	admit.go     the root checks a signed call against what it remembers of the id, and starts a tree
//	firing.go    or starts one itself, for a contract's timer
//	segment.go   a method runs, through host.go, until it returns or must wait
//	meter.go     or waits for its turn, if the block has no room for it
//	send.go      its calls and its result go into streams
//	deliver.go   another ledger checks their certificate
//	receive.go   and runs segments of its own
//	vote.go      each participant tells the root when it has finished
//	decide.go    the root commits or aborts; participants apply that, and the root hears that they have
//	fate.go      participants remember a commit until then, in case the root goes for good
//	settle.go    governance then ends its trees, on what evidence.go has checked
//	cut.go       a ledger that has lost blocks or its quorum goes on from what is left
//	sweep.go     deadlines, leases, wounds and suspicion end the trees that do not end by themselves
//
// layers.go divides that work among types, and trial.go among threads. memory.go says who owns the bytes and the records along
// the way. docs/design/protocol.md gives the rules and the reasons for them.
package ledger

import (
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Verifier checks signatures. Its verdicts depend on its arguments alone.
type Verifier interface {
	certify.Checker
	Signatures([]identity.Claim) []bool
}

// Store is committed state. It keeps the values that it is given, and panics if its disk fails.
type Store = hold.Store

// Config is what a ledger is built from.
type Config struct {
	Consortium []byte
	Genesis    *wire.Genesis
	Ledger     *wire.LedgerGenesis
	Store      Store
	Verifier   Verifier
	// Contracts are the versions that are compiled in, and Compile builds those that are deployed as source.
	Contracts []contract.Definition
	Compile   func(name, source string) (contract.Program, error)
	// Panicked, if it is set, is shown a Go contract's panic, whose words are not certified.
	Panicked func(method string, value any)
	// Sampled, if it is set, is shown some of the keys that are read, and by which call. It must keep neither.
	Sampled func(key string, by Invocation)
	// QueueBytes, if it is set, replaces limits.QueueBytes. All replicas must agree on it, so only the simulator sets it.
	QueueBytes int
	// UnpacedTimers lets the timers' clock leap with the time, so that a year of a contract's test takes few blocks.
	UnpacedTimers bool
	// Crew, if it is set, lends threads. They are used only if the Store is a SharedStore.
	Crew Crew
}

// peer is another registered ledger.
type peer struct {
	*stream.Stream
	// trees are those that are rooted there.
	trees *forest
	// The commits that it has not acknowledged, in the order in which they were sent.
	owed  []owedCommit
	fates fates
	// The records of the commits that have been sent to it, and of those that have been taken from it.
	sentLog, takenLog *commitLog
	founder           bool
	// saidWithheld is set from when a batch says that the peer has withheld messages until the block has acted on that.
	saidWithheld bool
	// lastCommits is the last batch in which this block has sent it commits, and consuming the one that it is taking now.
	lastCommits, consuming uint64
	// stamp is the horizon as of the block's last message for the peer that may depend on a lapse.
	stamp int64
	// refused has the serials of the trees that this block has refused while the peer was behind.
	refused map[uint64]bool
}

func (c Config) firstMembers() []*wire.Member {
	if len(c.Ledger.Members) > 0 {
		return c.Ledger.Members
	}
	return c.Genesis.Members
}

// New returns a ledger at height 0. The store holds its first state.
func New(config Config) (*Ledger, error) {
	founded := identity.Hash("calltree ledger", config.Consortium, []byte(config.Ledger.GetValidators().GetLedger()))
	seats := config.Ledger.Validators.Seats()
	saved := &ledgerpb.Saved{
		Version: max(oldestFormat, config.Ledger.Format),
		Chain:   &ledgerpb.Chain{StateDigest: config.Ledger.StateHash, Seed: founded[:]},
		Clock:   &ledgerpb.Clock{Readings: make([]int64, seats), Heights: make([]uint64, seats)},
		Charter: &ledgerpb.Charter{
			Validators: config.Ledger.Validators,
			Members:    slices.Clone(config.firstMembers()),
			Limits:     limits.WithDefaults(config.Ledger.Limits),
			Contracts:  slices.Clone(config.Ledger.Contracts),
			Sites:      config.Ledger.Sites,
			Known:      slices.Clone(config.Ledger.Contracts),
		},
		Retention: &ledgerpb.Retention{},
	}
	isOwn := func(founder *wire.LedgerGenesis) bool {
		return founder.Validators.Ledger == config.Ledger.Validators.Ledger
	}
	for _, other := range config.Genesis.Ledgers {
		if !isOwn(other) {
			fresh := stream.New(other.Validators).Stream
			if rule.EnactedFormats.In(saved.Version) {
				fresh.Format = other.Format
			}
			fresh.Unnamed = rule.FoundersNamed.In(saved.Version) && !slices.ContainsFunc(config.Genesis.Ledgers, isOwn)
			fresh.Telling = tellingAtFounding(config, other, !slices.ContainsFunc(config.Genesis.Ledgers, isOwn))
			saved.Streams = append(saved.Streams, fresh)
		}
	}
	return load(config, saved)
}

func (l *peering) addPeer(s *stream.Stream) {
	s.Window = int(l.charter.Limits.StreamWindowBytes)
	added := &peer{Stream: s, fates: restoreFates(s.Fates)}
	added.trees = newForest(added)
	l.openCommitLogs(added)
	added.founder = slices.ContainsFunc(l.config.Genesis.Ledgers, func(g *wire.LedgerGenesis) bool {
		return g.Validators.Ledger == s.Peer()
	})
	if !added.founder {
		l.latecomers = slices.Sorted(slices.Values(append(slices.Clip(l.latecomers), s.Peer())))
	}
	l.streams[s.Peer()], l.peers = added, append(l.peers, added)
	slices.SortFunc(l.peers, func(a, b *peer) int { return strings.Compare(a.Peer(), b.Peer()) })
}
