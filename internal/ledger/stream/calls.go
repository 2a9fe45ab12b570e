package stream

import "harbourline.example/calltree/internal/ledger/ledgerpb"

// EachCall yields the calls of the batches that have been decoded, whether or not they will be consumed.
func (p *Parcel) EachCall(yield func(*ledgerpb.Call)) {
	for _, batch := range p.decoded {
		for _, call := range batch.GetCalls() {
			yield(call)
		}
	}
}
