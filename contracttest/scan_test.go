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
