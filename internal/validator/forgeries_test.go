package validator_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/wire"
)

type forger struct{ order.Application }

func (f forger) Propose(height uint64) []byte {
	payload := f.Application.Propose(height)
	if payload != nil {
		payload, _ = proto.MarshalOptions{}.MarshalAppend(slices.Clip(payload), &wire.Payload{Calls: [][]byte{{1}}})
	}
	return payload
}

func TestEachLeaderThatProposesForgeriesIsReplaced(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		engine := c.seats[0].Ledger.GetEngine()
		for _, v := range c.seats[:4] {
			v.Engines = map[string]order.Factory{engine: func(config order.Config) (order.Engine, error) {
				config.Application = forger{config.Application}
				return engines[engine](config)
			}}
		}
		c.start(c.seats...)
		c.until("an honest seat leads", func() bool {
			c.add(0)
			return c.seats[6].health().Leader >= 4
		})
	})
}
