package ledger

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A participant that has lost a deal along with its root has nothing to ask about. But the proof names it. So the root lists each
// commit that it learns it has lost, and sends it to every participant that has been heard and has not shown it. A participant
// that holds the tree then asks about it. Any other names the deal as split, and tells the root.

// lostListPrefix is followed by a number that counts from 0. The value is a Commit.
const lostListPrefix = "#ll/"

func lostListKey(number uint64) string { return fmt.Sprintf("%s%016x", lostListPrefix, number) }

func (l *losses) listLost(commit *ledgerpb.Commit) {
	listed := &ledgerpb.Commit{Serial: commit.Serial, Signers: commit.Signers, Id: commit.Id, Proof: commit.Proof}
	listed.Parties = commit.Parties
	l.store.Set(lostListKey(l.charter.LostCommits), encode(listed))
	l.charter.LostCommits++
}

func (v peerLosses) owedLostCommits() bool {
	return v.Told < v.l.charter.LostCommits && v.takesLostCommits()
}

// takesLostCommits is false for a peer whose format has no such records, or would apply one that nobody has checked.
func (v peerLosses) takesLostCommits() bool { return v.has(rule.LostCommitsSent) && !v.trustsClaims() }

func (v levelling) sendLostCommits() {
	if !v.owedLostCommits() || v.Expelled || !v.heard() || v.l.objects(v.peer) || v.Acknowledged() < v.ToldIn {
		return
	}
	for room := limits.LevelledBytes; room > 0 && v.owedLostCommits(); v.Told++ {
		commit := decodeStored(v.l.store.Get(lostListKey(v.Told)), &ledgerpb.Commit{})
		room -= messageBytes + commit.SizeVT()
		if v.lacksLost(commit) {
			if v.l.has(rule.StandingGoesFirst) && v.standsUnheard() { // A closed peer passes over what comes with the standing.
				return
			}
			v.Open(0)
			record := &ledgerpb.Record{Sequence: v.Filling(), Commits: []*ledgerpb.Commit{commit}}
			v.tell(record)
			v.sentLog.write(record, v.Told)
		}
	}
	if v.owedLostCommits() { // The acknowledgement brings the block that goes on.
		v.Ask()
		v.ToldIn = v.Filling()
	}
}

// lacksLost reports whether the peer had a part in a lost commit, and has not applied it. One that could not list all its commits
// may have applied it and forgotten that.
func (v peerLosses) lacksLost(commit *ledgerpb.Commit) bool {
	return slices.Contains(request.LedgersOfProof(commit.Proof), v.Peer()) && v.Done.GetUnlistedMs() == 0 &&
		v.l.store.Get(lostKey(commit.Serial)+v.Peer()) == nil
}

// mayLackToo names the peers that may have lost a commit along with this ledger or since, and that it has no way to ask. Without
// the proof, any of them may have taken part.
func (l *losses) mayLackToo(key string, droppedBy []string) (names []string) {
	stored := l.store.Get(lostSerialPrefix + key)
	if stored == nil {
		return nil
	}
	lost := decodeStored(stored, &ledgerpb.Commit{})
	if lost.Unsure { // One that has had no cut may have rolled its part back.
		for _, p := range l.peers {
			if !slices.Contains(droppedBy, p.Peer()) {
				names = append(names, p.Peer())
			}
		}
		return names
	}
	var participants, showers []string
	for _, commit := range l.shownCommits(lost.Serial) {
		participants, showers = append(participants, request.LedgersOfProof(commit.Proof)...), append(showers, commit.by)
	}
	for _, p := range l.peers {
		unlisted := slices.ContainsFunc(l.charter.Cut.Unlisted, func(period *wire.Unlisted) bool { return period.Peer == p.Peer() })
		untold := (participants == nil || unlisted || !l.lossesWith(p).takesLostCommits()) && !slices.Contains(showers, p.Peer())
		concerned := participants == nil || slices.Contains(participants, p.Peer())
		if p.Cuts > 0 && concerned && (untold || len(p.Missed) > 0) && !slices.Contains(droppedBy, p.Peer()) {
			names = append(names, p.Peer())
		}
	}
	return names
}

// takeLate takes a record that comes once the two are level, as far as it can be about commits that their root has lost.
func (v levelling) takeLate(record *ledgerpb.Record) {
	if v.Cuts == 0 || v.Jammed() { // A sound root sends no more before it has had the answers.
		record.Commits = nil
	}
	record.Dropped = slices.DeleteFunc(record.Dropped, func(c *ledgerpb.Commit) bool { return len(v.l.shownCommits(c.Serial)) == 0 })
	if len(record.Dropped) > 0 {
		record.Sequence = 0
	}
	v.takeSent(record)
}
