package keeper

import (
	"context"
	"math"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

// safe reports whether the seats can do without this archive. Once they say so, each must read its own copy through, and
// say so again, since a copy may have rotted unread.
func (k *keeper) safe(ctx context.Context) bool {
	first, next := k.Archive.Span()
	asked := new(wire.HealthRequest)
	if !k.claimedAt.IsZero() {
		asked.HistoryReadWithinMs = uint32(min(time.Since(k.claimedAt).Milliseconds()+1, math.MaxUint32))
	}
	var inherits, unmet [limits.MostSeats]bool
	seats := k.follow(nil)
	content := k.poller.poll(ctx, seats, func(ctx context.Context, n int, seat wireconnect.ValidatorServiceClient) bool {
		k.follow(handoversAfter(ctx, seat, seats.GetEpoch()))
		health := healthOf(ctx, seat, asked)
		unmet[n] = len(health.GetUnmet()) > 0
		if unmet[n] {
			k.trace(handoversAfter(ctx, seat, k.trace(nil)))
		}
		if !health.GetReady() || health.GetHeight()+1 < next || asked.HistoryReadWithinMs != 0 && !health.GetHistoryRead() {
			return false
		}
		inherits[n] = k.inherits(health, first)
		return inherits[n] || health.GetHistoryWhole()
	})
	successor := seats.Heir(int(k.Retirement.GetSeat()))
	if len(content) < seats.Quorum() || !slices.Contains(content, successor) || k.follow(nil) != seats {
		return false
	}
	if !k.areKnown(seats, content, unmet[:]) {
		return false
	}
	heirs := slices.DeleteFunc(content, func(n int) bool { return !inherits[n] })
	replaced := !k.Retirement.GetNoSuccessor() && seats.Seats() == k.Retirement.GetValidators().Seats()
	if len(heirs) <= seats.Faulty() && (!replaced || !inherits[successor]) {
		k.warned.Do(func() {
			k.Log.Warn("too few seats keep as much history as this validator: it stays until more raise archive_mib",
				"seats", len(heirs), "needed", seats.Witnesses(), "successor_will_do", replaced, "from_height", first)
		})
		return false
	}
	if k.claimedAt.IsZero() {
		k.claimedAt = time.Now()
		return false
	}
	return true
}

// inherits reports whether a seat has all that this validator would still have if it had stayed.
func (k *keeper) inherits(seat *wire.HealthResponse, first uint64) bool {
	return seat.GetHistoryFrom() <= first || seat.GetHistoryWhole() && 0 < k.Limit && k.Limit <= seat.GetHistoryLimit()
}
