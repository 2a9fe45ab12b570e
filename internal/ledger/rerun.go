package ledger

import (
	"encoding/binary"
	"fmt"
	"strconv"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A dry run does not use up its id, and whoever has its draft may run it again for a fresh answer. So may a lying leader,
// at the submitter's expense. The ledger therefore notes each signed attempt of a dry run until it expires. A rerun is marked
// as repeated, so history does not list it and its leader gets no credit for it, and each submitter's reruns are rationed.
//
// The note's key begins with the expiry, so that old ones are found without a search.

const (
	dryRunPrefix = "#r/"
	expiryDigits = 16
)

func dryRunsExpiring(ms int64) string { return fmt.Sprintf("%s%0*x", dryRunPrefix, expiryDigits, ms) }

// dryRunKey names a signed attempt.
func dryRunKey(expiresMs int64, intent []byte, id string, sealingKey []byte, attempt uint32) string {
	digest := identity.Hash("calltree dry run", intent, []byte(id), sealingKey, binary.BigEndian.AppendUint32(nil, attempt))
	return fmt.Sprintf("%s%x", dryRunsExpiring(expiresMs), digest[:stubHashBytes])
}

// rehearsing reports whether an attempt is under way with the same nonce. Its sender has then only lost patience, and that
// run will answer it. A second run would race the first, and could be refused for the ration or the expiry.
func (l *ids) rehearsing(call *request.Call) bool {
	return l.running.Get(dryRunKey(call.ExpiresMs, call.Intent[:], call.Id, call.SealingKey, call.Attempt)+string(call.Nonce)) != nil
}

// noteDryRun reports whether an attempt may have been seen before. One that is outside its lifetime gets no note.
func (l *ids) noteDryRun(call *request.Call) (rerun bool) {
	if !l.isInLifetime(call) {
		return true
	}
	key := dryRunKey(call.ExpiresMs, call.Intent[:], call.Id, call.SealingKey, call.Attempt)
	if l.store.Get(key) != nil {
		return true
	}
	l.noteUntil(call.ExpiresMs, key, []byte{1})
	return false
}

// noteUntil stores a note for forgetDryRuns to drop. Its key must begin with dryRunsExpiring of that time.
func (l *ids) noteUntil(expiresMs int64, key string, note []byte) {
	l.store.Set(key, note)
	if r := l.retention; r.DryRunMs == 0 || expiresMs < r.DryRunMs {
		r.DryRunMs = expiresMs
	}
}

// rationRerun refuses a rerun if its submitter has had too many. The submitter can always sign another attempt.
func (l *ids) rationRerun(submitter string) *wire.Fault {
	party, now := l.enrolParty(submitter), l.clock.ActiveMs
	if party.RerunsMs >= now+limits.Reruns*limits.RerunEveryMs {
		return l.overloaded(reason.QueueFull, submitter)
	}
	party.RerunsMs = max(party.RerunsMs, now) + limits.RerunEveryMs
	return nil
}

// forgetDryRuns drops the notes of those that have expired.
func (l *ids) forgetDryRuns() {
	r := l.retention
	if r.DryRunMs == 0 || r.DryRunMs >= l.clock.TimeMs {
		return
	}
	var due []string
	after := dryRunsExpiring(r.DryRunMs)
	r.DryRunMs = 0
	l.store.Scan(dryRunPrefix, after, func(key string, _ []byte) bool {
		expiresMs, _ := strconv.ParseInt(key[len(dryRunPrefix):][:expiryDigits], 16, 64)
		if expiresMs >= l.clock.TimeMs || len(due) == limits.Forgotten {
			r.DryRunMs = expiresMs
			return false
		}
		due = append(due, key)
		return true
	})
	for _, key := range due {
		l.store.Delete(key)
	}
}
