package api

import (
	"errors"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/limits"
	"harbourline.example/calltree/internal/pool"
	"harbourline.example/calltree/wire"
)

// subject is what a leaf is about: a call, or with no submitter the digest of a query or a decree.
type subject struct{ submitter, id string }

func answerTo(digest []byte) subject { return subject{id: string(digest)} }

// watch is one session's wait for the leaves that answer one item.
type watch struct {
	subject
	session *session
	member  string
	intent  identity.Digest
	attempt uint32
	// expiresMs is the call's. An outcome from before the ledger saw that does not answer it.
	expiresMs int64
	// saved is set once the session has been shown the commit.
	saved bool
}

// take reports whether a leaf about the watch's subject is shown, and whether it is the last.
func (w *watch) take(leaf *wire.Leaf) (show, last bool) {
	outcome := leaf.GetOutcome()
	switch {
	case leaf.GetApplied() != nil:
		return w.saved, w.saved
	case outcome == nil:
		return true, true
	case string(outcome.Intent) != string(w.intent[:]), outcome.ExpiresMs < w.expiresMs:
		return false, false
	case outcome.Status == wire.Status_STATUS_REFUSED:
		return outcome.Attempt >= w.attempt, outcome.Attempt >= w.attempt
	case outcome.Status == wire.Status_STATUS_COMMITTED && !outcome.Applied && w.session.untilApplied:
		w.saved = true
		return true, false
	default:
		return true, true
	}
}

func subjectOf(leaf *wire.Leaf) (subject, bool) {
	switch statement := leaf.GetStatement().(type) {
	case *wire.Leaf_Outcome:
		return subject{statement.Outcome.Signers[0], statement.Outcome.Id}, true
	case *wire.Leaf_Applied:
		return subject{statement.Applied.Submitter, statement.Applied.Id}, true
	case *wire.Leaf_Answer:
		return answerTo(statement.Answer.Digest), true
	default:
		return subject{}, false
	}
}

// watchers matches leaves to sessions. Its lock, taken once for each batch and each block, also guards the sessions.
type watchers struct {
	mu        sync.Mutex
	bySubject map[subject][]*watch
	byMember  map[string]int
	sessions  map[*session]struct{}
	height    uint64
	// published is closed at the next block.
	published chan struct{}
}

func newWatchers() *watchers {
	return &watchers{
		bySubject: map[subject][]*watch{},
		byMember:  map[string]int{},
		sessions:  map[*session]struct{}{},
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
	idle := len(sn.watches) == 0
	for i, taken := range submit(requests) {
		if w := offered[i].watch; taken {
			w.session, w.member = sn, requests[i].Submitter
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
	for _, same := range ws.bySubject[w.subject] {
		if same.session == w.session && same.intent == w.intent {
			same.attempt, same.expiresMs = w.attempt, w.expiresMs
			return
		}
	}
	ws.bySubject[w.subject] = append(ws.bySubject[w.subject], w)
	ws.byMember[w.member]++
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
	if len(ws.bySubject) == 0 {
		return
	}
	shown := map[*session]struct{}{}
	for i, leaf := range result.Leaves {
		if about, ok := subjectOf(leaf.Leaf); ok {
			ws.sift(about, func(w *watch) bool {
				show, last := w.take(leaf.Leaf)
				if show {
					w.session.show(result, certificate, i)
					shown[w.session] = struct{}{}
				}
				return last
			})
		}
	}
	for sn := range shown {
		ws.wake(sn)
	}
}

func (ws *watchers) decline(sn *session, declines []*wire.Decline) {
	if len(declines) == 0 {
		return
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, decline := range declines {
		update := sn.room(len(decline.Reason) + declineOverhead)
		update.Declines = append(update.Declines, decline)
	}
	ws.wake(sn)
}

// wake tells a session that it has something to send, or cuts it off if it has too much.
func (ws *watchers) wake(sn *session) {
	if len(sn.unread)*updateBytes > limits.APIUnreadBytes || !sn.trusted.Load() && len(sn.unread) > 1 {
		ws.end(sn, connect.NewError(connect.CodeResourceExhausted, errors.New("the client has left too much unread")))
	}
	sn.signal()
}

func (ws *watchers) open(epoch uint64, untilApplied bool) *session {
	sn := &session{epoch: epoch, untilApplied: untilApplied, watches: map[*watch]struct{}{}, wake: make(chan struct{}, 1)}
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
		sn.err, sn.unread = reason, nil
	}
	sn.signal()
}

// next returns a session's oldest unsent update, if any, and whether more is to come.
func (ws *watchers) next(sn *session) (update *wire.Update, owed bool, err error) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if len(sn.unread) > 0 {
		update, sn.unread[0] = sn.unread[0], nil
		sn.unread = sn.unread[1:]
	}
	return update, len(sn.watches) > 0 || len(sn.unread) > 0, sn.err
}

func (ws *watchers) nextBlock() <-chan struct{} {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return ws.published
}

// greet makes a session reply at once, so that its client knows that the validator is there.
func (ws *watchers) greet(sn *session, epoch uint64) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	sn.epoch = epoch
	sn.room(0)
	sn.signal()
}
