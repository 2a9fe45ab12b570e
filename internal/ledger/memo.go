package ledger

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// An id runs at most once, for ever. Its memo holds its whole outcome until every attempt that has been seen for it has
// expired and the horizon has passed that time. The id is then old. A UUIDv7 is forgotten, and its date is noted for its
// submitter: no id of that date or an earlier one can start again. Any other id leaves a stub.
//
// So safety rests on no clock. The horizon only chooses when detail is dropped, and it may go back.
//
// Each block lists the memos that it wrote by the second in which they expire, so that finding old ones takes no search.

const secondDigits = 16

func idKey(submitter, id string) string { return memoPrefix + submitter + "/" + id }

func splitIDKey(key string) (submitter, id string) {
	submitter, id, _ = strings.Cut(key[len(memoPrefix):], "/")
	return submitter, id
}

// forgettable returns the date of an id that may be forgotten. One from the time of format 1 is kept, because a draft of
// that time may still be waiting for signatures under a UUIDv7 that is days old.
func (l *Ledger) forgettable(id string) (dateMs int64, ok bool) {
	dateMs, ok = request.IDDate(id)
	return dateMs, ok && dateMs > max(l.retention.LostMs, l.retention.UpgradedMs)
}

// tooOld reports whether an id of which nothing is remembered may have run all the same.
func (l *Ledger) tooOld(call *request.Call) bool {
	r := l.retention
	if call.ExpiresMs <= r.LostMs {
		return true
	}
	if dateMs, ok := l.forgettable(call.Id); ok {
		return dateMs <= l.party(call.Signers[0]).GetForgottenMs() || dateMs+limits.IDGraceMs <= r.HorizonMs
	}
	dateMs, dated := request.IDDate(call.Id)
	oldDraft := call.Version == limits.FirstVersion && call.ExpiresMs <= dateMs+limits.LifetimeMs
	return dated && dateMs <= r.LostMs && !oldDraft
}

func (l *Ledger) readMemo(key string) *ledgerpb.Memo {
	stored := l.store.Get(key)
	if stored == nil {
		return nil
	}
	return decodeStored(stored, &ledgerpb.Memo{})
}

func memoOutcome(memo *ledgerpb.Memo) *wire.Outcome {
	return decodeStored(memo.Leaf, &wire.Leaf{}).GetOutcome()
}

// remember keeps the memo of a UUIDv7 until that can be forgotten. One dated far ahead leaves a stub instead.
func (l *Ledger) remember(key string, memo *ledgerpb.Memo) {
	submitter, id := splitIDKey(key)
	memo.ExpiresMs = min(max(memo.ExpiresMs, l.clock.TimeMs), latestTime)
	if dateMs, ok := l.forgettable(id); ok && dateMs <= l.clock.TimeMs+limits.IDGraceMs {
		memo.ExpiresMs = max(memo.ExpiresMs, dateMs+limits.IDGraceMs)
	}
	l.store.Set(key, encode(memo))
	l.noteHighest(submitter, id)
	second := memo.ExpiresMs/1000 + 1
	l.expiring[second] = append(l.expiring[second], key)
}

func (l *Ledger) listExpiring() {
	for _, second := range slices.Sorted(maps.Keys(l.expiring)) {
		key := fmt.Sprintf("%s%0*x%016x", expiryPrefix, secondDigits, second, l.chain.Height)
		l.store.Set(key, encode(&ledgerpb.ExpiryList{Keys: l.expiring[second]}))
		if r := l.retention; r.NextMs == 0 || second*1000 < r.NextMs {
			r.NextMs = second * 1000
		}
	}
	clear(l.expiring)
}

// moveHorizon keeps the horizon one retention behind the ledger's time. It advances at a pace set by active time, so
// that clocks which jump a year ahead do not make every id old.
func (l *Ledger) moveHorizon() {
	r := l.retention
	horizon := l.clock.TimeMs - l.charter.Limits.IdRetentionMs
	if r.MovedMs > 0 {
		horizon = min(horizon, r.HorizonMs+limits.HorizonPace*(l.clock.ActiveMs-r.MovedMs))
	} else if r.LostMs > 0 {
		r.UpgradedMs = l.clock.TimeMs
	}
	if horizon < r.HorizonMs || r.MovedMs == 0 {
		r.Cursor = "" // New lists may now sort before it.
	}
	r.HorizonMs, r.MovedMs = max(horizon, 0), l.clock.ActiveMs
}

// forget moves the horizon, and retires the memos behind it.
func (l *Ledger) forget() {
	l.moveHorizon()
	r := l.retention
	if r.NextMs == 0 || r.NextMs > r.HorizonMs {
		return
	}
	var lists, keys []string
	r.NextMs = 0
	l.store.Scan(expiryPrefix, r.Cursor, func(list string, value []byte) bool {
		second, _ := strconv.ParseInt(list[len(expiryPrefix):][:secondDigits], 16, 64) // listExpiring wrote it.
		if second*1000 > r.HorizonMs || len(keys) >= limits.Forgotten {
			r.NextMs = second * 1000
			return false
		}
		lists, keys = append(lists, list), append(keys, decodeStored(value, &ledgerpb.ExpiryList{}).Keys...)
		return true
	})
	for _, list := range lists {
		l.store.Delete(list)
		r.Cursor = list
	}
	for _, key := range keys {
		switch memo := l.readMemo(key); {
		case memo == nil, memo.ExpiresMs > r.HorizonMs:
		case l.unapplied[key] != nil:
			l.remember(key, memo)
		default:
			l.retire(key, memo)
		}
	}
}

func (l *Ledger) retire(key string, memo *ledgerpb.Memo) {
	l.store.Delete(key)
	submitter, id := splitIDKey(key)
	if dateMs, ok := l.forgettable(id); ok && dateMs+limits.IDGraceMs <= l.retention.HorizonMs {
		party := l.enrolParty(submitter)
		party.ForgottenMs = max(party.ForgottenMs, dateMs)
	} else {
		l.writeStub(memoOutcome(memo))
	}
}
