package driver

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/wire"
)

// Seven hosts have a seat of each of six ledgers. In each round, all the leaders that have had to move go at once to the least
// crowded of the well-placed hosts, knowing only where the others were before.
func TestLeadersThatMakeRoomForEachOtherSettleEvenly(t *testing.T) {
	const hosts = 7
	firstHosts := map[string]int{"cash": 6, "title": 5, "fx": 4, "customs": 3, "insurance": 2, "pool": 1}
	all := map[string]*ledger.Peer{}
	for name, first := range firstHosts {
		all[name] = &ledger.Peer{Validators: &wire.ValidatorSet{Ledger: name}}
		for seat := range hosts {
			validator := &wire.Validator{PeerAddress: fmt.Sprintf("host%d:%d", (first+seat)%hosts, 7000+first)}
			all[name].Validators.Validators = append(all[name].Validators.Validators, validator)
		}
	}
	for _, good := range [][]int{{0, 1, 2, 3, 4}, {2, 3, 4}, {0, 1, 4}} {
		leaders, before := map[string]int{}, map[string]int{}
		for range len(all) {
			before = maps.Clone(leaders)
			for name, first := range firstHosts {
				peers := maps.Clone(all)
				delete(peers, name)
				crowds := crowdsOf(all[name].Validators, peers, func(peer string) int { return before[peer] })
				crowds[0] = -1
				isGood := func(seat int) bool { return slices.Contains(good, (first+seat)%hosts) }
				for seat := range hosts {
					if isGood(seat) && (!isGood(leaders[name]) || crowds[seat] < crowds[leaders[name]]) {
						leaders[name] = seat
					}
				}
			}
		}
		var led [hosts]int
		for name, first := range firstHosts {
			led[(first+leaders[name])%hosts]++
		}
		if !maps.Equal(before, leaders) || slices.Max(led[:]) > 2 {
			t.Errorf("on hosts %v, the leaders went from %v to %v, so that the hosts lead %v", good, before, leaders, led)
		}
	}
}
