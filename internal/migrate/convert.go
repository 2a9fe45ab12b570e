package migrate

import (
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
)

// convert turns a saved ledger of format 1 into one of format 2. The store needs no change.
//
// No message of format 1 is acted on afterwards, though each is still consumed, so that the streams go on. That loses
// nothing but decisions, because every undecided tree is given up. A commit is sent again. A participant learns of an
// abort by asking the root, whose answer comes behind those commits in the stream.
func convert(old []byte) (*ledgerpb.Saved, error) {
	// Format 2 keeps the numbers of the fields that it has kept.
	saved := &ledgerpb.Saved{}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(old, saved); err != nil {
		return nil, err
	}
	saved.Version = 2
	saved.Chain.BlocksSinceCheckpoint = limits.CheckpointBlocks
	saved.Charter.Limits = limits.WithDefaults(saved.Charter.Limits)
	for _, member := range saved.Charter.Members {
		member.OldKey = nil // Format 1 kept a proposal's unknown fields, which its approvers were not shown.
	}
	for _, p := range saved.Presences {
		giveUp(p)
	}
	for _, s := range saved.Streams {
		if err := resendCommits(saved, s); err != nil {
			return nil, err
		}
	}
	return saved, nil
}

// giveUp has a root refuse its tree at the first sweep. A participant keeps its holds and events under one vote,
// since the root may have committed, and asks the root at its first sweep.
func giveUp(p *ledgerpb.Presence) {
	p.Segments, p.Waits, p.Payer = nil, nil, p.Tree.Root
	if p.Attempt != nil {
		p.Attempt.DeadlineMs = 0
		return
	}
	p.Failed, p.Known, p.Votes = true, true, 1
}

// resendCommits appends to a stream one batch with every commit that its peer has not acknowledged.
func resendCommits(saved *ledgerpb.Saved, s *ledgerpb.Stream) error {
	batch := &ledgerpb.Batch{Version: limits.Version, WantsAcknowledgement: true}
	for _, c := range saved.Committed {
		for i, holder := range c.Holders {
			if holder == s.Validators.Ledger && c.Sequences[i] != 0 {
				batch.Commits, batch.Counted = append(batch.Commits, c.Serial), append(batch.Counted, 1)
				c.Sequences[i] = s.Sent + 1
			}
		}
	}
	if len(batch.Commits) == 0 {
		return nil
	}
	encoded, err := batch.MarshalVT()
	digest := sha256.Sum256(encoded)
	s.Sent, s.SentChain = s.Sent+1, stream.Link(s.SentChain, digest[:])
	s.Unacknowledged = append(s.Unacknowledged,
		&ledgerpb.SentBatch{Batch: encoded, SentMs: saved.Clock.ActiveMs, WantsAcknowledgement: true})
	return err
}
