package intake

import (
	"bytes"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

const (
	// heartbeatEvery is how long a validator lets the ledger's time stand before it wants a block for that alone.
	heartbeatEvery = 2 * time.Second
	// heartbeatGrace is how much longer a follower waits before its engine expects that block. An engine that is woken
	// while the block is already on its way would ask for another.
	heartbeatGrace = 250 * time.Millisecond
	// freshFor is how long after its arrival a reading may be proposed. The three that will set the ledger's time must
	// be from the last tick, or a tree would start in the past and meet its deadline early.
	freshFor  = 300 * time.Millisecond
	latestFor = tickEvery + tickEvery/4
	// closeEnoughMs is how far from this validator's clock the ledger's time may be, and still need no reading of it.
	closeEnoughMs = 250
	pulseBytes    = 256
)

// clock is the readings that this validator has made and heard. A block needs five fresh ones: two may be lies, and
// the ledger takes the third highest.
//
// A validator is content with a block that carries its latest reading, or that shows its time anyway. If it has not
// been content for a heartbeat, it wants blocks until it is, and then another leader. So the ledger's time is right, or
// three honest validators complain. One whose own clock is wrong is still content with an honest leader.
type clock struct {
	heard [limits.Seats]heard
	// counted is the height of each seat's last reading in a block. The ledger passes over any that is lower.
	counted   [limits.Seats]uint64
	askedAt   time.Time
	contentAt time.Time
	// unseen is how long blocks have gone without a time as late as unseenMs.
	unseen   pool.Wait
	unseenMs int64
}

type heard struct {
	reading *wire.Reading
	at      time.Time
}

// fresh returns the readings for a block, or nil if there are too few.
func (c *clock) fresh(now time.Time) (readings []*wire.Reading) {
	latest := 0
	for seat, h := range c.heard {
		if h.reading == nil || now.Sub(h.at) >= freshFor || h.reading.GetHeight() < c.counted[seat] {
			continue
		}
		readings = append(readings, h.reading)
		if now.Sub(h.at) < latestFor {
			latest++
		}
	}
	if len(readings) < limits.Quorum || latest <= limits.Faulty {
		return nil
	}
	return readings
}

func (c *clock) heartbeatAt() time.Time { return c.contentAt.Add(heartbeatEvery) }

// followClock takes note of the readings in a block that has just been executed.
func (in *Intake) followClock(now time.Time, readings []*wire.Reading, skipped bool) {
	c, view := &in.clock, in.view
	ownMs := in.Clock().UnixMilli()
	if c.unseen.Since.IsZero() {
		c.unseenMs = ownMs
	}
	content := c.unseenMs-closeEnoughMs <= view.TimeMs && view.TimeMs <= ownMs+closeEnoughMs
	for _, reading := range readings {
		seat := view.Validators.Seat(reading.GetSignature().GetPublicKey())
		if seat >= 0 && !skipped && reading.GetHeight() < view.Height {
			c.counted[seat] = max(c.counted[seat], reading.GetHeight())
			content = content || seat == in.seat(in.Self) && c.unseenMs <= reading.GetTimeMs() && reading.GetTimeMs() <= ownMs
		}
	}
	// No block moves the time until a handover is sealed.
	if content || view.Unsealed != nil {
		c.unseen, c.contentAt = pool.Wait{}, now
	}
}

// wantsHeartbeat reports whether this validator has a seat, and has waited long enough for the ledger's time to move.
func (in *Intake) wantsHeartbeat(now time.Time) bool {
	return in.introduced && !now.Before(in.clock.heartbeatAt()) && in.seat(in.Self) >= 0
}

// read signs the time.
func (in *Intake) read() (*wire.Reading, error) {
	in.mu.Lock()
	height := in.view.Height
	in.mu.Unlock()
	timeMs := in.Clock().UnixMilli()
	signature, err := identity.Sign(in.Key, request.ReadingDigest(in.Consortium, in.Ledger, height, timeMs))
	if err != nil {
		return nil, fmt.Errorf("signing a clock reading: %w", err)
	}
	return &wire.Reading{TimeMs: timeMs, Height: height, Signature: signature}, nil
}

// report sends a reading of this validator's to whoever may need it.
func (in *Intake) report(now time.Time, reading *wire.Reading, caughtUp bool) {
	pulse := &nodepb.Pulse{Reading: reading, WantsBlock: caughtUp && !in.introduced || in.wantsHeartbeat(now)}
	seat := in.seat(in.Self)
	if seat < 0 {
		if caughtUp && in.isNewcomer() {
			in.send(in.others(), mesh.Clock, pulse)
		}
		return
	}
	in.send(in.toLeader(), mesh.Clock, pulse)
	in.clock.heard[seat] = heard{reading, now}
	if in.clock.unseen.Since.IsZero() || reading.GetTimeMs() < in.clock.unseenMs {
		in.clock.unseen, in.clock.unseenMs = pool.Wait{Since: now, Height: in.view.Height}, reading.GetTimeMs()
	}
	if caughtUp && !in.introduced {
		in.due = now
	}
}

func (in *Intake) askForReadings(now time.Time) {
	if now.Sub(in.clock.askedAt) >= tickEvery {
		in.clock.askedAt = now
		in.send(in.others(), mesh.Clock, &nodepb.Pulse{WantsReadings: true})
	}
}

// ReceivePulse takes a message from the mesh's Clock channel.
func (in *Intake) ReceivePulse(from mesh.Key, message []byte) {
	var pulse nodepb.Pulse
	if len(message) > pulseBytes || proto.Unmarshal(message, &pulse) != nil {
		return
	}
	if pulse.GetWantsReadings() {
		in.answer(from)
	}
	reading := pulse.GetReading()
	claim := identity.Claim{
		Digest:    request.ReadingDigest(in.Consortium, in.Ledger, reading.GetHeight(), reading.GetTimeMs()),
		Signature: reading.GetSignature(),
	}
	if !bytes.Equal(reading.GetSignature().GetPublicKey(), from[:]) || !verified(in.Verifier, claim) {
		return
	}
	in.step(func(now time.Time) {
		seat := in.seat(from)
		if seat < 0 {
			if bytes.Equal(in.view.Rotation.GetNewcomer().GetNodeKey(), from[:]) {
				in.newcomer = reading
				in.followRotation(now)
			}
			return
		}
		in.clock.heard[seat] = heard{reading, now}
		// One that has yet to execute the last block may be content with it.
		if pulse.GetWantsBlock() && in.leader == in.seat(in.Self) && reading.GetHeight() >= in.view.Height {
			in.due = now
		}
	})
}

// answer sends a reading to a validator that is about to propose, whether or not this one takes it for the leader.
// A newcomer sends none, since its first reading takes the seat.
func (in *Intake) answer(to mesh.Key) {
	var seated bool
	in.step(func(time.Time) { seated = in.seat(in.Self) >= 0 })
	if !seated {
		return
	}
	// A key that cannot sign stops the validator at its next tick.
	if reading, err := in.read(); err == nil {
		in.send([]mesh.Key{to}, mesh.Clock, &nodepb.Pulse{Reading: reading})
	}
}

func verified(verifier ledger.Verifier, claim identity.Claim) bool {
	return verifier.Signatures([]identity.Claim{claim})[0]
}
