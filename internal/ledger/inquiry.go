package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// AnswerFate says what became of a tree here. It reads the ledger only through look, which it calls twice, so that blocks
// can go on while it hashes. The answer is that of the ledger as the last look saw it.
func AnswerFate(asked *wire.FateRequest, look func(func(*Ledger)) error) (*wire.FateResponse, error) {
	var name string
	var serials []uint64
	answer := &wire.FateResponse{}
	err := look(func(l *Ledger) {
		name, serials = l.name, l.knownSerials(asked.Root)
		l.describeRoot(asked, answer)
	})
	if serial, found := request.FindSerial(name, serials, asked.Clue); found {
		err = look(func(l *Ledger) {
			answer = l.fateOf(asked, serial)
			l.describeRoot(asked, answer)
		})
		_, answer.Proof = request.FateTokens(name, serial)
	}
	return answer, err
}

// describeRoot adds what holds for any tree of the root.
func (l *settlements) describeRoot(asked *wire.FateRequest, answer *wire.FateResponse) {
	root := l.streams[asked.Root]
	answer.Closed = asked.LeaseEnd > 0 && l.clock.TimeMs >= asked.LeaseEnd && l.has(rule.ClosedTrees) &&
		(root == nil || root.Expelled)
	if root != nil {
		answer.ForgotMs = root.fates.ForgotMs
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
		return l.describeDoubt(p, asked.CommitProof)
	}
	if root := l.streams[asked.Root]; root != nil {
		fate := &wire.FateResponse{Fate: root.fates.of(serial), CommitProof: []byte(root.fates.applied.Get(serial).proof)}
		if place, settled := root.fates.findSettled(serial); settled {
			fate.CommitProof = root.fates.Settled[place].Proof
			if fate.Fate == wire.Fate_FATE_ABORTED {
				l.nameWitnesses(fate, root.fates.Settled[place].Height)
			}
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

func (l *settlements) describeDoubt(p *presence, proof []byte) *wire.FateResponse {
	doubt := &wire.FateResponse{Fate: wire.Fate_FATE_IN_DOUBT}
	if p.isRoot() || !p.forest.root.Expelled {
		return doubt
	}
	doubt.Voted, doubt.Unrecorded, doubt.Fenced = p.mayHaveCommitted(), !p.Recorded, p.Fenced
	doubt.StartedMs, doubt.LeaseEnd, doubt.Lapsed = p.Tree.StartedMs, p.Tree.LeaseEnd, p.LeaseOver
	doubt.Provable, doubt.Proved, doubt.Latecomers = p.provable(), l.provedVotes(p, proof) > 0, p.Tree.Latecomers
	doubt.CommitHeld, doubt.CommitProof, doubt.Unread = p.CommitHeld, p.HeldProof, doubt.Voted && l.mayHideCommit(p)
	if p.Fenced {
		l.nameWitnesses(doubt, p.FencedAt)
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
	return doubt
}
