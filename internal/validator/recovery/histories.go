package recovery

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/wire"
)

// Machines that are put back, and rival cuts, give a ledger a second history, with calls that were confirmed. So everything that
// shows a block is compared with the rebuilt ledger: a source's last certificate, its checkpoint and its log, and each
// certificate from elsewhere. Every header has a running digest of all the blocks up to it, so one height is enough for each.

// Standing says how something stands to the history that has been rebuilt. A later one in this list outweighs an earlier one.
type Standing int

// The standings.
const (
	Shared   Standing = iota // It is of this history, or one of this history's cuts has given up the rest.
	Ahead                    // It is past the last block, and has none to compare.
	Spent                    // It has other blocks from before one of this history's cuts, which has given them up.
	Unproved                 // No source of this history has a block to compare it with.
	Rival                    // It follows a cut that this history has neither entered nor superseded, and has a rival to.
	Recut                    // It follows such a cut, and this history has had none since the two parted.
	Forked                   // It has another block since the last cut.
)

// IsApart reports whether it may be of a second history that no cut has given up.
func (s Standing) IsApart() bool { return s >= Unproved }

// NeedsCut reports whether members may hold answers of it that no cut of this history has voided.
func (s Standing) NeedsCut() bool { return s >= Recut }

// HistoryName is what operators call the history that ends where a source does. It is the same wherever that source is given.
func (s *Source) HistoryName() string {
	last := s.Latest.GetHeader()
	if last == nil { // Only its place tells it from another.
		last = []byte(s.Name)
	}
	digest := identity.Hash("calltree history", []byte(s.Owner), last)
	return fmt.Sprintf("%d-%x", s.Shown.Height, digest[:4])
}

// HasState reports whether it has a checkpoint, from which its history could be rebuilt.
func (s *Source) HasState() bool { return len(s.checkpoints) > 0 }

// DropHistory keeps its archived blocks out of any later rebuilding.
func (s *Source) DropHistory() { s.history = nil }

// Comparison compares sources and certificates with a rebuilt ledger.
type Comparison struct {
	r    *Rebuilt
	cuts *cutTree
	// last is the last block that no known cut has given up.
	last uint64
	// proved says up to which height each source is known to have this history.
	proved map[*Source]uint64
	// next is a certificate of the block after the last, or nil. beyond are the marks of those past the last, from the first log
	// that has each.
	next   *wire.Certificate
	beyond map[uint64][]byte
	// marks and read are what has been fetched so far.
	marks map[uint64][]byte
	read  map[*segment][]*wire.Certificate
}

// Compare takes all the handovers that anybody has shown, and the digests of the cuts that operators are superseding.
func (r *Rebuilt) Compare(shown []*wire.Certificate, superseded [][]byte) *Comparison {
	for _, source := range r.sources {
		shown = append(slices.Clip(shown), source.Latest)
	}
	c := &Comparison{
		r: r, cuts: r.lineage.tree(shown, superseded), marks: map[uint64][]byte{},
		proved: map[*Source]uint64{}, beyond: map[uint64][]byte{}, read: map[*segment][]*wire.Certificate{},
	}
	c.last, _ = r.Revives(shown)
	for _, agreed := range r.agreeing {
		c.proved[agreed.source] = agreed.Height
	}
	c.next = r.looseCertificate(c.last + 1)
	return c
}

// Consider lets a later comparison go by the blocks of further sources, as it finds them to be of this history.
func (r *Rebuilt) Consider(sources []*Source) { r.sources = slices.Clone(sources) }

// Sources begins with those that go furthest, since each that is proved may have the blocks that prove the next.
func (c *Comparison) Sources(ctx context.Context, sources []*Source) map[*Source]Standing {
	standings := map[*Source]Standing{}
	for _, s := range slices.SortedStableFunc(slices.Values(sources), func(a, b *Source) int { return b.Shown.Compare(a.Shown) }) {
		standings[s] = c.source(ctx, s)
	}
	return standings
}

func (c *Comparison) source(ctx context.Context, s *Source) Standing {
	standing, isOfRival := c.certificate(ctx, s.Latest, s), false
	if header, err := anchor.Decode(s.Latest.GetHeader()); err == nil && s.Latest != nil {
		_, isKnown := c.cuts.find(placeOf(header))
		isOfRival = !isKnown
		if standing == Shared && isKnown {
			c.proved[s] = max(c.proved[s], header.Height)
		}
	}
	if !slices.ContainsFunc(c.r.agreeing, func(e examined) bool { return e.source == s }) {
		_, isKnown := c.cuts.find(s.at)
		standing, isOfRival = max(standing, c.place(ctx, s.at, s)), isOfRival || !isKnown
	}
	if !isOfRival && c.logForks(ctx, s) {
		return Forked
	}
	return standing
}

// Certificate says Shared of one that is forged, since it shows nothing.
func (c *Comparison) Certificate(ctx context.Context, shown *wire.Certificate) Standing {
	return c.certificate(ctx, shown, nil)
}

func (c *Comparison) certificate(ctx context.Context, shown *wire.Certificate, holder *Source) Standing {
	header, err := anchor.Decode(shown.GetHeader())
	if err != nil || header.Ledger != c.r.name() || !bytes.Equal(header.Consortium, c.r.Ledger.Consortium) {
		return Shared
	}
	standing := c.place(ctx, placeOf(header), holder)
	if standing == Ahead && (header.Cut != nil && c.keepsAnother(ctx, header) || c.precedesLast(header)) {
		standing = Forked
	}
	if standing != Shared && !c.cuts.isGenuine(shown, header) {
		return Shared
	}
	return standing
}

// precedesLast reports whether a block that is past the last one has an earlier time. A ledger's time goes back only with a
// setback or a cut, and both are counted, so that block cannot follow the last. The machines were put back after it was made.
func (c *Comparison) precedesLast(header anchor.Header) bool {
	last := c.r.Machine.View()
	if c.r.Presumed {
		last = c.r.lastFinal
	}
	if header.Cut != nil || last.Height > c.last || !last.SharesCut(header.Header) {
		return false
	}
	return cmp.Or(cmp.Compare(header.Setbacks, last.Setbacks), cmp.Compare(header.TimeMs, last.TimeMs)) < 0
}

// keepsAnother reports whether a cut that the rebuilt ledger has yet to enter has kept other blocks than it has.
func (c *Comparison) keepsAnother(ctx context.Context, cut anchor.Header) bool {
	own := c.traceAt(ctx, cut.Height-1).digest
	return own != nil && cut.Height-1 == c.last && !ledger.CutKeeps(cut.Header, own)
}

func (c *Comparison) place(ctx context.Context, at place, holder *Source) Standing {
	began, isKnown := c.cuts.find(at)
	own := len(c.r.lineage.ends)
	switch {
	case at.height == 0 || !isKnown && c.cuts.supersedes(at):
		return Shared
	case !isKnown && c.cuts.rivals(at):
		return Rival
	case !isKnown:
		return Recut
	case began > own:
		return Ahead
	}
	height, isCut := min(at.height, c.last), false
	if next := slices.IndexFunc(c.r.lineage.ends[began:], func(end *wire.Header) bool { return end.Cut != nil }); next >= 0 {
		height, isCut = min(height, c.r.lineage.epochs[began+next]-1), true
	}
	theirs := at.digest
	if height < at.height {
		theirs = c.digestBelow(ctx, holder, at, height)
	}
	switch ours := c.traceAt(ctx, height).digest; {
	case ours == nil && theirs != nil && c.r.lineage.keptAnother(height, theirs):
		return Spent
	case theirs != nil && bytes.Equal(ours, theirs), isCut && (ours == nil || theirs == nil):
		return Shared
	case isCut:
		return Spent
	case theirs == nil:
		return Ahead
	case ours == nil:
		return Unproved
	}
	return Forked
}

// logForks reports whether a source's log proves another block final, since the last cut. Its certificate may be lost.
func (c *Comparison) logForks(ctx context.Context, s *Source) bool {
	if s.log == "" {
		return false
	}
	starts := []uint64{c.r.Began, max(min(pointOf(s.Latest).Height, c.last), 1) - 1}
	if s.HasState() {
		starts = []uint64{s.checkpoints[0].Height}
	}
	var floor uint64
	if epoch := c.r.lineage.cutEpoch(); epoch > 0 {
		floor = c.r.lineage.epochs[epoch-1]
	}
	return slices.ContainsFunc(starts, func(after uint64) bool { return c.logForksAfter(ctx, s.log, max(after, floor)) })
}

func (c *Comparison) logForksAfter(ctx context.Context, log string, after uint64) (forks bool) {
	l := &c.r.lineage
	isCutLater := slices.ContainsFunc(c.cuts.chain[len(l.ends):], func(end anchor.Header) bool { return end.Cut != nil })
	for epoch := l.epochs.At(after + 1); !forks && epoch == l.epochs.At(after+1); epoch++ {
		// What cannot be read shows nothing here, and EndOf reports it.
		_, _ = c.r.readLog(log, after, l.votersOf(epoch), func(block order.Block) bool {
			if block.Anticipated || l.epochs.At(block.Height) != epoch || isCutLater && block.Height > c.last {
				return false
			}
			theirs, ours := markOf(block.Payload), c.markAt(ctx, block.Height)
			if block.Height > c.last {
				ours = c.beyond[block.Height]
				if ours == nil {
					c.beyond[block.Height] = theirs
				}
			}
			after = block.Height
			forks = ours != nil && !bytes.Equal(ours, theirs) || after == c.last+1 && c.r.isOfAnother(c.next, block.Payload)
			return !forks
		})
	}
	return forks
}

func markOf(payload []byte) []byte { return (&ledger.Block{Hash: sha256.Sum256(payload)}).Mark() }

// markAt goes by the payload in a proved source's log if the header has no mark.
func (c *Comparison) markAt(ctx context.Context, height uint64) []byte {
	mark, isKnown := c.marks[height]
	if isKnown {
		return mark
	}
	mark = c.traceAt(ctx, height).mark
	set := c.r.lineage.votersOf(c.r.lineage.epochs.At(height))
	for _, s := range c.r.sources {
		if mark != nil || height > min(c.proved[s], c.last) {
			continue
		}
		if s.log != "" {
			_, _ = c.r.readLog(s.log, height-1, set, func(block order.Block) bool { // Another source may have it.
				if !block.Anticipated {
					mark = markOf(block.Payload)
				}
				return false
			})
			continue
		}
		for block, unread := range s.blocks(ctx, height-1, set) {
			if unread == nil && c.r.lineage.own(block.Certificate, height) != nil {
				mark = markOf(block.Payload)
			}
			break
		}
	}
	if mark != nil {
		c.marks[height] = mark
	}
	return mark
}

// traceAt does not go by the rebuilt archive, which may have been filled from a source of another history.
func (c *Comparison) traceAt(ctx context.Context, height uint64) trace {
	if executed, found := c.r.trail[height]; found {
		return executed
	}
	for epoch, end := range c.r.lineage.ends {
		if end.Height == height && c.r.lineage.epochs.At(height) == uint64(epoch) {
			return traceOf(end)
		}
	}
	for _, s := range c.r.sources {
		if height <= min(c.proved[s], c.last) {
			if found := c.traceIn(ctx, s, height); found.digest != nil {
				return found
			}
		}
	}
	return trace{}
}

// digestBelow returns that of a source's block below one of its places. Where this history has another block, it would not own
// the certificate: one of its cuts may have given that up, or it may be of another epoch.
func (c *Comparison) digestBelow(ctx context.Context, s *Source, at place, height uint64) []byte {
	if own := c.traceIn(ctx, s, height).digest; own != nil {
		return own
	}
	for certificate := range c.offers(ctx, s, height) {
		header, err := anchor.Decode(certificate.GetHeader())
		if err == nil && placeOf(header).sharesCut(at) && c.cuts.isGenuine(certificate, header) {
			return traceOf(header.Header).digest
		}
	}
	return nil
}

// traceIn returns that of a source's block at a height, if the source has a certificate of it that this history would own.
func (c *Comparison) traceIn(ctx context.Context, s *Source, height uint64) trace {
	for certificate := range c.offers(ctx, s, height) {
		if header := c.r.lineage.own(certificate, height); header != nil {
			return traceOf(header)
		}
	}
	return trace{}
}

// offers yields a source's certificates of a height, unchecked. It fetches that of a shipped log last.
func (c *Comparison) offers(ctx context.Context, s *Source, height uint64) iter.Seq[*wire.Certificate] {
	return func(yield func(*wire.Certificate) bool) {
		if s == nil {
			return
		}
		offered := append(slices.Clip(s.certificates), s.Latest)
		for i := range s.history {
			if held := &s.history[i]; held.First <= height && height < held.End {
				all := c.certificatesIn(ctx, held)
				offered = append(offered, all[min(height-held.First, uint64(len(all))):min(height-held.First+1, uint64(len(all)))]...)
			}
		}
		for _, certificate := range offered {
			if pointOf(certificate).Height == height && !yield(certificate) {
				return
			}
		}
		if s.storage == "" {
			return
		}
		for block, unread := range s.blocks(ctx, height-1, c.r.lineage.votersOf(c.r.lineage.epochs.At(height))) {
			if unread == nil && pointOf(block.Certificate).Height == height {
				yield(block.Certificate)
			}
			return
		}
	}
}

func (c *Comparison) certificatesIn(ctx context.Context, held *segment) []*wire.Certificate {
	all, isRead := c.read[held]
	if !isRead {
		contents, _ := held.read(ctx) // Another source may have what cannot be read.
		for _, block := range archive.Unpack(contents, held.First) {
			all = append(all, proto.CloneOf(block.Certificate)) // The segment itself is let go.
		}
		c.read[held] = all
	}
	return all
}
