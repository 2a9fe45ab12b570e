package client

import (
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// A commit is applied when its root says so, or a block sooner, when each of its participants has. The deciding block names the
// participants and the batches that they must apply, and the root's leader passes on the certified heads of their streams as it
// receives them. Whatever goes wrong with that costs only the head start.

// sentCommit is a flight whose participants have not all been heard from.
type sentCommit struct {
	*flight
	// missing is empty until the deciding block has named the participants.
	missing []*wire.AwaitedStream
}

func (c *calls) forgetEnded() {
	c.sent = slices.DeleteFunc(c.sent, func(s sentCommit) bool { return s.stage != applying })
}

// await takes the leaf that names the participants of a block's commits, which comes after their outcomes.
func (c *calls) await(now time.Time, statement receipt.Statement) {
	awaited, height := statement.GetAwaited(), statement.Header().Height
	for i := range c.sent {
		s := &c.sent[i]
		if decided := s.outcome.Statement; len(s.missing) == 0 && decided.Header().Height == height {
			s.missing = request.AppendParticipants(nil, awaited, int(decided.Index()), s.outcome.Outcome)
		}
	}
	for _, stream := range awaited.Streams {
		c.route.courier.FollowPeer(now, stream.Ledger, stream.Epoch)
	}
}

// acknowledged takes the head of a participant's stream to the root.
func (c *calls) acknowledged(statement receipt.Statement) {
	header, applied := statement.Header(), statement.GetStreamHead().Applied
	covered := func(stream *wire.AwaitedStream) bool {
		return stream.Sequence <= applied && stream.Epoch <= header.Epoch && stream.Ledger == header.Ledger
	}
	for i := range c.sent {
		if s := &c.sent[i]; len(s.missing) > 0 && s.stage == applying {
			if s.missing = slices.DeleteFunc(s.missing, covered); len(s.missing) == 0 {
				s.finish(nil)
			}
		}
	}
	c.forgetEnded()
}
