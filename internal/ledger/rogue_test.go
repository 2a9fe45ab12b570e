package ledger_test

import (
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// rogue stands in for ledger d, whose validators certify any batch. The other ledgers run the real code.
type rogue struct {
	w       *world
	batches map[string][][]byte
	// deaf acknowledges nothing.
	deaf bool
}

func newRogue(w *world) *rogue {
	for _, l := range w.ledgers {
		w.cut["d>"+l.Name], w.cut[l.Name+">d"] = true, true
	}
	return &rogue{w: w, batches: map[string][][]byte{}}
}

// offer has a ledger execute a block that delivers one more batch, and reports whether it has consumed them all.
func (r *rogue) offer(to string, batch *ledgerpb.Batch) bool {
	batch.Version = limits.Version
	if !r.deaf {
		batch.Acknowledged = uint64(len(r.w.ledger(to).Sent("d")))
	}
	return r.offerBytes(to, testbed.Encode(batch))
}

func (r *rogue) offerBytes(to string, batch []byte) bool {
	w := r.w
	r.batches[to] = append(r.batches[to], batch)
	l := w.ledger(to)
	w.block(l, &wire.Payload{Deliveries: []*wire.Delivery{l.Forged("d", r.batches[to][l.Received("d"):])}})
	return l.Received("d") == uint64(len(r.batches[to]))
}

func (r *rogue) send(to string, batch *ledgerpb.Batch) {
	r.w.t.Helper()
	if !r.offer(to, batch) {
		r.w.t.Fatal("the batch was not consumed")
	}
}

// heard returns all that a ledger has sent to d, as one batch.
func (r *rogue) heard(from string) *ledgerpb.Batch {
	all := &ledgerpb.Batch{}
	for _, sealed := range r.w.ledger(from).Sent("d") {
		must(0, proto.UnmarshalOptions{Merge: true}.Unmarshal(sealed.Bytes, all))
	}
	return all
}

func (r *rogue) calls(from string) []*ledgerpb.Call { return r.heard(from).Calls }

func resultFor(call *ledgerpb.Call, value string) *ledgerpb.Result {
	return &ledgerpb.Result{
		Root: call.Tree.Root, Serial: call.Tree.Serial, Path: call.Path[:len(call.Path)-len(call.Hops)],
		Hops: call.Hops, Token: call.Token, Value: []byte(value),
	}
}

// answer returns a value and votes for a call, and for those calls of d's own that it admits to.
func (r *rogue) answer(call *ledgerpb.Call, admitted ...*ledgerpb.Call) {
	r.send(call.ReplyTo, &ledgerpb.Batch{Results: []*ledgerpb.Result{resultFor(call, "{}")}})
	r.vote(call, admitted...)
}

func (r *rogue) vote(call *ledgerpb.Call, admitted ...*ledgerpb.Call) {
	vote := &ledgerpb.Vote{Serial: call.Tree.Serial, Tally: call.Share}
	for _, own := range admitted {
		vote.Tally ^= own.Share
	}
	r.send(call.Tree.Root, &ledgerpb.Batch{Votes: []*ledgerpb.Vote{vote}})
}

// tree returns a well-formed tree that d is the root of.
func (r *rogue) tree(serial uint64) *ledgerpb.Tree {
	return &ledgerpb.Tree{
		Root: "d", Serial: serial, Id: "x" + strconv.FormatUint(serial, 10), StartedMs: r.w.nowMs, Priority: r.w.nowMs * 1000,
		LeaseEnd: r.w.nowMs + limits.DefaultDeadlineMs + limits.LeaseGraceMs,
		Signers:  []string{"alice"}, Keys: ledger.Fingerprint(testbed.KeyOf("alice")),
	}
}

// call returns a well-formed call of d's.
func (r *rogue) call(tree *ledgerpb.Tree, method, args string, path ...byte) *ledgerpb.Call {
	return &ledgerpb.Call{
		Tree: proto.CloneOf(tree), Path: path, Awaited: make([]uint64, len(path)), Lineage: make([]uint64, len(path)),
		Method: method, Args: []byte(args), Caller: "d/s", ReplyTo: "d", Token: make([]byte, limits.TokenBytes),
		Share: 0xd<<32 + uint64(len(r.batches[method[:1]])),
	}
}

func (r *rogue) start(calls ...*ledgerpb.Call) {
	r.w.t.Helper()
	r.send(calls[0].Method[:1], &ledgerpb.Batch{Calls: slices.Clone(calls)})
}

func (w *world) fresh(id, root, script string) *wire.Call {
	call := w.call(id, root, script)
	call.ExpiresMs = w.nowMs + w.skew[root] + 60_000
	return call
}

func (w *world) balance(ledger, key string) int {
	return must(strconv.Atoi(w.ledger(ledger).State()["s/"+key]))
}

func (w *world) committed(id string) bool {
	return w.outcomes[id].GetStatus() == wire.Status_STATUS_COMMITTED
}

func (w *world) wantCommitted(ids ...string) {
	w.t.Helper()
	for _, id := range ids {
		if w.outcomes[id] == nil {
			w.t.Fatalf("%s has no outcome", id)
		}
		if !w.committed(id) {
			w.t.Fatal(describe(w.outcomes[id]))
		}
	}
}
