package courier

import "time"

// scout asks the seats after a quiet leader who leads. It asks f of them, since the next few may have fallen silent with the
// leader, as when their site is lost.
func (c *Courier) scout(now time.Time, leader *session) {
	asked := uint32(1) << leader.seat
	for range c.seats.set.Faulty() {
		seat := c.seats.next(now, asked, leader.seat)
		asked |= 1 << seat
		if s := c.session(now, seat); s != nil {
			s.neededAt = now
			if s.greeted {
				s.ask()
			}
		}
	}
}

// turnToScout moves from a leader that is being left to the scout that answered first, which is up and probably the nearest.
func (c *Courier) turnToScout(now time.Time, left *session) {
	if s := left.scout; s != nil && c.seats.current == left.seat && c.seats.answers(s.seat) && !c.seats.shunned(now, s.seat) {
		c.seats.current = s.seat
	}
}
