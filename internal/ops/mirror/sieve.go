package mirror

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harbourline.example/calltree/client"
)

// A deal reaches its ledgers at different times, and under load some commit is always on its way. So no set of heights shows
// every deal whole. The sieve holds back single deals instead, and lets one through, with all its parts, when:
//
//  1. it is complete. The root's block says to which peers it sent commits, and in which batches. Once each of those peers has
//     been read that far, no other part can come. That needs no sight of the other parts, so it holds for a payee too;
//  2. no deal that is held wrote one of its records, or appended to one of its logs, before it;
//  3. no balance would be shown overdrawn. Where the funds do not cover every debit, those that were decided first have them.
//
// In the last two cases it waits only for deals that were decided before it, so every wait ends. Changes to a balance commute,
// so a balance is shown as the ledger's latest, less what is held. Keeping their order would never let a busy one through.

// sieve is saved as far as its fields are exported. What it holds is saved apart from the rest, in bundles.
type sieve struct {
	Lanes map[string]*lane
	// Begun is set once the tables have records and balances.
	Begun bool
	// Packed is the number of the latest bundle, and Bundles is how many are stored.
	Packed, Bundles int64
	bundles         []*bundle
	// room, if it is set, takes the place of heldBytes.
	room int
	// partial is set if the owner has left ledgers out. Otherwise one with no lane has just joined.
	partial bool
}

// lane is what has been read of one ledger.
type lane struct {
	Cursor client.Cursor
	Time   time.Time
	Counts map[string]count
	// Beginning has no height until a block has been read.
	Beginning beginning
	Held      []*part
	// Taken counts the parts that have been read.
	Taken uint64
	// Sendings are the blocks whose commits have not all been seen to arrive, oldest first.
	Sendings []sending
	// Listed is set while the tables have just the records and balances that the member may read of the ledger.
	Listed bool
	// LostFrom is the first height that a cut has lost, until those blocks' rows have been removed.
	LostFrom uint64
	// Prefixes are those that the mirror's key may read.
	Prefixes []string
	// Unsure is set while any batch may have commits that no block has been seen to send: at the start, and after a cut.
	Unsure bool
	// Reached has the last batch that each end was seen to have.
	Reached map[end]uint64

	// figures has one for each balance that has a posting in Held, or is in unposted.
	figures map[string]*figure
	// routes is an index of Sendings, or nil.
	routes map[string][][]*sending
	// bytes is about what Held and Sendings take in memory.
	bytes int
	// listing is the one that is under way, if any.
	listing *listing
	// unlistable is why the last listing has failed, and failedAt is when.
	unlistable error
	failedAt   time.Time
	// start, if it is set, is what a mirror that runs once has yet to show.
	start    *goal
	caughtUp bool
	// gone is set while the ledger gives no blocks, if the others have expelled it.
	gone bool
	// unposted are the balances that have come with no deal, since the last sifting.
	unposted []string
}

// figure is the ledger's own, for a balance.
type figure struct {
	Balance int64
	// Hidden is set if the member may not read it, and Unposted if the member may not see its statement.
	Hidden, Unposted bool
	// during is the listing that was under way when it was read.
	during *listing
	place
}

type count struct {
	Sent, Received uint64
	Expelled       bool
	// Levelling is set while a cut's lost commits are being sent again, or a fence holds one. Those of the batches received
	// may then be still to come.
	Levelling bool
}

type sending struct {
	Height  uint64
	TimeMs  int64
	Batches map[string]batches
	// Holders are the peers to which the block surely sent commits.
	Holders []string
	place
}

// batches are those above After, up to Last.
type batches struct{ After, Last uint64 }

// part is what one deal did on one ledger.
type part struct {
	client.Deal
	Ledger string
	Height uint64
	TimeMs int64
	// Number is its place among its ledger's parts.
	Number uint64
	// DecidedMs is the time of its root's block, or zero until that has been read.
	DecidedMs int64
	// InTurn is set if its ledger numbered the entries of each log in the order in which their deals were decided.
	InTurn bool
	// Levelled is set if its commit may have been sent again after a cut, and Settled if no batch has brought that.
	Levelled, Settled bool
	// Unread are the ledgers that may have a part of its deal in a block that will not be read.
	Unread []string
	// DecidedAt and Holders are those of its sending. They are kept only if the member may not be told of a split.
	DecidedAt uint64
	Holders   []string
	// Lacks is by ledger.
	Lacks map[string]lack
	// during is as in a figure.
	during *listing
	place
}

func newLane() *lane { return &lane{Unsure: true} }

// cover has the ledger listed again if the mirror has been given a key that reads something else.
func (l *lane) cover(prefixes []string) {
	if !slices.Equal(l.Prefixes, prefixes) {
		l.relist()
	}
	l.Prefixes = prefixes
}

func (s *sieve) add(ledger string, block *client.ChangedBlock) {
	l, height := s.Lanes[ledger], block.At.Height
	if block.At.Cursor.Cuts > l.Cursor.Cuts {
		l.relist()
		l.Unsure, l.start = true, nil // That may be a height that was lost.
	}
	l.Cursor, l.Time, l.caughtUp, l.gone = block.At.Cursor, block.At.Time, block.CaughtUp, false
	l.heed(block)
	counts, sent := make(map[string]count, len(block.Streams)), map[string]batches{}
	var holders []string
	for _, c := range block.Streams {
		counts[c.Ledger] = count{c.Sent, c.Received, c.Expelled, c.Levelling}
		last := c.Commits
		if last > 0 {
			holders = append(holders, c.Ledger)
		}
		if l.Unsure {
			last = c.Sent
		}
		if before := l.Counts[c.Ledger].Sent; last > before {
			sent[c.Ledger] = batches{before, last}
		}
	}
	earlier := l.Counts
	l.Counts = counts
	l.begin(block)
	l.noteCounts()
	if len(sent) > 0 {
		l.Sendings = append(l.Sendings, sending{Height: height, TimeMs: l.Time.UnixMilli(), Batches: sent, Holders: holders})
		l.routes, l.bytes = nil, l.bytes+sendingBytes
	}
	for _, deal := range block.Deals {
		if deal.IsNotice() { // Its commit came in this batch, or in an earlier one.
			deal.Batch = counts[deal.Root].Received
		}
		tookFirst := earlier[deal.Root].Received == 0 && counts[deal.Root].Received > 0
		l.hold(&part{
			Deal: deal, Ledger: ledger, Height: height, TimeMs: l.Time.UnixMilli(), InTurn: block.LogsInTurn, during: l.listing,
			Levelled: earlier[deal.Root].Levelling || counts[deal.Root].Levelling,
			Settled:  deal.Batch == settledBatch && !deal.IsNotice() && !tookFirst,
		})
		for _, posting := range deal.Postings {
			put(&l.figures, posting.Key, &figure{Balance: posting.Balance, Hidden: posting.Gone, during: l.listing})
		}
	}
	for _, balance := range block.Balances {
		put(&l.figures, balance.Key, &figure{Balance: balance.Balance, Hidden: balance.Gone, Unposted: true, during: l.listing})
		l.unposted = append(l.unposted, balance.Key)
	}
}

func (l *lane) hold(p *part) {
	l.Taken++
	p.Number = l.Taken
	l.Held, l.bytes = append(l.Held, p), l.bytes+p.memory()
}

// rewind forgets a ledger's blocks from a cursor on. Its figures go too, since the listing that follows has all those balances.
func (l *lane) rewind(to client.Cursor) {
	l.relist()
	if l.Beginning.Height >= to.Height {
		l.Beginning = beginning{}
	}
	*l = lane{
		Cursor: to, Time: l.Time, Beginning: l.Beginning, Taken: l.Taken, Unsure: true,
		LostFrom: min(cmp.Or(l.LostFrom, math.MaxUint64), max(to.Height, 1)),
		Held:     slices.DeleteFunc(l.Held, func(p *part) bool { return p.Height >= to.Height }),
		Sendings: slices.DeleteFunc(l.Sendings, func(sent sending) bool { return sent.Height >= to.Height }),
	}
}

func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}
