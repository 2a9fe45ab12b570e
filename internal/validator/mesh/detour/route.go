package detour

import (
	"slices"
	"time"

	"harbourline.example/calltree/internal/validator/mesh/meshpb"
)

const (
	// lossy is the share of lost packets from which a way round is sought. A route is judged as if each loss cost stall.
	lossy = 0.05
	stall = time.Second
	// steadyFor is how long a direct link must be well before a detour that works is left for it.
	steadyFor = time.Second

	// Rounds of seeks are as far apart as the trouble was old at the last, within these bounds.
	soonestRound, latestRound = 2 * TickEvery, 3 * time.Second
	// These are the bounds while there is a route, which has not become much slower than it was.
	soonestReview, latestReview = time.Second, 30 * time.Second
	// seeksPerTick bounds what searches cost, however many links are down.
	seeksPerTick = 64
	// offerLasts is how long after its seek an offer may be taken.
	offerLasts = 3 * time.Second

	// A message takes a check with it every checkEvery, or sooner on a new route. An idle one within a ledger is checked every
	// idleCheckEvery. The answer has patience and three round trips, and time for what went before at 32 Mbit/s.
	checkEvery     = 500 * time.Millisecond
	idleCheckEvery = 3 * time.Second
	patience       = 400 * time.Millisecond
	timePerByte    = 250 * time.Nanosecond

	// A relay's first failure counts as firstMargin of delay, and each further one doubles that. It is forgiven one a minute.
	firstMargin  = 100 * time.Millisecond
	mostFailures = 5
	forgiveEvery = time.Minute
)

// search is what a validator knows of the ways to one peer.
type search struct {
	// askedUntil is how long others want this validator to pass packets there.
	askedUntil time.Time
	// doubts says that the peer has sought this validator since the last tick.
	doubts bool
	// troubledSince is when the search began, and wellSince when the direct link recovered. Each is zero otherwise.
	troubledSince, wellSince, soughtAt time.Time
	seeks                              []*route
	kept                               []parcel
	// forgivenAt is when each relay's failures will all have been forgiven.
	forgivenAt map[ID]time.Time
}

// route is a way by one relay. It is first a seek, then an offer, and then perhaps a stream.
type route struct {
	Route
	via *peer
	// nonce is that of the seek or check that was sent at askedAt, or 0 once it has been answered by dueAt.
	nonce          uint64
	askedAt, dueAt time.Time

	keys     *keys
	ticket   uint64
	hears    bool
	quickest time.Duration
	takenAt  time.Time

	number uint64
	// unchecked counts the bytes that have been sent since the last check.
	unchecked int
}

func price(trip time.Duration, loss float64) time.Duration {
	return trip + time.Duration(loss*float64(stall))
}

// beats reports whether a price is so much lower than another that it is worth a change.
func beats(offered, present time.Duration) bool { return offered*3/2+5*time.Millisecond < present }

func (r *route) hasSlowed() bool { return beats(r.quickest+TickEvery/2, r.Trip) }

// Tick looks at every link.
func (r *Router) Tick(now time.Time) {
	// The answers of a pause may still be unread.
	paused := max(now.Sub(r.tickedAt)-2*TickEvery, 0)
	r.now, r.tickedAt = now, now
	seeks := 0
	for _, p := range r.peers {
		link := r.Host.Link(p.ID)
		if p.doubts {
			p.doubts = false
			r.Host.Ping(p.ID)
		}
		if link.New || link.Up && link.Loss < lossy {
			r.settle(p)
		} else {
			p.wellSince = time.Time{}
			r.choose(p, link)
		}
		if p.route != nil {
			p.route.dueAt = p.route.dueAt.Add(paused)
			r.watch(p)
		}
		if seeks < seeksPerTick && r.roundIsDue(p, link) {
			seeks += r.seek(p, link)
		}
	}
}

// settle ends the search for a peer whose direct link is well, and soon the detour too.
func (r *Router) settle(p *peer) {
	if p.wellSince.IsZero() {
		p.wellSince, p.troubledSince, p.seeks = r.now, time.Time{}, nil
	}
	if p.route != nil && r.now.Sub(p.wellSince) >= steadyFor {
		r.leave(p)
	}
}

func (r *Router) leave(p *peer) {
	p.route, p.troubledSince, p.soughtAt = nil, time.Time{}, time.Time{}
	r.Host.Routed(p.ID, nil, true)
}

func (r *Router) roundIsDue(p *peer, link Link) bool {
	if !p.wellSince.IsZero() || !r.now.Before(r.wantedUntil(p, link)) {
		p.troubledSince = time.Time{}
		return false
	}
	if p.troubledSince.IsZero() {
		p.troubledSince = r.now
	}
	soonest, last := soonestRound+2*link.Trip, latestRound
	if p.route != nil && !p.route.hasSlowed() {
		soonest, last = soonestReview, latestReview
	}
	pause := min(max(p.soughtAt.Sub(p.troubledSince), soonest), last)
	return r.now.Sub(p.soughtAt) >= pause
}

// seek asks by way of every neighbour that may relay, and returns how many those are.
func (r *Router) seek(p *peer, link Link) (count int) {
	p.soughtAt = r.now
	// A relay whose own link is down searches in its turn, but is asked to only once a single relay has turned out not to do well.
	var wanted uint32
	found := p.route != nil && !beats(link.Trip+TickEvery/5, p.route.Trip)
	if !found && (r.now.After(p.troubledSince) || r.now.Before(p.askedUntil)) {
		wanted = uint32(r.wantedUntil(p, link).Sub(r.now).Milliseconds())
	}
	for _, relay := range r.peers {
		if relay == p || !mayRelay(relay.ID, r.Self, p.ID) {
			continue
		}
		if first := r.Host.Link(relay.ID); first.Up && first.Relays {
			seek := &route{Route: Route{Via: relay.ID, Loss: first.Loss}, via: relay, nonce: r.nonce(), askedAt: r.now}
			p.seeks = append(p.seeks, seek)
			r.Host.Write(relay.ID, r.address(p, &meshpb.Packet{Seek: seek.nonce, WantedMs: wanted}))
			count++
		}
	}
	return count
}

func (r *Router) noteOffer(p *peer, offer *meshpb.Offer) {
	for _, s := range p.seeks {
		if s.nonce != 0 && s.nonce == offer.Seek {
			s.nonce, s.keys, s.ticket, s.hears = 0, p.keys, offer.Ticket, offer.Hears
			s.Trip, s.Speaks = max(r.now.Sub(s.askedAt), 1), p.keys.speaks
			s.quickest = s.Trip
			s.Loss = min(s.Loss+float64(offer.LossPermille)/1000, 1)
		}
	}
}

// choose takes the best offer, if it beats the present way. An offer waits out its relay's margin, so that others can pass it.
func (r *Router) choose(p *peer, link Link) {
	p.seeks = slices.DeleteFunc(p.seeks, func(s *route) bool { return r.isOld(s.askedAt) })
	var best *route
	var bestPrice time.Duration
	for _, s := range p.seeks {
		margin := r.margin(p, s.Via)
		// A peer that hears this validator is only slow, or has lost only its own way back.
		if s.nonce != 0 || r.now.Sub(s.askedAt) < s.Trip+margin || s.hears && link.Loss < lossy || r.byID[s.Via] == nil {
			continue
		}
		if its := price(s.Trip, s.Loss) + margin; (best == nil || its < bestPrice) && (p.route == nil || s.via != p.route.via) {
			best, bestPrice = s, its
		}
	}
	switch {
	case best == nil:
		return
	case p.route != nil && !beats(bestPrice, price(p.route.Trip, p.route.Loss)):
		return
	case p.route == nil && (link.Up || best.hears) && !beats(bestPrice, price(link.Trip, link.Loss)):
		return
	case p.route != nil && p.route.hasSlowed():
		r.blame(p)
	}
	p.route, p.seeks, p.troubledSince, best.takenAt = best, nil, r.now, r.now
	r.stream(p, &meshpb.Letter{Check: r.check(best)}, 0)
	r.sendKept(p)
	r.Host.Routed(p.ID, new(best.Route), true)
}

// margin is what a relay's failures add to the price of its offers.
func (r *Router) margin(p *peer, relay ID) time.Duration {
	if left := p.forgivenAt[relay].Sub(r.now); left > 0 {
		return firstMargin << ((left - 1) / forgiveEvery)
	}
	return 0
}

// blame counts a failure against the relay of the present route.
func (r *Router) blame(p *peer) {
	if p.forgivenAt == nil {
		p.forgivenAt = map[ID]time.Time{}
	}
	owed := max(p.forgivenAt[p.route.Via].Sub(r.now), 0) + forgiveEvery
	p.forgivenAt[p.route.Via] = r.now.Add(min(owed, mostFailures*forgiveEvery))
}

// watch checks a route that is in use, and leaves one that has failed a check.
func (r *Router) watch(p *peer) {
	route := p.route
	switch age := r.now.Sub(route.askedAt); {
	case route.nonce != 0 && r.now.After(route.dueAt):
		r.blame(p)
		r.leave(p)
	case route.nonce != 0:
	case route.unchecked > 0 && age >= checkEvery+2*TickEvery, p.Ledger == r.Self.Ledger && age >= idleCheckEvery:
		r.stream(p, &meshpb.Letter{Check: r.check(route)}, 0)
	}
}

// check returns the nonce for the next letter.
func (r *Router) check(route *route) uint64 {
	route.nonce, route.askedAt = r.nonce(), r.now
	route.dueAt = r.now.Add(patience + 3*route.Trip + time.Duration(route.unchecked)*timePerByte)
	route.unchecked = 0
	return route.nonce
}

func (r *Router) noteEcho(p *peer, echo uint64) {
	if route := p.route; route != nil && route.nonce == echo {
		route.nonce = 0
		took := max(r.now.Sub(route.askedAt), 1)
		route.Trip = min(took, route.Trip+(took-route.Trip)/2) // Its seek may have waited for a relay's own search.
		route.quickest = min(route.quickest, took)
		r.Host.Routed(p.ID, new(route.Route), false)
	}
}

// noteBroken fails a route without waiting for its check.
func (r *Router) noteBroken(p *peer, ticket uint64) {
	if p.route != nil && p.route.ticket == ticket {
		r.blame(p)
		r.leave(p)
	}
}

// post sends a message, or on channel 0 a packet, by a peer's route.
func (r *Router) post(p *peer, channel byte, message []byte, depth uint32) {
	if depth >= mostDepth {
		return
	}
	route, letter := p.route, &meshpb.Letter{Channel: uint32(channel), Message: message}
	route.unchecked += len(message) + 1
	if route.nonce == 0 && r.now.Sub(route.askedAt) >= min(checkEvery, r.now.Sub(route.takenAt)/4) {
		letter.Check = r.check(route)
	}
	r.stream(p, letter, depth)
}

func (r *Router) stream(p *peer, letter *meshpb.Letter, depth uint32) {
	route := p.route
	letter.Ticket, letter.Number = route.ticket, route.number
	route.number++
	packet := r.seal(route.keys, letter)
	packet.Depth, packet.WantedMs = depth, uint32(checkEvery.Milliseconds())
	r.Host.Write(route.Via, r.address(p, packet))
}
