package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Save returns all that the ledger keeps outside its store. The bytes are the same on every validator.
func (l *Ledger) Save() []byte { return slices.Concat(l.SaveInParts()...) }

// SaveInParts returns parts that are what Save returns when they are laid end to end. That spares a second copy of all that is
// in flight.
func (l *Ledger) SaveInParts() [][]byte {
	// Encoded messages end to end are one message, and these parts of it are in the order of their fields.
	parts := []func() []byte{l.encodeCharterAndStreams}
	for _, some := range l.groupPresences() {
		parts = append(parts, func() []byte { return encodePresences(some) })
	}
	parts = append(parts, l.encodeCommitsAndLanes)
	encoded := make([][]byte, len(parts))
	l.takeThreads()
	l.spread(len(parts), func(_, job int) {
		n := (job + len(parts) - 1) % len(parts) // The last and the first take longest.
		encoded[n] = parts[n]()
	})
	return encoded
}

// One thread encodes so many trees at a time, or fewer if they keep so many bytes. They stay in its cache from their sizing to
// their encoding, and what it builds for that stays small.
const savedTogether, savedTogetherBytes = 64, 1 << 20

// groupPresences returns all the presences in order, in groups that are encoded together.
func (l *Ledger) groupPresences() (groups [][]*presence) {
	bytes := 0
	l.eachPresence(func(p *presence) {
		if len(groups) == 0 || len(groups[len(groups)-1]) == savedTogether || bytes >= savedTogetherBytes {
			groups, bytes = append(groups, make([]*presence, 0, savedTogether)), 0
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], p)
		bytes += int(p.BytesKept)
	})
	return groups
}

func (l *Ledger) encodeCharterAndStreams() []byte {
	l.sealAll() // No other part needs to wait for that.
	saved := &ledgerpb.Saved{Version: l.version, Chain: l.chain, Clock: l.clock, Charter: l.charter, Retention: l.retention}
	for _, p := range l.peers {
		p.Fates = p.fates.saved()
		saved.Streams = append(saved.Streams, p.Stream.Stream)
	}
	if members := l.charter.Members; l.charter.MembersStored {
		l.charter.Members = nil
		defer func() { l.charter.Members = members }()
	}
	return encode(saved)
}

func encodePresences(presences []*presence) []byte {
	var peers []string
	saved := &ledgerpb.Saved{Presences: make([]*ledgerpb.Presence, 0, len(presences))}
	for _, p := range presences {
		if !p.Parked {
			p.Events = p.events
			p.Holds, p.Waits = p.owner.Save()
		}
		peers = appendNames(peers, p.peers)
		p.Peers = peers[len(peers)-len(p.peers):]
		for _, s := range p.segments {
			p.Segments = append(p.Segments, s.Segment)
		}
		saved.Presences = append(saved.Presences, p.Presence)
	}
	encoded := encode(saved)
	for _, p := range saved.Presences {
		unfill(p)
	}
	return encoded
}

func (l *Ledger) encodeCommitsAndLanes() []byte {
	saved := &ledgerpb.Saved{}
	for c := range l.unapplied.Values() {
		saved.Committed = append(saved.Committed, c.Committed)
	}
	slices.SortFunc(saved.Committed, func(a, b *ledgerpb.Committed) int { return cmp.Compare(a.Number, b.Number) })
	for _, ln := range l.meter.lanes {
		saved.Lanes = append(saved.Lanes, &ledgerpb.Lane{
			Source: ln.Source, Member: ln.Member, Served: ln.Served, OutlastedMs: ln.OutlastedMs, Requests: ln.savedRequests(),
		})
	}
	for _, book := range l.ports {
		saved.Ports = append(saved.Ports, book.Save())
	}
	return encode(saved)
}

// unfill clears the fields that are filled only in a saved ledger.
func unfill(p *ledgerpb.Presence) {
	p.Segments, p.Holds, p.Waits, p.Events, p.Peers = nil, nil, nil, nil, nil
}

// FormatOf returns the format of a saved ledger, which is its first field, or 0 if nothing was saved.
func FormatOf(saved []byte) uint32 {
	_, _, size := protowire.ConsumeField(saved)
	first := &ledgerpb.Saved{}
	_ = proto.Unmarshal(saved[:max(size, 0)], first) // Restore finds any damage.
	return first.Version
}

// Restore returns the ledger that was saved. The store must be as it was then.
func Restore(config Config, encoded []byte) (*Ledger, error) {
	saved := &ledgerpb.Saved{}
	if err := proto.Unmarshal(encoded, saved); err != nil {
		return nil, fmt.Errorf("the saved ledger is damaged: %w", err)
	}
	if saved.Version < oldestFormat || saved.Version > limits.Format {
		return nil, fmt.Errorf("the saved ledger has format %d, and this binary reads up to %d", saved.Version, limits.Format)
	}
	return load(config, saved)
}

func load(config Config, saved *ledgerpb.Saved) (*Ledger, error) {
	l := newLedger(&state{
		shared: &shared{
			config: config, name: config.Ledger.Validators.Ledger,
			version: saved.Version, chain: saved.Chain, clock: saved.Clock, charter: saved.Charter, retention: saved.Retention,
			programs: map[programKey]contract.Program{}, streams: map[string]*peer{}, rooted: newForest(nil),
			bySubmitter: map[string]int{}, byLine: map[string]int{}, shortfalls: newShortfalls(),
		},
		store: &digestingStore{Store: config.Store},
		meter: meter{byName: map[hold.Payer]*lane{}, served: map[string]*int64{}},
	})
	l.latecomer = !slices.ContainsFunc(config.Genesis.Ledgers, func(g *wire.LedgerGenesis) bool {
		return g.Validators.Ledger == l.name
	})
	l.store.sample, l.predecessor = l.sample, readPredecessor(config.Store)
	l.holds = hold.NewTable(l.store)
	l.holds.Post, l.holds.Wrote, l.taker = l.post, l.logWrite, l.holds
	l.holds.Own = agenda{l.state}.apply
	if store, warms := config.Store.(warmer); warms {
		l.store.warmer, l.holds.WarmRead, l.holds.WarmWrite = store, l.store.warmRead, func(key string) {
			store.WarmWrite(key)
			l.postings.open.Warm(key)
		}
	}
	for _, book := range saved.Ports {
		l.ports = append(l.ports, orders.Restore(book))
	}
	l.cutDigest, l.signedCut = digestOfCut(l.charter.Cut), cut.ToSign(l.charter.Cut.GetHeader())
	l.loadMembers()
	l.loadBarredCalls()
	l.loadDelegates()
	l.judged = loadJudged(config.Store)
	for _, active := range l.charter.Contracts {
		l.program(active.Name, active.Version)
	}
	for _, s := range saved.Streams {
		l.addPeer(stream.Restore(s))
	}
	for _, state := range saved.Lanes {
		if err := l.restoreLane(state); err != nil {
			return nil, fmt.Errorf("the saved ledger is damaged: %w", err)
		}
	}
	for _, state := range saved.Presences {
		l.restorePresence(state)
	}
	for _, c := range saved.Committed {
		l.awaitHolders(&committed{Committed: c, key: idKey(c.Submitter, c.Id)})
	}
	if l.broken != nil {
		return nil, l.broken
	}
	return l, nil
}

func (l *Ledger) restorePresence(state *ledgerpb.Presence) {
	p := &presence{Presence: state}
	l.join(p)
	for _, name := range state.Peers {
		p.need(l.streams[name])
	}
	if p.Parked {
		l.fetchParked(p)
	}
	p.events = state.Events
	l.holds.Restore(&p.owner, state.Holds, state.Waits)
	for _, saved := range state.Segments {
		s := &segment{Segment: saved}
		p.addSegment(s, saved.Call)
		if s.Queued {
			l.queueSegment(l.laneOf(s), s)
		}
		l.shortfalls.add(s)
	}
	unfill(state)
}
