package client

import (
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

// freshLife is how long a permit, a query or a balance's head counts as just made. Each expires some minutes later.
const freshLife = limits.PermitLife / 10

// wallClock is the time by which signatures expire. Unlike the monotonic clock, it runs on while a machine is suspended.
type wallClock func() time.Time

func systemClock() time.Time { return time.Now().Round(0) }

// stale reports whether something that was made at a time should be made again. A refusal of it is then no verdict on the
// signer, since it may only have expired during an outage, or while this process stood still.
func (now wallClock) stale(madeAt time.Time) bool { return now().Sub(madeAt).Abs() > freshLife }
