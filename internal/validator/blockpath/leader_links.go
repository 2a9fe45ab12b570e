package blockpath

import (
	"cmp"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// A leader may be the last to know that its links are bad. Its kernel does not count what a firewall or a tunnel drops, and its
// pings are few and small. So each follower tells it how long their link holds a block up, and the leader takes the figure that
// f + 1 of them reach as a handicap of its own. It then hands over as for any other, with no timeout and no skipped slot.
const (
	// perOvertaking is how many times a block pays for the mean lateness of a proposal. It waits for the worst of several links,
	// and crosses the leader's four times: as an input, as a proposal, as votes and as shares.
	perOvertaking = 8
	// leastOvertaking is more than a full uplink explains: at 100 Mbit/s, a turn of 16 KiB for each of six links takes 8 ms.
	leastOvertaking = 10 * time.Millisecond
	// holdUpLasts lets one report be late.
	holdUpLasts = 2 * spell
)

// leaderLinks is what is known of the present leader's links.
type leaderLinks struct {
	// overtaken is a follower's gauge of order.Block.Overtaken, and holdUps are what the leader has been told.
	overtaken gauge
	holdUps   [limits.MostSeats]holdUp
}

type holdUp struct {
	by time.Duration
	at time.Time
}

// unexplained is how much later a proposal came than its own size explains. The quorum is sent its copies first, so the
// last seats wait for all six, which takes a while on the slowest uplink that is allowed. leastOvertaking covers one turn.
func unexplained(b Block) time.Duration {
	const turnBytes = 16 << 10
	sending := time.Duration(max(cmp.Or(b.Packed, len(b.Payload))-turnBytes, 0)) * perLargeByte / 2
	return max(b.Overtaken-sending, 0)
}

// tellLeader ends a spell. A delay counts once it has shown in two of the last few. One stall of the leader's can spoil a spell,
// and a lossy link has lucky ones.
func (f *fitness) tellLeader() {
	f.overtaken.endSpell()
	if f.leads() || f.leader < 0 || !rule.ToldHoldUps.In(f.view.Format) {
		return
	}
	held := f.lossToLeader()
	if late := slices.Sorted(slices.Values(f.overtaken.means[:]))[spellsKept-2]; late >= leastOvertaking && f.pace.far() {
		held = max(held, perOvertaking*late)
	}
	if held >= leastHandicap {
		f.send(f.toLeader(), mesh.Clock, &nodepb.Pulse{HeldUpMs: uint32(held.Milliseconds())})
	}
}

// lossToLeader is the cost of the packets that this validator loses to the leader, and not to most other seats too.
func (f *fitness) lossToLeader() time.Duration {
	if f.Link == nil {
		return 0
	}
	var toLeader float64
	losses := []float64{0}
	for _, seat := range f.otherSeats() {
		_, loss := f.Link(seat)
		losses = append(losses, loss)
		if f.isLeader(seat) {
			toLeader = loss
		}
	}
	return time.Duration((toLeader-median(losses))*float64(perLostShare)) * time.Duration(symptoms[badLinks].perBlock)
}

// heldUp returns the delay that at least one honest follower has lately told this validator of.
func (f *fitness) heldUp() time.Duration {
	var told [limits.MostSeats]time.Duration
	for seat, h := range f.holdUps[:f.view.Validators.Seats()] {
		if f.now.Sub(h.at) < holdUpLasts {
			told[seat] = h.by
		}
	}
	return ofQuorum(f.view.Validators, told)
}
