package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
)

// After its cut, a root learns of its lost commits from their participants. What they show is only a claim, since a faulty one
// can have the proof from a single liar on the holder. So a holder commits only once the root has checked its own certificate:
//
//  1. The holder asks about the tree, and the root asks each claimant for the certificate.
//  2. The claimant shows its voucher, or the receipt on which it has settled the tree.
//  3. The root checks that against its own past validators, as own_certificates.go says, and has the holder ask again.
//
// Until then, a claim that counts the holder's vote keeps the tree in doubt, and only a guess can end it. Any other claim is
// false, or is of a commit in which the holder has no part, so it stands in the way of no abort.
//
// Sending every voucher with the claims would save a round trip. But few of those trees are in doubt anywhere, and each voucher
// takes a check of signatures.

const (
	// checkedPrefix is followed by a serial and a claimant whose certificate this root has checked. The value is the claim's
	// proof, or noProof if the certificate was not sound.
	checkedPrefix = "#lv/"
	// claimedPrefix is followed by the root and the serial of a tree that a claim has kept in doubt here. The value is the proof.
	claimedPrefix = "#lc/"
	noProof       = "-"
)

func checkedKey(serial uint64, claimant string) string {
	return fmt.Sprintf("%s%016x/%s", checkedPrefix, serial, claimant)
}

func (v peerLosses) claimedKey(serial uint64) string {
	return fmt.Sprintf("%s%s/%016x", claimedPrefix, v.Peer(), serial)
}

// trustsClaims reports whether the peer would commit on a claim, though this ledger's format forbids that.
func (v peerLosses) trustsClaims() bool {
	return v.l.has(rule.LostCommitsCertified) && !v.has(rule.LostCommitsCertified)
}

// certify completes a root's answer to a holder, and asks for the certificates that it lacks.
func (l *peering) certify(asker *peer, answer *ledgerpb.Followed, shown []shownCommit) {
	if !l.has(rule.LostCommitsCertified) {
		return
	}
	for _, commit := range shown {
		switch {
		case !slices.Contains(request.LedgersOfProof(commit.Proof), asker.Peer()):
		case bytes.Equal(l.store.Get(checkedKey(answer.Serial, commit.by)), commit.Proof):
			answer.Certified = append(answer.Certified, commit.Proof)
		default:
			answer.Claimants = append(answer.Claimants, commit.by)
			l.askForCertificate(l.streams[commit.by], answer.Serial)
		}
	}
	slices.SortFunc(answer.Certified, bytes.Compare)
	answer.Certified = slices.CompactFunc(answer.Certified, bytes.Equal)
	if l.lossesWith(asker).trustsClaims() && len(answer.Claimants) > 0 {
		answer.Proofs, answer.Unheard = answer.Certified, slices.Concat(answer.Unheard, answer.Claimants)
	}
}

func (l *peering) askForCertificate(claimant *peer, serial uint64) {
	mayAsk := claimant.has(rule.LostCommitsCertified) && l.lossesWith(claimant).mayBeAsked()
	if mayAsk && l.store.Get(checkedKey(serial, claimant.Peer())) == nil {
		inquiry := &ledgerpb.Doubt{Tree: &ledgerpb.Commit{Serial: serial}, WantsCertificate: true}
		l.sayOfCut(claimant, &ledgerpb.Levelling{Inquiry: inquiry})
	}
}

// showCertificate answers a root. It says nothing if this ledger has none.
func (v levelling) showCertificate(serial uint64) {
	certified := &ledgerpb.Certified{Voucher: v.voucherOf(serial)}
	if place, found := v.fates.findSettled(serial); found {
		certified.Receipt, certified.LeaseEnd = v.fates.Settled[place].Receipt, v.fates.Settled[place].LeaseEnd
	}
	v.l.meter.spent += certificateSteps
	if size := len(certified.Voucher) + len(certified.Receipt); 0 < size && size <= limits.VoucherBytes {
		v.say(&ledgerpb.Levelling{Testimony: &ledgerpb.Commit{Serial: serial, Certified: certified}})
	}
}

// checkCertificate takes only one certificate from each claimant, and only for the proof that it has claimed. A holder may have
// aborted on the strength of that one, so a faulty claimant must not bring another later.
func (v levelling) checkCertificate(serial uint64, certified *ledgerpb.Certified) {
	l, key := v.l, checkedKey(serial, v.Peer())
	claim := decodeStored(l.store.Get(lostKey(serial)+v.Peer()), &ledgerpb.Commit{}).Proof
	if len(claim) == 0 || l.store.Get(key) != nil {
		return
	}
	l.meter.spent += certificateSteps
	if !l.hasCertified(serial, claim, certified) {
		l.store.Set(key, []byte(noProof))
		return
	}
	l.store.Set(key, claim)
	for _, holder := range l.peers {
		named := slices.Contains(request.LedgersOfProof(claim), holder.Peer())
		if h := l.levellingWith(holder); named && holder != v.peer && h.has(rule.LostCommitsCertified) && h.mayBeAsked() {
			h.say(&ledgerpb.Levelling{Followed: &ledgerpb.Followed{Serial: serial, AskAgain: true}})
		}
	}
}

// heedsProofs commits a tree on its root's answer, or keeps it in doubt for a claim. It returns false if no proof concerns it.
func (v levelling) heedsProofs(p *presence, answer *ledgerpb.Followed) bool {
	l := v.l
	if !l.has(rule.LostCommitsCertified) {
		return v.followClaims(p, answer.Proofs)
	}
	counts := func(proof []byte) bool { return l.isCountedIn(p, proof) }
	switch i := slices.IndexFunc(answer.Certified, counts); {
	case p.InLine:
	case answer.AskAgain:
		l.askNow(p)
	case i >= 0 && p.Fenced:
		p.holdCommit(answer.Certified[i])
	case i >= 0 && l.putInLine(p, answer.Certified[i]):
	case i >= 0:
		l.onDecision(v.peer, answer.Serial, l.provedVotes(p, answer.Certified[i]), answer.Certified[i])
	case slices.ContainsFunc(answer.Proofs, func(proof []byte) bool { return v.noteClaim(p, proof) }):
		v.Unheard = soundNames(answer.Claimants)
		if len(v.Unheard) == 0 { // The root must switch before it can ask them.
			v.Unheard = []string{v.Peer()}
		}
	default:
		return false
	}
	return true
}

// holdCommit keeps the root's commit of a fenced tree for the settlement, which alone can apply it.
func (p *presence) holdCommit(proof []byte) { p.CommitHeld, p.HeldProof = true, bytes.Clone(proof) }

// noteClaim reports whether a proof with no certificate may be that of a lost commit of the tree.
func (v levelling) noteClaim(p *presence, proof []byte) bool {
	if !v.l.predatesCut(p) || !v.l.isCountedIn(p, proof) {
		return false
	}
	if v.claimOf(p) == nil {
		v.l.store.Set(v.claimedKey(p.Tree.Serial), bytes.Clone(proof))
	}
	return true
}

func (l *settlements) isCountedIn(p *presence, proof []byte) bool {
	return len(proof) <= limits.ProofBytes && l.provedVotes(p, proof) > 0
}

// claimOf is nil unless a claim has kept the tree in doubt.
func (v peerLosses) claimOf(p *presence) []byte {
	return bytes.Clone(v.l.store.Get(v.claimedKey(p.Tree.Serial)))
}

// overruleClaim comes before a guess aborts a tree. The root has taken any claim for a commit, so it must name this ledger too
// among those that lack the deal.
func (v levelling) overruleClaim(p *presence) {
	commit := commitOf(p.Tree)
	commit.Proof = v.claimOf(p)
	if commit.Proof != nil {
		v.tellDropped(commit)
	}
}
