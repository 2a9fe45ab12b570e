package ledger

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// After a cut, the old validators may still be a quorum somewhere, and lost blocks may have committed any undecided tree. So the
// ledger is closed until every peer has fenced those validators and has said what it saw, and its operators have confirmed what
// it allows. A closed ledger takes no call or query, decides no tree, and presumes no abort. It does enact proposals, so
// ledgers that are cut together can accept each other.
//
// Having the peers fence first, and starting only then, would be simpler. But a peer that is down cannot.

func (l *shared) closed() bool { return l.charter.Cut.GetClosed() }

// changeCut returns the state of the cut, to be changed. Views share the old one.
func (l *losses) changeCut() *wire.CutState {
	l.charter.Cut = proto.CloneOf(l.charter.Cut)
	return l.charter.Cut
}

// judgeCut returns the set from which a peer's cut can be followed, or why it is refused.
func (l *cuts) judgeCut(
	p *peer, header *wire.Header, s *wire.Succession, later []*wire.Certificate,
) (*wire.ValidatorSet, *wire.Fault) {
	follows := p.Cut == nil || slices.ContainsFunc(header.Cut.Earlier, func(d []byte) bool { return bytes.Equal(d, p.Cut) })
	leads := func(from *wire.ValidatorSet) bool {
		if from == nil || !cut.FitsFormat(l.format(), s.Handovers) {
			return false
		}
		reached, err := certify.FollowCuts(l.config.Verifier, l.config.Consortium, from, s.Handovers)
		return err == nil && proto.Equal(reached, header.Next) && header.Cut.Number <= limits.Cuts
	}
	unlessReplaced := func(from *wire.ValidatorSet, doubted bool) (*wire.ValidatorSet, *wire.Fault) {
		if l.has(rule.ReplacedKeysCutNothing) && doubted && !l.isSignedByKnown(p.Validators, cut.Certificate(s)) {
			return nil, l.fault(contract.Invalid, reason.CutByReplacedKeys, p.Peer(), p.Validators.Epoch, p.Validators.Witnesses())
		}
		return from, nil
	}
	switch {
	case p.trees.fences > 0:
		return nil, l.fault(contract.Invalid, reason.StillFenced, p.Peer())
	case header.Cut.Number <= p.Cuts || !follows:
		return nil, l.fault(contract.Invalid, reason.OtherSuccessor, p.Peer())
	case len(later) > 0 && l.leadsOn(header, l.asReleased(later), p.Validators): // The peer was registered as it was after those.
		return unlessReplaced(p.Validators, p.hasGoneOnWithout(header))
	case header.Epoch < p.Validators.Epoch && !proto.Equal(header.Next, p.Validators):
		return nil, l.fault(contract.Invalid, reason.CutIsBehind, p.Peer(), p.Validators.Epoch)
	case leads(p.Validators):
		return unlessReplaced(p.Validators, header.Epoch < p.Validators.Epoch && p.hasGoneOnWithout(header))
	case leads(p.BeforeCut): // It supersedes the last cut.
		return unlessReplaced(p.BeforeCut, p.hasMovedOnSinceCut())
	}
	return nil, l.fault(contract.Invalid, reason.BadCut)
}

// leadsOn reports whether some handovers lead from a cut to a set, and are of the history that follows it.
func (l *losses) leadsOn(cut *wire.Header, handovers []*wire.Certificate, to *wire.ValidatorSet) bool {
	if certify.CheckSet(l.config.Verifier, cut.Next) != nil {
		return false
	}
	reached, err := certify.Follow(l.config.Verifier, l.config.Consortium, cut.Next, handovers)
	last, _ := anchor.Decode(handovers[len(handovers)-1].GetHeader()) // Follow refuses a malformed one.
	return err == nil && proto.Equal(reached, to) && last.GetCuts() == cut.Cut.Number && cut.Cut.Number <= limits.Cuts
}

// acceptCut fences a peer's old validators, and takes their successors. Its streams restart in the next block.
func (l *cuts) acceptCut(header *wire.Header, encoded []byte, from *wire.ValidatorSet) {
	p := l.streams[header.Ledger]
	l.settleHeldCommits(p)
	p.BeforeCut = from
	if last := certify.Later(p.Latest, p.Settled); last != nil && !l.keepsFenced(p, last, header) {
		p.Fenced = last.Header
	}
	digest := certify.CutDigest(encoded)
	if header.Next.Epoch >= from.Epoch {
		p.Validators = header.Next
	}
	p.Cuts, p.Cut, p.Handovers, p.Latest, p.Settled = header.Cut.Number, digest[:], nil, nil, nil
	if l.has(rule.CutsNamed) {
		p.Format = 0 // The cut may have lost a switch.
	}
	p.noteFormat(header)
	p.AcceptedWhileClosed = l.closed() && l.has(rule.PeersCompared)
	p.trees.each(agenda{l.state}.holdLockedBy)
	agenda{l.state}.holdForPeer(p.Peer())
	if p.Expelled {
		l.notePeerChange(p.Peer())
		p.Expelled, p.fates.AdmittedMs = false, max(p.fates.AdmittedMs, l.clock.TimeMs)
	}
}

// keepsFenced reports whether the header from before a peer's earlier cut is to be shown again after a whole one. The peer has
// listed nothing since, so it may have yet to answer for that block. A last block that the new cut lacks serves as well.
func (l *losses) keepsFenced(p *peer, last *wire.Certificate, next *wire.Header) bool {
	r := p.Restart
	if !l.has(rule.WholeCutsDoubted) || !rule.WholeCutsDoubted.In(next.Format()) || !next.Cut.Whole || len(p.Fenced) == 0 ||
		r == nil || r.HeardAll {
		return false
	}
	fenced, _ := anchor.Decode(p.Fenced) // This ledger has checked both.
	latest, _ := anchor.Decode(last.Header)
	lacked := latest.Epoch >= next.Cut.KeptEpoch && anchor.Beyond(anchor.Header{Header: next}, latest)
	return r.HeardEpoch <= fenced.Epoch && !lacked
}

// isOfRival reports whether a peer's header follows another cut than the latest that has been accepted here, though of its
// number.
func (l *losses) isOfRival(p *peer, header *wire.Header) bool {
	named := header.AfterCut() != nil || p.has(rule.CutsNamed)
	return l.has(rule.CutsNamed) && header.Cuts == p.Cuts && named && !bytes.Equal(header.AfterCut(), p.Cut)
}

// certifiesRival is isOfRival for a certificate. It passes over those of epochs that have ended.
func (l *losses) certifiesRival(p *peer, certificate *wire.Certificate) bool {
	header := new(wire.Header)
	return p.Cuts > 0 && untrusted.Unmarshal(certificate.GetHeader(), header) == nil && header.Epoch >= p.Validators.Epoch &&
		l.isOfRival(p, header)
}

// freeze stops the trees that are rooted here, without deciding them. The others fail when the stream to their root restarts.
// No tree may go on after a cut. A lost block may have run it further, and sent its results. If it ran again it could answer
// differently, and yet its vote would tally.
func (l *cuts) freeze() {
	l.rooted.each(func(p *presence) {
		l.halt(p)
		p.Attempt.Returned, p.Attempt.Postponed = false, false
	})
	l.rooted.postponed = 0
	porting{l.state}.stopForCut()
}

func (l *losses) retryLater(cause reason.Cause) *wire.Fault {
	fault := l.fault(contract.Unavailable, cause, l.name)
	fault.RetryAfterMs = limits.RetryAfterMs
	return fault
}

// awaited names the ledgers that keep the ledger closed.
func (l *cuts) awaited() (names []string) {
	for _, p := range l.peers {
		untold := l.lossesWith(p).owedLostCommits() || p.Acknowledged() < p.ToldIn
		if !p.Expelled && !p.isStranger() && (untold || p.Outdated(l.charter.Cuts) || p.Restart != nil && !p.Restart.HeardAll) {
			names = append(names, p.Peer())
		}
	}
	return append(names, l.forgottenPeers()...)
}

// openIfLevel refuses the trees that were undecided at the cut, once it is known that no peer has applied them.
func (l *cuts) openIfLevel() {
	if !l.closed() || l.unconfirmed() || len(l.awaited()) > 0 {
		return
	}
	l.adoptExpulsions()
	l.noteUnheard()
	l.changeCut().Closed = false
	if l.has(rule.GrantsRevoked) {
		l.activateContracts()
	}
	l.rooted.each(func(p *presence) {
		p.KeptByCut = true
		l.abort(p, l.retryLater(reason.CutOff), nil)
	})
	for _, p := range l.peers {
		p.Withheld = true // Its questions have gone unanswered, and this has it ask again.
	}
}

// checkFenced notes a peer whose last block from the old validators is one that a whole cut lacks, unless a cut since that block
// has admitted a loss.
func (l *cuts) checkFenced(p *peer, fenced []byte) {
	header, err := anchor.Decode(released.Hide(l.format(), fenced, &wire.Header{}))
	handovers := l.charter.Handovers
	if !l.closed() || l.charter.Cut.Loss || len(fenced) == 0 || err != nil || header.Epoch >= uint64(len(handovers)) {
		return
	}
	var ends []anchor.Header
	for _, handover := range handovers[header.Epoch:] {
		ends = append(ends, anchor.Header{Header: decodeStored(handover.Header, &wire.Header{}), Encoded: handover.Header})
	}
	admits := func(end anchor.Header) bool { return end.Cut != nil && !end.Cut.Whole }
	if l.has(rule.WholeCutsDoubted) && slices.ContainsFunc(ends, admits) {
		return
	}
	if anchor.Beyond(anchor.End(ends, 0), header) && !l.objects(p) {
		state := l.changeCut()
		state.Later = append(state.Later, &wire.LaterBlock{Peer: p.Peer(), Height: header.Height})
	}
}

// objects reports whether a peer keeps the ledger closed with such a block.
func (l *cuts) objects(p *peer) bool {
	return l.closed() && slices.ContainsFunc(l.charter.Cut.Later, func(b *wire.LaterBlock) bool { return b.Peer == p.Peer() })
}

// inspectCut is nil for a ledger that has had none. It does not name a peer that has answered, and only waits for another to.
func (l *cuts) inspectCut() *wire.CutState {
	state := proto.CloneOf(l.charter.Cut)
	for _, lost := range l.charter.LostSchedule.GetActivations() {
		state.Revoked = append(state.Revoked, describeEnd(lost))
	}
	if l.unconfirmed() {
		state.Awaited = l.unanswered()
		if len(state.Awaited) == 0 {
			state.Inventory = l.inventory()
		}
	} else if l.closed() {
		state.Awaited = slices.DeleteFunc(l.awaited(), func(name string) bool {
			p := l.streams[name]
			return p != nil && p.Restart != nil && l.lossesWith(p).awaitsDeposits()
		})
	}
	return state
}
