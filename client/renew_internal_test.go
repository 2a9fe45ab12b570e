package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

func TestValidatorsAreAskedAgainForAnAnchorOnlyAfterAStandstill(t *testing.T) {
	t.Parallel()
	set := certifytest.New("cash", wire.Scheme_SCHEME_ED25519).Set
	for seat, validator := range set.Validators {
		validator.ApiAddress, validator.PeerAddress = fmt.Sprint("api.invalid:", seat+1), fmt.Sprint("peer.invalid:", seat+1)
	}
	members := []*wire.Member{{Name: "alice", PublicKey: certifytest.Key("alice").Public().(ed25519.PublicKey)}}
	file, err := genesis.Assemble("test", members, []*wire.LedgerGenesis{{Validators: set, Engine: "simplex"}})
	if err != nil {
		t.Fatal(err)
	}
	trust, err := receipt.FromGenesis(file.Bytes)
	if err != nil {
		t.Fatal(err)
	}
	for _, frozen := range []bool{true, false} {
		c := New(Config{Trust: trust})
		var asked atomic.Int64
		_, failure := askAll(t.Context(), c, "cash", func(context.Context, *Validator) (bool, error) {
			n := asked.Add(1)
			if n == 1 && frozen {
				c.vigil.mu.Lock()
				c.vigil.seenAt = c.vigil.seenAt.Add(-2 * standstill)
				c.vigil.mu.Unlock()
			}
			if n <= seven.Seats {
				return false, errors.New("the request was lost")
			}
			return true, nil
		})
		if c.Close(); (failure == nil) != frozen {
			t.Errorf("it stood still: %v; it ended with %v", frozen, failure)
		}
	}
}
