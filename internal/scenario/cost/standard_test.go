//go:build unix

package cost

import (
	"sync"
	"testing"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/scenario/inmemory"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// bytesPerStep is the rate at which the ledger itself charges for bytes.
const bytesPerStep = 8

// execute runs a block. Its charge is its steps and its bytes.
func execute(l *testbed.Ledger, payload *wire.Payload) (w work, result *ledger.Result) {
	w = measure(func() int {
		var err error
		result, err = l.Execute(payload)
		check(err)
		return result.Steps + payload.SizeVT()/bytesPerStep
	})
	return w, result
}

// yardstick is the standard mix's work, without real signatures, disks or sockets. That makes it a strict one.
type yardstick struct {
	// blocks is all the work of blocks, by their charge, and decoding is that of decoding them, by their bytes.
	blocks, decoding work
}

var standard = sync.OnceValue(func() (y yardstick) {
	mix := workload.Standard()
	mix.Rate, mix.Duration, mix.Accounts, mix.Reads = 10_000, time.Second, 10_000, 0
	run, err := inmemory.New(mix)
	check(err)
	check(run.Finish(func(l *testbed.Ledger, payload *wire.Payload) (*ledger.Result, error) {
		w, result := execute(l, payload)
		y.blocks.add(w)
		encoded := testbed.Encode(payload)
		y.decoding.add(measure(func() int {
			ledger.Decode(testbed.Consortium, l.Name, encoded, testbed.Verifier{})
			return len(encoded)
		}))
		return result, nil
	}))
	return y
})

func TestTheStandardMixIsMeasured(t *testing.T) {
	for name, w := range map[string]work{"step of a block": standard().blocks, "byte decoded": standard().decoding} {
		if w.charged == 0 || w.allocated == 0 {
			t.Fatalf("%s: %+v", name, w)
		}
		t.Logf("each %s takes %.1f ns and %.1f bytes", name, float64(w.cpu)/float64(w.charged), float64(w.allocated)/float64(w.charged))
	}
}
