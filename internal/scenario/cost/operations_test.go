//go:build unix

package cost

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// plan is the arguments of the contract below: two operations, done in turn for a run of keys.
type plan struct {
	Operations, Spaces [2]uint8
	First, Keys, Bytes int32
	// Depth is how many calls down the operations are done.
	Depth uint8
	// Waits has the tree call ledger b at its end, and so keep its holds.
	Waits bool
}

// Each space is a prefix of keys. At the start the first has a balance, and the second has large records. The last is as long as
// keys may be.
var (
	spaces = []string{"f/", "r/", "k/", strings.Repeat("l", limits.KeyBytes-10)}
	filler = bytes.Repeat([]byte("1"), limits.ValueBytes)
)

type operation struct {
	name string
	do   func(host contract.Host, space, key string, value []byte)
}

// The first keyedOperations use the key.
const keyedOperations = 7

var operations = []operation{
	{"get", func(h contract.Host, _, key string, _ []byte) { h.Get(key, contract.Shared) }},
	{"update", func(h contract.Host, _, key string, _ []byte) { h.Get(key, contract.ForUpdate) }},
	{"peek", func(h contract.Host, _, key string, _ []byte) { h.Get(key, contract.Unlocked) }},
	{"put", func(h contract.Host, _, key string, value []byte) { h.Put(key, value) }},
	{"delete", func(h contract.Host, _, key string, _ []byte) { h.Delete(key) }},
	{"scan beneath", func(h contract.Host, _, key string, _ []byte) { h.Scan(key, "", 100) }},
	{"open", func(h contract.Host, _, key string, _ []byte) { h.Open(key) }},
	{"nothing", func(contract.Host, string, string, []byte) {}},
	{"scan one", func(h contract.Host, space, _ string, _ []byte) { h.Scan(space, "", 1) }},
	{"credit", func(h contract.Host, _, _ string, value []byte) { h.Add("f/0", int64(len(value))) }},
	{"debit", func(h contract.Host, _, _ string, value []byte) { h.Add("f/0", -int64(len(value))) }},
	{"balance", func(h contract.Host, _, _ string, _ []byte) { h.Balance("f/0") }},
	{"emit", func(h contract.Host, _, _ string, value []byte) { h.Emit("e", value) }},
	{"call", func(h contract.Host, _, _ string, _ []byte) { h.Wait(h.Start("a/c.run", plan{}.encoded())) }},
}

func (p plan) encoded() []byte {
	encoded, err := binary.Append(nil, binary.LittleEndian, p)
	check(err)
	return encoded
}

// planned is the contract. It notes a third or so of what each use of a key is charged as prepaid.
type planned struct{ prepaid *int }

func (c planned) Method(string) contract.Handler { return c }
func (planned) MayRead(_, _ string) bool         { return true }
func (planned) Allows(contract.Host) bool        { return true }

func (c planned) Run(host contract.Host, args []byte) []byte {
	var p plan
	_, err := binary.Decode(args, binary.LittleEndian, &p)
	check(err)
	if p.Depth > 0 {
		p.Depth--
		return host.Wait(host.Start("a/c.run", p.encoded()))
	}
	for n := range p.Keys {
		for i, each := range p.Operations {
			space, key := pick(p.Spaces[i], spaces), ""
			if int(each)%len(operations) < keyedOperations { // A Go contract's own work is not metered, so this one does little.
				key = space + strconv.Itoa(int(p.First+n))
			}
			if key != "" && !host.Replaying() {
				*c.prepaid += 10 + len(key)/24
			}
			pick(each, operations).do(host, space, key, filler[:p.Bytes])
		}
	}
	if p.Waits {
		host.Wait(host.Start("b/c.run", plan{}.encoded()))
	}
	return filler[:max(p.Bytes, 1)]
}

// sequence is a world in which genes act in turn.
type sequence struct {
	*world
	// A gene starts up to so many trees, each with up to so many keys.
	trees, keys int
	sent        []*wire.Call
	foreign     []uint64
	serials     uint64
}

// One gene's trees have no more keys and bytes than this, which keeps a trial short.
const geneKeys, geneBytes = 16_000, 32 << 20

// plans returns how many trees a gene starts, and the arguments of each.
func (s *sequence) plans(g gene) (trees int, args func(int) []byte, what string) {
	p := plan{Operations: [2]uint8{g[1], g[2]}, Spaces: [2]uint8{g[3], g[3] >> 2}, Keys: int32(count(g[5], s.keys))}
	p.Waits, p.Bytes = g[3]&16 != 0, int32(min(count(often(g[6]), limits.ValueBytes), limits.TreeBytes/4/int(p.Keys)))
	if g[3]&64 != 0 {
		p.Bytes = min(p.Bytes, 16)
	}
	if g[7] >= 224 {
		p.Depth = g[7] % (limits.Depth - 1)
	}
	trees = min(count(often(g[4]), s.trees), geneKeys/int(p.Keys+int32(p.Depth)), geneBytes/int(p.Keys*p.Bytes))
	apart := g[3]&32 != 0
	what = fmt.Sprintf("%d trees (apart %t, waiting %t, depth %d) that %s %.3s and %s %.3s for %d keys of %d bytes",
		trees, apart, p.Waits, p.Depth,
		pick(g[1], operations).name, pick(p.Spaces[0], spaces), pick(g[2], operations).name, pick(p.Spaces[1], spaces), p.Keys, p.Bytes)
	return trees, func(n int) []byte {
		if apart {
			p.First = int32(n) * p.Keys
		}
		return p.encoded()
	}, what
}

func (s *sequence) act(g gene) (what string) {
	trees, args, what := s.plans(g)
	switch action := g[0] % 14; action {
	case 0, 1, 2, 3, 4:
		s.sent = s.newCalls(trees, args)
		for _, call := range s.sent {
			call.DryRun = action == 0
		}
		s.submit(s.sent)
		return fmt.Sprintf("alice starts %s, dry %t", what, action == 0)
	case 5, 6, 7:
		s.startForeign(trees, args)
		return "d starts " + what
	case 8, 11, 12:
		return s.decideForeign(g)
	case 9:
		return s.askAgain(g)
	case 10:
		_, err := s.b.Execute(&wire.Payload{Readings: s.b.Readings(s.nowMs), Deliveries: s.b.Undelivered([]*testbed.Ledger{s.a})})
		check(err)
		s.block(&wire.Payload{Deliveries: s.a.Undelivered([]*testbed.Ledger{s.b})})
		return "b answers"
	}
	ms := count(g[7], 16_000)
	for range 4 {
		s.nowMs += int64(ms/4 + limits.SweepMs)
		s.block(new(wire.Payload))
	}
	return fmt.Sprintf("%d ms pass", ms)
}

// forge has d deliver batches, in one block.
func (w *world) forge(batches ...*ledgerpb.Batch) {
	var encoded [][]byte
	for _, batch := range batches {
		batch.Version, batch.Acknowledged = limits.Version, uint64(len(w.a.Sent("d")))
		encoded = append(encoded, testbed.Encode(batch))
	}
	if len(encoded) > 0 {
		w.block(&wire.Payload{Deliveries: []*wire.Delivery{w.a.Forged("d", encoded)}})
	}
}

func (w *world) foreignCall(serial uint64, args []byte) *ledgerpb.Call {
	tree := &ledgerpb.Tree{
		Root: "d", Serial: serial, Id: "x", StartedMs: w.nowMs, Priority: w.nowMs * 1000, LeaseEnd: w.nowMs + 60_000,
		Signers: []string{"bob"}, Keys: ledger.Fingerprint(testbed.KeyOf("bob")),
	}
	return &ledgerpb.Call{
		Tree: tree, Path: []byte{0}, Awaited: []uint64{0}, Lineage: []uint64{0},
		Method: "a/c.run", Args: args, Caller: "d/c", ReplyTo: "d", Token: make([]byte, limits.TokenBytes),
	}
}

func (s *sequence) startForeign(trees int, args func(int) []byte) {
	var calls []*ledgerpb.Call
	for n := range trees {
		s.serials++
		calls, s.foreign = append(calls, s.foreignCall(s.serials, args(n))), append(s.foreign, s.serials)
	}
	for part := range slices.Chunk(calls, limits.Requests) {
		s.forge(&ledgerpb.Batch{Calls: part})
	}
}

func (s *sequence) decideForeign(g gene) (what string) {
	commit, youngest, each := g[1]&1 == 0, g[1]&2 == 0, pick(g[2], []int{1, 1, 16, limits.Backlog})
	if youngest {
		slices.Reverse(s.foreign)
	}
	decided := s.foreign[:min(len(s.foreign), count(often(g[4]), limits.Backlog))]
	var batches []*ledgerpb.Batch
	for part := range slices.Chunk(decided, each) {
		if commit {
			batches = append(batches, &ledgerpb.Batch{Commits: part, Counted: slices.Repeat([]uint32{1}, len(part))})
		} else {
			batches = append(batches, &ledgerpb.Batch{Aborts: part})
		}
	}
	s.forge(batches...)
	s.foreign = s.foreign[len(decided):]
	slices.Sort(s.foreign)
	return fmt.Sprintf("d decides %d trees, %d in a batch, commit %t, youngest %t", len(decided), each, commit, youngest)
}

// askAgain sends alice's latest calls again, with later expiries or other arguments, or asks for their outcomes.
func (s *sequence) askAgain(g gene) (what string) {
	how, times := pick(g[1], []string{"later", "changed", "query"}), count(g[4], limits.Requests)
	payload := new(wire.Payload)
	for n := range min(times, times*len(s.sent)) {
		call := s.sent[n%len(s.sent)]
		if call.ExpiresMs++; how == "changed" {
			call.Args = plan{First: int32(n)}.encoded()
		}
		if how != "query" {
			payload.Calls = append(payload.Calls, testbed.SignCall(call, 1))
			continue
		}
		payload.Queries = append(payload.Queries, testbed.SignQuery(&wire.Query{
			Ledger: "a", Signer: pick(g[2], []string{"alice", "bob"}), Nonce: fmt.Appendf(nil, "%016d", n), ExpiresMs: call.ExpiresMs,
			Calls: slices.Repeat([]*wire.CallRef{{Submitter: "alice", Id: call.Id}}, count(g[5], 16)),
		}))
	}
	s.block(payload)
	return fmt.Sprintf("alice's calls come again %d times, %s", times, how)
}

// warmUp has trees of alice's and of d's scan, and leaves no hold. Writing the large records empties the processor's caches, and
// filling them again takes longer than a small call may. That happens once, so no input could repeat it.
func (s *sequence) warmUp() {
	scan := func(int) []byte { return plan{Operations: [2]uint8{5, 12}, Keys: 1, Bytes: 1}.encoded() }
	for range 2 {
		s.submit(s.newCalls(1, scan))
		s.startForeign(1, scan)
		s.forge(&ledgerpb.Batch{Aborts: s.foreign})
		s.foreign = nil
	}
}

const largeRecords = 256

func (w *world) storeLargeRecords() {
	for n := range largeRecords {
		w.store.Set("c/r/"+strconv.Itoa(n), hold.Record(filler))
	}
	// The store would otherwise write these out beside the input's blocks, and memory is counted for the whole process.
	check(w.store.Commit(w.store.Freeze(), []byte("record")))
	check(w.store.Settle(context.Background()))
}

func sequences(trees, keys int) target {
	return func(in input) cost {
		c := planned{new(int)}
		s := &sequence{world: newWorld(c), trees: trees, keys: keys}
		s.prepaid = c.prepaid
		s.storeLargeRecords()
		funds := plan{Operations: [2]uint8{6, 9}, Keys: 1, Bytes: 1024}
		s.submit(s.newCalls(1, func(int) []byte { return funds.encoded() }))
		s.warmUp()
		s.beginInput()
		var story []string
		for _, g := range in {
			story = append(story, s.act(g))
		}
		return s.end(strings.Join(story, "; "))
	}
}
