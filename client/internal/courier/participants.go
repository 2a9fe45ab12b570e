package courier

import (
	"bytes"
	"time"

	"harbourline.example/calltree/client/internal/dial"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// A commit is applied when its root says so, or a block sooner, when each of its participants has. The deciding block names the
// participants and the batches that they must apply, and the root's validator passes on the certified heads of their streams as
// it sees them. Whatever goes wrong with that costs only the head start, since the root's own word follows.

const (
	// mostHeads bounds the acknowledgements that are checked in one update, and mostWaits the commits that await one participant.
	mostHeads = 64
	mostWaits = 1 << 15
	// A client need not be able to reach the ledgers that it does not call, so it seldom asks them twice for one handover.
	peerSearchGap = time.Minute
)

// Commit names a call that has committed, with the block that decided it.
type Commit struct {
	Submitter, ID string
	Height        uint64
	Cuts          uint32
}

type sentCommit struct {
	Commit
	// index is the outcome's place in its block, and unheard counts the participants that have yet to apply it.
	index, unheard int
	// outcome is kept until the block has named the participants.
	outcome *wire.Outcome
}

type wait struct {
	*sentCommit
	stream *wire.AwaitedStream
}

// participants follows the commits that one session has been shown. It belongs to that session's reader.
type participants struct {
	// unnamed are commits of the block with that leaf root.
	leafRoot []byte
	unnamed  []*sentCommit
	// waits are by participant, oldest first.
	waits map[string][]wait
}

func (p *participants) note(statement receipt.Statement) {
	header, outcome := statement.Header(), statement.GetOutcome()
	if !bytes.Equal(header.LeafRoot, p.leafRoot) {
		p.leafRoot, p.unnamed = header.LeafRoot, nil
	}
	if request.JustSent(outcome) && len(outcome.Signers) > 0 && len(p.unnamed) < mostWaits {
		commit := Commit{outcome.Signers[0], outcome.Id, outcome.Height, header.Cuts}
		p.unnamed = append(p.unnamed, &sentCommit{Commit: commit, index: int(statement.Index()), outcome: outcome})
	}
	if awaited := statement.GetAwaited(); awaited != nil {
		p.await(awaited)
	}
}

// await takes the leaf that names the participants of a block's commits, which comes after their outcomes.
func (p *participants) await(awaited *wire.Awaited) {
	var streams []*wire.AwaitedStream
	for _, commit := range p.unnamed {
		streams = request.AppendParticipants(streams[:0], awaited, commit.index, commit.outcome)
		commit.unheard, commit.outcome = len(streams), nil
		for _, stream := range streams {
			queue := p.waits[stream.Ledger]
			p.waits[stream.Ledger] = append(queue[max(len(queue)+1-mostWaits, 0):], wait{commit, stream})
		}
	}
	p.unnamed = nil
}

// hear takes the heads of participants' streams to the root, and returns the commits that have now been applied everywhere.
func (p *participants) hear(heads []receipt.Statement) (applied []Commit) {
	for _, head := range heads {
		header, stream := head.Header(), head.GetStreamHead()
		queue := p.waits[header.Ledger]
		for ; len(queue) > 0 && queue[0].stream.Sequence <= stream.Applied; queue = queue[1:] {
			w := queue[0]
			if !request.Acknowledges(header, stream, w.stream) {
				continue
			}
			w.unheard--
			if w.unheard == 0 {
				applied = append(applied, w.Commit)
			}
		}
		p.waits[header.Ledger] = queue
	}
	return applied
}

// passOn checks an update's acknowledgements after its outcomes have gone to the loop, so that those do not wait for it.
func (c *Courier) passOn(p *participants, update *wire.Update, statements []receipt.Statement) {
	for _, statement := range statements {
		p.note(statement)
	}
	words := update.Acknowledgements[:min(len(update.Acknowledgements), mostHeads)]
	if applied := p.hear(c.Trust.OpenAcknowledgements(c.Ledger, words)); len(applied) > 0 {
		c.Loop.Rush(func(time.Time) { c.Applied(applied) })
	}
}

// peerSearch is the last search for another ledger's handovers.
type peerSearch struct {
	search
	epoch uint64
}

// followParticipants looks for the handovers of ledgers that have reached an epoch which the client does not know.
func (c *Courier) followParticipants(now time.Time, awaited *wire.Awaited) {
	for _, stream := range awaited.GetStreams() {
		if known := c.Trust.Validators(stream.Ledger); known == nil || known.Epoch >= stream.Epoch {
			continue
		}
		last := c.peerSearches[stream.Ledger]
		if last == nil {
			last = new(peerSearch)
			c.peerSearches[stream.Ledger] = last
		}
		if last.due(now) && stream.Epoch > last.epoch || last.due(now.Add(-peerSearchGap)) {
			last.epoch = stream.Epoch
			last.begin(now, func() { dial.Discover(c.ctx, c.Trust, stream.Ledger, c.Seeds[stream.Ledger]) })
		}
	}
}
