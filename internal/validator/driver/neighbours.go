package driver

import (
	"net"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

const (
	// Asking for a round trip causes a ping, and a validator has a link to every seat of every ledger. So the time between two
	// measurements doubles from the first of these, when the machines are still busy starting, to the second.
	firstRemeasureAfter = 500 * time.Millisecond
	lastRemeasureAfter  = 8 * time.Second
	// Operators have spread the first seats by their ledgers' loads. Two leaders that have both had to move know nothing of
	// each other's load, so they keep apart most of all.
	firstSeatWeight, movedWeight = 2, 3
)

// neighbours implements order.Neighbours.
type neighbours struct {
	driver      *Driver
	distance    time.Duration
	remeasureAt time.Time
	interval    time.Duration
}

// Distance goes by each ledger's nearest quorum and not by its leader. That is where its shares come from, and it does not
// move when this ledger's leader does.
func (n *neighbours) Distance() time.Duration {
	d := n.driver
	if d.runtime.Now().Before(n.remeasureAt) {
		return n.distance
	}
	n.interval = min(max(2*n.interval, firstRemeasureAfter), lastRemeasureAfter)
	n.remeasureAt, n.distance = d.runtime.Now().Add(n.interval), 0
	var distances []time.Duration
	for _, peer := range d.View().Peers {
		if distance := n.distanceTo(peer.Validators); distance != 0 && !peer.Expelled {
			distances = append(distances, distance)
		}
	}
	if len(distances) > 0 {
		n.distance = order.MeanOfNearest(distances, len(distances))
	}
	return n.distance
}

func (n *neighbours) distanceTo(set *wire.ValidatorSet) time.Duration {
	var trips []time.Duration
	for _, validator := range set.GetValidators() {
		if trip := n.driver.RoundTrip(mesh.Key(validator.GetNodeKey())); trip != 0 {
			trips = append(trips, trip)
		}
	}
	if len(trips) < set.Quorum() {
		return 0
	}
	return order.MeanOfNearest(trips, set.Quorum())
}

func (n *neighbours) Crowds(set *wire.ValidatorSet) (crowds []int) {
	n.driver.Look(func(m *blockpath.Machine) { crowds = crowdsOf(set, n.driver.View().Peers, m.LeaderOf) })
	return crowds
}

// crowdsOf counts the leaders that have their ledgers' first seats, and those of ledgers with earlier names. If two ledgers each
// made room for the other, they would go from host to host together.
func crowdsOf(set *wire.ValidatorSet, peers map[string]*ledger.Peer, leaderOf func(ledger string) int) []int {
	weights := map[string]int{}
	for name, peer := range peers {
		seats := peer.Validators.GetValidators()
		switch leader := leaderOf(name); {
		case peer.Expelled || leader >= len(seats):
		case leader <= 0:
			weights[hostOf(seats[0])] += firstSeatWeight
		case name < set.GetLedger():
			weights[hostOf(seats[leader])] += movedWeight
		}
	}
	crowds := make([]int, set.Seats())
	for seat, validator := range set.GetValidators() {
		crowds[seat] = weights[hostOf(validator)]
	}
	return crowds
}

func hostOf(validator *wire.Validator) string {
	host, _, _ := net.SplitHostPort(validator.GetPeerAddress()) // One without a port is taken to be anywhere.
	return host
}
