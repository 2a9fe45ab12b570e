package replica

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/wire"
)

// ballotsKept is how many of a seat's votes of one kind are kept, since some seats are heard later than others.
const ballotsKept = 8 + openBlocks

// ballot is a vote whose signature is checked only once it would complete a quorum.
type ballot struct {
	statement
	signature []byte
	verified  bool
	at        time.Duration
}

// ballots holds the latest votes by kind and seat.
type ballots [kinds][][ballotsKept]ballot

func newBallots(seats int) (b ballots) {
	for kind := range b {
		b[kind] = make([][ballotsKept]ballot, seats)
	}
	return b
}

func (b *ballots) find(seat int, s statement) *ballot {
	if kept := &b[s.kind][seat][s.slot%ballotsKept]; kept.statement == s {
		return kept
	}
	return nil
}

// skipping counts the seats that have voted to skip a slot.
func (b *ballots) skipping(slot uint64) (seats int) {
	for seat := range b[skip] {
		if b[skip][seat][slot%ballotsKept].slot == slot {
			seats++
		}
	}
	return seats
}

func (r *Replica) receiveVote(seat int, vote *simplexpb.Vote) {
	if vote == nil || vote.Statement.Epoch != r.number {
		return
	}
	if vote.Statement.Kind != skip {
		r.expect(min(vote.Statement.Slot, r.slot()))
	}
	r.tally(seat, vote)
}

// tally counts a vote, and takes the certificate that it completes.
func (r *Replica) tally(seat int, vote *simplexpb.Vote) {
	s := statementOf(vote.Statement)
	if r.ballots.find(seat, s) == nil {
		r.ballots[s.kind][seat][s.slot%ballotsKept] = ballot{s, vote.Signature, seat == r.seat, r.now}
	}
	r.noteTurnout(seat, s)
	if !r.isNews(s) {
		return
	}
	var seats, unverified []int
	for seat := range r.set.Seats() {
		if ballot := r.ballots.find(seat, s); ballot != nil {
			seats = append(seats, seat)
			if !ballot.verified {
				unverified = append(unverified, seat)
			}
		}
	}
	if len(seats) < r.set.Quorum() {
		return
	}
	valid := r.verify(vote.Statement, unverified, func(i int) []byte { return r.ballots.find(unverified[i], s).signature })
	for i, seat := range unverified {
		ballot := r.ballots.find(seat, s)
		ballot.verified = valid[i]
		if !valid[i] {
			ballot.statement = statement{}
			r.shun(seat)
			seats = slices.DeleteFunc(seats, func(other int) bool { return other == seat })
		}
	}
	if len(seats) < r.set.Quorum() {
		return
	}
	proof := &simplexpb.Certificate{Statement: vote.Statement}
	for _, seat := range seats[:r.set.Quorum()] {
		proof.Signers |= 1 << seat
		proof.Signatures = append(proof.Signatures, r.ballots.find(seat, s).signature...)
	}
	r.admit(certificate{s, proof})
}

// learn takes a peer's certificate if it is news. It returns false if the certificate turns out to be forged.
func (r *Replica) learn(proof *simplexpb.Certificate) bool {
	if proof == nil || proof.Statement.Epoch != r.number || !r.isNews(statementOf(proof.Statement)) {
		return true
	}
	c, valid := r.check(proof)
	if valid {
		r.admit(c)
	}
	return valid
}

// check verifies a certificate, unless the replica holds one that says the same. It does not check its own vote again.
func (r *Replica) check(proof *simplexpb.Certificate) (certificate, bool) {
	if proof == nil || proof.Statement.Epoch != r.number || !r.isQuorum(proof.Signers) {
		return certificate{}, false
	}
	s := statementOf(proof.Statement)
	for _, held := range append([]certificate{r.notarized, r.skipped, r.finalized}, r.pending...) {
		if held.statement == s {
			return held, true
		}
	}
	var seats []int
	var signatures [][]byte
	for seat, rest := 0, proof.Signatures; seat < r.set.Seats(); seat++ {
		if proof.Signers&(1<<seat) == 0 {
			continue
		}
		signature := rest[:identity.SignatureBytes]
		rest = rest[identity.SignatureBytes:]
		if known := r.ballots.find(seat, s); known == nil || !known.verified || !bytes.Equal(known.signature, signature) {
			seats, signatures = append(seats, seat), append(signatures, signature)
		}
	}
	valid := r.verify(proof.Statement, seats, func(i int) []byte { return signatures[i] })
	return certificate{s, proof}, !slices.Contains(valid, false)
}

// isQuorum refuses more signers than it takes, since each would have to be checked.
func (r *Replica) isQuorum(signers uint32) bool {
	return r.set.IsQuorum(signers) && bits.OnesCount32(signers) == r.set.Quorum()
}

func (r *Replica) verify(s *simplexpb.Statement, seats []int, signature func(i int) []byte) []bool {
	digest := r.digest(s)
	claims := make([]identity.Claim, len(seats))
	for i, seat := range seats {
		claims[i] = identity.Claim{Digest: digest, Signature: &wire.Signature{PublicKey: r.keys[seat][:], Signature: signature(i)}}
	}
	return r.host.Verify(claims)
}

func (r *Replica) digest(s *simplexpb.Statement) identity.Digest {
	return Digest(r.config.Consortium, r.config.Validators.Ledger, s)
}

// isNews reports whether a certificate for a statement would be of use.
func (r *Replica) isNews(s statement) bool {
	switch s.kind {
	case notarize:
		return s.slot > r.notarized.slot && !r.isPending(s)
	case skip:
		// A skip is useless to a leader without the notarization that it starts from. Honest peers send both.
		return s.slot >= r.slot() && s.since <= r.provedNotarized() && !r.isPending(s)
	default:
		_, known := r.log.Final(r.at(s.height))
		return (s.slot > r.finalized.slot || s.height > r.tip && !known) && !r.isPending(s)
	}
}

func (r *Replica) adopt(c certificate) {
	if c.kind == skip {
		r.skipped, r.spoiled = c, max(r.spoiled, r.voted)
		r.demand(r.slot())
		return
	}
	if c.slot > r.notarized.slot {
		r.notarized = c
		r.endInheritance()
		r.noteNotarization()
	}
	if c.kind == finalize {
		r.log.Finalize(c.proof)
		if c.slot > r.finalized.slot {
			r.noteRun(c.statement)
			r.finalized = c
			r.noteFinalization()
		}
	}
	if r.Leader() == r.seat {
		r.noteSigners(c.proof)
	}
	r.storeCertifiedOffers()
	r.takeUpEarly()
}
