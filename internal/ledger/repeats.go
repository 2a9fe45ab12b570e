package ledger

import (
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Starts reports whether a call would count in Result.Started if the next block had it. It changes nothing, so a validator may
// ask at any time between two blocks.
func (l *queries) Starts(call *request.Call) bool {
	if _, genuine := l.checkSigners(call); !genuine {
		return false
	}
	if call.DryRun {
		key := dryRunKey(call.ExpiresMs, call.Intent[:], call.Id, call.SealingKey, call.Attempt)
		return !l.has(rule.DryRunsNoted) || l.isInLifetime(call) && l.store.Get(key) == nil
	}
	spent := l.meter.spent
	used, withdrawn := l.lookUpOrBarred(call.Signers[0], call.Id), l.isWithdrawn(call)
	l.meter.spent = spent
	if used == nil || withdrawn {
		return !withdrawn && !l.tooOld(call)
	}
	return l.isOf(used, call) && used.isRetriedBy(call) && !l.isUnlisted(call.Id, used)
}

func (u *usedID) isRetriedBy(call *request.Call) bool {
	return u.outcome.Status == wire.Status_STATUS_REFUSED && call.Attempt > u.outcome.Attempt
}

func (l *ids) isInLifetime(call *request.Call) bool {
	return l.clock.TimeMs <= call.ExpiresMs && call.ExpiresMs <= l.clock.TimeMs+limits.LifetimeMs
}
