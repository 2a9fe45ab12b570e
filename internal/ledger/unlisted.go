package ledger

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A cut may go back further than a peer's records. Nobody can then list the commits that it has lost, so each ledger says no more
// than it knows.
//
// A root that has lost commits cannot tell a new id from one that has run. A refusal that it remembers proves nothing either,
// since a lost block may have had the retry. So an id with no final outcome runs only once its submitter has reconciled. That is
// a call of its own, which names the ids that other ledgers have kept. Accepting the cut or signing afresh cannot stand for it,
// because programs do both without looking at anything. Nor can the date in a UUIDv7, which is whatever its submitter chose.
//
// A root whose participant has lost commits knows in which of its own blocks those were. It no longer calls any commit of those
// blocks applied, unless it still knows that the participant had no part in it.

// unlisted is what a ledger does about such commits.
type unlisted struct{ l *ids }

const (
	// doubtedPrefix is followed by the key of an id. The value is the name of a ledger that may have lost its part.
	doubtedPrefix = "#doubted/"
	doubtedAtOnce = 256
)

// note takes a peer's word, after this ledger's own cut, that it has not sent every record.
func (u unlisted) note(from levelling, done *ledgerpb.Done) {
	untilMs := min(max(done.RootsMs, done.PartsMs), u.l.clock.TimeMs)
	if untilMs <= 0 {
		return
	}
	period := &wire.Unlisted{Peer: from.Peer(), UntilMs: untilMs, RootedHere: done.RootsMs > 0, Height: u.l.chain.Height}
	state := u.l.changeCut()
	state.Unlisted = append(state.Unlisted, period)
	if done.PartsMs <= 0 {
		return
	}
	var held []*ledgerpb.Commit
	from.trees.each(func(p *presence) { held = append(held, &ledgerpb.Commit{Signers: p.Tree.Signers[:1], Id: p.Tree.Id}) })
	for some := range slices.Chunk(held, doubtedAtOnce) {
		from.say(&ledgerpb.Levelling{Doubted: &ledgerpb.Record{Commits: some}})
	}
}

// bars reports whether a submitter's ids that have no final outcome here may have committed all the same.
func (u unlisted) bars(submitter string) bool {
	return slices.ContainsFunc(u.l.charter.Cut.GetUnlisted(), func(period *wire.Unlisted) bool {
		return period.RootedHere && u.l.party(submitter).GetReconciledAt() < period.Height
	})
}

// explain adds a fault to the unknown outcome of an id that is barred.
func (u unlisted) explain(unknown *wire.Outcome) *wire.Outcome {
	if submitter := unknown.Signers[0]; u.bars(submitter) {
		unknown.Fault = u.l.fault(request.Unreconciled, reason.Unreconciled, u.l.name, submitter)
	}
	return unknown
}

// stops reports whether a call whose id has no final outcome must not run.
func (u unlisted) stops(call *request.Call) bool {
	return u.bars(call.Signers[0]) && !u.isReconciliation(call)
}

func (u unlisted) isReconciliation(call *request.Call) bool {
	return len(u.l.charter.Cut.GetUnlisted()) > 0 && strings.HasSuffix(call.Method, "/"+request.ReconcileMethod)
}

// reconcile decides the tree of such a call.
func (l *trees) reconcile(p *presence, args []byte) {
	submitter := p.Tree.Signers[0]
	var said request.Reconciliation
	decoder := json.NewDecoder(bytes.NewReader(args))
	decoder.DisallowUnknownFields() // A list under a misspelt name would run again.
	invalid := func(id string) bool { return !request.ValidID(id) || id == p.Tree.Id }
	if decoder.Decode(&said) != nil || said.Cut != l.charter.Cuts || slices.ContainsFunc(said.Committed, invalid) {
		l.abort(p, l.fault(contract.Invalid, reason.BadReconciliation, l.charter.Cuts), nil)
		return
	}
	for _, id := range said.Committed {
		l.meter.spent += 2 * operationSteps
		used := l.recollect(submitter, id)
		if !p.Tree.DryRun && (used == nil || used.outcome.Status == wire.Status_STATUS_REFUSED) {
			l.keepAsSplit(&ledgerpb.Commit{Signers: []string{submitter}, Id: id}, used)
		}
	}
	if !p.Tree.DryRun && !said.More {
		l.enrolParty(submitter).ReconciledAt = l.chain.Height
	}
	l.takeOwnResult(p, &ledgerpb.Result{Value: []byte("null")})
}

// abandon ends a tree that was undecided at the cut, and whose id is barred. A refusal would say that it had changed nothing.
func (l *trees) abandon(p *presence) {
	l.sendAborts(p, wire.Status_STATUS_REFUSED)
	agenda{l.state}.rewind(p)
	l.leave(p, 0)
}

// noteDoubted takes a peer's list of the trees that it held at its cut. It may have heard of the blocks that committed those,
// and not yet have consumed them.
func (u unlisted) noteDoubted(peer string, trees []*ledgerpb.Commit) {
	for _, tree := range sound(trees) {
		if used := u.l.lookUp(tree.Signers[0], tree.Id); used != nil && used.outcome.Applied {
			u.l.store.Set(doubtedPrefix+idKey(tree.Signers[0], tree.Id), []byte(peer))
		}
	}
}

// doubt takes back the word that a remembered commit has been applied, if a peer may have lost it since.
func (u unlisted) doubt(key string, commit *wire.Outcome) {
	covers := func(gap *ledgerpb.Gap) bool {
		return gap.AfterHeight < commit.Height && commit.Height <= gap.UntilHeight && commit.DecidedMs <= gap.UntilMs
	}
	for _, p := range u.l.peers {
		gaps, proof := p.SentRecords.GetGaps(), commit.Nonce
		if len(gaps) == 0 || !commit.Applied || len(proof) > 0 && !slices.Contains(request.LedgersOfProof(proof), p.Peer()) {
			continue
		}
		if slices.ContainsFunc(gaps, covers) || string(u.l.store.Get(doubtedPrefix+key)) == p.Peer() {
			commit.Applied, commit.Fault = false, u.l.fault(request.MaybeSplit, reason.MaybeSplit, p.Peer())
			commit.Fault.Ledger = p.Peer()
		}
	}
}
