package mirror

import (
	"maps"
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
//  2. no deal that is held wrote one of its records before it;
//  3. it overdraws nothing without the credits that are held.
//
// In the last two cases it waits for a deal that had committed before it voted, so every wait ends. Changes to a balance commute,
// so a balance is shown as the ledger's latest, less what is held. Keeping their order would never let a busy one through.

// mostHeld is how many parts may be held before only the ledgers that they wait for are read.
const mostHeld = 100_000

// sieve is saved with every transaction, as far as its fields are exported.
type sieve struct {
	Lanes map[string]*lane
	// Begun is set once records and balances have been listed.
	Begun bool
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
	// Sendings are the blocks whose commits have not all been seen to arrive, oldest first.
	Sendings []sending
	// Latest has the ledger's own figure for each balance that has a posting in Held.
	Latest map[string]int64
	// Listed is set while the tables have the ledger's records and balances.
	Listed bool
	// Prefixes are those that the mirror's key may read.
	Prefixes []string
	// Unsure is set while any batch may have commits that no block has been seen to send: at the start, and after a cut.
	Unsure bool
	// Reached has the last batch that each end was seen to have.
	Reached map[end]uint64

	// target, if it is set, is a height up to which every deal must be through before the tables are whole.
	target uint64
	// atTarget has the counts of that block, or of a later one.
	atTarget map[string]count
	caughtUp bool
	// gone is set while the ledger gives no blocks, if the others have expelled it.
	gone bool
	// unposted are the balances that have come with no deal, since the last sifting.
	unposted map[string]client.BalanceChange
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
	Batches map[string]batches
	// Holders are the peers to which the block surely sent commits.
	Holders []string
}

// batches are those above After, up to Last.
type batches struct{ After, Last uint64 }

// part is what one deal did on one ledger.
type part struct {
	client.Deal
	Ledger string
	Height uint64
	TimeMs int64
	// Levelled is set if its commit may have been sent again after a cut, and Settled if no batch has brought that.
	Levelled, Settled bool
	// Unread are the ledgers that may have a part of its deal in a block that will not be read.
	Unread []string
	// DecidedAt and Holders are those of its sending. They are kept only if the member has not signed.
	DecidedAt uint64
	Holders   []string
	// Lacks is by ledger.
	Lacks map[string]lack
	// needed is set if a listing may show some of its deal.
	needed bool
}

func newLane() *lane { return &lane{Unsure: true} }

// cover has the ledger listed again if the mirror has been given a key that reads something else.
func (l *lane) cover(prefixes []string) {
	l.Listed, l.Prefixes = l.Listed && slices.Equal(l.Prefixes, prefixes), prefixes
}

func (s *sieve) add(ledger string, block *client.ChangedBlock) {
	l, height := s.Lanes[ledger], block.At.Height
	if block.At.Cursor.Cuts > l.Cursor.Cuts {
		l.Listed, l.Unsure, l.target, l.atTarget = false, true, 0, nil // The target may be a height that was lost.
	}
	l.Cursor, l.Time, l.caughtUp, l.gone = block.At.Cursor, block.At.Time, block.CaughtUp, false
	l.Listed = l.Listed && block.ListAgain == ""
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
		l.Sendings = append(l.Sendings, sending{height, sent, holders})
	}
	for _, deal := range block.Deals {
		if deal.IsNotice() { // Its commit came in this batch, or in an earlier one.
			deal.Batch = counts[deal.Root].Received
		}
		tookFirst := earlier[deal.Root].Received == 0 && counts[deal.Root].Received > 0
		l.Held = append(l.Held, &part{
			Deal: deal, Ledger: ledger, Height: height, TimeMs: block.At.Time.UnixMilli(),
			Levelled: earlier[deal.Root].Levelling || counts[deal.Root].Levelling,
			Settled:  deal.Batch == settledBatch && !deal.IsNotice() && !tookFirst,
		})
		for _, posting := range deal.Postings {
			put(&l.Latest, posting.Key, posting.Balance)
		}
	}
	for _, balance := range block.Balances {
		put(&l.unposted, balance.Key, balance)
	}
}

func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// arrived reports whether a peer has been read past one of a root's batches, or need not be.
func (s *sieve) arrived(root, peer string, batch uint64) bool {
	to := s.Lanes[peer]
	if to == nil || to.gone {
		return true
	}
	from := to.Counts[root]
	return from.Received >= batch && !from.Levelling || from.Expelled || s.Lanes[root].Counts[peer].Expelled
}

// departed is arrived for the root's end.
func (s *sieve) departed(root, peer string, batch uint64) bool {
	from := s.Lanes[root]
	return from == nil || from.gone || from.Counts[peer].Sent >= batch || s.Lanes[peer].Counts[root].Expelled
}

// onItsWay returns the first of a root's sendings that has a batch for a peer between two numbers, or nil.
func (s *sieve) onItsWay(root, peer string, among batches) *sending {
	if s.Lanes[root] == nil || s.Lanes[peer].Counts[root].Expelled {
		return nil
	}
	for i, sent := range s.Lanes[root].Sendings {
		if b, found := sent.Batches[peer]; found && b.After < among.Last && among.After < b.Last {
			return &s.Lanes[root].Sendings[i]
		}
	}
	return nil
}

// showsComplete reports whether a part shows that all of its deal has been read.
func (s *sieve) showsComplete(p *part) bool {
	if p.Local {
		return true
	}
	if p.Root != p.Ledger {
		return s.departed(p.Root, p.Ledger, p.Batch) && s.onItsWay(p.Root, p.Ledger, batches{p.Batch - 1, p.Batch}) == nil
	}
	sendings := s.Lanes[p.Root].Sendings
	i := slices.IndexFunc(sendings, func(sent sending) bool { return sent.Height == p.Height })
	awaited := func(peer string) bool { return !s.arrived(p.Root, peer, sendings[i].Batches[peer].Last) }
	return i < 0 || len(p.Ledgers) > 0 && !slices.ContainsFunc(p.Ledgers, awaited)
}

// incomplete returns the references of the deals of which more may come.
func (s *sieve) incomplete() map[string]bool {
	for root, l := range s.Lanes {
		l.Sendings = slices.DeleteFunc(l.Sendings, func(sent sending) bool {
			for peer, b := range sent.Batches {
				if !s.arrived(root, peer, b.Last) {
					return false
				}
			}
			return true
		})
	}
	waiting := map[string]bool{}
	var known []string
	for _, l := range s.Lanes {
		for _, p := range l.Held {
			if !s.showsComplete(p) {
				waiting[p.Reference] = true
			} else if len(p.Ledgers) > 0 {
				known = append(known, p.Reference)
			}
		}
	}
	for _, reference := range known {
		delete(waiting, reference)
	}
	return waiting
}

// withheld is the sums of what is held back from a balance.
type withheld struct{ credits, debits uint64 }

// holdDependents adds to some deals those that must wait for them on this ledger, and reports whether there were any.
func (l *lane) holdDependents(waiting map[string]bool) (more bool) {
	records, balances := map[string]bool{}, map[string]withheld{}
	follows := func(r client.RecordChange) bool { return records[r.Key] }
	outOfRange := func(b client.BalanceChange) bool {
		held := balances[b.Key]
		return b.Amount < 0 && held.credits > uint64(b.Balance) || b.Amount > 0 && held.debits > uint64(math.MaxInt64-b.Balance)
	}
	for _, p := range l.Held {
		if !waiting[p.Reference] {
			if !slices.ContainsFunc(p.Records, follows) && !slices.ContainsFunc(p.Postings, outOfRange) {
				continue
			}
			waiting[p.Reference], more = true, true
		}
		for _, record := range p.Records {
			records[record.Key] = !record.LogHead
		}
		for _, posting := range p.Postings {
			held := balances[posting.Key]
			balances[posting.Key] = withheld{
				min(held.credits+uint64(max(posting.Amount, 0)), 1<<63), min(held.debits+uint64(max(-posting.Amount, 0)), 1<<63),
			}
		}
	}
	return more
}

// sifted is what may be shown now.
type sifted struct {
	parts []*part
	// leftOut has the references of the deals that only change the state, since the mirror may lack a part of them.
	leftOut map[string]bool
	// records and balances have only the last change to each key, of the ledgers that are listed.
	records  map[string]record
	balances map[string]client.BalanceChange
	// lacks is by deal.
	lacks  map[string][]lack
	unseen []unseen
}

// record has no JSON if it is gone, and no deal if it was listed or its deal is left out.
type record struct {
	json   []byte
	height uint64
	deal   string
}

// sift lets through every deal that need not wait.
func (s *sieve) sift() *sifted {
	s.noteSendings()
	waiting := s.incomplete()
	for more := len(waiting) > 0; more; {
		more = false
		for _, l := range s.Lanes {
			more = l.holdDependents(waiting) || more
		}
	}
	s.holdNotices(waiting)
	out := &sifted{records: map[string]record{}, balances: map[string]client.BalanceChange{}}
	s.judge(waiting, out)
	for _, name := range slices.Sorted(maps.Keys(s.Lanes)) {
		s.Lanes[name].release(waiting, out)
	}
	out.parts = slices.DeleteFunc(out.parts, func(p *part) bool { return out.leftOut[p.Reference] })
	return out
}

func (l *lane) release(waiting map[string]bool, out *sifted) {
	var held []*part
	first, net, heads := len(out.parts), map[string]int64{}, map[string][]*part{}
	for _, p := range l.Held {
		if !waiting[p.Reference] {
			out.parts = append(out.parts, p)
			supersede(heads, p)
			continue
		}
		held = append(held, p)
		for _, posting := range p.Postings {
			net[posting.Key] += posting.Amount
		}
		for _, r := range p.Records {
			if r.LogHead {
				heads[r.Key] = append(heads[r.Key], p)
			}
		}
	}
	if l.Listed {
		maps.Copy(out.balances, l.unposted)
		for _, p := range out.parts[first:] {
			writer := p.Reference
			if out.leftOut[writer] {
				writer = ""
			}
			for _, r := range p.Records {
				out.records[r.Key] = record{r.JSON, p.Height, writer}
			}
			for _, posting := range p.Postings {
				out.balances[posting.Key] = client.BalanceChange{Balance: l.Latest[posting.Key] - net[posting.Key]}
			}
		}
	}
	latest := make(map[string]int64, len(net))
	for key := range net {
		latest[key] = l.Latest[key]
	}
	l.Held, l.Latest, l.unposted = held, latest, nil
}

// supersede keeps the held parts that a later one has passed from setting the head of a log back.
func supersede(heads map[string][]*part, later *part) {
	for _, r := range later.Records {
		for _, earlier := range heads[r.Key] {
			earlier.Records = slices.DeleteFunc(earlier.Records, func(old client.RecordChange) bool { return old.Key == r.Key })
		}
		delete(heads, r.Key)
	}
}

// aim notes that the tables may show anything that a ledger had applied by a height.
func (l *lane) aim(height uint64) { l.target, l.atTarget = max(l.target, height), nil }

// whole reports whether every deal is through of which a listing may show any part. It follows sift.
func (s *sieve) whole() bool {
	reached, aiming := true, false
	for name, l := range s.Lanes {
		reached, aiming = s.reaches(name) && (l.Listed || l.gone) && reached, aiming || l.target > 0
	}
	if !reached {
		return false
	}
	if aiming {
		s.markNeeded()
	}
	for _, l := range s.Lanes {
		if slices.ContainsFunc(l.Held, func(p *part) bool { return p.needed }) {
			return false
		}
	}
	return true
}

// reaches reports whether every deal that a ledger had applied by its target is complete.
func (s *sieve) reaches(ledger string) bool {
	l := s.Lanes[ledger]
	if l.target == 0 || l.Cursor.Height < l.target {
		return l.target == 0
	}
	if l.atTarget == nil {
		l.atTarget = l.Counts
	}
	for root, c := range l.atTarget {
		if !s.departed(root, ledger, c.Received) || s.onItsWay(root, ledger, batches{0, c.Received}) != nil {
			return false
		}
	}
	return len(l.Sendings) == 0 || l.Sendings[0].Height > l.target
}

// markNeeded takes the place of the targets, once all their deals are complete. Some of those may wait for others.
func (s *sieve) markNeeded() {
	incomplete := s.incomplete()
	for _, l := range s.Lanes {
		for _, p := range l.Held {
			p.needed = p.needed || !incomplete[p.Reference] && !p.IsNotice()
		}
		l.target, l.atTarget, l.Unsure = 0, nil, false
	}
}

// wants reports whether more of a ledger should be read. That bounds what is held while another is behind, or down.
func (s *sieve) wants(ledger string) bool {
	held := 0
	for _, l := range s.Lanes {
		held += len(l.Held) + sendingWeight*len(l.Sendings)
	}
	own := s.Lanes[ledger]
	if held < mostHeld || len(own.Held)+sendingWeight*len(own.Sendings) < mostHeld/(2*len(s.Lanes)) {
		return true
	}
	for name := range s.Lanes {
		if s.awaits(name, ledger) {
			return true
		}
	}
	return false
}

// awaits reports whether a ledger has been seen to send or take a batch, and its peer has not been read that far.
func (s *sieve) awaits(ledger, peer string) bool {
	l := s.Lanes[ledger]
	unread := func(sent sending) bool { return !s.arrived(ledger, peer, sent.Batches[peer].Last) }
	return slices.ContainsFunc(l.Sendings, unread) || !s.departed(peer, ledger, l.Counts[peer].Received)
}

// sendingWeight is how many parts a sending counts for. Each is looked at for every part.
const sendingWeight = 100

// rewind forgets a ledger's blocks from a cursor on. Undone has the sums of their postings that had been let through.
func (l *lane) rewind(to client.Cursor, undone map[string]int64) {
	l.Held = slices.DeleteFunc(l.Held, func(p *part) bool {
		if p.Height < to.Height {
			return false
		}
		for _, posting := range p.Postings {
			undone[posting.Key] += posting.Amount
		}
		return true
	})
	for key := range l.Latest {
		l.Latest[key] -= undone[key]
	}
	sendings := slices.DeleteFunc(l.Sendings, func(sent sending) bool { return sent.Height >= to.Height })
	if l.Beginning.Height >= to.Height {
		l.Beginning = beginning{}
	}
	*l = lane{Cursor: to, Time: l.Time, Beginning: l.Beginning, Held: l.Held, Sendings: sendings, Latest: l.Latest, Unsure: true}
}
