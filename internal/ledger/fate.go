package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger/flat"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A root may go for good when its commit has reached only some participants. The others can then end the tree the same way
// only if they can learn of that. So a participant remembers the serial of each tree that it has committed, until the root says
// that the tree is finished, which means that every participant has applied it. That word travels in a batch that the root was
// sending anyway. What is remembered is therefore little more than what is in flight, however long any ledger is away.
//
// A root may also have committed and told nobody. If operators then guess an abort and the root returns, the tree is split,
// and no protocol can prevent that. So settlements are remembered for good. A participant that is sent a decision which
// contradicts one warns its operators, and tells the root of a commit that it has dropped, so that the root never
// certifies the tree as applied.

// droppedPrefix is followed by an id's key. The value is an Applied message that names the ledgers which dropped the commit.
const droppedPrefix = "#k/"

// fates is what is remembered of the trees that this ledger has shared with one peer.
type fates struct {
	// The message's own Applied and Proofs are filled only while it is being saved.
	*ledgerpb.Fates
	applied flat.Map[uint64, appliedCommit]
	// weight is how many commits those count as, with their proofs.
	weight int
	// dropped are the peer's commits that the present block has not applied, because they had been settled as aborts.
	dropped []uint64
	// strays are those that it has not applied because they found no tree.
	strays []uint64
	// spent has the keys of the ids of the settled commits.
	spent map[string]bool
	// noted are the commits of the parcel in hand that are to be kept with its certificate.
	noted []*ledgerpb.BatchCommits
}

// appliedCommit is the zero value for a tree that is not remembered.
type appliedCommit struct {
	weight int
	proof  string
}

func restoreFates(saved *ledgerpb.Fates) fates {
	f := fates{Fates: cmp.Or(saved, &ledgerpb.Fates{})}
	f.Proofs = append(f.Proofs, make([][]byte, len(f.Applied)-len(f.Proofs))...)
	for i, serial := range f.Applied {
		f.keep(serial, string(f.Proofs[i]))
	}
	for _, settled := range f.Settled {
		f.spend(settled)
	}
	f.Applied, f.Proofs = nil, nil
	return f
}

func (f *fates) keep(serial uint64, proof string) {
	commit := appliedCommit{1 + len(proof)/limits.ProofUnitBytes, proof}
	f.applied.Set(serial, commit)
	f.weight += commit.weight
}

// saved returns nil if there is nothing to keep.
func (f *fates) saved() *ledgerpb.Fates {
	saved := &ledgerpb.Fates{
		Applied: slices.Sorted(f.applied.Keys()), Settled: f.Settled, Finished: f.Finished,
		Clashes: f.Clashes, ClashSerial: f.ClashSerial, ClashMs: f.ClashMs, ForgotMs: f.ForgotMs, AdmittedMs: f.AdmittedMs,
		Admitted: f.Admitted, Parcels: f.Parcels, ParcelBytes: f.ParcelBytes, PruneIn: f.PruneIn, Tokens: f.Tokens,
	}
	for i, serial := range saved.Applied {
		if proof := f.applied.Get(serial).proof; proof != "" {
			saved.Proofs = append(append(saved.Proofs, make([][]byte, i-len(saved.Proofs))...), []byte(proof))
		}
	}
	if saved.SizeVT() == 0 {
		return nil
	}
	return saved
}

// remember keeps the serial and the proof of a commit. With no room for it, it keeps only that trees so old may have been
// committed. Refusing calls instead would let one faulty participant, by acknowledging late, stop the trade between the root
// and this ledger.
func (f *fates) remember(t *ledgerpb.Tree, proof string) {
	if f.weight < limits.Unfinished {
		f.keep(t.Serial, proof)
	} else {
		f.ForgotMs = max(f.ForgotMs, t.StartedMs)
	}
}

func (f *fates) findSettled(serial uint64) (place int, found bool) {
	bySerial := func(s *ledgerpb.Settled, serial uint64) int { return cmp.Compare(s.Serial, serial) }
	return slices.BinarySearchFunc(f.Settled, serial, bySerial)
}

// onDecision applies a root's decision. Counting no votes is an abort.
func (l *trees) onDecision(root *peer, serial uint64, counted uint32, proof []byte) {
	p := l.treeIn(root.trees, serial)
	if p == nil {
		l.compareWithSettlement(root, serial, counted > 0, proof)
		return
	}
	counted = min(counted, p.Votes)
	if p.InLine {
		l.decideInLine(p, counted, proof)
		return
	}
	if counted > 0 && l.has(rule.FatesRecorded) {
		l.recordCommit(root, p.Tree, counted, proof)
	}
	l.leave(p, counted)
}

func (l *trees) recordCommit(root *peer, t *ledgerpb.Tree, counted uint32, proof []byte) {
	if l.trial != nil {
		l.trial.later(func(l *strand) { l.recordCommit(root, t, counted, proof) })
		return
	}
	root.fates.remember(t, string(proof))
	root.takenLog.add(counted, t, proof)
}

// compareWithSettlement heeds only a root's first decision. It answers any later question about the tree with an abort,
// since it has forgotten it.
func (l *trees) compareWithSettlement(root *peer, serial uint64, commit bool, proof []byte) {
	l.inTurn()
	f := &root.fates
	place, found := f.findSettled(serial)
	if !found || f.Settled[place].Answered {
		return
	}
	settled := f.Settled[place]
	if commit {
		l.recordSettled(root, settled, proof)
	}
	settled.Answered = true
	if settled.Commit == commit {
		return
	}
	f.Clashes, f.ClashSerial, f.ClashMs = f.Clashes+1, serial, l.clock.TimeMs
	settled.Denied = !commit && l.has(rule.DropsOutlastCuts)
	if commit {
		f.dropped = append(f.dropped, serial)
	}
}

// rememberSettlement passes over a tree that has not voted here, since no commit can count on this ledger then.
func (l *settlements) rememberSettlement(p *presence, commit bool, proof []byte, height uint64) {
	f := &p.forest.root.fates
	if place, found := f.findSettled(p.Tree.Serial); !found && p.Votes > 0 && l.has(rule.FatesRecorded) {
		settled := &ledgerpb.Settled{Serial: p.Tree.Serial, Commit: commit, Proof: slices.Clone(proof), Height: height}
		if commit && l.has(rule.SettlementsChecked) {
			settled.Submitter, settled.Id = strings.Clone(p.Tree.Signers[0]), strings.Clone(p.Tree.Id)
			f.spend(settled)
		}
		if l.has(rule.DropsOutlastCuts) {
			tree := commitOf(p.Tree)
			tree.Counted = cmp.Or(l.provedVotes(p, proof), p.Votes)
			settled.Tree = encode(tree)
		}
		if !commit && l.has(rule.DepositsKept) {
			settled.Token = p.token(guessToken)
		}
		f.Settled = slices.Insert(f.Settled, place, settled)
	}
}

// spend keeps a settled commit from being paid again, by a root that has been restored without it.
func (f *fates) spend(settled *ledgerpb.Settled) {
	if settled.Id == "" {
		return
	}
	if f.spent == nil {
		f.spent = map[string]bool{}
	}
	f.spent[idKey(settled.Submitter, settled.Id)] = true
}

// repeatsSettled reports whether a tree has the id of one that was settled as a commit.
func (f *fates) repeatsSettled(t *ledgerpb.Tree) bool {
	return f.spent != nil && !t.DryRun && f.spent[idKey(t.Signers[0], t.Id)]
}

func (f *fates) forget(finished []uint64) {
	for i, serial := range finished {
		f.applied.Warm(finished[min(i+slotLead, len(finished)-1)])
		f.weight -= f.applied.Get(serial).weight
		f.applied.Delete(serial)
	}
}

// tellFates ends the block's batches for a peer. The dropped commits come last, so that they are in the very batch that
// acknowledges them.
func (p *peer) tellFates(format uint32) {
	f := &p.fates
	if p.Filling() == p.Sent && len(f.dropped)+len(f.strays) == 0 {
		return
	}
	for serials := range slices.Chunk(f.Finished, finishedTogether) {
		batch := p.Open(serialBytes * len(serials))
		batch.Finished = append(batch.Finished, serials...)
	}
	switch dropped := slices.Concat(f.dropped, f.strays); {
	case len(dropped) > finishedTogether && rule.StrayCommitsNamed.In(format):
		p.OpenEmpty(serialBytes * len(dropped)).Dropped = dropped
	case len(dropped) > 0:
		p.Open(serialBytes * len(dropped)).Dropped = dropped
	}
	f.Finished, f.dropped, f.strays = f.Finished[:0], nil, nil
}

// finishedTogether is far less than what a batch may pass its usual size by.
const finishedTogether = 1024

// finishCommit states that every participant has taken a commit, and has them forget it.
func (l *trees) finishCommit(c *committed) {
	l.unapplied.Delete(c.key)
	l.records.commits.Retire(c)
	applied := &wire.Applied{Submitter: c.Submitter, Id: c.Id, DroppedBy: c.DroppedBy}
	if len(c.DroppedBy) > 0 || l.unsureOf(c.key) == nil {
		leaf, statement := newLeaf[wire.Leaf_Applied]()
		leaf.Statement, statement.Applied = statement, applied
		l.emit(leaf)
	}
	if !l.has(rule.DroppedCommits) {
		return
	}
	if len(c.DroppedBy) > 0 {
		l.store.Set(droppedPrefix+c.key, encode(applied))
	}
	for _, name := range c.Holders {
		f := &l.streams[name].fates
		f.Finished = append(f.Finished, c.Serial)
	}
}

// announceSplit puts a split in the history of the call's signers, which otherwise says only that the call committed.
func (l *trees) announceSplit(c *ledgerpb.Committed, dropper *peer, firing *wire.Firing) {
	if l.has(rule.SplitsAnnounced) {
		outcome := l.lookUp(c.Submitter, c.Id).outcome
		t := &ledgerpb.Tree{Root: l.name, Id: c.Id, Signers: outcome.Signers, Firing: outcome.Firing}
		if t.Firing == nil { // A stub does not name a timer's parties.
			t.Firing = firing
		}
		if resent := l.lossesWith(dropper).resent(idKey(c.Submitter, c.Id)); len(resent.GetSigners()) > len(t.Signers) {
			t.Signers = resent.Signers // A stub does not name the co-signers.
		}
		l.emitEvent(t, &ledgerpb.Emitted{Name: request.SplitEvent, Data: fmt.Appendf(nil, `{"dropped_by":%q}`, dropper.Peer())})
	}
}

// noteApplied tells, in the outcome of a commit, how far that has been applied.
func (l *ids) noteApplied(key string, outcome *wire.Outcome) {
	if c := l.unapplied.Get(key); c != nil {
		outcome.Applied, outcome.DroppedBy = false, slices.Clone(c.DroppedBy)
		if len(c.DroppedBy) > 0 && l.has(rule.SplitsAnnounced) {
			outcome.Standing = unanswered(c)
		}
		return
	}
	if l.has(rule.DroppedCommits) {
		outcome.DroppedBy = decodeStored(l.store.Get(droppedPrefix+key), &wire.Applied{}).DroppedBy
	}
	outcome.Applied = len(outcome.DroppedBy) == 0
	if !outcome.Applied && l.has(rule.LostCommitsSent) {
		outcome.Standing = mayHaveDropped(l.mayLackToo(key, outcome.DroppedBy))
	}
	l.noteUnsure(key, outcome)
}

// proofOf is empty unless the tree is remembered as committed.
func (f *fates) proofOf(serial uint64) []byte {
	if place, settled := f.findSettled(serial); settled {
		return f.Settled[place].Proof
	}
	return []byte(f.applied.Get(serial).proof)
}

func (f *fates) of(serial uint64) wire.Fate {
	switch place, settled := f.findSettled(serial); {
	case f.applied.Get(serial).weight > 0, settled && f.Settled[place].Commit:
		return wire.Fate_FATE_COMMITTED
	case settled:
		return wire.Fate_FATE_ABORTED
	}
	return wire.Fate_FATE_UNSPECIFIED
}

// Clash is a root's latest decision that contradicts a settlement.
type Clash struct {
	// Count includes the earlier ones.
	Count  uint32
	Serial uint64
	TimeMs int64
}

func (f *fates) clash() Clash { return Clash{f.Clashes, f.ClashSerial, f.ClashMs} }

// unanswered names the holders that may have dropped a commit too, or is nil.
func unanswered(c *committed) *wire.Outcome {
	var silent []string
	for i, holder := range c.Holders {
		if c.Sequences[i] != 0 {
			silent = append(silent, holder)
		}
	}
	return mayHaveDropped(silent)
}

// mayHaveDropped takes the form of an outcome that is not known, since released clients refuse a new field, and take a fault for
// a rejection.
func mayHaveDropped(ledgers []string) *wire.Outcome {
	if ledgers == nil {
		return nil
	}
	return &wire.Outcome{Status: wire.Status_STATUS_UNKNOWN, DroppedBy: ledgers}
}
