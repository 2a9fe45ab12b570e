package replica

import (
	"bytes"
	"fmt"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/wire"
)

// Replay is as in order.Replayer, for a new replica that is of no more use afterwards.
func (r *Replica) Replay(execute func(order.Block) (*wire.ValidatorSet, error)) (kept uint64, err error) {
	for proved := r.delivered; r.err == nil; {
		if proved == r.delivered {
			proved = r.proveNext()
		}
		final, _ := r.log.Final(r.at(r.delivered + 1))
		block := r.log.Block(final.Hash)
		if block == nil || proved == r.delivered {
			if err := r.showAnticipated(execute); err != nil {
				return 0, err
			}
			return r.judgeLog()
		}
		next, err := execute(order.Block{Height: block.Height, Payload: r.payloadOf(final.Hash, block)})
		if err != nil {
			return 0, err
		}
		r.delivered++
		if next != nil {
			r.enter(next)
			proved = r.delivered
		}
	}
	return 0, r.err
}

// proveNext returns the height of the next finalization in the log, if a quorum has signed it, and the blocks lead to it by their
// hashes. Otherwise it returns that of the last block delivered. The log may be a liar's.
func (r *Replica) proveNext() uint64 {
	var parent blocklog.Hash
	for height := r.delivered + 1; ; height++ {
		final, _ := r.log.Final(r.at(height))
		block := r.log.Block(final.Hash)
		if block == nil || hashBlock(block) != final.Hash || height > r.delivered+1 && !bytes.Equal(block.Parent, parent[:]) {
			return r.delivered
		}
		parent = final.Hash
		if r.proves(r.log.Finalization(final), finalize) {
			return height
		}
	}
}

// Notarized follows the pledge's certificate down to the next block. A replica syncs its pledge before it records a signature,
// so any other block of those heights has been given up, or made up.
func (r *Replica) Notarized() (none order.Notarized) {
	proof := r.log.Pledge().GetNotarization()
	if !r.proves(proof, notarize) && !r.proves(proof, finalize) || proof.Statement.Epoch != r.number {
		return none
	}
	chain := order.Notarized{Height: r.delivered + 1, Slot: proof.Statement.Slot}
	for hash, height := proof.Statement.Hash, proof.Statement.Height; height > r.delivered; height-- {
		if len(hash) != len(blocklog.Hash{}) {
			return none
		}
		id := blocklog.Hash(hash)
		block := r.log.Block(id)
		if block != nil && hashBlock(block) != id {
			return none
		}
		chain.IDs, hash = append(chain.IDs, id), block.GetParent()
	}
	slices.Reverse(chain.IDs)
	return chain
}

func (r *Replica) proves(proof *simplexpb.Certificate, kind simplexpb.Kind) bool {
	if proof == nil || !isCertificate(proof, kind) || !r.set.IsQuorum(proof.Signers) {
		return false
	}
	signature := func(i int) []byte { return proof.Signatures[i*identity.SignatureBytes:][:identity.SignatureBytes] }
	return !slices.Contains(r.verify(proof.Statement, certify.Seats(proof.Signers), signature), false)
}

// showAnticipated goes along the latest notarization's chain, up to the last block that had been signed before it was final.
// That signature covers the blocks before it, whether or not they were signed too.
func (r *Replica) showAnticipated(execute func(order.Block) (*wire.ValidatorSet, error)) error {
	proved := r.Notarized()
	var chain []order.Block
	covered := 0
	for n, id := range proved.IDs {
		block := r.log.Block(id)
		if block == nil || block.Epoch != r.number {
			break
		}
		chain = append(chain, order.Block{Height: proved.Height + uint64(n), Payload: r.payloadOf(id, block), Anticipated: true})
		if hash, digest := r.log.Anticipated(chain[n].Height); hash == id {
			chain[n].Signed, covered = digest, n+1
		}
	}
	for _, block := range chain[:covered] {
		if _, err := execute(block); err != nil {
			return err
		}
	}
	return nil
}

// hasSignedUnshown reports whether the log has a signature of a later block than was delivered, unless that was anticipated, and
// the latest notarization either leads to it or has passed it over.
func (r *Replica) hasSignedUnshown() bool {
	proved := r.Notarized()
	for height := range r.log.SignedHeights() {
		if height <= r.delivered {
			continue
		}
		hash, _ := r.log.Anticipated(height)
		block := r.log.Block(hash)
		if block == nil || block.Epoch != r.number || block.Slot > proved.Slot || len(proved.IDs) > 0 && !r.log.Has(proved.IDs[0]) {
			return true
		}
	}
	return false
}

// judgeLog says whether replicas that all had this log could go on from the last block that was delivered. Their next block
// would follow the latest notarized one, so they must hold that and its ancestors, and it must not be behind their state.
func (r *Replica) judgeLog() (kept uint64, err error) {
	r.tip = r.delivered
	known := max(r.finalized.height, r.notarized.height)
	switch {
	case r.log.Pledge().GetEpoch() > r.number || r.log.Latest(r.number+1) != nil:
		err = fmt.Errorf("%w: it knows of a later epoch, but lacks block %d", order.ErrGap, r.delivered+1)
	case r.log.GoesPast(r.at(r.delivered)) || r.hasSignedUnshown():
		err = fmt.Errorf("%w: it knows of block %d, but lacks some after block %d", order.ErrGap, known, r.delivered)
	case r.log.Damaged() > 0:
		err = order.ErrDamaged
	case r.finalized.height > r.delivered || !r.holds(r.notarized):
		err = fmt.Errorf("%w: it knows of block %d, but lacks some after block %d", order.ErrUnsound, known, r.delivered)
	case 0 < known && known < r.delivered:
		err = fmt.Errorf("%w: it ends at block %d, which is before the checkpoint", order.ErrUnsound, known)
	}
	return max(known, r.delivered), err
}
