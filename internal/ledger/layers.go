package ledger

import (
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/changelog"
	"harbourline.example/calltree/internal/ledger/flat"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/wire"
)

// A ledger is built in layers, lowest first in this file. Each has one job and embeds the layers that it may use, so none can
// call one above it. Every receiver is named l, since each is the ledger as far as that job can see it.

// shared is what all the strands of a ledger have in common.
type shared struct {
	config Config
	name   string
	// latecomer is set if the ledger is not in the genesis.
	latecomer   bool
	predecessor predecessor

	version   uint32
	chain     *ledgerpb.Chain
	clock     *ledgerpb.Clock
	charter   *ledgerpb.Charter
	retention *ledgerpb.Retention
	members   map[string]*wire.Member
	// delegates are by member. The map and its lists are replaced, and never changed.
	delegates       map[string][]*wire.Delegate
	delegateChanges delegateChanges
	// fingerprints are those of the members' keys.
	fingerprints map[string]fingerprints
	programs     map[programKey]contract.Program

	// Peers by name, and in the order of their names.
	streams map[string]*peer
	peers   []*peer
	// latecomers names the peers that are not in the genesis, in order. It is replaced, and never changed.
	latecomers []string

	// cutDigest is that of the ledger's latest cut, or nil. signedCut is what calls must name as that.
	cutDigest, signedCut []byte
	// barredCalls and barredIDs have the header of the cut that bars each.
	barredCalls map[cut.Call]*wire.Header
	barredIDs   map[cut.ID]*wire.Header

	// Trees rooted here. They are running, by id key, until they are decided. Commits then wait for their holders.
	rooted      *forest
	running     flat.Map[string, *presence]
	bySubmitter map[string]int
	unapplied   flat.Map[string, *committed]
	shortfalls  shortfalls

	// ports are in the order of their names.
	ports []*orders.Book
}

// Ledger is one replica of one ledger. It is not safe for concurrent use.
type Ledger struct {
	*shared
	// Each of these is the ledger itself, under the name of a layer.
	state, strand, ids, cuts *Ledger

	store *digestingStore
	holds *hold.Table
	meter meter
	// taker is the holds. A strand that runs ahead has none, and only claims them for its present trial.
	taker taker
	trial *trial

	random  generator
	leaves  []Leaf
	commits uint64

	postings *postings
	changes  *changelog.Writer
	sources  sources
	// broken is why this validator cannot go on.
	broken      error
	pages       *pages
	readPages   map[address][]byte
	spans       spanWriter
	records     records
	touched     []*presence
	parkedBytes int
	// requested has the keys of the requests that wait for their turn.
	requested map[string]bool
	answered  []answered
	ready     []*segment
	host      host
	calls     stream.CallReader

	helpers     []*helper
	strides     strides
	threads     int
	trialCounts Trials
	// The steps that the present wave has gained, and those that the block has wasted on heavy trials.
	gained, wasted int
	// foreseen are the queued jobs that may have trials.
	foreseen []*job

	// successors are the next epoch's validators, if this block has changed their scheme.
	successors *wire.ValidatorSet
	// judged has the digests of the proposals whose answers are stored.
	judged map[identity.Digest]bool
	// nextFormat is the one that this block has enacted, or 0.
	nextFormat uint32
	// passed is unset once any check of the block has failed.
	passed bool
}

type (
	state       = Ledger
	strand      = Ledger
	ids         = Ledger
	cuts        = Ledger
	peering     = Ledger
	catalogue   = Ledger
	settlements = Ledger
)

// newStrand leaves out what only the first strand has, so that no other can mistake an empty copy for that.
func newStrand(s *state) *strand {
	s.state, s.strand, s.ids, s.cuts = s, s, s, s
	return s
}

func newLedger(s *state) *Ledger {
	first := newStrand(s)
	first.pages, first.postings, first.changes = new(pages), new(postings), new(changelog.Writer)
	first.requested = map[string]bool{}
	return first
}
