package blockpath

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// A witness may show a certificate that is ahead of this validator. Either the validator is behind, or its ledger has been put
// back. The blocks' times need not tell which, since clocks can be put back too. So until the validator has computed that very
// header, it only catches up: it signs a block only if it has signed that before, or if f + 1 seats have. A quorum has signed
// each block below a certified one, so that is enough to make again the certificates that a power cut has taken.
//
// A ledger that has been put back therefore certifies nothing new. Two things then prove it, and stop the validator. One is
// another certificate of that height. The other is a block, no higher than the one shown, with a clock reading that this
// validator has made only since it was shown that.

// keptReadings is more than a validator makes while one block is ordered.
const keptReadings = 64

// sighting is a genuine header of this ledger, and who has shown it.
type sighting struct {
	*wire.Header
	witness string
	// readings are the signatures of the latest that this validator has made since then.
	readings [][]byte
}

// doubted is a share that waits for the held header to be reached, or for other seats' shares.
type doubted struct {
	*round
	share *nodepb.Share
}

func (r *rollback) holds() bool { return r.held.Header != nil }

func (r *rollback) hold(witness string, header *wire.Header) (news bool) {
	if r.excludes(header) {
		r.fail(RolledBack(witness, header))
	}
	news = header.GetHeight() > max(r.chain.height, r.held.GetHeight()) && !r.hasComputed(header)
	if news {
		r.held = sighting{Header: header, witness: witness}
	}
	return news
}

// excludes reports whether this validator's times or its latest certificates rule a header out.
func (r *rollback) excludes(header *wire.Header) bool {
	ours := r.chain.recentAt(header.GetHeight())
	return r.timeline.excludes(header) || ours != nil && !r.isEncodingOf(ours.GetHeader(), header)
}

// hasComputed is for a height that has no certificate yet. Another header there may be only this validator's own mistake.
func (r *rollback) hasComputed(header *wire.Header) bool {
	round := r.chain.rounds[header.GetHeight()]
	return round != nil && round.header != nil && r.isEncodingOf(round.header, header)
}

func (r *rollback) isEncodingOf(encoded []byte, header *wire.Header) bool {
	ours, err := certify.ParseHeader(r.Consortium, r.name, encoded)
	return err == nil && proto.Equal(ours, header)
}

// compareHeld is given each block before that is signed.
func (r *rollback) compareHeld(b Block) {
	if !r.holds() {
		return
	}
	isLater := func(reading *wire.Reading) bool {
		signature := reading.GetSignature().GetSignature()
		return slices.ContainsFunc(r.held.readings, func(own []byte) bool { return bytes.Equal(own, signature) })
	}
	switch height := r.held.GetHeight(); {
	case r.view.Height == height && r.isEncodingOf(b.Result.HeaderBytes, r.held.Header):
		r.held = sighting{}
	case r.timeline.excludes(r.held.Header), r.view.Height <= height && slices.ContainsFunc(b.Decoded.Readings, isLater):
		r.fail(RolledBack(r.held.witness, r.held.Header))
	}
}

// followCertificate is called for each height as that is certified. The held header is still held there only if it differs.
func (r *rollback) followCertificate(height uint64) {
	if r.holds() && height == r.held.GetHeight() {
		r.fail(RolledBack(r.held.witness, r.held.Header))
	}
}

// noteReading takes a new reading of this validator's before that is sent.
func (r *rollback) noteReading(reading *wire.Reading) {
	if h := &r.held; r.holds() {
		h.readings = append(h.readings[max(len(h.readings)-keptReadings+1, 0):], reading.GetSignature().GetSignature())
	}
}

// maySign reports whether a share would begin no second history.
func (r *rollback) maySign(round *round) bool {
	return !r.holds() || round.signedBefore || round.anticipation != nil ||
		len(round.camps(anticipatedToo)[string(round.digest[:])]) >= round.set.Witnesses()
}

// doubt takes charge of a share unless it may go now, and reports whether it has. Shares go in the order of their heights.
func (r *rollback) doubt(round *round, share *nodepb.Share) bool {
	waits := len(r.doubted) > 0 || !r.maySign(round)
	if waits {
		r.doubted = append(r.doubted, doubted{round, share})
	}
	return waits
}

// clearDoubted returns the shares that may be signed by now, and drops those that nobody needs any more.
func (r *rollback) clearDoubted() (cleared []doubted) {
	for ; len(r.doubted) > 0 && r.out.Err == nil; r.doubted = r.doubted[1:] {
		switch first := r.doubted[0]; {
		case first.certificate != nil:
		case r.maySign(first.round):
			cleared = append(cleared, first)
		default:
			return cleared
		}
	}
	return cleared
}

func (r *rollback) unreached(now time.Time) string {
	if len(r.doubted) == 0 || !r.holds() || now.Sub(r.doubted[0].at) < stuckAfter {
		return ""
	}
	return fmt.Sprintf("%s has seen block %d, and too few validators know of a block %d that leads to it, "+
		"so this one signs nothing: start any that are down, or run `calltree recover` if the ledger's machines have been put back",
		r.held.witness, r.held.GetHeight(), r.doubted[0].height)
}
