package client

import (
	"sync/atomic"
	"time"
)

// SkewClock sets the clock by which a new client judges the age of what it has signed ahead by some nanoseconds.
func (c *Client) SkewClock(skew *atomic.Int64) {
	c.now = func() time.Time { return systemClock().Add(time.Duration(skew.Load())) }
}
