//go:build unix

package cost

import (
	"testing"

	"harbourline.example/calltree/contract/script"
)

func TestALongAfterOfAScanCostsNoMoreThanItIsCharged(t *testing.T) {
	program, err := script.Compile("c", `
def run(ctx):
  after = ("x" * 1600) * 1000
  for i in range(500):
    ctx.scan("k/", after, 1)
method(run, any_member = True)
`)
	check(err)
	w := newWorld(program)
	w.submit(w.newCalls(1, func(int) []byte { return []byte("{}") }))
	if took := w.end("500 scans"); took.memory > limit {
		t.Error(took)
	}
}
