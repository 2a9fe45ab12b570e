package stream

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A peer is suspected when it has owed an acknowledgement, and given none, for much longer than its usual round trip.
// Only an acknowledgement ends that: calls that still arrive prove nothing about the other direction. All times here
// are by the ledger's active clock, so its own stalls are not held against a peer.
//
// Every batch acknowledges all that its sender has consumed, but a batch of its own is sent only if the peer has asked. A
// ledger asks with each commit, whose client waits to hear that it is applied, and otherwise about once a tick.

// heard learns from an acknowledgement of these batches.
func (s *Stream) heard(batches []*ledgerpb.SentBatch, activeMs int64) {
	s.HeardMs, s.Suspected = activeMs, false
	for _, sent := range slices.Backward(batches) {
		if sent.WantsAcknowledgement {
			s.sample(activeMs - sent.SentMs)
			return
		}
	}
}

// backlogBytes is how much one delivery must bring to show that the stream may have a backlog.
const backlogBytes = 16 << 10

// NoteBacklog takes a parcel that has brought many bytes since a point in the stream as a sign of life. The peer's
// acknowledgements travel in its batches, so on slow links they may be seconds behind. A peer that cannot hear this ledger
// may send much too, for seconds. But its batches are fresh, so a whole parcel excuses only as much silence as it is late.
func (s *Stream) NoteBacklog(format uint32, certified Certified, before uint64, activeMs, timeMs int64) {
	p, bytes := certified.parcel, 0
	for sequence := before + 1; sequence <= s.Received; sequence++ {
		bytes += len(p.Batches[sequence-p.First])
	}
	if bytes < backlogBytes {
		return
	}
	switch asked, strict := s.oldestAsk(), rule.FreshBatchesExcuseNothing.In(format); {
	case strict && asked == nil: // There is no silence to excuse, and a peer that seems to have been heard is not probed.
	case strict && p.Head() <= s.Received:
		lateMs := timeMs - max(p.Header.TimeMs, 0) - s.LagMs
		s.HeardMs = max(s.HeardMs, min(asked.SentMs+lateMs, activeMs))
	default:
		s.HeardMs = activeMs
	}
}

func (s *Stream) sample(sample int64) {
	s.LastRoundTripMs = sample
	switch {
	case sample > limits.SlowestRoundTrip:
	case sample > s.RoundTripMs:
		s.RoundTripMs += (sample - s.RoundTripMs + 1) / 2
	default:
		s.RoundTripMs -= (s.RoundTripMs - sample) / 4
	}
}

// Silence is how long the peer has owed an acknowledgement and given none. It is negative if the peer owes none.
func (s *Stream) Silence(activeMs int64) int64 {
	if asked := s.oldestAsk(); asked != nil {
		return activeMs - max(asked.SentMs, s.HeardMs)
	}
	return -1
}

// oldestAsk returns the first batch that wants an acknowledgement and has none, or nil.
func (s *Stream) oldestAsk() *ledgerpb.SentBatch {
	for _, sent := range s.Unacknowledged {
		if sent.WantsAcknowledgement {
			return sent
		}
	}
	return nil
}

// Late reports whether the peer is silent for longer than usual, though perhaps not for long enough to suspect it.
func (s *Stream) Late(activeMs int64) bool {
	return s.Silence(activeMs) > limits.StallMs+2*s.RoundTripMs
}

// Watch reports whether the peer has just become suspected. One whose round trip is not known may well be slow or distant.
func (s *Stream) Watch(format uint32, activeMs int64) bool {
	trip := s.RoundTripMs
	if rule.UnknownTripsAreLong.In(format) && trip == 0 {
		trip = limits.UnknownRoundTrip
	}
	if s.Suspected || s.Silence(activeMs) <= min(limits.SuspectAfterMs+2*trip, limits.SuspectCapMs) {
		return false
	}
	s.Suspected = true
	return true
}

// quiet reports whether no acknowledgement is owed, and none has come lately.
func (s *Stream) quiet(activeMs int64) bool {
	return activeMs-s.HeardMs >= limits.TickMs && s.Silence(activeMs) < 0
}

// asks reports whether the block's messages should be acknowledged at once. They must be well before the window is full.
func (s *Stream) asks(activeMs int64) bool {
	onlyGreets := s.greeting && s.estimated == 0
	return s.probing || s.quiet(activeMs) && !onlyGreets || s.backlog > s.Window/8
}

// Ask sends a batch that wants an acknowledgement, even if there is nothing to put in it.
func (s *Stream) Ask() {
	s.Open(0)
	s.probing = true
}

// unansweredShows is how many batches may be unacknowledged before Show asks for an acknowledgement.
const unansweredShows = 64

// Show has the block send a batch, so that the peer gets its certificate. That seldom wants an answer. A peer that leaves one
// unanswered is sent no more, since whichever block at last carries those batches to it brings a certificate too.
func (s *Stream) Show(activeMs int64) {
	if len(s.Unacknowledged) < unansweredShows {
		s.owesAck = true
	} else {
		s.ProbeAgain(activeMs)
	}
}

// Meet takes a step towards knowing the round trip. The peer may not have started yet, and that must neither make it suspected
// nor count as distance. So it is first only greeted, and is probed once it has spoken.
func (s *Stream) Meet(activeMs int64) {
	switch {
	case s.Received > 0 && s.Sent <= 1 && s.RoundTripMs == 0:
		s.ProbeAgain(activeMs)
	case !s.Used():
		s.Open(0)
		s.greeting = true
	}
}

// Probe asks for an acknowledgement, unless one is owed or has just come.
func (s *Stream) Probe(activeMs int64) {
	if s.quiet(activeMs) {
		s.ProbeAgain(activeMs)
	}
}

// ProbeAgain asks for an acknowledgement even if one has just come.
func (s *Stream) ProbeAgain(activeMs int64) {
	if s.Silence(activeMs) < 0 && !s.Jammed() {
		s.Ask()
	}
}
