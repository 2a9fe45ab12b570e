// Package order is the boundary between a validator and the engine that orders its ledger's blocks.
//
// An engine agrees on opaque payloads and keeps them: its log is the only copy of the blocks since the validator's
// last checkpoint. It judges no payload but by its size, because execution passes over whatever does not check out.
package order

import (
	"context"
	"crypto"
	"errors"
	"log/slog"
	"slices"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/wire"
)

// NodeKey is a validator's Ed25519 public key, by which its peers know it.
type NodeKey = [32]byte

// Block is a payload whose place in the log is final. Heights count from 1, without gaps, across epochs.
type Block struct {
	Height  uint64
	Payload []byte
	// ID is as in an Anticipation. An engine that anticipates nothing leaves it out.
	ID []byte
	// Sync is how long a sync of this validator's own log has lately taken, or 0 if the engine does not know. While a quorum
	// needs a slower or more distant seat, it is what that seat adds.
	Sync time.Duration
	// Trip is the round trip to a quorum of the seats that are voting, or 0 if the engine does not know.
	Trip time.Duration
	// Proposer is the validator that offered this one the block as its leader, or zero if that is not known.
	Proposer NodeKey
	// Overtaken is how much longer than distance explains its proposal came after another follower's vote for it, or 0.
	Overtaken time.Duration
	// Signed is the digest that was recorded for this height before the engine was opened, or nil.
	Signed []byte
	// Anticipated is set only by a Replayer, for a block that its log does not prove final.
	Anticipated bool
	// Packed is the size in which the payload was sent, or 0 if the engine does not compress.
	Packed int
	// Behind is how many later blocks are known to be final, and Age is how long that news has waited for this validator.
	Behind uint64
	Age    time.Duration
}

// Anticipation is the block after the last one that was delivered, before it is final. It is on this validator's disk.
//
// If a quorum, liars included, anticipates one payload at a height, then no other can become final there. So a
// validator may execute it and sign the result, and a quorum of such signatures is as good as one of a final block. If fewer
// anticipate it, another block may be delivered in its place.
type Anticipation struct {
	Height  uint64
	Payload []byte
	// ID names the block in a Signed, and Parent is the ID of the block before it.
	ID, Parent []byte
}

// Application is what an engine orders blocks for. Its methods are safe for concurrent use.
type Application interface {
	// Propose returns the payload for the block at a height, or nil if there is no reason for one yet. It does not block.
	// An engine that needs a block anyway orders an empty payload. What was proposed is offered again if another block is
	// delivered at that height, or none in time.
	Propose(height uint64) []byte
	// Preview shows a payload that will probably be delivered, so that its checks can begin. It does not block.
	Preview(payload []byte)
	// Deliver executes the next block, which the engine has already synced to this validator's disk. Calls do not
	// overlap. A non-nil set ends the epoch: that set orders the blocks from here on, and whatever the old one has
	// ordered ahead may be dropped. An error stops the engine. It may wait for peers to execute earlier blocks, so
	// the engine must go on serving those meanwhile.
	Deliver(Block) (next *wire.ValidatorSet, err error)
}

// Network carries messages to the ledger's other validators, and to a newcomer or a leaver that is following the log.
// Messages to one peer arrive in order. Some may be lost, but only just before Engine.Connected reports that peer.
type Network interface {
	// Send does not block, and keeps the message, which must not change afterwards.
	Send(to NodeKey, message []byte)
}

// LazyNetwork is a Network that can save a write.
type LazyNetwork interface {
	// SendWithin may wait so long to share a write with a later message to the same peer.
	SendWithin(to NodeKey, message []byte, within time.Duration)
}

// Pace is what a validator has measured for itself of how fast its ledger can be. An engine takes its timeouts from
// it, so a leader must not be able to draw any of it out. Its methods are safe for concurrent use.
type Pace interface {
	// Gap is no less than the time that this validator would leave between blocks, if it led. It grows when machines
	// are busy.
	Gap() time.Duration
	// RoundTrip is the least time of the recent pings to a peer, or 0. It shows how far away the peer is.
	RoundTrip(peer NodeKey) time.Duration
}

// FarTrip is the round trip from which validators count as distant. A delay then costs more than the messages that save it.
const FarTrip = 8 * time.Millisecond

// BlocksPerTrip is how many blocks a distant leader may propose in one round trip.
const BlocksPerTrip = 5

// QuorumTrip returns the longest but f of the round trips to a set's seats, which f liars cannot lengthen.
func QuorumTrip(pace Pace, set *wire.ValidatorSet, self NodeKey) time.Duration {
	var trips [limits.MostSeats]time.Duration
	for seat, validator := range set.Validators {
		if key := NodeKey(validator.NodeKey); key != self {
			trips[seat] = pace.RoundTrip(key)
		}
	}
	slices.Sort(trips[:set.Seats()])
	return trips[set.Quorum()-1]
}

// Reseat moves what is known of each validator of one set to its seat in the next, and clears the rest.
func Reseat[T any](bySeat []T, before, after *wire.ValidatorSet) {
	known := slices.Clone(bySeat)
	clear(bySeat)
	for seat, validator := range after.Validators {
		if former := before.Seat(validator.NodeKey); former >= 0 {
			bySeat[seat] = known[former]
		}
	}
}

// Config starts an engine.
type Config struct {
	// Dir is the engine's own folder. It may be empty, or older than the validator's last votes.
	Dir        string
	Consortium []byte
	// Cut is the digest of the ledger's latest cut. It is nil if there is none, or if that cut is from before format 7.
	Cut []byte
	// Height is the last block that the application has executed. Delivery starts after it. The application may have
	// got there by a snapshot, so the folder need hold nothing near it.
	Height uint64
	// Validators order the block after Height. If Key is not among them, the engine follows without voting.
	Validators  *wire.ValidatorSet
	Key         crypto.Signer
	Network     Network
	Application Application
	// Anticipate, if set, may be called between two calls of Deliver, and never during one. An error stops the engine.
	Anticipate func(Anticipation) error
	// Recorded is told how many more of the digests that were given to Record are on disk, in their order. It does not block.
	Recorded func(count int)
	// Opened, if set, is told the highest height that is final in the engine's log, or Height if that is higher. It is
	// called once, before the engine votes or delivers, and its error stops the engine.
	Opened func(final uint64) error
	// KeepBytes is how much of its log an engine must keep, if it shortens a long one as it opens.
	KeepBytes int64
	// Kept, if set, may be told of some heights up to Height, oldest first, and how much disk the log takes from each to there.
	// An engine that does not shorten a long log by itself says this before it delivers, so that it is told when to prune.
	Kept func(height uint64, bytes int64)
	// Budget is charged for what peers' messages cause. If it is nil, the engine keeps accounts of its own.
	Budget *budget.Accounts
	// Observes, if set, reports whether a key, which may be the engine's own, is an observer's. An observer is told what is final
	// and is sent those blocks, but nothing that it says makes the engine wait, ask or order anything. It does not block.
	Observes func(NodeKey) bool
	// Pace may be nil, which stands for idle machines side by side.
	Pace Pace
	// Format returns the ledger's format, as of the last block that was executed. If it is nil, the engine follows the oldest.
	Format func() uint32
	// Forgetful, if set, reports whether the folder is known to lack some of the validator's votes. It does not block.
	Forgetful func() bool
	// Neighbours may be nil, which stands for a ledger with no others.
	Neighbours Neighbours
	// Led, if set, is called when Engine.Leader has changed. It does not block.
	Led func()
	// Runtime is for an engine that can be simulated.
	Runtime thread.Runtime
	Log     *slog.Logger
}

// ErrBehind ends Run when the blocks that the validator lacks can be had neither from its disk nor from its peers.
// The validator then fetches a snapshot and starts a new engine on the same folder.
var ErrBehind = errors.New("the missing blocks have been pruned")

// Engine orders one ledger's blocks. Its methods are safe for concurrent use, and only Run blocks.
type Engine interface {
	// Run orders and delivers blocks until the context ends, or a write or a delivery fails.
	Run(ctx context.Context) error
	// Receive takes a message from an authenticated peer, which may be lying. The engine keeps the message.
	Receive(from NodeKey, message []byte)
	// Connected reports a fresh link to or from a peer, after which earlier messages may have been lost.
	Connected(peer NodeKey)
	// Lost reports that the link to a peer has broken, after the last message that came on it.
	Lost(peer NodeKey)
	// Wake says that this validator has something for a block. A leader calls Propose; the others expect progress.
	Wake()
	// Complain says that the leader's blocks are wanting, so it should be replaced.
	Complain()
	// Distrust says that a seat has proposed a forgery, so the engine should not prefer it as a leader.
	Distrust(seat int)
	// Leader returns the seat that proposes blocks. It stays the same until that seat fails, is complained of, or has
	// made its last proposal and named an heir.
	Leader() int
	// CaughtUp reports whether, since it started, the engine has delivered up to a tip that its peers proved.
	CaughtUp() bool
	// Record syncs what the validator has signed to the log, even while a delivery is waiting, and then calls Config.Recorded.
	// If one of those heights is delivered again, its digest comes back in Block.Signed.
	Record([]Signed)
	// Prune allows the engine to drop the blocks below a height that the application has checkpointed.
	Prune(below uint64)
}

// Factory opens an engine.
type Factory func(Config) (Engine, error)

// Rejoiner is an Engine whose validator may have voted for several blocks past the last that its peers can prove.
type Rejoiner interface {
	// PastForgotten reports whether its log now has a final block that is as late as any vote from before it started.
	PastForgotten() bool
}
