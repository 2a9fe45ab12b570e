package format1

import (
	"bytes"
	"cmp"
	"container/list"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	core "harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/migrate/format1/format1pb"
	"harbourline.example/calltree/internal/migrate/format1/hold"
	"harbourline.example/calltree/internal/migrate/format1/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

type Ledger struct {
	config    core.Config
	name      string
	store     *digestingStore
	latecomer bool

	chain     *format1pb.Chain
	clock     *format1pb.Clock
	charter   *format1pb.Charter
	retention *format1pb.Retention
	members   map[string]*wire.Member
	programs  map[programKey]contract.Program

	streams map[string]*peer
	peers   []*peer

	holds       *hold.Table
	presences   map[tree.ID]*presence
	arrivals    list.List
	running     map[string]*presence
	undecided   int
	bySubmitter map[string]int
	committed   map[uint64]*committed
	unapplied   map[string]*committed

	random   *rand.ChaCha8
	ready    []*segment
	leaves   []core.Leaf
	expiring map[int64][]string
	host     host
	spans    spanWriter
	broken   error
}

type peer struct {
	*stream.Stream
	quota hold.Quota
	owed  []owedCommit
}

func New(config core.Config) (*Ledger, error) {
	founded := identity.Hash("calltree ledger", config.Consortium, []byte(config.Ledger.GetValidators().GetLedger()))
	members := config.Ledger.Members
	if len(members) == 0 {
		members = config.Genesis.Members
	}
	saved := &format1pb.Saved{
		Chain: &format1pb.Chain{StateDigest: config.Ledger.StateHash, Seed: founded[:]},
		Clock: &format1pb.Clock{Readings: make([]int64, limits.FixedSeats), Heights: make([]uint64, limits.FixedSeats)},
		Charter: &format1pb.Charter{
			Validators: config.Ledger.Validators,
			Members:    slices.Clone(members),
			Limits:     withDefaults(config.Ledger.Limits),
			Contracts:  slices.Clone(config.Ledger.Contracts),
			Known:      slices.Clone(config.Ledger.Contracts),
		},
		Retention: &format1pb.Retention{},
	}
	for _, other := range config.Genesis.Ledgers {
		if other.Validators.Ledger != config.Ledger.Validators.Ledger {
			saved.Streams = append(saved.Streams, stream.New(other.Validators).Stream)
		}
	}
	return load(config, saved)
}

func (l *Ledger) addPeer(s *stream.Stream) {
	l.streams[s.Peer()] = &peer{Stream: s}
	l.peers = append(l.peers, l.streams[s.Peer()])
	slices.SortFunc(l.peers, func(a, b *peer) int { return strings.Compare(a.Peer(), b.Peer()) })
}

type digestingStore struct {
	core.Store
	writes []byte
}

func (s *digestingStore) Set(key string, value []byte) {
	s.writes = appendField(appendField(s.writes, key), value)
	s.Store.Set(key, value)
}

func (s *digestingStore) Delete(key string) {
	s.writes = appendField(appendField(s.writes, key), "")
	s.Store.Delete(key)
}

func (l *Ledger) fault(code, format string, args ...any) *wire.Fault {
	return &wire.Fault{Code: code, Ledger: l.name, Reason: clip(fmt.Sprintf(format, args...))}
}

func (l *Ledger) Save() []byte {
	saved := &format1pb.Saved{Version: version, Chain: l.chain, Clock: l.clock, Charter: l.charter, Retention: l.retention}
	for _, p := range l.peers {
		saved.Streams = append(saved.Streams, p.Stream.Stream)
	}
	l.eachPresence(every, func(p *presence) {
		p.Holds, p.Waits = p.owner.Save()
		for _, s := range p.segments {
			p.Segments = append(p.Segments, s.Segment)
		}
		saved.Presences = append(saved.Presences, p.Presence)
	})
	for _, c := range l.committed {
		saved.Committed = append(saved.Committed, c.Committed)
	}
	slices.SortFunc(saved.Committed, func(a, b *format1pb.Committed) int { return cmp.Compare(a.Number, b.Number) })
	encoded := encode(saved)
	for _, p := range saved.Presences {
		p.Segments, p.Holds, p.Waits = nil, nil, nil
	}
	return encoded
}

func Restore(config core.Config, encoded []byte) (*Ledger, error) {
	saved := &format1pb.Saved{}
	if err := proto.Unmarshal(encoded, saved); err != nil {
		return nil, fmt.Errorf("the saved ledger is damaged: %w", err)
	}
	return load(config, saved)
}

func load(config core.Config, saved *format1pb.Saved) (*Ledger, error) {
	l := &Ledger{
		config: config, name: config.Ledger.Validators.Ledger, store: &digestingStore{Store: config.Store},
		chain: saved.Chain, clock: saved.Clock, charter: saved.Charter, retention: saved.Retention,
		programs: map[programKey]contract.Program{}, streams: map[string]*peer{}, presences: map[tree.ID]*presence{},
		running: map[string]*presence{}, bySubmitter: map[string]int{},
		committed: map[uint64]*committed{}, unapplied: map[string]*committed{}, expiring: map[int64][]string{},
	}
	l.latecomer = !slices.ContainsFunc(config.Genesis.Ledgers, func(g *wire.LedgerGenesis) bool {
		return g.Validators.Ledger == l.name
	})
	if l.retention.HighestIds == nil {
		l.retention.HighestIds = map[string]string{}
	}
	l.holds = hold.NewTable(l.store)
	l.setMembers(l.charter.Members)
	for _, active := range l.charter.Contracts {
		l.program(active.Name, active.Version)
	}
	for _, s := range saved.Streams {
		l.addPeer(stream.Restore(s))
	}
	for _, state := range saved.Presences {
		p := l.join(state)
		l.holds.Restore(&p.owner, state.Holds, state.Waits)
		for _, s := range state.Segments {
			p.addSegment(s)
		}
		state.Segments, state.Holds, state.Waits = nil, nil, nil
	}
	for _, c := range saved.Committed {
		l.awaitHolders(idKey(c.Submitter, c.Id), c)
	}
	if l.broken != nil {
		return nil, l.broken
	}
	return l, nil
}

func (l *Ledger) View() *core.View {
	c := l.charter
	view := &core.View{
		Format: 1, Height: l.chain.Height, TimeMs: l.clock.TimeMs,
		Validators: c.Validators, Rotation: c.Rotation, Unsealed: c.Unsealed, Previous: c.Previous, Handovers: c.Handovers,
		Members: l.members, Limits: limits.WithDefaults(c.Limits), Peers: make(map[string]*core.Peer, len(l.peers)),
		Undecided: maps.Clone(l.bySubmitter),
	}
	for _, p := range l.peers {
		view.Peers[p.Peer()] = &core.Peer{
			Validators: p.Validators, Sent: p.Sent, Acknowledged: p.Acknowledged(), Received: p.Received,
			Suspected: p.Suspected, RoundTripMs: p.RoundTripMs, Chain: p.ReceivedChain, Latest: p.Latest,
		}
	}
	return view
}

func (l *Ledger) Outbox() []core.Batch {
	var batches []core.Batch
	for _, p := range l.peers {
		batches = append(batches, p.Outbox()...)
	}
	return batches
}

func encode(message proto.Message) []byte {
	return appendEncoded(nil, message)
}

func appendEncoded(to []byte, message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(to, message)
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err))
	}
	return encoded
}

func decodeStored[M proto.Message](encoded []byte, message M) M {
	if err := proto.Unmarshal(encoded, message); err != nil {
		panic(fmt.Errorf("decode stored %T: %w", message, err))
	}
	return message
}

func appendField[T string | []byte](to []byte, field T) []byte {
	return append(binary.AppendUvarint(to, uint64(len(field))), field...)
}

func cutField(from []byte) (field, rest []byte) {
	size, read := binary.Uvarint(from)
	end := read + int(size)
	if size == 0 {
		return nil, from[end:]
	}
	return from[read:end:end], from[end:]
}

func clip(reason string) string {
	return strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "?")
}

// Wrote reports whether a saved ledger is of format 1. Every format begins with its version.
func Wrote(saved []byte) bool {
	return bytes.HasPrefix(saved, encode(&format1pb.Saved{Version: version}))
}
