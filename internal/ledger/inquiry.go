package ledger

import (
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// AnswerFate says what became of a tree here. It reads the ledger only through look, which it calls several times, so that
// blocks can go on while it hashes. The answer is that of the ledger as the last look saw it.
func AnswerFate(asked *wire.FateRequest, look func(func(*Ledger)) error) (*wire.FateResponse, error) {
	var name string
	var serials []uint64
	var more bool
	answer := &wire.FateResponse{}
	err := look(func(l *Ledger) {
		name, serials, more = l.name, l.knownSerials(asked.Root), l.mayBeHeldAgain(l.streams[asked.Root])
		l.describeRoot(asked, answer)
	})
	if serial, found := request.FindSerial(name, serials, asked.Clue); found {
		err = look(func(l *Ledger) {
			answer = l.fateOf(asked, serial)
			if root := l.streams[asked.Root]; root != nil && asked.WantsVoucher {
				answer.Voucher = root.voucherOf(serial)
			}
			l.describeRoot(asked, answer)
		})
		_, answer.Proof = request.FateTokens(name, serial)
		return answer, err
	}
	for after := ""; more && err == nil; more = after != "" {
		var commits map[uint64][]byte
		err = look(func(l *Ledger) {
			commits, after = l.finishedCommits(asked, after)
			l.describeRoot(asked, answer)
		})
		if serial, found := request.FindSerial(name, slices.Collect(maps.Keys(commits)), asked.Clue); found {
			answer.Fate, answer.CommitProof = wire.Fate_FATE_COMMITTED, commits[serial]
			_, answer.Proof = request.FateTokens(name, serial)
			break
		}
	}
	return answer, err
}

// mayBeHeldAgain reports whether a settlement may ask about a commit that every participant had applied. A cut can undo that.
func (l *settlements) mayBeHeldAgain(root *peer) bool {
	return root != nil && (root.Expelled || l.settlesAfterCut(root)) && l.has(rule.LostCommitsSent) &&
		slices.ContainsFunc(l.peers, func(holder *peer) bool { return holder != root && holder.Cuts > 0 })
}

// finishedCommits returns the proofs, by serial, in one page of the records after a key. The last page has no next key.
func (l *settlements) finishedCommits(asked *wire.FateRequest, after string) (proofs map[uint64][]byte, next string) {
	earliestMs := asked.LeaseEnd - limits.LeaseGraceMs - limits.DeadlineMs - limits.ClockLeadMs
	proofs, room := map[uint64][]byte{}, limits.LevelledBytes
	root := l.streams[asked.Root]
	l.store.Scan(root.takenLog.prefix, after, func(key string, value []byte) bool {
		head := recordHead(value)
		if !root.Expelled && head.Sequence >= stream.Start(root.Cuts, 0) { // The root decides its later trees itself.
			return false
		}
		if head.TimeMs >= earliestMs {
			for _, commit := range decodeStored(value, &ledgerpb.Record{}).Commits {
				if len(commit.Proof) > 0 {
					proofs[commit.Serial] = commit.Proof
				}
			}
		}
		room -= len(key) + len(value)
		if room <= 0 {
			next = strings.Clone(key)
		}
		return room > 0
	})
	return proofs, next
}

// describeRoot adds what holds for any tree of the root.
func (l *settlements) describeRoot(asked *wire.FateRequest, answer *wire.FateResponse) {
	root := l.streams[asked.Root]
	answer.Closed = asked.LeaseEnd > 0 && l.clock.TimeMs >= asked.LeaseEnd && l.has(rule.ClosedTrees) &&
		(root == nil || root.Expelled)
	if root != nil {
		answer.ForgotMs = root.fates.ForgotMs
	}
	// A bare answer that the tree is in doubt does not say whether it has voted.
	if root != nil && l.settlesAfterCut(root) && (answer.Fate != wire.Fate_FATE_IN_DOUBT || answer.StartedMs != 0) {
		answer.RootCuts = root.Cuts
	}
}

// mayHaveDisowned reports whether this ledger may have told a settlement that it has no part in a tree, before it let the root
// in. Clocks that were ahead made every lease look over, so that goes for any tree from before they were put right.
func (l *peering) mayHaveDisowned(root *peer, t *ledgerpb.Tree) bool {
	admitted, setBack := root.fates.AdmittedMs, l.clock.SetBackMs
	return t.LeaseEnd <= min(admitted, l.clock.TimeMs) ||
		0 < setBack && setBack <= admitted && t.StartedMs <= setBack+limits.ClockLeadMs
}

func (l *settlements) fateOf(asked *wire.FateRequest, serial uint64) *wire.FateResponse {
	if p := l.presenceOf(asked.Root, serial); p != nil {
		return l.describeDoubt(p, asked)
	}
	if root := l.streams[asked.Root]; root != nil {
		fate := &wire.FateResponse{Fate: root.fates.of(serial), CommitProof: root.fates.proofOf(serial)}
		if place, settled := root.fates.findSettled(serial); settled && fate.Fate == wire.Fate_FATE_ABORTED {
			l.nameWitnesses(fate, root.fates.Settled[place].Height)
			fate.Token = root.fates.Settled[place].Token
		}
		return fate
	}
	for c := range l.unapplied.Values() {
		if c.Serial == serial {
			return &wire.FateResponse{Fate: wire.Fate_FATE_COMMITTED, CommitProof: c.Proof}
		}
	}
	return &wire.FateResponse{}
}

// knownSerials returns those of a root's trees that are here or are remembered, in no order.
func (l *settlements) knownSerials(root string) (serials []uint64) {
	if other := l.streams[root]; other != nil {
		serials = slices.AppendSeq(slices.Collect(other.trees.bySerial.Keys()), other.fates.applied.Keys())
		for _, settled := range other.fates.Settled {
			serials = append(serials, settled.Serial)
		}
	} else if root == l.name {
		serials = slices.Collect(l.rooted.bySerial.Keys())
		for c := range l.unapplied.Values() {
			serials = append(serials, c.Serial)
		}
	}
	return serials
}

func (l *settlements) settlesAfterCut(root *peer) bool {
	return root.Cuts > 0 && l.has(rule.CutTreesSettled)
}

// maySettle reports whether operators may end a tree, because its root has been expelled or has lost the power to decide it. A
// root that has been cut must first have sent the decisions of the blocks that it has kept.
func (l *settlements) maySettle(p *presence) bool {
	if p.isRoot() {
		return false
	}
	root := p.forest.root
	return root.Expelled || l.settlesAfterCut(root) && l.predatesCut(p) && root.Restart == nil && !root.Outdated(l.charter.Cuts)
}

func (l *settlements) describeDoubt(p *presence, asked *wire.FateRequest) *wire.FateResponse {
	doubt := &wire.FateResponse{Fate: wire.Fate_FATE_IN_DOUBT}
	if !l.maySettle(p) {
		return doubt
	}
	if root := p.forest.root; l.settlesAfterCut(root) {
		doubt.RootCuts, doubt.BeforeCut, doubt.Claim = root.Cuts, l.predatesCut(p), l.lossesWith(root).claimOf(p)
	}
	// A tree that a cut has brought back may have finished, and the others' records of it may have expired.
	doubt.Voted, doubt.Unrecorded, doubt.Fenced = p.mayHaveCommitted(), !p.Recorded || p.KeptByCut, p.Fenced
	doubt.StartedMs, doubt.LeaseEnd, doubt.Lapsed = p.Tree.StartedMs, p.Tree.LeaseEnd, p.LeaseOver
	doubt.Provable, doubt.Proved, doubt.Latecomers = p.provable(), l.provedVotes(p, asked.GetCommitProof()) > 0, p.Tree.Latecomers
	doubt.CommitHeld, doubt.CommitProof, doubt.Unread = p.CommitHeld, p.HeldProof, doubt.Voted && l.mayHideCommit(p)
	if p.Fenced {
		l.nameWitnesses(doubt, p.FencedAt)
	}
	if p.Fenced && l.has(rule.DepositsKept) {
		doubt.Token = p.token(fenceToken)
	}
	for _, other := range l.peers {
		if other.Expelled {
			doubt.Expelled = append(doubt.Expelled, other.Peer())
		} else {
			doubt.Peers = append(doubt.Peers, other.Peer())
		}
		if l.has(rule.SettlementsChecked) && other.mayNotSign() {
			doubt.Unsigning = append(doubt.Unsigning, other.Peer())
		}
	}
	doubt.Expelled, doubt.ChecksEvidence = append(doubt.Expelled, l.charter.Barred...), l.has(rule.SettlementsChecked)
	doubt.DemandsCertificate = l.has(rule.CommitsVouched)
	if doubt.DemandsCertificate && len(asked.GetVoucher()) > 0 {
		if h := l.newHearing(p); h.takeVoucher(asked.Voucher) {
			doubt.VouchedProof = h.Proof
		}
	}
	return doubt
}
