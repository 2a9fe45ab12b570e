package ledger

import (
	"strings"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// An id runs at most once, for ever. Its memo holds its whole outcome until every attempt that has been seen for it has
// expired and the horizon has passed that time. The id is then old. A UUIDv7 is forgotten, and its date is noted for its
// submitter: no id of that date or an earlier one can start again. Any other id leaves a stub.
//
// So safety rests on no clock. The horizon only chooses when detail is dropped, and it may go back.
//
// Memos are filed by the second in which they expire, so that finding old ones takes no search. An id gets a new memo in
// two ways: a refusal is retried, or a later expiry is seen, which marks the old page as revised. Any other memo is still
// its id's, and is retired without a look at the id's key.

func idKey(submitter, id string) string { return memoPrefix + submitter + "/" + id }

func splitIDKey(key string) (submitter, id string) {
	submitter, id, _ = strings.Cut(key[len(memoPrefix):], "/")
	return submitter, id
}

// forgettable returns the date of an id that may be forgotten. One from the time of format 1 is kept, because a draft of
// that time may be prepared again under a UUIDv7 that is days old.
func (l *ids) forgettable(id string) (dateMs int64, ok bool) {
	dateMs, ok = request.IDDate(id)
	return dateMs, ok && dateMs > max(l.retention.LostMs, l.retention.UpgradedMs)
}

// mayBeForgotten reports whether the submitter has had an id of this date or a later one forgotten.
func (l *ids) mayBeForgotten(submitter, id string) bool {
	dateMs, ok := l.forgettable(id)
	return ok && dateMs <= l.party(submitter).GetForgottenMs()
}

// pastHorizon returns the date of an id that would be due to be forgotten, had it been used.
func (l *ids) pastHorizon(id string) (dateMs int64, past bool) {
	dateMs, ok := l.forgettable(id)
	return dateMs, ok && dateMs+limits.IDGraceMs <= l.retention.HorizonMs
}

// tooOld reports whether an id of which nothing is remembered must not run.
func (l *ids) tooOld(call *request.Call) bool {
	_, past := l.pastHorizon(call.Id)
	return past || l.mayHaveRun(call)
}

// mayHaveRun reports whether an id of which nothing is remembered may have run all the same.
func (l *ids) mayHaveRun(call *request.Call) bool {
	r := l.retention
	if call.ExpiresMs <= r.LostMs || l.usedByPredecessor(call.Signers[0], call.Id) || l.mayBeUnlisted(call.Id) {
		return true
	}
	if _, ok := l.forgettable(call.Id); ok {
		return l.mayBeForgotten(call.Signers[0], call.Id)
	}
	dateMs, dated := request.IDDate(call.Id)
	// Only a block of format 2 has calls of format 1.
	oldDraft := call.Version == limits.FirstVersion && call.ExpiresMs <= dateMs+limits.LifetimeMs
	return dated && dateMs <= r.LostMs && !oldDraft
}

func memoOutcome(memo *ledgerpb.Memo) *wire.Outcome {
	return decodeStored(memo.Leaf, &wire.Leaf{}).GetOutcome()
}

// remember keeps the memo of a UUIDv7 until that can be forgotten. One dated far ahead leaves a stub instead.
func (l *ids) remember(key string, memo *ledgerpb.Memo) {
	if l.trial != nil {
		l.trial.outcome = memo.Leaf
		l.trial.later(func(l *strand) { l.remember(key, memo) })
		return
	}
	submitter, id := splitIDKey(key)
	memo.ExpiresMs = min(max(memo.ExpiresMs, l.clock.TimeMs), latestTime)
	if dateMs, ok := l.forgettable(id); ok && dateMs <= l.clock.TimeMs+limits.IDGraceMs {
		memo.ExpiresMs = max(memo.ExpiresMs, dateMs+limits.IDGraceMs)
	}
	l.setBulkAside(key, memo)
	l.writeMemo(key, memo)
	l.noteHighest(submitter, id)
}

// prolong gives a memo a later expiry.
func (l *ids) prolong(key string, m *memo, expiresMs int64) {
	if m.at.height > 0 {
		l.store.Set(expiryKey(expirySecond(m.Memo), m.at), []byte(revised))
	}
	m.ExpiresMs = expiresMs
	l.remember(key, m.Memo)
}

// moveHorizon keeps the horizon one retention behind the ledger's time. It advances at a pace set by active time, so
// that clocks which jump a year ahead do not make every id old. Only new ground is paced: after clocks that were behind, it
// returns at once to where it has been.
func (l *ids) moveHorizon() {
	r := l.retention
	horizon := l.clock.TimeMs - l.charter.Limits.IdRetentionMs
	if l.has(rule.HorizonRemembered) {
		r.ReachedMs = max(r.ReachedMs, r.HorizonMs)
	}
	if r.MovedMs > 0 {
		horizon = min(horizon, max(r.ReachedMs, r.HorizonMs+limits.HorizonPace*(l.clock.ActiveMs-r.MovedMs)))
	} else if r.LostMs > 0 {
		r.UpgradedMs = l.clock.TimeMs
	}
	if horizon < r.HorizonMs || r.MovedMs == 0 {
		r.Cursor = "" // New lists may now sort before it.
	}
	r.HorizonMs, r.MovedMs = max(horizon, 0), l.clock.ActiveMs
}

// forget moves the horizon, and retires the memos behind it.
func (l *ids) forget() {
	l.moveHorizon()
	r := l.retention
	if r.NextMs == 0 || r.NextMs > r.HorizonMs {
		return
	}
	var due []string
	var old []expired
	r.NextMs = 0
	l.store.Scan(expiryPrefix, r.Cursor, func(key string, value []byte) bool {
		second, at := parseExpiry(key)
		if second*1000 > r.HorizonMs || max(len(old), len(due)) >= limits.Forgotten {
			r.NextMs = second * 1000
			return false
		}
		due = append(due, key)
		if at.height > 0 {
			old = l.appendPage(old, at, string(value) == revised)
		} else {
			old = l.appendList(old, value)
		}
		return true
	})
	for _, key := range due {
		if _, at := parseExpiry(key); at.height > 0 {
			l.deletePage(at)
		}
		l.store.Delete(key)
		r.Cursor = key
	}
	for _, each := range old {
		l.retire(each)
	}
}

// expired is a memo that is behind the horizon. It is doubtful if its id may have another by now.
type expired struct {
	memo
	doubtful bool
}

func (l *ids) appendPage(old []expired, at address, doubtful bool) []expired {
	for rest := l.readPage(at); len(rest) > 0; at.line++ {
		var encoded []byte
		encoded, rest = cutField(rest)
		old = append(old, expired{memo{decodeStored(encoded, &ledgerpb.Memo{}), at}, doubtful})
	}
	return old
}

// appendList takes a list of format 1, which may name an id that a later one names too.
func (l *ids) appendList(old []expired, list []byte) []expired {
	for _, key := range decodeStored(list, &ledgerpb.ExpiryList{}).Keys {
		if m := l.readMemo(key); m != nil && m.at.height == 0 && m.ExpiresMs <= l.retention.HorizonMs {
			old = append(old, expired{*m, true})
		}
	}
	return old
}

func (l *ids) retire(m expired) {
	outcome := memoOutcome(m.Memo)
	submitter, id := outcome.Signers[0], outcome.Id
	key := idKey(submitter, id)
	if m.doubtful || outcome.Status == wire.Status_STATUS_REFUSED {
		if at, old := l.findMemo(key); at != m.at || at.height == 0 && old == nil {
			return
		}
	}
	if l.unapplied.Get(key) != nil {
		l.remember(key, m.Memo)
		return
	}
	l.store.Delete(key)
	l.dropBulk(key, m.Memo)
	// A client that waits for a commit to be applied takes a forgotten id to mean that it has been.
	split := l.has(rule.SplitsKeepStubs) && outcome.Status == wire.Status_STATUS_COMMITTED &&
		(l.store.Get(droppedPrefix+key) != nil || l.unsureOf(key) != nil)
	if dateMs, past := l.pastHorizon(id); past && !split {
		party := l.enrolParty(submitter)
		party.ForgottenMs = max(party.ForgottenMs, dateMs)
	} else {
		l.writeStub(outcome)
	}
}
