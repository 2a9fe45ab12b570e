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
	// freshFor is how long after its arrival a reading may be proposed.
	freshFor   = 300 * time.Millisecond
	pulseBytes = 256
)

// clock is the readings that this validator has made and heard. A block needs five fresh ones: two may be lies, and
// the ledger takes the third highest.
type clock struct {
	heard   [limits.Seats]heard
	askedAt time.Time
	// unseen is how long blocks have gone without a reading of this validator's as late as unseenMs.
	unseen   pool.Wait
	unseenMs int64
}

type heard struct {
	reading *wire.Reading
	at      time.Time
}

func (c *clock) fresh(now time.Time) (readings []*wire.Reading) {
	for _, h := range c.heard {
		if h.reading != nil && now.Sub(h.at) < freshFor {
			readings = append(readings, h.reading)
		}
	}
	return readings
}

func (c *clock) executed(self mesh.Key, readings []*wire.Reading) {
	for _, reading := range readings {
		if reading.GetTimeMs() >= c.unseenMs && bytes.Equal(reading.GetSignature().GetPublicKey(), self[:]) {
			c.unseen = pool.Wait{}
		}
	}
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
	pulse := &nodepb.Pulse{Reading: reading, WantsBlock: caughtUp && !in.introduced}
	seat := in.seat(in.Self)
	if seat < 0 {
		if caughtUp && in.isNewcomer() && in.Inherited() {
			in.send(in.others(), mesh.Clock, pulse)
		}
		return
	}
	in.send(in.toLeader(), mesh.Clock, pulse)
	in.clock.heard[seat] = heard{reading, now}
	if in.clock.unseen.Since.IsZero() || reading.GetTimeMs() < in.clock.unseenMs {
		in.clock.unseen, in.clock.unseenMs = pool.Wait{Since: now, Height: in.view.Height}, reading.GetTimeMs()
	}
	if pulse.GetWantsBlock() {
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
		if pulse.GetWantsBlock() && in.leader == in.seat(in.Self) {
			in.due = now
		}
	})
}

// answer sends a reading to a validator that is about to propose, whether or not this one takes it for the leader.
// A newcomer sends none, since its first reading takes the seat.
func (in *Intake) answer(to mesh.Key) {
	var seated bool
	in.step(func(now time.Time) {
		seated = in.seat(in.Self) >= 0
		in.rouse(now)
	})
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
