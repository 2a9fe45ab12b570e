package ledger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/protocol/sites"
	"harbourline.example/calltree/wire"
)

// A ledger that has lost blocks, or its quorum, goes on by a cut. That is a block which nobody orders: operators draft its header
// from the last state that they have, a majority of the validators sign it, and each validator that has that state enters it. It
// ends the epoch as a handover does, and leaves the ledger closed.
//
//	cut.go        the cut is drafted and entered
//	closed.go     each peer accepts it by a proposal, and the ledger opens when it is level with them all
//	reopen.go     and its own operators have confirmed every grant
//	level.go      two ledgers tell each other of the commits that the other lacks
//	commitlog.go  from records that they have always kept
//	lost.go       those are made good, or named as split

// CutTerms is what operators choose about a cut.
type CutTerms struct {
	// Next are the validators of the new epoch, by seat. If it is nil, they are those of the epoch that ends.
	Next []*wire.Validator
	// Handovers is the longest chain from epoch 0 that anyone can show. It may lead past the state, and may be nil if it does not.
	Handovers []*wire.Certificate
	// Supersedes are cuts outside that chain that some peer may have accepted.
	Supersedes []*wire.Certificate
	// Uncertified are the encoded headers of the last blocks that lack certificates.
	Uncertified [][]byte
	// Nonce is random. Without it the same state would give the same cut twice, and everyone would have accepted the second.
	Nonce [sha256.Size]byte
	// StateHash, Barred and Sites are as in wire.Cut.
	StateHash []byte
	Barred    [][]byte
	Sites     []*wire.Placement
}

// DraftCut returns the unsigned file of a cut after the ledger's last block. It changes nothing. The cut takes the ledger to the
// newest format, since that is what keeps the ledger and its peers together afterwards.
func (l *Ledger) DraftCut(terms CutTerms) (*wire.Succession, error) {
	handovers := terms.Handovers
	if len(handovers) < len(l.charter.Handovers) {
		handovers = l.charter.Handovers
	}
	ending, err := l.followOwn(handovers)
	if err != nil {
		return nil, err
	}
	header := l.cutHeader(limits.Format, terms.Nonce)
	header.Epoch, header.Next = ending.Epoch, ending.Successors(ending.Scheme)
	if terms.Next != nil {
		header.Next.Validators = terms.Next
	}
	c := header.Cut
	c.StateHash, c.Barred = terms.StateHash, terms.Barred
	c.Sites = slices.DeleteFunc(slices.Clone(terms.Sites), func(p *wire.Placement) bool { // No program of format 5 reads a site.
		return p.Site == sites.Of(l.charter.Sites, p.Validator)
	})
	for _, encoded := range terms.Uncertified {
		digest := certify.HeaderDigest(encoded)
		c.Uncertified = append(c.Uncertified, digest[:])
	}
	for _, handover := range slices.Concat(handovers, terms.Supersedes) {
		earlier, err := certify.ParseHeader(l.config.Consortium, l.name, handover.Header)
		if err != nil {
			return nil, err
		}
		if earlier.Epoch >= ending.Epoch {
			return nil, fmt.Errorf("a cut of epoch %d can be superseded only from a later one: enter a cut first", earlier.Epoch)
		}
		if digest := certify.CutDigest(handover.Header); earlier.Cut != nil {
			c.Number, c.Earlier = max(c.Number, earlier.Cut.Number+1), append(c.Earlier, digest[:])
		}
	}
	if err := certify.CheckCut(l.config.Verifier, ending, header); err != nil {
		return nil, err
	}
	if _, err := l.rotationAfter(header); err != nil {
		return nil, err
	}
	if header.SizeVT() > limits.HeaderBytes && len(c.Barred) > 0 {
		return nil, fmt.Errorf("the cut has no room to bar %d calls and keys: give fewer receipts, and have members withdraw the "+
			"other calls while the ledger is closed", len(c.Barred))
	}
	return &wire.Succession{
		Version: limits.Version, Handovers: append(slices.Clip(handovers), &wire.Certificate{Header: encode(header)}),
	}, nil
}

// cutHeader returns the part of a cut's header that the state decides.
func (l *Ledger) cutHeader(format uint32, nonce [sha256.Size]byte) *wire.Header {
	l.sealAll()
	digest, root := identity.Hash("calltree cut", l.chain.StateDigest), merkle.New(nil).Root()
	header := &wire.Header{
		Version: limits.Version, Consortium: l.config.Consortium, Ledger: l.name, Height: l.chain.Height + 1, TimeMs: l.clock.TimeMs,
		Setbacks: l.clock.Setbacks, LeafRoot: root[:], Listed: new(uint32(0)),
		StateDigest: digest[:],
		Cut:         &wire.Cut{Number: 1, KeptEpoch: l.charter.Validators.Epoch},
	}
	if rule.CutsNamed.In(format) {
		header.Cuts, header.StateDigest = l.charter.Cuts, slices.Concat(digest[:], nonce[:], l.cutDigest)
	}
	header.StateDigest = append(header.StateDigest, byte(format))
	last := l.charter.Unsealed
	if n := len(l.charter.Handovers); last == nil && n > 0 {
		last = l.charter.Handovers[n-1].Header
	}
	began := decodeStored(last, &wire.Header{}).Height
	header.Earlier = anchor.Peaks(l.chain.EpochPeaks).Commitment(l.chain.Height - began)
	return header
}

func nonceOf(cut *wire.Header) (nonce [sha256.Size]byte) {
	digest := cut.GetStateDigest()
	copy(nonce[:], digest[min(len(digest), sha256.Size):])
	return nonce
}

// digestOfCut is nil for a ledger that has had none.
func digestOfCut(state *wire.CutState) []byte {
	if state == nil {
		return nil
	}
	digest := certify.CutDigest(state.Header)
	return digest[:]
}

// followOwn returns the set to which a chain of this ledger's handovers leads, if the state is on it.
func (l *Ledger) followOwn(handovers []*wire.Certificate) (*wire.ValidatorSet, error) {
	c := l.charter
	from, known := c.Validators, c.Handovers
	if c.Unsealed != nil {
		from, known = c.Previous, append(slices.Clip(known), &wire.Certificate{Header: c.Unsealed})
	}
	if len(handovers) < len(known) {
		return nil, fmt.Errorf("the state is past the end of epoch %d, and no certificate of that handover was given", len(handovers))
	}
	for epoch, handover := range known {
		if !bytes.Equal(handover.Header, handovers[epoch].GetHeader()) {
			return nil, fmt.Errorf("the state has another end of epoch %d than the handovers", epoch)
		}
	}
	set, err := certify.FollowCuts(l.config.Verifier, l.config.Consortium, from, handovers[len(c.Handovers):])
	if err == nil && set.Epoch != uint64(len(handovers)) {
		err = errors.New("the handovers are not one for each epoch")
	}
	return set, err
}

// EnterCut executes the block of a signed cut that was drafted from this very state. The result is sealed, and is a checkpoint.
// Its certificate is the file's last.
func (l *Ledger) EnterCut(s *wire.Succession) (*Result, error) {
	header := cut.Of(s)
	own := l.ownPartOf(header)
	switch {
	case header == nil:
		return nil, cut.ErrNotACut
	case header.Height != own.Height:
		return nil, fmt.Errorf("the cut keeps the blocks up to %d, and the state is at block %d", header.Height-1, l.chain.Height)
	case !bytes.Equal(header.StateDigest, own.StateDigest) || header.Cut.KeptEpoch != own.Cut.KeptEpoch ||
		!proto.Equal(header.Earlier, own.Earlier):
		return nil, fmt.Errorf("the cut was drafted from another block %d than the state's", l.chain.Height)
	}
	if err := cut.CheckClaim(header); err != nil {
		return nil, err
	}
	next, err := l.followOwn(s.Handovers)
	if err != nil {
		return nil, err
	}
	previous, _ := l.followOwn(s.Handovers[:len(s.Handovers)-1]) // It is a part of the same chain.
	c, encoded := l.charter, cut.Certificate(s).Header
	added := &wire.Succession{Handovers: s.Handovers[len(c.Handovers):]}
	seed := identity.Hash("calltree seed", l.chain.Seed, encode(added))
	l.chain.Height, l.chain.Seed, l.chain.EpochPeaks = header.Height, seed[:], nil
	l.chain.StateDigest = header.StateDigest[:sha256.Size]
	l.clock.Readings, l.clock.Heights = make([]int64, next.Seats()), make([]uint64, next.Seats())
	c.Handovers = slices.Concat(c.Handovers, added.Handovers)
	rotation, _ := l.rotationAfter(header) // Its signers have checked that.
	c.Previous, c.Validators, c.Unsealed, c.Rotation, c.ResizingFrom = previous, next, nil, rotation, 0
	if rotation.Resizes() {
		c.ResizingFrom = header.Height
	}
	c.Observers = unseated(c.Observers, next)
	if rule.RotationsOutliveCuts.In(header.Format()) {
		l.followLostSeats(added.Handovers[:len(added.Handovers)-1])
	}
	for _, placement := range header.Cut.Sites {
		_ = l.place(placement) // A malformed one is passed over, since no rule depends on it.
	}
	if l.closed() {
		l.noteUnheard()
	}
	l.awaitLostSchedule(header)
	state := &wire.CutState{Header: encoded, Closed: true, Loss: !header.Cut.Whole, Barred: c.Cut.GetBarred()}
	state.Unconfirmed = rule.ReopeningsConfirmed.In(header.Format())
	state.Unlisted, state.Adopted, state.Stopped = c.Cut.GetUnlisted(), c.Cut.GetAdopted(), c.Cut.GetStopped()
	if c.Cut.GetClosed() { // Nobody may have been told yet of what the earlier cut lost.
		state.Loss, state.Splits = state.Loss || c.Cut.Loss, c.Cut.Splits
	}
	if header.Cut.Number > c.Cuts+1 { // A lost cut may have been made from a state with no key.
		c.ChecksTags = false
	}
	c.Cuts, c.Cut, c.CutEpoch = header.Cut.Number, state, next.Epoch
	l.cutDigest, l.signedCut = digestOfCut(state), cut.ToSign(encoded)
	agenda{l.state}.holdCommitted()
	l.eachPresence(agenda{l.state}.holdLockedBy)
	l.raiseFormat(header.Format())
	c.HasLost = c.HasLost || state.Loss && l.has(rule.CommitsDenied)
	l.barKeys(header.Cut.Barred, "")
	l.loadBarredCalls()
	l.skipLostVersions(header.Cut)
	result := &Result{Header: header, HeaderBytes: encoded, Tree: merkle.New(nil), Checkpoint: l.checkpoint(true)}
	result.View = l.View()
	return result, nil
}
