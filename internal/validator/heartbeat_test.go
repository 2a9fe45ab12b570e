package validator_test

import (
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/wire"
)

// tampering changes what a validator proposes, once it is switched on.
type tampering struct {
	order.Application
	on     *atomic.Bool
	tamper func(payload []byte) []byte
}

func (a tampering) Propose(height uint64) []byte {
	payload := a.Application.Propose(height)
	if payload == nil || !a.on.Load() {
		return payload
	}
	return a.tamper(payload)
}

func TestAnIdleLedgersLeaderGoesIfItHoldsTheTimeBack(t *testing.T) {
	t.Parallel()
	for name, newTamper := range map[string]func() func([]byte) []byte{
		"by withholding blocks": func() func([]byte) []byte { return func([]byte) []byte { return nil } },
		"by hoarding readings": func() func([]byte) []byte {
			var hoard []*wire.Reading
			return func(encoded []byte) []byte {
				var payload wire.Payload
				if _ = proto.Unmarshal(encoded, &payload); hoard == nil {
					hoard = payload.GetReadings()
				}
				payload.Readings = hoard
				encoded, _ = proto.Marshal(&payload)
				return encoded
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachEngine(t, func(c *cluster) {
				lying := make([]atomic.Bool, len(c.seats))
				for seat, v := range c.seats {
					engine := v.Ledger.GetEngine()
					v.Engines = map[string]order.Factory{engine: func(config order.Config) (order.Engine, error) {
						config.Application = tampering{config.Application, &lying[seat], newTamper()}
						return engines[engine](config)
					}}
				}
				c.start(c.seats...)
				c.add(0)
				c.ready(c.seats...)
				leader := c.seats[0].health().Leader
				witness := c.seats[(leader+3)%len(c.seats)]
				lying[leader].Store(true)
				c.until("another leads", func() bool { return witness.health().Leader != leader })
				stood := witness.health().TimeMs
				c.until("the time has moved by two heartbeats", func() bool { return witness.health().TimeMs > stood+3000 })
			})
		})
	}
}
