package driver

import "time"

// CallRoll returns two tests. One says whether this validator has executed every proposal, handover and batch that is certified
// by now. The other names the peers that may by now have certified a batch which it has yet to consume.
func (d *Driver) CallRoll() (level func() bool, unread func() []string) {
	d.step(func(now time.Time) { d.path.machine.CallRoll(now, d.runtime.Uint64()|1) })
	level = func() (level bool) {
		d.step(func(now time.Time) { level = d.path.machine.Level(now) })
		return level
	}
	return level, func() (ledgers []string) {
		d.step(func(now time.Time) { ledgers = d.path.machine.Unread(now) })
		return ledgers
	}
}
