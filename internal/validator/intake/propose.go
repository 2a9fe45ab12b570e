package intake

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

const (
	blockRequests = 4096
	requestBytes  = limits.PayloadBytes / 4
	deliveryBytes = limits.PayloadBytes / 2
	// proposalsAhead is how far ordering may run ahead of execution.
	proposalsAhead = 3
	// lostAfter is when a proposal is given up, if no other block has shown it to be lost.
	lostAfter = 3 * time.Second
)

type proposal struct {
	payload []byte
	at      time.Time
}

// Propose implements order.Application.
func (in *Intake) Propose() []byte {
	deliverable := in.Deliveries.Pending()
	now := time.Now()
	in.mu.Lock()
	lost := len(in.proposals) > 0 && now.Sub(in.proposedAt) > lostAfter
	if lost {
		in.proposals = nil
		in.pool.Reoffer()
	}
	payload := in.gather(now, deliverable)
	in.mu.Unlock()
	if lost {
		in.Deliveries.Reoffer()
	}
	if payload == nil {
		return nil
	}
	if payload.GetHandover() == nil {
		payload.Deliveries = in.Deliveries.Take(deliveryBytes)
	}
	encoded, _ := proto.Marshal(payload) // It has no strings, which alone can make this fail.

	in.mu.Lock()
	defer in.mu.Unlock()
	in.proposals = append(in.proposals, proposal{encoded, now})
	return encoded
}

// gather returns the next payload but for its deliveries, or nil if it is not yet time for one.
func (in *Intake) gather(now time.Time, deliverable bool) *wire.Payload {
	sealed := in.view.Unsealed == nil
	hasInputs := sealed && (deliverable || in.pool.Unproposed())
	if !hasInputs && (len(in.proposals) > 0 || !in.urgent(now)) || !sealed && in.handover == nil {
		return nil
	}
	if hasInputs {
		in.rouse(now)
	}
	if len(in.proposals) >= proposalsAhead {
		return nil
	}
	if early := max(in.BlockInterval, in.pace.gap()) - now.Sub(in.proposedAt); early > 0 {
		in.pacer.Reset(early)
		return nil
	}
	readings := in.clock.fresh(now)
	if readings == nil {
		in.askForReadings(now)
		return nil
	}
	in.proposedAt = now
	payload := &wire.Payload{Version: limits.Version, Readings: readings, Handover: in.handover}
	if in.newcomer != nil {
		payload.Readings = append(payload.Readings, in.newcomer)
	}
	if sealed {
		payload.Calls, payload.Queries, payload.Decrees = byKind(in.pool.Propose(blockRequests, requestBytes))
	}
	return payload
}

// settle takes note of a delivered payload, and reports whether it shows that a proposal was lost.
func (in *Intake) settle(now time.Time, payload []byte, work time.Duration) (lost bool) {
	if len(in.proposals) == 0 || len(payload) == 0 {
		return false
	}
	oldest := in.proposals[0]
	in.proposals = in.proposals[1:]
	in.pace.observe(now.Sub(oldest.at), work)
	return !bytes.Equal(oldest.payload, payload)
}

func byKind(requests []pool.Request) (calls, queries, decrees [][]byte) {
	for _, request := range requests {
		switch request.Kind {
		case pool.Call:
			calls = append(calls, request.Raw)
		case pool.Query:
			queries = append(queries, request.Raw)
		case pool.Decree:
			decrees = append(decrees, request.Raw)
		}
	}
	return calls, queries, decrees
}
