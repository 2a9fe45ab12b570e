package hold

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger/tree"
)

type memory map[string][]byte

func (m memory) Get(key string) []byte        { return bytes.Clone(m[key]) }
func (m memory) Set(key string, value []byte) { m[key] = value }
func (m memory) Delete(key string)            { delete(m, key) }

func (m memory) Scan(prefix, after string, yield func(string, []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if strings.HasPrefix(key, prefix) && key > after && !yield(key, m[key]) {
			return
		}
	}
}

func newPayingTable(store memory) *Table {
	table := NewTable(store)
	table.Format = 3
	return table
}

// With an allowance, nobody who could go on is left waiting. Without one, that is still so of waiters for plain locks.
func TestNoWaiterThatCanGoOnIsOverlooked(t *testing.T) {
	for seed := range uint64(400) {
		random, searches := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		table := newPayingTable(memory{"c/f": Balance(5), "c/g": Balance(5), "c/k": Record([]byte("1"))})
		owners, requests := make([]*Owner, 8), map[*Waiter]func(){}
		for step := range 300 {
			if table.Allowance = 0; searches {
				table.Allowance = 1 << 30
			}
			i := random.IntN(len(owners))
			if owners[i] == nil {
				owners[i] = &Owner{Age: tree.Age{Priority: random.Int64N(1000), ID: tree.ID{Serial: uint64(step)}}}
			}
			owner, at := owners[i], tree.Position{Step: tree.Step{Path: string(byte(random.IntN(2)))}, Above: []uint64{3}}
			key, amount := "c/"+string("fgkn"[random.IntN(4)]), random.Int64N(9)-5
			operations := []func(){
				func() { table.Read(owner, at, key, Shared) }, func() { table.Write(owner, at, key, Record([]byte("2"))) },
				func() { table.Add(owner, at, key, amount) }, func() { table.Amount(owner, at, key) },
				func() { table.Open(owner, at, key) }, func() { table.Scan(owner, at, "c/", "", 5, 1000) },
			}
			if !searches {
				operations = operations[:len(operations)-1]
			}
			waiting := func() int { return slices.IndexFunc(owner.waiters, func(w *Waiter) bool { return w.Path == at.Path }) }
			operation := operations[random.IntN(len(operations))]
			var request func()
			request = func() {
				if operation(); waiting() >= 0 {
					requests[owner.waiters[waiting()]] = request
				}
			}
			if random.IntN(4) == 0 {
				table.Release(owner, uint32(random.IntN(2)))
				owners[i] = nil
			} else if waiting() < 0 {
				request()
				continue // Taking a hold wakes nobody.
			}
			wake(table, requests)
			wantNoneOverlooked(t, seed, table, requests, searches)
		}
	}
}

func wake(table *Table, requests map[*Waiter]func()) {
	for w := table.Next(); w != nil; w = table.Next() {
		requests[w]()
	}
}

// A waiter can also be freed by a hold that another segment of its tree has taken, and one for funds can meet a new
// waiter. Neither stirs an entry, so those are left to the sweep.
func wantNoneOverlooked(t *testing.T, seed uint64, table *Table, requests map[*Waiter]func(), searches bool) {
	t.Helper()
	for _, owner := range table.Waiting() {
		for _, w := range owner.waiters {
			ownDoing := slices.ContainsFunc(owner.holds, func(h *Hold) bool {
				return h.entry.overlaps(w.target) && !h.TouchedBy(w.Path) || len(h.touches) > 1 && h.entry.overlaps(w.target)
			})
			if table.Recheck(w) && !w.ForFunds && !ownDoing {
				t.Fatalf("seed %d, searching %t: a waiter for %v in mode %d was overlooked", seed, searches, w.target, w.Mode)
			}
		}
	}
	wake(table, requests)
}

func TestTheOnlyHolderOfAKeyGoesOnBeforeOlderWaiters(t *testing.T) {
	table := newPayingTable(memory{})
	var owners [4]*Owner
	for i := range owners {
		owners[i] = &Owner{Age: tree.Age{Priority: int64(i)}}
	}
	table.Read(owners[2], tree.Position{}, "c/k", Shared)
	table.Read(owners[3], tree.Position{}, "c/k", Shared)
	for _, owner := range owners[:3] {
		table.Write(owner, tree.Position{}, "c/k", nil)
	}
	if table.Release(owners[3], 0); table.Next().Owner != owners[2] {
		t.Error("another tree went on")
	}
}

func TestARecordThatIsNotReadIsPaidForAndNotKept(t *testing.T) {
	large := Record(bytes.Repeat([]byte("1"), 64_000))
	at := tree.Position{}
	for name, operate := range map[string]func(*Table, *Owner){
		"replaced":             func(table *Table, o *Owner) { table.Write(o, at, "c/k", Record([]byte("1"))) },
		"deleted":              func(table *Table, o *Owner) { table.Write(o, at, "c/k", nil) },
		"opened as a balance":  func(table *Table, o *Owner) { table.Open(o, at, "c/k") },
		"taken for a balance":  func(table *Table, o *Owner) { table.Amount(o, at, "c/k") },
		"credited as if a sum": func(table *Table, o *Owner) { table.Add(o, at, "c/k", 1) },
	} {
		for _, dry := range []bool{false, true} {
			table, owner := newPayingTable(memory{"c/k": large}), &Owner{Private: dry}
			operate(table, owner)
			if kept := len(owner.holds[0].entry.committed); kept > keptBytes || table.Work < len(large)/loadedBytes {
				t.Errorf("%s, dry run %t: %d bytes are kept, for %d steps", name, dry, kept, table.Work)
			}
		}
	}

	table, first, second := newPayingTable(memory{"c/k": large}), &Owner{}, &Owner{Age: tree.Age{Priority: 1}}
	for _, owner := range []*Owner{first, first, second} {
		got, _ := table.Read(owner, at, "c/k", Shared)
		if !bytes.Equal(got, large) || len(table.keys.Get("c/k").committed) > keptBytes {
			t.Errorf("read %d bytes, and kept %d", len(got), len(table.keys.Get("c/k").committed))
		}
	}
}

func TestReleasingManyHoldsAndWaitingToWriteArePaidFor(t *testing.T) {
	table, first, second := newPayingTable(memory{}), &Owner{}, &Owner{Age: tree.Age{Priority: 1}}
	for n := range 1000 {
		table.Write(first, tree.Position{}, "c/"+strconv.Itoa(n), nil)
	}
	if table.Write(second, tree.Position{}, "c/0", make(Value, 64_000)); table.Work < 64_000/scannedBytes {
		t.Errorf("a write of 64 KB that must wait took %d steps", table.Work)
	}
	table.Work = 0
	if table.Release(first, 0); table.Work < 1000*releaseWork {
		t.Errorf("releasing 1,000 holds took %d steps", table.Work)
	}
}
