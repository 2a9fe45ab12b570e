package contracttest_test

import (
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

func TestALoopDoesNotMeetWhatItChangesInItsOwnPage(t *testing.T) {
	const (
		due   contract.Records[int]                      = "due/"
		funds contract.Balances                          = "funds/"
		file  contract.Remote[struct{ Key string }, int] = "a/go.file"
	)
	type loop struct{ Change string }
	methods := map[string]contract.Handler{
		"file": contract.Func(func(ctx contract.Context, args struct{ Key string }) (int, error) {
			due.Put(ctx, args.Key, 100)
			return 0, nil
		}, contract.CalledBy("a/go")),
		"collect": contract.Func(func(ctx contract.Context, args loop) (sum int, _ error) {
			key := func(n int) string { return args.Change + strconv.Itoa(100+n) }
			for n := range 40 {
				due.Put(ctx, key(n), 1)
				funds.Open(ctx, key(n))
				funds.Credit(ctx, key(n), 1)
			}
			n := 0
			if args.Change == "credit" {
				for _, amount := range funds.Scan(ctx, args.Change, "") {
					sum += int(amount)
					funds.Credit(ctx, key(39), 100)
				}
				return sum, nil
			}
			for name, amount := range due.Scan(ctx, args.Change, "") {
				sum, n = sum+amount, n+1
				switch args.Change {
				case "insert":
					due.Insert(ctx, name+"next", 100)
				case "put":
					due.Put(ctx, key(39), 100)
				case "delete":
					due.Delete(ctx, key(40-n))
				case "call":
					if n < 3 {
						file.Call(ctx, struct{ Key string }{name + "next"})
					}
				}
			}
			return sum, nil
		}, contract.AnyMember),
	}
	contracts := []contract.Definition{{Name: "go", Version: 1, Program: contract.Native{Methods: methods}}}
	network := contracttest.New(t, contracttest.Config{
		Members: []string{"bob"}, Ledgers: []contracttest.Ledger{{Name: "a", Contracts: contracts}},
	})
	for _, change := range []string{"insert", "put", "delete", "call", "credit"} {
		var sum int
		if network.Call("a/go.collect", loop{change}, "bob").MustCommit(&sum); sum != 40 {
			t.Errorf("with a %s in the loop, 40 records of 1 came to %d", change, sum)
		}
	}
}
