package api

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/delegation"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

const (
	// The newest blocks are kept in memory for this long, and up to this size, for as long as anyone follows the ledger.
	recentTime  = 30 * time.Second
	recentBytes = 32 << 20
	followedFor = 15 * time.Second
	// What a block and each of its leaves take in memory, besides the leaves' own bytes.
	listingOverhead = 1 << 10
	leafOverhead    = 200
)

// listing is one block's history, sorted by member, so that a follower's cost is only that of its own entries.
type listing struct {
	header      *wire.Header
	certificate *wire.Certificate
	tree        func() merkle.Prover
	// The entries have no paths, and are shared by all who are shown them.
	everyone []*wire.Proof
	byMember map[string][]*wire.Proof
	// firings are the indexes of timers' outcomes, in order.
	firings []uint32
	bytes   int
}

func newListing(header *wire.Header, certificate *wire.Certificate, tree func() merkle.Prover) *listing {
	return &listing{
		header: header, certificate: certificate, tree: tree, byMember: map[string][]*wire.Proof{}, bytes: listingOverhead,
	}
}

func (l *listing) add(leaf ledger.Leaf, index uint32) {
	l.bytes += leafOverhead
	signers := request.HistoryOf(leaf.Leaf)
	if len(signers) == 0 {
		return
	}
	entry := &wire.Proof{Leaf: leaf.Bytes, Salt: leaf.Salt, Index: index}
	l.bytes += len(leaf.Bytes)
	if !request.ForParties(leaf.Leaf) {
		l.everyone = append(l.everyone, entry)
	}
	if leaf.GetOutcome().GetFiring() != nil {
		l.firings = append(l.firings, index)
	}
	for i, signer := range signers {
		if !slices.Contains(signers[:i], signer) {
			l.byMember[signer] = append(l.byMember[signer], entry)
		}
	}
}

// entries leaves out the outcomes of timers unless those are asked for, since not every client can read one.
func (l *listing) entries(member string, asked *wire.HistoryRequest) []*wire.Proof {
	entries := l.withFirings(member, asked)
	if asked.Firings || len(l.firings) == 0 {
		return entries
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry *wire.Proof) bool {
		_, found := slices.BinarySearch(l.firings, entry.Index)
		return found
	})
}

// withFirings does the same with the copies of events for their parties.
func (l *listing) withFirings(member string, asked *wire.HistoryRequest) []*wire.Proof {
	switch {
	case asked.Everyone:
		return l.everyone
	case asked.AsParty:
		return l.byMember[member]
	}
	return slices.DeleteFunc(slices.Clone(l.byMember[member]), func(entry *wire.Proof) bool {
		n := before(l.everyone, entry.Index)
		return n == len(l.everyone) || l.everyone[n] != entry
	})
}

// within returns the entries that a key may see.
func within(scope delegation.Scope, entries []*wire.Proof) []*wire.Proof {
	if scope.Whole() {
		return entries
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry *wire.Proof) bool {
		leaf := new(wire.Leaf)
		return leaf.UnmarshalVTUnsafe(entry.Leaf) != nil || !scope.SeesLeaf(leaf)
	})
}

func listResult(result *ledger.Result, certificate *wire.Certificate) *listing {
	tree := result.Tree
	l := newListing(result.Header, certificate, func() merkle.Prover { return tree })
	for i, leaf := range result.Leaves {
		l.add(leaf, uint32(i))
	}
	return l
}

func listArchived(block *nodepb.Archived) (*listing, error) {
	header := new(wire.Header)
	if err := proto.Unmarshal(block.GetCertificate().GetHeader(), header); err != nil {
		return nil, err
	}
	l := newListing(header, block.Certificate, sync.OnceValue(func() merkle.Prover { return archive.Tree(block) }))
	for n, encoded := range block.Leaves {
		if request.IsPosting(encoded) || request.IsChangeLog(encoded) {
			l.bytes += leafOverhead
			continue
		}
		leaf := ledger.Leaf{Leaf: new(wire.Leaf), Bytes: encoded, Salt: block.Salts[n]}
		if err := leaf.UnmarshalVTUnsafe(encoded); err != nil {
			return nil, err
		}
		l.add(leaf, archive.Index(block, n))
	}
	return l, nil
}

// recent keeps the listings of the newest blocks, which all followers ask for. It costs nothing while there are none.
type recent struct {
	mu         sync.Mutex
	followedAt time.Time
	// The blocks are consecutive, and each was added at the time in the same place.
	blocks  []*listing
	addedAt []time.Time
	bytes   int
}

func (r *recent) add(now time.Time, result *ledger.Result, certificate *wire.Certificate) {
	r.mu.Lock()
	followed := now.Sub(r.followedAt) < followedFor
	if n := len(r.blocks); !followed || n > 0 && r.blocks[n-1].header.Height+1 != result.Header.Height {
		r.blocks, r.addedAt, r.bytes = nil, nil, 0
	}
	r.mu.Unlock()
	if !followed {
		return
	}
	l := listResult(result, certificate)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.blocks, r.addedAt, r.bytes = append(r.blocks, l), append(r.addedAt, now), r.bytes+l.bytes
	for len(r.blocks) > 1 && (r.bytes > recentBytes || now.Sub(r.addedAt[0]) > recentTime) {
		r.bytes -= r.blocks[0].bytes
		r.blocks[0] = nil
		r.blocks, r.addedAt = r.blocks[1:], r.addedAt[1:]
	}
}

// since returns the blocks from one height on, if it has that one and a later one that is needed too.
func (r *recent) since(now time.Time, from, needed uint64) []*listing {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followedAt = now
	if len(r.blocks) == 0 {
		return nil
	}
	first := r.blocks[0].header.Height
	if from < first || needed-first >= uint64(len(r.blocks)) {
		return nil
	}
	return slices.Clone(r.blocks[from-first:])
}
