package driver

import "time"

// CallRoll returns a test of whether this validator has executed every proposal, handover and batch that is certified by now.
func (d *Driver) CallRoll() (level func() bool) {
	d.step(func(time.Time) { d.path.machine.CallRoll(d.runtime.Uint64() | 1) })
	return func() (level bool) {
		d.step(func(now time.Time) { level = d.path.machine.Level(now) })
		return level
	}
}
