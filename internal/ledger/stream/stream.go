// Package stream is a ledger's end of the two streams between it and one peer: numbered, chained batches that are
// consumed in order and exactly once, and kept until they are acknowledged.
package stream

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/reuse"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Batch is one sealed batch of an outgoing stream.
type Batch struct {
	Destination string
	Sequence    uint64
	Bytes       []byte
	Digest      [32]byte
	// Urgent is set if a tree waits for something in it. Any other batch may wait for company: see limits.PatienceMs.
	Urgent bool
}

// Stream is both directions between this ledger and one peer.
type Stream struct {
	*ledgerpb.Stream
	// Interest counts the undecided trees that need the peer.
	Interest int
	// Window is the backlog past which new calls are refused.
	Window int
	// Room is how many more bytes of memory the block may spend on the peer's commits, and on decoding its dense batches.
	// Deferred is set once the block has left a batch for lack of room.
	Room     int
	Deferred bool
	// LastRoundTripMs is only for operators to look at. It is not saved, so no block's result may depend on it.
	LastRoundTripMs int64

	// The batches that the current block is filling, and about how large the last is.
	open      []*draft
	openBytes int
	// messages are those of the open batches, encoded and end to end.
	messages []byte
	// backlog includes the estimated size of the open batches.
	backlog, estimated int
	// In this block, the peer has asked for an acknowledgement, or this ledger is to ask for one.
	owesAck, probing bool
	// greeting says that its batch asks for none, unless it gets a message.
	greeting bool
	// reachedMs is the time of the last batch that the parcel in hand has acknowledged, or 0.
	reachedMs int64
}

// draft is an open batch. It holds only serials, since any other message is encoded at once: two encoded batches end to end
// are one batch.
type draft struct {
	ledgerpb.Batch
	// Where its messages begin and end.
	start, end int
}

// New returns a stream that has carried nothing.
func New(validators *wire.ValidatorSet) *Stream {
	start := make([]byte, sha256.Size)
	return Restore(&ledgerpb.Stream{Validators: validators, SentChain: start, ReceivedChain: start})
}

// Restore returns the stream that was saved between two blocks.
func Restore(saved *ledgerpb.Stream) *Stream {
	s := &Stream{Stream: saved}
	for _, sent := range saved.Unacknowledged {
		s.backlog += len(sent.Batch)
	}
	return s
}

// Peer is the other ledger's name.
func (s *Stream) Peer() string { return s.Validators.Ledger }

// Backlog is the size of what has been sent and not acknowledged.
func (s *Stream) Backlog() int { return s.backlog }

// Acknowledged is the last batch that the peer is known to have consumed.
func (s *Stream) Acknowledged() uint64 { return s.Sent - uint64(len(s.Unacknowledged)) }

// Jammed reports whether the peer has left so much unacknowledged that nothing more may be sent but commits.
func (s *Stream) Jammed() bool {
	return s.backlog > s.Window+limits.JamBytes || len(s.Unacknowledged) >= limits.JamBatches
}

// Used reports whether anything has ever been sent.
func (s *Stream) Used() bool { return s.Sent > 0 }

// Open returns the batch to which a serial of about this size must be added. That batch will be number Filling.
func (s *Stream) Open(size int) *ledgerpb.Batch { return &s.draft(size).Batch }

// OpenEmpty is Open for a list that may fill a batch by itself.
func (s *Stream) OpenEmpty(size int) *ledgerpb.Batch {
	s.openBytes = limits.BatchBytes + 1
	return s.Open(size)
}

func (s *Stream) draft(size int) *draft {
	if len(s.open) == 0 || s.openBytes > limits.BatchBytes {
		s.open, s.openBytes = append(s.open, &draft{start: len(s.messages), end: len(s.messages)}), 0
	}
	s.openBytes += size
	s.backlog += size
	s.estimated += size
	return s.open[len(s.open)-1]
}

// Send adds the one call, result, vote or failure that a batch has, and keeps nothing of it. It returns how large that counts
// as, which is its size and an overhead.
func (s *Stream) Send(message *ledgerpb.Batch, overhead int) int {
	size := message.SizeVT()
	Encode(s.Reserve(size, overhead), message)
	return overhead + size
}

// Reserve is Send for a message of some size. It returns the room that the message must be put in.
func (s *Stream) Reserve(size, overhead int) []byte {
	open := s.draft(overhead + size)
	s.messages = slices.Grow(s.messages, size)[:open.end+size]
	open.end += size
	return s.messages[open.end-size:]
}

// Encode puts a message into room of exactly its size.
func Encode(room []byte, message *ledgerpb.Batch) {
	if _, err := message.MarshalToSizedBufferVT(room); err != nil {
		panic(err)
	}
}

// Filling is the sequence number of the batch that Open last returned.
func (s *Stream) Filling() uint64 { return s.Sent + uint64(len(s.open)) }

// Seal closes the block's batches, and appends them to sealed. An acknowledgement that may not be sent yet stays owed, since
// the peer does not ask for it again.
func (s *Stream) Seal(sealed []Batch, format uint32, stamp, timeMs, activeMs int64) []Batch {
	asks, owes := len(s.open) > 0 && s.asks(activeMs), s.owesAck || s.OwesAcknowledgement
	if len(s.open) == 0 && owes && s.mayAcknowledge() {
		s.open = append(s.open, &draft{})
	}
	s.OwesAcknowledgement = rule.OwedAcknowledgements.In(format) && owes && len(s.open) == 0
	if !rule.LagsMeasured.In(format) {
		timeMs = 0
	}
	filled := len(s.open)
	if rule.CommitsVouched.In(min(format, s.Format)) {
		s.summarize()
	}
	for i, batch := range s.open {
		batch.Version = limits.Version
		if i < filled {
			batch.Stamp = stamp
		}
		last := i == filled-1
		if last {
			batch.Acknowledged = s.Received
		}
		batch.WantsAcknowledgement = last && asks || len(batch.Commits) > 0
		batch.Patient = len(batch.Commits)+len(batch.Aborts) == 0 && batch.start == batch.end
		size := batch.SizeVT()
		s.messages = slices.Grow(s.messages, size)
		fields := s.messages[len(s.messages):][:size]
		Encode(fields, &batch.Batch)
		encoded := bytes.Join([][]byte{fields, s.messages[batch.start:batch.end]}, nil)
		digest := sha256.Sum256(encoded)
		s.Sent++
		s.SentChain = Link(s.SentChain, digest[:])
		s.Unacknowledged = append(s.Unacknowledged, &ledgerpb.SentBatch{
			Batch: encoded, SentMs: activeMs, TimeMs: timeMs, WantsAcknowledgement: batch.WantsAcknowledgement, Patient: batch.Patient,
		})
		s.backlog += len(encoded)
		sealed = append(sealed, Batch{s.Peer(), s.Sent, encoded, digest, !batch.Patient})
	}
	s.backlog -= s.estimated
	s.open, s.estimated, s.owesAck, s.probing, s.greeting = nil, 0, false, false, false
	s.messages = reuse.Emptied(s.messages)
	return sealed
}

// mayAcknowledge allows a jammed stream one acknowledgement for each that the peer gives. That is enough for two jammed
// ledgers to free each other, and a peer that gives none cannot make the backlog grow.
func (s *Stream) mayAcknowledge() bool {
	if !s.Jammed() {
		return true
	}
	answered := s.AnsweredAt == s.Acknowledged()+1
	s.AnsweredAt = s.Acknowledged() + 1
	return !answered
}

// Head is the leaf that certifies everything sent so far.
func (s *Stream) Head() *wire.StreamHead {
	return &wire.StreamHead{Destination: s.Peer(), Sequence: s.Sent, Chain: s.SentChain}
}

// Outbox returns the batches that have not been acknowledged.
func (s *Stream) Outbox() []Batch {
	batches := make([]Batch, len(s.Unacknowledged))
	for i, sent := range s.Unacknowledged {
		batches[i] = Batch{s.Peer(), s.Acknowledged() + 1 + uint64(i), sent.Batch, sha256.Sum256(sent.Batch), !sent.Patient}
	}
	return batches
}

// Acknowledge drops the batches up to a sequence number, and reports whether that is news.
func (s *Stream) Acknowledge(sequence uint64, activeMs int64) bool {
	if sequence <= s.Acknowledged() || sequence > s.Sent {
		return false
	}
	done := s.Unacknowledged[:sequence-s.Acknowledged()]
	s.Unacknowledged = s.Unacknowledged[len(done):]
	s.heard(done, activeMs)
	s.reachedMs = done[len(done)-1].TimeMs
	for _, sent := range done {
		s.backlog -= len(sent.Batch)
	}
	clear(done)
	return true
}

// NoteTime corrects LagMs by a parcel that has just been taken. Its header was made after the batches that it acknowledges were
// sent, and before now. The lag moves only as far as that proves, so no delay can make a peer seem behind.
func (s *Stream) NoteTime(certified Certified, timeMs int64) {
	theirsMs := max(certified.parcel.Header.TimeMs, 0)
	if s.reachedMs != 0 {
		s.LagMs, s.reachedMs = max(s.LagMs, s.reachedMs-theirsMs), 0
	}
	s.LagMs = min(s.LagMs, timeMs-theirsMs)
}

// Link returns the chain hash of a batch, from that of the batch before and its own digest.
func Link(chain, digest []byte) []byte {
	var both [2 * sha256.Size]byte
	copy(both[:], chain)
	copy(both[sha256.Size:], digest)
	linked := sha256.Sum256(both[:])
	return linked[:]
}
