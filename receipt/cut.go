package receipt

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// A cut is a handover that operators sign after a ledger has lost blocks, or its quorum. A Trust follows one only when it is
// told to, so that its user cannot miss the loss. One that it is merely shown is kept aside as an offer. An offer never makes
// the Trust believe a block, but it does make it refuse those that the cut has lost.

// BeyondCutError is the cause when a receipt is of a block that its ledger has lost.
type BeyondCutError = anchor.BeyondCutError

// UnacceptedError is the cause when a ledger has gone on by a cut that the Trust has not accepted. Its signatures are good.
type UnacceptedError struct {
	// Cut is its header. The last block that it keeps is one below that.
	Cut *wire.Header
	// File is what Accept takes.
	File *wire.Succession
	// RivalOf names the accepted cut, if that has the same number. The two exclude each other, so only a third can be accepted.
	RivalOf string
}

// RivalError refuses a well signed cut that has the number of the accepted one. That it was signed does not show that it was
// entered, so it stops nothing until it is given to Contest.
type RivalError struct{ line, known lineage }

func (e *RivalError) Error() string {
	return fmt.Sprintf("cut %s of %s is a rival of cut %s, which has been accepted: %s",
		e.line.cutName(), e.line.newest().Ledger, e.known.cutName(), cut.Supersede)
}

// Contest keeps a rival aside as an offer. It is for one who has had it from so many validators that an honest one has entered
// it.
func (t *Trust) Contest(rival *RivalError) {
	t.mu.Lock()
	defer t.mu.Unlock()
	name := rival.line.newest().Ledger
	if now := t.ledgers[name]; now.offer == nil && now.cutName() == rival.known.cutName() {
		now.offer = &rival.line
		t.ledgers[name] = now
	}
}

// Offer keeps aside a cut that a ledger's validators are known to have shown, even if it is a rival. It changes nothing if the
// cut is badly signed, or has been accepted or superseded.
func (t *Trust) Offer(ledger string, file *wire.Succession) {
	if rival, ok := errors.AsType[*RivalError](t.Follow(ledger, file.GetHandovers())); ok {
		t.Contest(rival)
	}
}

func (e *UnacceptedError) Error() string {
	if e.RivalOf != "" {
		return fmt.Sprintf("ledger %s has entered cut %s, a rival of the accepted cut %s, and what it confirmed after its "+
			"block %d may be lost: %s", e.Cut.Ledger, cut.Name(cut.Certificate(e.File).Header), e.RivalOf, e.Cut.Height-1, cut.Supersede)
	}
	loss := "and what it confirmed after that may be lost, including any change of key or withdrawal"
	if e.Cut.Cut.Whole {
		loss = "with nothing missing by the word of its operators"
	}
	return fmt.Sprintf("ledger %s was recovered by cut %s from its block %d of %s, %s: to go on, run `calltree accept %[1]s`",
		e.Cut.Ledger, cut.Name(cut.Certificate(e.File).Header), e.Cut.Height-1,
		time.UnixMilli(e.Cut.TimeMs).UTC().Format(time.RFC3339), loss)
}

// Unaccepted returns the latest cut of a ledger that the Trust has been shown and has not accepted, or nil.
func (t *Trust) Unaccepted(ledger string) *UnacceptedError {
	t.mu.RLock()
	defer t.mu.RUnlock()
	known := t.ledgers[ledger]
	offer := known.offer
	if offer == nil {
		return nil
	}
	n := offer.lastCut()
	unaccepted := &UnacceptedError{
		Cut: offer.ends[n].Header, File: &wire.Succession{Version: limits.Version, Handovers: offer.handovers[: n+1 : n+1]},
	}
	if offer.cuts() == known.cuts() {
		unaccepted.RivalOf = known.cutName()
	}
	return unaccepted
}

// Cuts returns the headers of a ledger's accepted cuts, oldest first. They must not be changed.
func (t *Trust) Cuts(ledger string) (cuts []*wire.Header) {
	known, _ := t.lineage(ledger)
	for _, end := range known.ends {
		if end.Cut != nil {
			cuts = append(cuts, end.Header)
		}
	}
	return cuts
}

// LatestCut returns the number of a ledger's latest accepted cut, or 0. The headers of its new blocks have that as their Cuts.
func (t *Trust) LatestCut(ledger string) uint32 {
	known, _ := t.lineage(ledger)
	return known.cuts()
}

// CutDigest returns the digest of a ledger's latest accepted cut, or nil. From format 6, its new blocks have that as AfterCut.
func (t *Trust) CutDigest(ledger string) []byte {
	known, _ := t.lineage(ledger)
	if n := known.lastCut(); n >= 0 {
		digest := certify.CutDigest(known.ends[n].Encoded)
		return digest[:]
	}
	return nil
}

// Stands returns a *BeyondCutError if a statement's block has been lost in a cut that the Trust has seen since, or else nil.
func (t *Trust) Stands(statement Statement) error {
	known, _ := t.lineage(statement.Header().Ledger)
	shown := anchor.Header{Header: statement.Header(), Encoded: statement.block.certificate.Header}
	if known.offer != nil {
		return known.offer.lost(shown)
	}
	return known.lost(shown)
}

// Accept follows a ledger's handovers up to a cut, which must be signed by a majority of the validators that it retires. They
// take the place of any others that are known, which were lost. Accepting a cut again, or one that has been superseded,
// changes no handover.
//
// The cut may have lost rejections and withdrawals. Give the ids of all such calls of yours, and no client with this Trust, or
// with a checkpoint of it, signs them again. Otherwise a program that sends one again has it run.
func (t *Trust) Accept(file *wire.Succession, rejected ...CallID) error {
	header := cut.Of(file)
	if header == nil {
		return cut.ErrNotACut
	}
	known, err := t.lineage(header.Ledger)
	if err != nil {
		return err
	}
	line, err := t.branch(known, file.Handovers)
	if err != nil {
		return err
	}
	t.bar(hashIDs(rejected))
	return t.adopt(line)
}

// branch follows handovers, and the cuts among them, from the point at which they leave a lineage.
func (t *Trust) branch(line lineage, handovers []*wire.Certificate) (lineage, error) {
	for _, handover := range handovers {
		header, err := certify.ParseHeader(t.consortium, line.newest().Ledger, handover.GetHeader())
		if err != nil {
			return line, err
		}
		if line.has(header, handover) {
			continue
		}
		from := line.upTo(header.Epoch)
		if from.rivalOf(anchor.Header{Header: header}) >= 0 {
			return line, errors.New("the handovers leave out the rival cut that they follow")
		}
		next, err := certify.FollowCuts(t.verifier, t.consortium, from.newest(), []*wire.Certificate{handover})
		if err != nil {
			return line, err
		}
		line = from.with(next, handover, header)
	}
	return line, nil
}

// adopt puts a lineage in the place of the known one, if it has a later cut.
func (t *Trust) adopt(line lineage) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	name := line.newest().Ledger
	known := t.ledgers[name]
	switch {
	case line.cuts() > known.cuts():
		line.offer = known.offer
		if line.offer != nil && line.offer.cuts() <= line.cuts() {
			line.offer = nil
		}
		line.superseded = known.superseded
		for n, end := range known.ends {
			if end.Cut != nil && !line.has(end.Header, known.handovers[n]) {
				line.superseded = append(slices.Clip(line.superseded), known.handovers[n])
			}
		}
		t.ledgers[name] = line
	case line.cuts() == known.cuts() && line.cutName() != known.cutName():
		return &RivalError{line, known}
	}
	return nil
}

// offer keeps aside the cut that some handovers lead to. It returns why they cannot be followed.
func (t *Trust) offer(known lineage, handovers []*wire.Certificate) error {
	line, err := t.branch(known, handovers)
	name, n := known.newest().Ledger, line.lastCut()
	switch {
	case line.cuts() <= known.cuts() && err != nil:
		return err
	case line.cuts() <= known.cuts():
		return cmp.Or(t.adopt(line), errors.New("the handovers lead through a cut that has been superseded"))
	case !line.signedFrom(known):
		return fmt.Errorf("cut %s of %s is signed by validators that have retired", cut.Name(line.ends[n].Encoded), name)
	}
	t.mu.Lock()
	if now := t.ledgers[name]; line.cuts() > now.cuts() && (now.offer == nil || line.cuts() > now.offer.cuts()) {
		now.offer = &line
		t.ledgers[name] = now
	}
	t.mu.Unlock()
	return t.unaccepted(name, nil) // It may have been accepted meanwhile.
}

func (t *Trust) unaccepted(ledger string, otherwise error) error {
	if unaccepted := t.Unaccepted(ledger); unaccepted != nil {
		return unaccepted
	}
	return otherwise
}

// signedFrom reports whether an honest one of the known validators is behind a lineage with a later cut. Otherwise keys that
// retired long ago could stop every client, by signing a cut of their epoch.
func (l lineage) signedFrom(known lineage) bool {
	current := known.newest()
	if n := len(known.ends); n == 0 || n <= len(l.ends) && bytes.Equal(l.ends[n-1].Encoded, known.ends[n-1].Encoded) {
		return true
	}
	n := slices.IndexFunc(l.ends, func(end anchor.Header) bool { return end.Cut.GetNumber() > known.cuts() })
	seated := slices.DeleteFunc(certify.Seats(l.handovers[n].Signers), func(seat int) bool {
		return current.Seat(l.sets[n].Validators[seat].NodeKey) < 0
	})
	return len(seated) >= current.Witnesses()
}

// lastCut returns the index of the latest cut among the handovers, or -1.
func (l lineage) lastCut() int {
	for n, end := range slices.Backward(l.ends) {
		if end.Cut != nil {
			return n
		}
	}
	return -1
}

func (l lineage) cuts() uint32 {
	if n := l.lastCut(); n >= 0 {
		return l.ends[n].Cut.Number
	}
	return 0
}

func (l lineage) cutName() string {
	if n := l.lastCut(); n >= 0 {
		return cut.Name(l.ends[n].Encoded)
	}
	return ""
}

// rivalOf returns the index of the cut that has taken the place of the one that a header follows, or -1.
func (l lineage) rivalOf(header anchor.Header) int {
	if header.Cuts == 0 {
		return -1
	}
	return slices.IndexFunc(l.ends, func(end anchor.Header) bool {
		return end.Cut.GetNumber() == header.Cuts && !anchor.Follows(end, header.Header)
	})
}

// lost refuses a header that a later cut has left behind. That needs no signature, since it believes nothing.
func (l lineage) lost(header anchor.Header) error {
	if n := l.rivalOf(header); n >= 0 {
		return &BeyondCutError{Cut: l.ends[n], Header: header}
	}
	n := slices.IndexFunc(l.ends, func(end anchor.Header) bool { return end.Cut.GetNumber() > header.Cuts })
	if n < 0 || header.Epoch < l.sets[0].Epoch {
		return nil
	}
	epoch := int(min(header.Epoch-l.sets[0].Epoch, uint64(n)))
	if end := anchor.End(l.ends, epoch); header.Cut == nil && anchor.Beyond(end, header) {
		return &BeyondCutError{Cut: end, Header: header}
	}
	return nil
}

// checkCuts refuses a header that is of another history than the lineage's, whatever its signatures. An epoch that began in a
// lost block may have been used again, with much the same validators.
func (l lineage) checkCuts(header anchor.Header) error {
	if err := l.lost(header); err != nil {
		return err
	}
	if header.Cut == nil && header.Epoch >= l.sets[0].Epoch && header.Cuts != l.upTo(header.Epoch).cuts() {
		return fmt.Errorf("block %d of %s follows its cut number %d, which has not been accepted",
			header.Height, header.Ledger, header.Cuts)
	}
	return nil
}
