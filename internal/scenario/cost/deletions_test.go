//go:build unix

package cost

import (
	"testing"

	"harbourline.example/calltree/contract/script"
)

func TestDeletingLargeRecordsCostsNoMoreThanItIsCharged(t *testing.T) {
	program, err := script.Compile("c", `
def run(ctx):
  for i in range(100):
    ctx.delete("r/%d" % i)
method(run, any_member = True)
`)
	check(err)
	w := newWorld(program)
	w.storeLargeRecords()
	w.submit(w.newCalls(1, func(int) []byte { return []byte("{}") }))
	if w.store.Get("c/r/99") != nil {
		t.Error("the records are still there")
	}
	if took := w.end("100 deletions"); took.memory > limit {
		t.Error(took)
	}
}
