package evm_test

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/port"
)

func TestDeployedContractsCanReadThisRelease(t *testing.T) {
	if got := [...]int{limits.Version, port.PageFormat, limits.FewestSeats, limits.MostSeats}; got != [...]int{2, 1, 4, 31} {
		t.Errorf("the header's version, the page's format and the sizes of a set are %v. Contracts on chains would refuse those, "+
			"so a ledger must not use them until each of its ports has been given a follower that does not", got)
	}
}
