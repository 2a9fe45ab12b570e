package api

import (
	"bytes"
	"slices"
	"sync"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// subject is what a leaf is about: a call and its intent, a commit that has yet to be applied, or the digest alone of a
// query or a decree.
type subject struct {
	submitter, id string
	digest        identity.Digest
	// rehearsal is the nonce of a dry run. Nobody signs that, so one dry run can have many, each with its own answer.
	rehearsal string
}

// answerNamed has a delegate's key in the place of the submitter.
func answerNamed(name []byte) subject {
	key, digest := request.SplitAnswerName(name)
	return subject{submitter: string(key), digest: digest}
}

func subjectOf(leaf *wire.Leaf) (about subject, ok bool) {
	switch statement := leaf.GetStatement().(type) {
	case *wire.Leaf_Outcome:
		about = subject{submitter: statement.Outcome.Signers[0], id: statement.Outcome.Id}
		copy(about.digest[:], statement.Outcome.Intent)
	case *wire.Leaf_Applied:
		about = subject{submitter: statement.Applied.Submitter, id: statement.Applied.Id}
	case *wire.Leaf_Answer:
		about = answerNamed(statement.Answer.Digest)
	default:
		return about, false
	}
	return about, true
}

// watch is one session's wait for the leaf that answers one item.
type watch struct {
	subject
	session *session
	member  string
	tag     uint64
	attempt uint32
	// expiresMs is the call's. An outcome from before the ledger saw that does not answer it.
	expiresMs int64
	// nonce is the attempt's. If there is one, a repeated refusal answers it only by showing it, and so does any
	// outcome of a dry run.
	nonce  []byte
	dryRun bool
	// cut is the one that the call names.
	cut []byte
	// commit is set in the wait for a commit to be applied, if its participants are awaited too.
	commit *awaitedCommit
}

// answeredBy takes the outcome in a leaf about the watch's subject, or nil for any other leaf.
func (w *watch) answeredBy(outcome *wire.Outcome) bool {
	if outcome.GetStatus() == wire.Status_STATUS_REFUSED &&
		(outcome.Attempt < w.attempt || len(w.nonce) > 0 && outcome.Repeated && !bytes.Equal(outcome.Nonce, w.nonce)) {
		return false
	}
	if request.MissesCut(outcome, w.cut) || w.dryRun && !bytes.Equal(outcome.GetNonce(), w.nonce) {
		return false
	}
	return outcome == nil || outcome.ExpiresMs >= w.expiresMs
}

// watchers matches leaves to sessions. Its lock, taken once for each batch and each block, also guards the sessions.
type watchers struct {
	mu        sync.Mutex
	bySubject map[subject][]*watch
	byMember  map[string]int
	stakes    map[string]*stake
	sessions  map[*session]struct{}
	height    uint64
	// awaited has the waits for each participant's acknowledgements, oldest first.
	awaited map[string][]awaitedBatch
	// published is closed at the next block.
	published chan struct{}
}

func newWatchers() *watchers {
	return &watchers{
		bySubject: map[subject][]*watch{},
		byMember:  map[string]int{},
		stakes:    map[string]*stake{},
		sessions:  map[*session]struct{}{},
		awaited:   map[string][]awaitedBatch{},
		published: make(chan struct{}),
	}
}

// watch submits the entrants, and returns those that there was no room for. It holds the lock meanwhile, so that no
// answer can be published before its watch is in place.
func (ws *watchers) watch(sn *session, entrants []*entrant, submit func([]pool.Request) []bool) (busy []*entrant) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if sn.err != nil {
		return nil
	}
	offered, requests := entrants[:0], make([]pool.Request, 0, len(entrants))
	for _, e := range entrants {
		if ws.byMember[e.request.Submitter] >= limits.APIWatches {
			busy = append(busy, e)
		} else {
			offered, requests = append(offered, e), append(requests, e.request)
		}
	}
	if len(offered) == 0 {
		return busy
	}
	idle := !sn.owes()
	for i, taken := range submit(requests) {
		if w := offered[i].watch; taken {
			w.session, w.member, w.tag = sn, requests[i].Submitter, offered[i].tag
			ws.add(&w)
		} else {
			busy = append(busy, offered[i])
		}
	}
	if idle {
		sn.signal()
	}
	return busy
}

func (ws *watchers) add(w *watch) {
	if w.dryRun {
		w.rehearsal = string(w.nonce)
	}
	for _, same := range ws.bySubject[w.subject] {
		if same.session == w.session {
			same.attempt, same.expiresMs, same.nonce, same.cut, same.tag = w.attempt, w.expiresMs, w.nonce, w.cut, w.tag
			same.commit = w.commit
			return
		}
	}
	ws.bySubject[w.subject] = append(ws.bySubject[w.subject], w)
	ws.byMember[w.member]++
	ws.count(w, 1)
	w.session.watches[w] = struct{}{}
}

// sift drops the watches on a subject for which done reports true.
func (ws *watchers) sift(about subject, done func(*watch) bool) {
	watches := ws.bySubject[about]
	left := slices.DeleteFunc(watches, func(w *watch) bool {
		if !done(w) {
			return false
		}
		ws.byMember[w.member]--
		ws.count(w, -1)
		delete(w.session.watches, w)
		return true
	})
	switch len(left) {
	case len(watches):
	case 0:
		delete(ws.bySubject, about)
	default:
		ws.bySubject[about] = left
	}
}

func (ws *watchers) publish(result *ledger.Result, certificate *wire.Certificate) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.height != 0 && result.Header.Height > ws.height+1 {
		for sn := range ws.sessions {
			ws.end(sn, errNotReady())
		}
	}
	ws.height = result.Header.Height
	close(ws.published)
	ws.published = make(chan struct{})
	ws.forgetAcknowledged(result.View)
	if len(ws.bySubject) == 0 {
		return
	}
	shown, names := map[*session]news{}, namesAt(result)
	for i, leaf := range result.Leaves {
		about, ok := subjectOf(leaf.Leaf)
		if !ok {
			continue
		}
		outcome := leaf.GetOutcome()
		show := func(w *watch) bool {
			if !w.answeredBy(outcome) {
				return false
			}
			commit, n := ws.await(w.session, result, i, names), shown[w.session]
			shown[w.session] = news{append(n.leaves, i), n.named || commit != nil, n.urgent || !w.canWait()}
			if outcome.GetStatus() == wire.Status_STATUS_COMMITTED && !outcome.Applied && len(outcome.DroppedBy) == 0 &&
				w.session.untilApplied {
				ws.add(&watch{subject: subject{submitter: w.submitter, id: w.id}, session: w.session, member: w.member, commit: commit})
			}
			return true
		}
		ws.sift(about, show)
		about.rehearsal = string(outcome.GetNonce())
		if about.rehearsal != "" {
			ws.sift(about, show)
		}
	}
	for sn, n := range shown {
		if n.named {
			n.leaves = append(n.leaves, names)
		}
		sn.show(result, certificate, n.leaves)
		sn.charge()
		if n.urgent {
			sn.rouse()
		}
	}
}

// news is what one block has for one session.
type news struct {
	leaves []int
	// named is set if it needs the leaf that names participants, and urgent if it cannot wait for the session's next update.
	named, urgent bool
}

// canWait reports whether the answer is the root's word on a commit that its participants have already said is applied. In a
// crowd that is not worth a write of its own. A client that could not check their words waits for one heartbeat more.
func (w *watch) canWait() bool { return w.commit.acknowledged() && w.session.beat > limits.Heartbeat }

func (ws *watchers) decline(sn *session, declines []*wire.Decline) {
	if len(declines) == 0 {
		return
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if sn.err == nil {
		sn.decline(declines...)
	}
}

// decline needs the lock of the watchers.
func (sn *session) decline(declines ...*wire.Decline) {
	for _, decline := range declines {
		update := sn.room(len(decline.Reason) + declineOverhead)
		update.Declines = append(update.Declines, decline)
	}
	sn.signal()
}

func (ws *watchers) open(v *visitor, first *wire.SubmitRequest) *session {
	sn := &session{
		visitor: v, wake: make(chan struct{}, 1), watches: map[*watch]struct{}{}, parts: map[string]*part{},
		untilApplied: first.UntilApplied, epoch: first.Epoch, sharedPaths: first.SharedPaths, beat: limits.Heartbeat,
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.sessions[sn] = struct{}{}
	return sn
}

// close ends a session for a reason, unless it has ended already.
func (ws *watchers) close(sn *session, reason error) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.end(sn, reason)
}

func (ws *watchers) end(sn *session, reason error) {
	for w := range sn.watches {
		ws.sift(w.subject, func(w *watch) bool { return w.session == sn })
	}
	delete(ws.sessions, sn)
	if sn.err == nil {
		sn.err, sn.unread, sn.queued = reason, nil, 0
	}
	sn.signal()
}

// next returns a session's oldest unsent update, if any, and whether more is to come.
func (ws *watchers) next(sn *session) (update *wire.Update, owed bool, err error) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if len(sn.unread) > 0 {
		update, sn.queued = sn.unread[0].Update, sn.queued-sn.unread[0].size
		sn.unread = slices.Delete(sn.unread, 0, 1)
		sn.charge()
	}
	return update, sn.owes(), sn.err
}

func (ws *watchers) nextBlock() <-chan struct{} {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return ws.published
}

// greet makes a session reply at once, so that its client knows that the validator is there, and who leads.
func (ws *watchers) greet(sn *session, batch *wire.SubmitRequest, first bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if first {
		sn.epoch, sn.sharedPaths, sn.acknowledgements = batch.Epoch, batch.SharedPaths, batch.Acknowledgements
		sn.slowBeats = batch.SlowHeartbeats
		sn.heeds.Store(batch.Allowances)
	}
	sn.room(0)
	sn.signal()
}
