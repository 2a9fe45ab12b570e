package ledger_test

import (
	"bytes"
	"sync"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
)

func TestWhenAndWhereABlockIsSealedChangesNoHeader(t *testing.T) {
	w := playDeals(t)
	for _, every := range []int{1, 3, 1000} {
		config := w.ledger("b").Config
		config.Store = testbed.Store{}
		replica := must(ledger.New(config))
		var sealing sync.WaitGroup
		want := map[*ledger.Result][]byte{}
		for _, block := range w.executed {
			if block.result.Header.Ledger == "b" {
				result := must(replica.Run(ledger.Decode(testbed.Consortium, "b", block.payload, testbed.Verifier{})))
				if want[result] = block.result.HeaderBytes; len(want)%every == 0 {
					sealing.Go(result.Seal)
				}
			}
		}
		for result, header := range want {
			if result.Seal(); !bytes.Equal(result.HeaderBytes, header) {
				t.Fatalf("with every %d sealed behind the ledger, block %d differs", every, result.Header.Height)
			}
		}
		sealing.Wait()
	}
}
