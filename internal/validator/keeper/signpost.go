package keeper

import (
	"crypto/tls"
	"net/http"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// A ledger that is cut off from this one hears of no newcomer. If all whom it knew left, and its own seats had changed too,
// neither could find the other. So a keeper stays until f + 1 seats say that every ledger knows them, and meanwhile shows the
// handovers at its old address. A ledger that is gone or faulty can keep it running until that ledger is expelled. That holds
// up no rotation, and no erasure of keys.

// areKnown reports whether other ledgers know enough of some seats, given which seats say that they are unmet.
func (k *keeper) areKnown(set *wire.ValidatorSet, seats []int, unmet []bool) bool {
	known := len(slices.DeleteFunc(slices.Clone(seats), func(n int) bool { return unmet[n] })) > set.Faulty()
	if !known {
		k.warnedOfUnmet.Do(func() {
			k.Log.Warn("another ledger knows too few of the seats, so this validator stays until that ledger is back or expelled")
		})
	}
	return known
}

// trace keeps handovers as far as they are genuine, and returns the epoch that it has reached.
func (k *keeper) trace(handovers []*wire.Certificate) uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i, handover := range handovers {
		next, err := certify.FollowCuts(k.verifier, k.Consortium, k.traced, handovers[i:i+1])
		if err != nil {
			break
		}
		if next != k.traced {
			k.ended[k.traced.GetEpoch()], k.traced = handover, next
		}
	}
	return k.traced.GetEpoch()
}

func (k *keeper) showTheWay(_ *http.Server, seeker *tls.Conn, _ http.Handler) {
	_ = seeker.SetDeadline(time.Now().Add(readTimeout)) // It fails only if the seeker has gone.
	_ = mesh.ShowTheWay(seeker, k.handoverOf)           // The seeker will try again.
}

func (k *keeper) handoverOf(epoch uint64) *wire.Certificate {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.ended[epoch]
}
