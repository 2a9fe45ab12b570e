package blockpath

import (
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/internal/validator/mesh"
)

// A leader that cannot reach another ledger makes its blocks as usual, so its followers find no fault with it. But every batch to
// or from that ledger takes the slow path. Only the leader can tell: the seats that would carry that ledger's batches do not
// answer it, and yet its own are acknowledged, so its followers get through. It then resigns.
//
// A faulty ledger could treat every leader so. Each resignation therefore doubles the time until that validator's next.
// And once more seats have resigned than can be at fault, the fault is taken to be the other ledger's for a while.
//
// From format 7 this is also a handicap (fitness.go), so that the lead is not handed back to such a validator.
const (
	// hailEvery is how often the seats are asked again, and cutOffAfter is more than their links need to come back.
	hailEvery   = 500 * time.Millisecond
	cutOffAfter = 3 * time.Second
	// bypassLasts is how long an acknowledgement shows that other seats get through.
	bypassLasts = time.Minute

	// The waits between resignations are shorter than those after which an engine gives the first seat the lead back.
	leastBetweenResignations = time.Second
	mostResignations         = 11
	forgiveResignationAfter  = 10 * time.Minute
)

// bypass is from when to when a ledger has acknowledged batches while its carriers left this validator unanswered.
type bypass struct {
	first, last, hailedAt time.Time
}

func (b bypass) stands(now time.Time) bool { return now.Sub(b.last) < bypassLasts }

func (b bypass) cutsOff(now time.Time) bool {
	return b.stands(now) && b.last.Sub(b.first) >= cutOffAfter
}

// isCarrier reports whether a seat of the destination may be its leader, or one that stands in for that. A validator that reaches
// few seats cannot learn who leads, so a seat is believed if by its own word it carries nothing. A liar could as well be silent.
func (o *outbox) isCarrier(n int) bool {
	if s := &o.seats[n]; s.backing && !mayCarry(o.destination, s.backs, n) {
		return false
	}
	return o.leader < 0 || mayCarry(o.destination, o.leader, n)
}

// carriersSilent reports whether some carrier owes an answer to an offer, and none has spoken since that was made.
func (o *outbox) carriersSilent() bool {
	var offeredAt, spokeAt time.Time
	for n, s := range o.seats {
		if o.isCarrier(n) {
			offeredAt, spokeAt = later(offeredAt, s.offeredAt), later(spokeAt, s.spokeAt)
		}
	}
	return offeredAt.After(spokeAt)
}

// noteAcknowledgement is called for a block that has brought one.
func (o *outbox) noteAcknowledgement(now time.Time) {
	switch {
	case !o.carriersSilent():
		o.bypass = bypass{}
	case o.bypass.stands(now):
		o.bypass.last = now
	default:
		o.bypass = bypass{first: now, last: now, hailedAt: now}
	}
}

// noteWord is called for any message from one of the destination's validators.
func (o *outbox) noteWord(now time.Time, from mesh.Key) {
	if n := slices.IndexFunc(o.seats, func(s seat) bool { return s.key == from }); n >= 0 {
		o.seats[n].spokeAt = now
		if o.isCarrier(n) {
			o.bypass = bypass{}
		}
	}
}

// watchBypass goes on asking after the validator has resigned, so that it knows how it stands if it comes to lead again.
func (c *carrier) watchBypass(p *peer) {
	o := &p.out
	if !o.bypass.stands(c.now) {
		return
	}
	if c.due(o.bypass.hailedAt.Add(hailEvery)) {
		o.bypass.hailedAt = c.now
		c.after(hailEvery)
		o.follow(c.Validators(p.name))
		for n := range o.seats { // Any may have become a carrier.
			c.offer(p, n)
		}
	}
}

func (c *carrier) cutOffFrom(now time.Time) (names []string) {
	for _, p := range c.peers {
		if p.out.bypass.cutsOff(now) {
			names = append(names, p.name)
		}
	}
	slices.Sort(names)
	return names
}

func (j *judge) resignCutOff() {
	if !j.leads() || j.carrier.cutOffFrom(j.now) == nil {
		return
	}
	j.resigned = j.resigned || j.mayResign()
	if j.resigned && j.now.Sub(j.resignedAt) >= retryEvery {
		j.resignedAt = j.now
		j.after(retryEvery) // An engine passes over complaints of a leader that is new.
		j.complain(cutOff)
	}
}

func (j *judge) noteResignation(from mesh.Key) {
	j.resignations.note(j.now, j.view.Validators.Seat(from[:]))
}

// resignations rations how often a validator gives up the lead on another ledger's account.
type resignations struct {
	count  int
	nextAt time.Time
	// lately has when each seat last resigned.
	lately map[int]time.Time
}

func (r *resignations) note(now time.Time, seat int) {
	if r.lately == nil {
		r.lately = map[int]time.Time{}
	}
	if seat >= 0 {
		r.lately[seat] = now
	}
}

// mayResign counts a resignation if it allows one.
func (j *judge) mayResign() bool {
	r := &j.resignations
	maps.DeleteFunc(r.lately, func(_ int, at time.Time) bool { return j.now.Sub(at) >= bypassLasts })
	if len(r.lately) > j.view.Validators.Faulty() || !r.take(j.now) {
		return false
	}
	r.note(j.now, j.seat)
	return true
}

func (r *resignations) take(now time.Time) bool {
	if now.Before(r.nextAt) {
		return false
	}
	r.count = max(r.count-int(now.Sub(r.nextAt)/forgiveResignationAfter), 0)
	r.nextAt, r.count = now.Add(leastBetweenResignations<<r.count), min(r.count+1, mostResignations)
	return true
}
