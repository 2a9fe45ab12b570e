package fleet

import (
	"slices"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// vouchFalsely sends ahead of a proposal a certificate that nobody has signed, which says that all its checks passed.
func (r *replica) vouchFalsely(payload []byte) {
	view := r.driver.View()
	mark := ledger.Decode(testbed.Consortium, r.name, payload, r.Keys).Mark()
	header := testbed.Encode(&wire.Header{
		Version: limits.Version, Consortium: testbed.Consortium, Ledger: r.name, Epoch: view.Validators.Epoch, Height: view.Height + 1,
		StateDigest: slices.Concat(mark, mark), LeafRoot: mark,
	})
	unsigned := &wire.Certificate{Header: header, Signers: testbed.QuorumOf(view.Validators)}
	share := &nodepb.Share{Height: view.Height + 1, Certificate: unsigned}
	notice := testbed.Encode(&nodepb.Notice{Shares: []*nodepb.Share{share}})
	for _, validator := range view.Validators.Validators {
		if to := mesh.Key(validator.NodeKey); to != r.key {
			r.send(mesh.Message{To: to, Channel: mesh.Shares, Bytes: notice})
		}
	}
}
