package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// The root states that a commit is applied in the block that consumes its last acknowledgement. A client can know a block sooner,
// if it is told which batches carry the commit, and is shown the participants' own certified word that they have applied those.

// sentCommit is a commit that the present block has sent to its participants.
type sentCommit struct {
	outcome *wire.Outcome
	holders []string
}

// emitAwaited must follow every outcome of the block, in its final place.
func (l *peering) emitAwaited() {
	sent := l.rooted.sent
	l.rooted.sent = sent[:0]
	defer clear(sent)
	if len(sent) == 0 || !l.has(rule.AppliedInHeads) {
		return
	}
	awaited := &wire.Awaited{}
	for _, p := range l.peers {
		if p.Filling() > 0 {
			stream := &wire.AwaitedStream{Ledger: p.Peer(), Epoch: p.Validators.Epoch, Sequence: p.Filling()}
			if l.has(rule.AwaitedCutsNamed) {
				stream.Cut = p.Cut
			}
			awaited.Streams = append(awaited.Streams, stream)
		}
	}
	size := len(l.leaves) * request.BitmapBytes(awaited)
	awaited.Participants = l.randomBytes((size + 7) &^ 7)[:size]
	for i, leaf := range l.leaves {
		if len(sent) > 0 && leaf.GetOutcome() == sent[0].outcome {
			takesPart := func(ledger string) bool { return slices.Contains(sent[0].holders, ledger) }
			request.SetParticipants(awaited, i, sent[0].outcome, takesPart)
			sent = sent[1:]
		}
	}
	if len(sent) > 0 {
		panic("a commit's outcome is missing from its block")
	}
	l.emit(&wire.Leaf{Statement: &wire.Leaf_Awaited{Awaited: awaited}})
}

// head also tells how far the peer's commits have been applied. Once a settlement here has contradicted that peer, consuming a
// batch no longer means applying all of it, and only the root can say what became of each commit.
func (l *peering) head(p *peer) *wire.StreamHead {
	head := p.Head()
	if l.has(rule.AppliedInHeads) && p.fates.Clashes == 0 && p.Restart == nil {
		head.Applied = p.Received
	}
	return head
}
