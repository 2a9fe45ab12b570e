//go:build unix

package cost

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

const (
	// blockSteps is added to the charge of a block that is judged alone. It is a twentieth of the default budget.
	blockSteps = 20_000
	// patience is the CPU time after which a trial makes no more blocks.
	patience = 2 * time.Second
)

// world is ledger a, on a real store, whose blocks are measured. Ledger b is sound, and d certifies anything.
//
// An input is judged in two ways. After each block, all the work that it has caused is set against all that has been charged.
// But cheap blocks would then hide a costly one, so each is also judged alone, with blockSteps and what is prepaid.
type world struct {
	a, b  *testbed.Ledger
	store *store.Store
	nowMs int64
	calls int
	used  time.Duration
	// prepaid is the part of earlier charges that is for work which is put off. Keys are put in order, and deleted ones are
	// walked over, only when a scan first needs that. It may be used once, by a block that would otherwise seem costly.
	prepaid *int
	// empty is what the first block took, which had no input, and caused is what the input's blocks have taken beyond that.
	empty, caused work
	// worst is the worst of the blocks alone, and worstTotal the worst that the running total has been.
	worst, worstTotal cost
}

func newLedgers(program contract.Program) []*testbed.Ledger {
	config := testbed.Config{Members: []string{"alice", "bob"}}
	for _, name := range []string{"a", "b", "d"} {
		contracts := []contract.Definition{{Name: "c", Version: 1, Program: program}}
		config.Ledgers = append(config.Ledgers, testbed.LedgerConfig{Name: name, Contracts: contracts})
	}
	ledgers, err := testbed.New(config)
	check(err)
	return ledgers
}

func newWorld(program contract.Program) *world {
	ledgers := newLedgers(program)
	var err error
	w := &world{a: ledgers[0], b: ledgers[1], nowMs: testbed.StartMs, prepaid: new(int)}
	w.store, err = store.Open(store.Options{
		Dir: "state", FS: vfs.NewMem(), CacheBytes: 64 << 20, Log: slog.New(slog.DiscardHandler), Failed: check,
	})
	check(err)
	w.a.Config.Store = w.store
	w.a.Ledger, err = ledger.New(w.a.Config)
	check(err)
	w.block(&wire.Payload{})
	w.empty = w.caused
	// A ledger's first call makes the buffers that all later ones share. This one is rejected before it runs.
	first := w.newCalls(1, func(int) []byte { return nil })[0]
	first.Method = "a/missing.run"
	w.block(&wire.Payload{Calls: [][]byte{testbed.SignCall(first, 1)}})
	w.beginInput()
	return w
}

// beginInput leaves the blocks so far out of the running total. Each has still been judged alone.
func (w *world) beginInput() { w.caused, w.worstTotal = work{}, cost{} }

func (w *world) end(what string) cost {
	check(w.store.Close())
	w.worst.raise(w.worstTotal)
	w.worst.what = what
	return w.worst
}

// block makes a block of a's, and more until nothing waits for its turn.
func (w *world) block(payload *wire.Payload) {
	for again := true; again && w.used < patience; payload = new(wire.Payload) {
		payload.Readings = w.a.Readings(w.nowMs)
		took, result := execute(w.a, payload)
		w.caused.add(work{took.cpu - min(took.cpu, w.empty.cpu), took.allocated - min(took.allocated, w.empty.allocated), took.charged})
		w.worstTotal.raise(w.caused.against(standard().blocks))
		took.charged += blockSteps
		lacking := int(float64(took.charged) * (took.against(standard().blocks).worst()/(limit/2) - 1))
		drawn := min(max(lacking, 0), *w.prepaid)
		took.charged, *w.prepaid = took.charged+drawn, *w.prepaid-drawn
		w.worst.raise(took.against(standard().blocks))
		w.used += took.cpu
		if result.Checkpoint {
			check(w.store.Commit(w.store.Freeze(), []byte("record")))
		}
		again = result.View.WakeAtMs == result.View.TimeMs
	}
}

// newCalls returns so many calls of alice's, with the arguments that each one's number gives.
func (w *world) newCalls(number int, args func(int) []byte) (calls []*wire.Call) {
	for n := range number {
		w.calls++
		calls = append(calls, &wire.Call{
			Method: "a/c.run", Args: args(n), Signers: []string{"alice"}, Id: fmt.Sprint("call", w.calls), ExpiresMs: w.nowMs + 60_000,
		})
	}
	return calls
}

func (w *world) submit(calls []*wire.Call) {
	payload := new(wire.Payload)
	for i, call := range calls {
		payload.Calls = append(payload.Calls, testbed.SignCall(call, 1))
		if len(payload.Calls) == limits.Requests || i == len(calls)-1 {
			w.block(payload)
			payload = new(wire.Payload)
		}
	}
}
