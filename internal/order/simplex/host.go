package simplex

import (
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/replica"
)

// host gives a replica the real network, clock, keys and application.
type host struct {
	order.Network
	config order.Config
	verify func([]identity.Claim) []bool
	origin time.Time
	finals chan final
}

// final is a block on its way to the application, or else the anticipation of one.
type final struct {
	order.Block
	anticipation *order.Anticipation
	epoch        uint64
}

func newHost(config order.Config, verify func([]identity.Claim) []bool) *host {
	return &host{
		Network: config.Network,
		config:  config,
		verify:  verify,
		origin:  config.Runtime.Now().Add(-time.Nanosecond),
		// The blocks that an epoch ordered past its end may still be queued when the next one's arrive, each after its anticipation.
		finals: make(chan final, 4*(replica.Deliveries+replica.Anticipations)),
	}
}

func (h *host) SendWithin(to order.NodeKey, message []byte, within time.Duration) {
	if lazy, can := h.Network.(order.LazyNetwork); can && within > 0 {
		lazy.SendWithin(to, message, within)
	} else {
		h.Send(to, message)
	}
}

func (h *host) Now() time.Duration { return h.config.Runtime.Since(h.origin) }

func (h *host) Sign(digest identity.Digest) ([]byte, error) {
	signature, err := identity.Sign(h.config.Key, digest)
	return signature.GetSignature(), err
}

func (h *host) Verify(claims []identity.Claim) []bool { return h.verify(claims) }

func (h *host) Propose(height uint64) []byte { return h.config.Application.Propose(height) }

func (h *host) Preview(payload []byte) { h.config.Application.Preview(payload) }

func (h *host) Deliver(epoch uint64, block order.Block) {
	h.finals <- final{Block: block, epoch: epoch}
}

func (h *host) Anticipate(epoch uint64, block order.Anticipation) {
	if h.config.Anticipate != nil {
		h.finals <- final{anticipation: &block, epoch: epoch}
	}
}
