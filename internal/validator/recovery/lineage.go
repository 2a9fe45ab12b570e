package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/validator/shipment"
	"harbourline.example/calltree/wire"
)

// lineage is a ledger's sets from the genesis on. It says which of them must have certified a height.
type lineage struct {
	consortium []byte
	verifier   *certify.Verifier
	sets       []*wire.ValidatorSet
	handovers  []*wire.Certificate
	// ends are the headers of the handovers.
	ends   []*wire.Header
	known  ends
	epochs shipment.Epochs
	// anchored are headers, by height, that are known to be under the anchor of a cut.
	anchored map[uint64][]byte
}

func (r *Rebuilt) follow(view *ledger.View) (l lineage, err error) {
	founders := r.Ledger.Ledger.GetValidators()
	last, err := certify.FollowCuts(r.verifier, r.Ledger.Consortium, founders, view.Handovers)
	if err != nil {
		return l, err
	}
	if !proto.Equal(last, view.Validators) || uint64(len(view.Handovers)) != last.GetEpoch() {
		return l, errors.New("its handovers do not lead from the genesis to its validators")
	}
	l = lineage{consortium: r.Ledger.Consortium, verifier: r.verifier, sets: []*wire.ValidatorSet{founders}}
	l.anchored = map[uint64][]byte{}
	for _, handover := range view.Handovers {
		l.extend(handover)
	}
	return l, nil
}

// extend takes a handover that has been checked.
func (l *lineage) extend(handover *wire.Certificate) {
	header, _ := anchor.Decode(handover.GetHeader())
	l.sets, l.handovers = append(l.sets, header.GetNext()), append(l.handovers, handover)
	l.ends, l.known, l.epochs = append(l.ends, header.Header), append(l.known, header), shipment.EpochsOf(l.handovers)
}

// voters are those who order an epoch's blocks, with the cut to which their votes are bound, as in order.Config.
type voters struct {
	*wire.ValidatorSet
	cut []byte
}

func (l *lineage) votersOf(epoch uint64) voters {
	for n, end := range slices.Backward(l.ends[:epoch]) {
		if end.GetCut() != nil {
			return voters{l.sets[epoch], cut.ToSign(l.handovers[n].Header)}
		}
	}
	return voters{ValidatorSet: l.sets[epoch]}
}

// cutEpoch returns the epoch that began with the last cut, or zero.
func (l *lineage) cutEpoch() (epoch uint64) {
	for _, end := range l.ends {
		if end.GetCut() != nil {
			epoch = end.GetEpoch() + 1
		}
	}
	return epoch
}

// keptAnother reports whether a cut has kept the blocks up to a height, and they have another running digest.
func (l *lineage) keptAnother(height uint64, digest []byte) bool {
	epoch := l.epochs.At(height + 1)
	if epoch >= uint64(len(l.ends)) {
		return false
	}
	end := anchor.End(l.known, int(epoch))
	return end.Cut != nil && end.Height == height+1 && !ledger.CutKeeps(end.Header, digest)
}

// check shows the verifier some consecutive blocks' certificates together, which is cheaper. It remembers its verdicts.
func (l *lineage) check(first uint64, certificates []*wire.Certificate) {
	var claims []certify.Claim
	for n, certificate := range certificates {
		if len(certificate.GetSignature()) > 0 {
			claims = append(claims, certify.Claim{Set: l.sets[l.epochs.At(first+uint64(n))], Certificate: certificate})
		}
	}
	l.verifier.Certificates(claims)
}

// open returns the header of a certificate of this history's block at a height.
func (l *lineage) open(certificate *wire.Certificate, height uint64) (header *wire.Header, err error) {
	set := l.sets[l.epochs.At(height)]
	if l.vouchesFor(certificate, height) {
		header, err = certify.ParseHeader(l.consortium, set.Ledger, certificate.GetHeader())
	} else {
		header, err = certify.Open(l.verifier, l.consortium, set, certificate)
	}
	if err != nil {
		return nil, err
	}
	if header.GetHeight() != height {
		return nil, fmt.Errorf("its certificate is of block %d", header.GetHeight())
	}
	if _, lost := l.known.giveUp(anchor.Header{Header: header, Encoded: certificate.GetHeader()}); lost {
		return nil, errors.New("a cut has given it up")
	}
	return header, nil
}

// own is open for a certificate from elsewhere, or nil. The same keys may have signed that height after a rival cut.
func (l *lineage) own(certificate *wire.Certificate, height uint64) *wire.Header {
	header, err := l.open(certificate, height)
	if err != nil || l.isOfRival(header, certificate) {
		return nil
	}
	return header
}

func (l *lineage) isOfRival(header *wire.Header, certificate *wire.Certificate) bool {
	return header.Cut == nil && l.known.passBy(anchor.Header{Header: header, Encoded: certificate.GetHeader()})
}

// vouchesFor reports whether a block ends its epoch, or is one whose certificate the cut after it stands in for.
func (l *lineage) vouchesFor(certificate *wire.Certificate, height uint64) bool {
	for epoch := l.epochs.At(height); epoch < uint64(len(l.ends)); epoch++ {
		if l.epochs[epoch] == height && l.ends[epoch].GetHeight() == height && proto.Equal(l.handovers[epoch], certificate) ||
			certify.Covers(l.ends[epoch], certificate.GetHeader()) {
			return true
		}
	}
	return l.anchored[height] != nil && bytes.Equal(l.anchored[height], certificate.GetHeader())
}

// Lacks returns why a certificate from elsewhere shows that the ledger went beyond what has been rebuilt, or went another way. It
// returns nil if it does not. One of a later epoch cannot be checked, and is believed.
func (r *Rebuilt) Lacks(certificate *wire.Certificate) error {
	header, err := certify.ParseHeader(r.Ledger.Consortium, r.name(), certificate.GetHeader())
	if err != nil || IsSuperseded(r.lineage.handovers, certificate) {
		return nil //nolint:nilerr // It shows nothing of this ledger as it is now.
	}
	height, epoch := header.GetHeight(), header.GetEpoch()
	if epoch >= uint64(len(r.lineage.sets)) {
		return fmt.Errorf("block %d is of epoch %d, which the sources do not reach", height, epoch)
	}
	if r.lineage.own(certificate, height) == nil {
		return nil // It is forged, or follows a rival, or a cut has given it up already.
	}
	if height > r.Reached().Height {
		return fmt.Errorf("block %d was certified, and the sources end at block %d", height, r.Reached().Height)
	}
	if held, err := r.Archived.Header(height); err == nil && !bytes.Equal(held, certificate.GetHeader()) {
		return fmt.Errorf("another block %d was certified than the sources have", height)
	}
	return nil
}

// Has reports whether a certificate is of one of the rebuilt ledger's blocks.
func (r *Rebuilt) Has(certificate *wire.Certificate) bool {
	height := pointOf(certificate).Height
	held, unknown := r.Archived.Header(height)
	return r.lineage.own(certificate, height) != nil && height <= r.Reached().Height &&
		(unknown != nil || bytes.Equal(held, certificate.GetHeader()))
}
