package validator_test

import (
	"crypto"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func TestANewcomerWithAnotherBLSKeyTakesNoSeat(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.start(c.seats[2:]...)
	var keys []crypto.Signer
	for _, v := range c.seats {
		keys = append(keys, v.Keys.Node)
	}
	decree, err := request.SignDecree(&wire.Proposal{
		Version: limits.Version, Consortium: c.seats[0].Genesis.ID, Ledger: "main",
		Change: &wire.Proposal_Successors{Successors: &wire.ValidatorSet{
			Ledger: "main", Epoch: 1, Scheme: wire.Scheme_SCHEME_BLS, Validators: c.seats[0].Ledger.GetValidators().GetValidators(),
		}},
	}, keys...)
	c.must(err)
	c.enact(decree)
	c.decrees++

	newcomer := c.approve(6)
	own := newcomer.Keys
	_, other := certifytest.Validator("other")
	newcomer.Keys.BLS = other.BLS
	c.start(newcomer)
	c.until("it warns", func() bool {
		return slices.ContainsFunc(newcomer.health().Warnings, func(w string) bool { return strings.Contains(w, "BLS key") })
	})
	for range 30 {
		if newcomer.health().Seat >= 0 {
			t.Fatal("it has taken the seat")
		}
		c.add(0)
	}

	c.stop(newcomer)
	newcomer.Keys = own
	c.start(newcomer)
	c.ready(newcomer)
	c.add(0)
}
