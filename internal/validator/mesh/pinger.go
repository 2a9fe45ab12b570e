package mesh

import "time"

// Pinger draws the conclusions that a link would from its pings. It is for simulators.
type Pinger struct{ trips }

// Answered takes a ping, and returns when the next may be sent.
func (p *Pinger) Answered(began, ended time.Time) (next time.Time) {
	p.add(began, ended)
	if p.slowSince.IsZero() {
		return began.Add(pingAfter)
	}
	return ended
}

// RoundTrips is as in Mesh, once a ping has been answered.
func (p *Pinger) RoundTrips() (least, usual time.Duration) { return p.recent[0].took, p.usual }
