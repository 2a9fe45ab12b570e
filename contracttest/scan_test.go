package contracttest_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

const queueOfLargeRecords = `
def fill(ctx):
    for i in range(300):
        ctx.put("q/%d" % (1000 + i), ("x" * 100) * 20)
def take(ctx):
    for i in range(50):
        ctx.delete(ctx.scan("q/", limit = 1)[0][0])
    return [len(ctx.scan("q/", limit = n)) for n in (100, 101, 250, 251)]
method(fill, any_member = True)
method(take, any_member = True)
`

func TestAScanIsNotChargedForAHundredRecordsThatItDoesNotWant(t *testing.T) {
	const queue contract.Records[[]byte] = "q/"
	fillAndTake := contract.Func(func(ctx contract.Context, _ struct{}) (left int, _ error) {
		for i := range 300 {
			queue.Put(ctx, strconv.Itoa(1000+i), make([]byte, 1500))
		}
		for range 50 {
			for key := range queue.Scan(ctx, "", "") {
				queue.Delete(ctx, key)
				break
			}
		}
		for range queue.Scan(ctx, "", "") {
			left++
		}
		return left, nil
	}, contract.AnyMember)
	network := contracttest.New(t, contracttest.Config{
		Members: []string{"bob"},
		Ledgers: []contracttest.Ledger{{Name: "a", Contracts: []contract.Definition{definition("go", 1, "take", fillAndTake)}}},
	})
	network.DeploySource("a", "star", queueOfLargeRecords)
	var (
		counts [4]int
		left   int
	)
	network.Call("a/star.fill", struct{}{}, "bob").MustCommit(nil)
	network.Call("a/star.take", struct{}{}, "bob").MustCommit(&counts)
	network.Call("a/go.take", struct{}{}, "bob").MustCommit(&left)
	if counts != [4]int{100, 101, 250, 250} || left != 250 {
		t.Errorf("Starlark's scans found %v records, and Go's %d", counts, left)
	}
}

// Whatever a loop does to the records ahead of it, it is shown what a Get of the next key would give.
func TestALoopSeesEachRecordAsItIsWhenItGetsThere(t *testing.T) {
	type change struct {
		Key    string
		Amount int
	}
	const (
		due  contract.Records[int]        = "due/"
		file contract.Remote[change, int] = "a/go.file"
	)
	apply := func(ctx contract.Context, c change) (int, error) {
		if c.Amount == 0 {
			due.Delete(ctx, c.Key)
		} else {
			due.Put(ctx, c.Key, c.Amount)
		}
		return 0, nil
	}
	sweep := func(ctx contract.Context, seed uint64) (int, error) {
		random, model, prefix := rand.New(rand.NewPCG(seed, 0)), map[string]int{}, fmt.Sprint(seed, "/")
		draw := func() change {
			c := change{fmt.Sprintf("%s%03d", prefix, random.IntN(300)), random.IntN(3)}
			model[c.Key] = c.Amount
			maps.DeleteFunc(model, func(_ string, amount int) bool { return amount == 0 })
			return c
		}
		next := func(after string) (first string) {
			for key := range model {
				if key > after && (first == "" || key < first) {
					first = key
				}
			}
			return first
		}
		for range 40 << (seed % 4) {
			_, _ = apply(ctx, draw())
		}
		last, calls := "", 0
		for key, amount := range due.Scan(ctx, prefix, "") {
			if want := next(last); key != want || amount != model[want] {
				return 0, fmt.Errorf("after %q came %s with %d, and not %s with %d", last, key, amount, want, model[want])
			}
			last = key
			switch choice := random.IntN(40); {
			case choice == 0 && calls < 3:
				calls++
				file.Call(ctx, draw())
			case choice < 20:
				_, _ = apply(ctx, draw())
			}
		}
		if missed := next(last); missed != "" {
			return 0, fmt.Errorf("the loop ended before %s", missed)
		}
		return 0, nil
	}
	methods := map[string]contract.Handler{
		"file": contract.Func(apply, contract.CalledBy("a/go")), "sweep": contract.Func(sweep, contract.AnyMember),
	}
	contracts := []contract.Definition{{Name: "go", Version: 1, Program: contract.Native{Methods: methods}}}
	network := contracttest.New(t, contracttest.Config{
		Members: []string{"bob"}, Ledgers: []contracttest.Ledger{{Name: "a", Contracts: contracts}},
	})
	for seed := range 8 {
		network.Call("a/go.sweep", seed, "bob").MustCommit(nil)
	}
}

func TestALoopOverBalancesSeesItsOwnCredit(t *testing.T) {
	const funds contract.Balances = ""
	collect := contract.Func(func(ctx contract.Context, _ struct{}) (sum int64, _ error) {
		for _, amount := range funds.Scan(ctx, "", "") {
			sum += amount
			funds.Credit(ctx, "b", 100)
		}
		return sum, nil
	}, contract.AnyMember)
	network := contracttest.New(t, contracttest.Config{Members: []string{"bob"}, Ledgers: []contracttest.Ledger{{
		Name: "a", Contracts: []contract.Definition{definition("go", 1, "collect", collect)},
		State: map[string]any{"go/a": 1, "go/b": 1},
	}}})
	var sum int64
	if network.Call("a/go.collect", struct{}{}, "bob").MustCommit(&sum); sum != 102 {
		t.Errorf("the balances came to %d", sum)
	}
}

// The calls change the last two balances, long before the loop gets there.
func TestALoopSeesTheWritesOfJustTheCallsThatItHasAwaited(t *testing.T) {
	const (
		funds contract.Balances                 = "f/"
		notes contract.Records[int64]           = "n/"
		raise contract.Remote[string, struct{}] = "a/go.raise"
	)
	add := func(ctx contract.Context, key string) (struct{}, error) {
		funds.Credit(ctx, key, 1000)
		notes.Put(ctx, key, 1001)
		notes.Put(ctx, key+"-new", 0)
		return struct{}{}, nil
	}
	sweep := func(ctx contract.Context, size int) (seen [3]int64, _ error) {
		key := func(n int) string { return fmt.Sprintf("%03d", n) }
		for n := range size {
			funds.Open(ctx, key(n))
			funds.Credit(ctx, key(n), 1)
			notes.Put(ctx, key(n), 1)
		}
		for at, note := range notes.Scan(ctx, "", "") {
			if seen[0], seen[1] = seen[0]+1, seen[1]+note; at != key(0) {
				continue
			}
			for at, amount := range funds.Scan(ctx, "", "") {
				if seen[2] += amount; at == key(0) {
					raise.Start(ctx, key(size-1))
					raise.Call(ctx, key(size-2))
					funds.Credit(ctx, key(size-1), 5)
				}
			}
		}
		return seen, nil
	}
	methods := map[string]contract.Handler{
		"raise": contract.Func(add, contract.CalledBy("a/go")), "sweep": contract.Func(sweep, contract.AnyMember),
	}
	contracts := []contract.Definition{{Name: "go", Version: 1, Program: contract.Native{Methods: methods}}}
	for _, size := range []int64{3, 50, 250} {
		network := contracttest.New(t, contracttest.Config{
			Members: []string{"bob"}, Ledgers: []contracttest.Ledger{{Name: "a", Contracts: contracts}},
		})
		var seen [3]int64
		if network.Call("a/go.sweep", size, "bob").MustCommit(&seen); seen != [3]int64{size + 1, size + 1000, size + 1005} {
			t.Errorf("over %d keys, the count, the notes and the funds came to %v", size, seen)
		}
	}
}
