package mirror

import (
	"slices"
	"strconv"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
)

// Each ledger is read from a block of its own, since they switch to format 7 and are pruned at different times. A deal that may
// have a part before one of those blocks gets no events or postings, and is named in splits. Its changes to the state count.

// beginning is the end of the first block that has been read of a ledger.
type beginning struct {
	Height uint64
	TimeMs int64
	Counts map[string]count
	// Tentative is set if that block had no counts. It may be a cut, which has no log, so the next takes its place.
	Tentative bool
}

// begin follows each block's counts.
func (l *lane) begin(block *client.ChangedBlock) {
	if l.Beginning.Height > 0 && !l.Beginning.Tentative {
		return
	}
	height := block.At.Height
	l.Beginning = beginning{height, block.At.Time.UnixMilli(), l.Counts, height > 1 && l.Beginning.Height == 0 && len(l.Counts) == 0}
}

// isLate reports whether some of the ledger's blocks come before.
func (b *beginning) isLate() bool { return b.Height > 1 }

// follows reports whether a deal had started in time to have a part before. No ledger runs one from further ahead.
func (b *beginning) follows(p *part) bool {
	const timeDigits = 12
	startedMs, _ := strconv.ParseInt(p.Reference[:min(timeDigits, len(p.Reference))], 16, 64) // The client has encoded it.
	return b.isLate() && startedMs <= b.TimeMs+limits.ClockLeadMs
}

// mayHaveSent reports whether a root may have decided a participant's part before.
func (b *beginning) mayHaveSent(p *part) bool {
	return b.isLate() && !p.isOutOfTurn() && p.Batch <= b.Counts[p.Ledger].Sent
}

// isOutOfTurn reports whether the rest of a part's deal may have been stored long before. Such a part is never left out.
func (p *part) isOutOfTurn() bool { return p.Levelled || p.Settled }

// mayHaveTaken is the same for a participant, and the batches with the commit. It may have had some of the next batch.
func (b *beginning) mayHaveTaken(p *part, among batches) bool {
	from := b.Counts[p.Root]
	unsure := among.After == from.Received || from.Levelling || from.Expelled
	return b.isLate() && among.After < from.Received || unsure && b.follows(p)
}

// firstRead returns the first batch at an end of which no commit comes before.
func (b *beginning) firstRead(e end) uint64 {
	switch {
	case !b.isLate():
		return e.Start
	case e.Sent:
		return max(e.Start, b.Counts[e.Peer].Sent+1)
	}
	return max(e.Start, b.Counts[e.Peer].Received+1)
}

// noteUnread adds to a part the ledgers that may have had another part of its deal before their beginnings.
func (s *sieve) noteUnread(p *part, sent *sending) {
	for _, holder := range sent.Holders {
		l := s.Lanes[holder]
		if l != nil && !p.isOutOfTurn() && l.Beginning.mayHaveTaken(p, sent.Batches[holder]) && !slices.Contains(p.Unread, holder) {
			p.Unread = append(p.Unread, holder)
			p.alter()
		}
	}
}

func with(names []string, name string) []string {
	if slices.Contains(names, name) {
		return names
	}
	return append(names, name)
}

// unreadOf returns the ledgers on which a deal that is complete may have a part that has not been read.
func (s *sieve) unreadOf(d deal) (unread []string) {
	known := d.ledgers()
	for _, p := range d {
		if root := s.Lanes[p.Root]; root != nil && !d.isOn(p.Root) && root.Beginning.mayHaveSent(p) {
			unread = with(unread, p.Root)
		}
		for _, ledger := range p.Unread {
			if !d.isOn(ledger) && (known == nil || slices.Contains(known, ledger)) {
				unread = with(unread, ledger)
			}
		}
	}
	return unread
}

// skip begins a ledger again after a gap. What is held from before that is still shown.
func (l *lane) skip() {
	l.relist()
	*l = lane{Held: l.Held, Sendings: l.Sendings, Taken: l.Taken, LostFrom: l.LostFrom, figures: l.figures, Unsure: true}
}
