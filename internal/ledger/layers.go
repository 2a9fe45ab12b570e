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
// call one above it. Every receiver is named l, since each is the ledger as far as that job can see it. A layer that could reach
// another by two ways embeds that one too, or Go would find its methods ambiguous.

// shared is what all the strands of a ledger have in common.
type shared struct {
	config Config
	name   string
	// latecomer is set if the ledger is not in the genesis.
	latecomer   bool
	predecessor predecessor

	// nextFormat is the one that this block has enacted, or 0.
	nextFormat uint32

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
	byLine      map[string]int
	unapplied   flat.Map[string, *committed]
	shortfalls  shortfalls

	// ports are in the order of their names.
	ports []*orders.Book
}

// state is one strand's way to the store and the holds, and what it has produced in this block.
type state struct {
	*shared
	store *digestingStore
	holds *hold.Table
	meter meter
	// taker is the holds. A strand that runs ahead has none, and only claims them for its present trial.
	taker taker
	trial *trial

	random  generator
	leaves  []Leaf
	commits uint64
	// leafRoom is where the next leaves will be encoded.
	leafRoom []byte
}

// losses knows what cuts have closed, stopped, barred or left unlisted. It sends nothing to any peer.
type losses struct{ *state }

// roster knows the members and their keys.
type roster struct{ *losses }

// peering judges other ledgers: whether they are missing, behind or jammed, and what to believe of them.
type peering struct{ *losses }

// scheduler shares a block's budget among lanes.
type scheduler struct{ *state }

// books states the changes to balances and records.
type books struct {
	*state
	postings *postings
	changes  *changelog.Writer
	// rightsBefore are those with which the present block began.
	rightsBefore rights
}

// catalogue has the contracts' versions, and asks their rules.
type catalogue struct {
	*losses
	sources sources
	// broken is why this validator cannot go on.
	broken error
}

// ids remembers what has become of each call.
type ids struct {
	*losses
	pages     *pages
	readPages map[address][]byte
}

// tracer writes spans.
type tracer struct {
	*state
	*catalogue
	spans spanWriter
}

// presences keeps the records of the undecided trees and of their segments.
type presences struct {
	*state
	*losses
	*roster
	*peering
	*scheduler
	*books
	*tracer
	records     records
	touched     []*presence
	parkedBytes int
	ready       []*segment
}

// trees begins and ends trees, by their votes, failures and decisions.
type trees struct {
	*state
	*losses
	*presences
	*ids
}

// inbox keeps drafts, and withdraws them.
type inbox struct{ *trees }

// queries answers members.
type queries struct {
	*inbox
	// requested has the keys of the requests that wait for their turn.
	requested map[string]bool
	answered  []answered
}

// strand takes calls and results, and runs their segments.
type strand struct {
	*state
	*trees
	*queries
	host  host
	calls stream.CallReader
}

// waves takes a block's inputs and jobs, with the help of other strands.
type waves struct {
	*strand
	helpers []*helper
	strides strides

	// The rest lasts for one block.
	threads     int
	trialCounts Trials
	// The steps that the present wave has gained, and those that the block has wasted on heavy trials.
	gained, wasted int
	// foreseen are the queued jobs that may have trials.
	foreseen []*job
}

// timers keeps the time, and ends the trees that do not end by themselves.
type timers struct{ *strand }

// settlements ends the trees whose root has gone for good.
type settlements struct{ *strand }

// seating changes the validators and the observers.
type seating struct {
	*peering
	// successors are the next epoch's validators, if this block has changed their scheme.
	successors *wire.ValidatorSet
}

// revocations makes the changes that take a grant away, and keeps the record by which no cut gives one back.
type revocations struct {
	*state
	*losses
	*roster
	*catalogue
	*seating
}

// cuts brings two ledgers level after one has lost blocks.
type cuts struct {
	*state
	*losses
	*roster
	*peering
	*catalogue
	*settlements
	*revocations
}

// governance judges proposals, and enacts them.
type governance struct {
	*state
	*cuts
	// judged has the digests of the proposals whose answers are stored.
	judged map[identity.Digest]bool
}

// Ledger is one replica of one ledger. It is not safe for concurrent use.
type Ledger struct {
	*state
	*losses
	*catalogue
	*presences
	*trees
	*strand
	*waves
	*timers
	*governance
	// passed is unset once any check of the block has failed.
	passed bool
}

// newStrand leaves out what only the first strand has, so that no other can mistake an empty copy for that.
func newStrand(s *state) *strand {
	lost := &losses{s}
	p := &presences{
		state: s, losses: lost, roster: &roster{lost}, peering: &peering{lost}, scheduler: &scheduler{s}, books: &books{state: s},
		tracer: &tracer{state: s, catalogue: &catalogue{losses: lost}},
	}
	return &strand{state: s, trees: &trees{state: s, losses: lost, presences: p, ids: &ids{losses: lost}}}
}

func newLedger(s *state) *Ledger {
	first := newStrand(s)
	first.pages, first.postings, first.changes = new(pages), new(postings), new(changelog.Writer)
	first.queries = &queries{inbox: &inbox{first.trees}, requested: map[string]bool{}}
	r := &revocations{
		state: s, losses: first.losses, roster: first.roster, catalogue: first.catalogue, seating: &seating{peering: first.peering},
	}
	c := &cuts{
		state: s, losses: first.losses, roster: first.roster, peering: first.peering, catalogue: first.catalogue,
		settlements: &settlements{first}, revocations: r,
	}
	return &Ledger{
		state: s, losses: first.losses, catalogue: first.catalogue, presences: first.presences, trees: first.trees, strand: first,
		waves: &waves{strand: first}, timers: &timers{first}, governance: &governance{state: s, cuts: c},
	}
}
