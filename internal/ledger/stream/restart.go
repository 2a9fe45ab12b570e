package stream

import (
	"crypto/sha256"

	"harbourline.example/calltree/internal/protocol/limits"
)

// A batch's number begins with how many cuts its source has had, and then its destination. When either has another, both ends
// therefore know where the streams go on, without a word between them. Numbers only rise, and batches from before fit nowhere.

// countBits is what is left of a number for counting batches.
const countBits = 64 - 2*limits.CutBits

// Start returns the number before the first batch between two ledgers that have had so many cuts.
func Start(source, destination uint32) uint64 {
	return (uint64(source)<<limits.CutBits | uint64(destination)) << countBits
}

// StartOf returns the Start that a batch's number follows.
func StartOf(sequence uint64) uint64 { return sequence >> countBits << countBits }

// OwnCuts returns how many cuts this ledger had had when the streams last started.
func (s *Stream) OwnCuts() uint32 { return uint32(s.Sent >> (countBits + limits.CutBits)) }

// Outdated reports whether either ledger has had a cut since the streams last started.
func (s *Stream) Outdated(ownCuts uint32) bool { return StartOf(s.Sent) != Start(ownCuts, s.Cuts) }

// StartAgain throws away all that is in flight, in both directions. It must come before the block has sent anything.
func (s *Stream) StartAgain(ownCuts uint32, activeMs int64) {
	s.Sent, s.Received = Start(ownCuts, s.Cuts), Start(s.Cuts, ownCuts)
	s.SentChain, s.ReceivedChain = make([]byte, sha256.Size), make([]byte, sha256.Size)
	s.Unacknowledged, s.backlog, s.AnsweredAt, s.OwesAcknowledgement, s.Withheld = nil, 0, 0, false, false
	s.EarlyCommits, s.WaitsUntilMs, s.HeardMs, s.Suspected = 0, 0, activeMs, false
	s.HeldThrough, s.Previewed, s.Unreadable = 0, 0, 0
}
