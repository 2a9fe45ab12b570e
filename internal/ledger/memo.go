package ledger

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// An id's memo outlasts every signed attempt that has been seen for it. Each block lists the memos that it wrote by
// the second in which they expire, so that forgetting them takes no search.
//
// Most ids are counters or times, each higher than all that its submitter has used before. Such an id is known to be
// new without a search of the store, which is slowest for a key that is not there.

const secondDigits = 16

func idKey(submitter, id string) string { return memoPrefix + submitter + "/" + id }

// unprecedented splits an id's key, and reports whether the id is higher than all that its submitter has had a memo for.
func (l *Ledger) unprecedented(key string) (submitter, id string, higher bool) {
	submitter, id, _ = strings.Cut(key[len(memoPrefix):], "/")
	highest := l.retention.HighestIds[submitter]
	return submitter, id, len(id) > len(highest) || len(id) == len(highest) && id > highest
}

// remembered returns an id's memo and its outcome as that is repeated, or nil.
func (l *Ledger) remembered(key string) (*ledgerpb.Memo, *wire.Outcome) {
	if _, _, higher := l.unprecedented(key); higher {
		return nil, nil
	}
	stored := l.store.Get(key)
	if stored == nil {
		return nil, nil
	}
	memo := decodeStored(stored, &ledgerpb.Memo{})
	outcome := decodeStored(memo.Leaf, &wire.Leaf{}).GetOutcome()
	outcome.Repeated, outcome.ExpiresMs = true, memo.ExpiresMs
	outcome.Applied = outcome.Status == wire.Status_STATUS_COMMITTED && l.unapplied[key] == nil
	return memo, outcome
}

func (l *Ledger) remember(key string, memo *ledgerpb.Memo) {
	memo.ExpiresMs = min(max(memo.ExpiresMs, l.clock.TimeMs), latestTime)
	l.store.Set(key, encode(memo))
	if submitter, id, higher := l.unprecedented(key); higher {
		l.retention.HighestIds[submitter] = id
	}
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

// forget moves the horizon on, and drops the memos behind it. The horizon never goes back, even if the retention is
// raised, since an id behind it can no longer be told from a new one.
func (l *Ledger) forget() {
	r := l.retention
	r.HorizonMs = max(r.HorizonMs, l.clock.TimeMs-l.charter.Limits.IdRetentionMs)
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
		stored := l.store.Get(key)
		if stored == nil {
			continue
		}
		switch memo := decodeStored(stored, &ledgerpb.Memo{}); {
		case memo.ExpiresMs > r.HorizonMs:
		case l.unapplied[key] != nil:
			l.remember(key, memo)
		default:
			l.store.Delete(key)
		}
	}
}
