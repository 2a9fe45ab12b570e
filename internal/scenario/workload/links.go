package workload

import (
	"slices"
	"strings"

	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/internal/testing/geography"
)

// lengthen adds 100 ms to the round trips between some pairs of sites, during the trouble.
func (g *generator) lengthen(chosen func(sites []string) bool) {
	longer := g.fourSites()
	for pair := range longer.RoundTripMs {
		if chosen(strings.Fields(pair)) {
			longer.RoundTripMs[pair] += 100
		}
	}
	g.fault(g.trouble.FromMs, fault.Fault{Kind: "sites", Layout: longer})
	g.fault(g.trouble.UntilMs, fault.Fault{Kind: "sites", Layout: g.fourSites()})
}

// longerTrip lengthens a round trip within Europe, where the quorums are.
func longerTrip(g *generator) {
	spared := pick(g, []string{geography.London, geography.Frankfurt, geography.Amsterdam})
	g.lengthen(func(sites []string) bool {
		return !slices.Contains(sites, spared) && !slices.Contains(sites, geography.Virginia)
	})
}

func longerTrips(g *generator) {
	far := pick(g, []string{geography.London, geography.Frankfurt})
	g.lengthen(func(sites []string) bool { return slices.Contains(sites, far) })
}

func lossyLeader(g *generator) {
	g.fault(g.trouble.FromMs, fault.Fault{Kind: "lose", Ledger: Cash, Validator: fault.Leader, Percent: new(10.0)})
	g.fault(g.trouble.UntilMs, fault.Fault{Kind: "heal"})
}

// cutMachineLinks cuts links between machines, and so between all the seats on them.
func cutMachineLinks(g *generator) {
	var hosts [][]fault.End
	for _, m := range machines {
		hosts = append(hosts, g.seatsOf(m))
	}
	g.cutLinks(hosts)
}

// cutSeatLinks cuts each link between two seats by itself.
func cutSeatLinks(g *generator) {
	var hosts [][]fault.End
	for _, ledger := range g.ledgers() {
		for seat := range g.size(ledger).Seats() {
			hosts = append(hosts, []fault.End{{Ledger: ledger, Seat: seat}})
		}
	}
	g.cutLinks(hosts)
}

// cutLinks cuts a tenth to a half of the links between hosts, each of which has some seats. It draws again until a quorum of
// every ledger is connected, if only by way of its other seats, and every two quorums have a link between them.
func (g *generator) cutLinks(hosts [][]fault.End) {
	for {
		var links []fault.Link
		share := g.between(0.1, 0.5)
		for i, first := range hosts {
			for _, second := range hosts[:i] {
				if !g.chance(share) {
					continue
				}
				for _, a := range first {
					for _, b := range second {
						links = append(links, fault.Link{a, b})
					}
				}
			}
		}
		if len(links) > 0 && g.quorumsMeet(links) {
			g.fault(g.trouble.FromMs, fault.Fault{Kind: "unlink", Links: fault.JoinLinks(links)})
			g.fault(g.trouble.UntilMs, fault.Fault{Kind: "heal"})
			return
		}
	}
}

func (g *generator) quorumsMeet(links []fault.Link) bool {
	cut := map[fault.Link]bool{}
	for _, l := range links {
		cut[l], cut[fault.Link{l[1], l[0]}] = true, true
	}
	reaches := func(some []fault.End, b fault.End) bool {
		return slices.ContainsFunc(some, func(a fault.End) bool { return !cut[fault.Link{a, b}] })
	}
	var quorums [][]fault.End
	for _, ledger := range g.ledgers() {
		quorum := g.connectedQuorum(ledger, reaches)
		for _, other := range quorums {
			if !slices.ContainsFunc(quorum, func(seat fault.End) bool { return reaches(other, seat) }) {
				return false
			}
		}
		if quorum == nil {
			return false
		}
		quorums = append(quorums, quorum)
	}
	return true
}

// connectedQuorum returns the seats of a ledger that are connected to each other, if they are a quorum.
func (g *generator) connectedQuorum(ledger string, reaches func([]fault.End, fault.End) bool) []fault.End {
	size := g.size(ledger)
	for first := range size.Seats() {
		joined := []fault.End{{Ledger: ledger, Seat: first}}
		for step := range size.Seats() * size.Seats() {
			if next := (fault.End{Ledger: ledger, Seat: step % size.Seats()}); !slices.Contains(joined, next) && reaches(joined, next) {
				joined = append(joined, next)
			}
		}
		if len(joined) >= size.Quorum() {
			return joined
		}
	}
	return nil
}
