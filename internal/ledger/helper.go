package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
)

// helper is a strand that only makes trials. Their lists lie end to end in its own, which are used again in every wave.
type helper struct {
	*strand
	// first is the strand that will judge them.
	first  *strand
	reader reader
	claims hold.Claims
	notes  []note
	// messages are those that the notes will send, encoded.
	messages []byte
	// firstLeaf is that of the present trial.
	firstLeaf int
	// The trials of this wave are the first used.
	trials []*trial
	used   int
	// The trees that it is about to try have its placeholder for their trial, so that it may look into them.
	placeholder trial
	reserved    []*presence
}

func newHelper(first *strand, store SharedStore, number int) *helper {
	h := &helper{first: first}
	h.reader.get = func(key string) []byte { return store.GetOn(number, key) }
	h.claims = hold.Claims{Table: first.holds, Get: h.reader.Get, Glance: h.reader.glance}
	h.strand = newStrand(&state{
		shared: first.shared, store: &digestingStore{Store: &h.reader, sample: func(string) {}}, taker: &h.claims,
		meter: meter{byName: first.meter.byName, served: first.meter.served},
	})
	h.reader.refuse = h.inTurn
	return h
}

// try returns the trial of an input, which is not open if it had to be given up. The job is the one whose turn it is, or nil.
func (h *helper) try(name inputName, turn *job, take func(*strand)) (t *trial) {
	if h.used == len(h.trials) {
		h.trials = append(h.trials, &trial{copy: new(treeCopy)})
	}
	t, h.used = h.trials[h.used], h.used+1
	*t = trial{helper: h, job: turn, copy: t.copy}
	h.trial, h.firstLeaf, h.reader.first = t, len(h.leaves), len(h.reader.reads)
	h.meter.spent, h.meter.budget, h.meter.disksFull = 0, h.first.meter.budget, h.first.meter.disksFull
	h.random.starts, h.random.stream = h.first.random.starts, h.first.random.stream
	h.random.turnTo(draws{name: name})
	h.claims.Begin()
	h.tidy()
	firstNote, firstMessage := len(h.notes), len(h.messages)
	defer h.end(t)
	take(h.strand)
	t.later(func(*strand) {})
	t.notes, t.leaves, t.claims, t.reads = h.notes[firstNote:], h.leaves[h.firstLeaf:], h.claims.Made(), h.reader.made()
	t.messages, t.draws, t.open = h.messages[firstMessage:], h.random.draws, !t.spoiled && t.tree != nil
	return t
}

// end swallows any panic. The first strand takes the input again, and meets the same one if it was a fault of the ledger's.
func (h *helper) end(t *trial) {
	_ = recover()
	t.steps = h.meter.spent
	if !t.open {
		t.undo()
		h.ready, h.records.borrowing, h.host.inside = h.ready[:0], h.records.borrowing[:0], false
	}
}

// reserve keeps other threads from a tree, unless one has it already. The tree may be nil.
func (h *helper) reserve(p *presence) {
	if p != nil && p.trial.CompareAndSwap(nil, &h.placeholder) {
		h.reserved = append(h.reserved, p)
	}
}

// hasReserved stays true until this helper itself tries the tree, or lets go of it.
func (h *helper) hasReserved(p *presence) bool { return p.trial.Load() == &h.placeholder }

// unreserve frees the reserved trees that no trial has claimed.
func (h *helper) unreserve() {
	for _, p := range h.reserved {
		p.trial.CompareAndSwap(&h.placeholder, nil)
	}
	h.reserved = h.reserved[:0]
}

// reset lets go of the wave's trials, since they point into its payload.
func (h *helper) reset() {
	clear(h.notes)
	clear(h.leaves)
	clear(h.reader.reads)
	h.notes, h.leaves, h.reader.reads, h.used = h.notes[:0], h.leaves[:0], h.reader.reads[:0], 0
	h.messages, h.leafRoom = h.messages[:0], nil
	h.claims.Reset()
}

func (h *helper) encode(message *ledgerpb.Batch) []byte {
	start, size := len(h.messages), message.SizeVT()
	h.messages = slices.Grow(h.messages, size)[:start+size]
	stream.Encode(h.messages[start:], message)
	return h.messages[start:]
}

// reader is the store as a helper sees it. It remembers what each trial has read.
type reader struct {
	get    func(key string) []byte
	refuse func()
	// The present trial's reads begin at first.
	reads []read
	first int
}

// read is a committed value. If it is not seen, the trial does not depend on it, and has only saved the first strand a search.
type read struct {
	key   string
	value []byte
	hash  uint32
	seen  bool
}

// mostReads bounds the search of a trial's reads.
const mostReads = 128

func (r *reader) made() []read { return r.reads[r.first:] }

func (r *reader) find(key string) *read {
	for i := r.first; i < len(r.reads); i++ {
		if r.reads[i].key == key {
			return &r.reads[i]
		}
	}
	if len(r.made()) == mostReads {
		r.refuse()
	}
	r.reads = append(r.reads, read{key: key, value: r.get(key), hash: writtenHash(key)})
	return &r.reads[len(r.reads)-1]
}

func (r *reader) glance(key string) []byte { return r.find(key).value }

// noteMissing is for a key that is known to be absent without a search.
func (r *reader) noteMissing(key string) {
	r.reads = append(r.reads, read{key: key, hash: writtenHash(key), seen: true})
}

func (r *reader) Get(key string) []byte {
	found := r.find(key)
	found.seen = true
	return found.value
}

func (r *reader) Set(string, []byte)                             { r.refuse() }
func (r *reader) Delete(string)                                  { r.refuse() }
func (r *reader) Scan(string, string, func(string, []byte) bool) { r.refuse() }
