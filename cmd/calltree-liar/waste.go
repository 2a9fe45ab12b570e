package main

import (
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order/comet/cometpb"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// dawdle leaves nothing out, and as leader waits between blocks for almost as long as the least timeout allows.
func dawdle(l *liar) {
	const gap = 150 * time.Millisecond
	var proposedAt atomic.Int64
	l.mayPropose = func() bool { return time.Since(time.Unix(0, proposedAt.Load())) >= gap }
	l.propose = func(payload []byte) []byte {
		proposedAt.Store(time.Now().UnixNano())
		return payload
	}
}

// replay leaves nothing out and forges nothing. As leader, it adds true calls and deliveries of its earlier blocks.
func replay(l *liar) {
	const calls, deliveries = 4000, 100
	var old wire.Payload // An engine asks for one payload at a time.
	l.propose = func(payload []byte) []byte {
		return rewrite(payload, func(p *wire.Payload) {
			p.Calls, p.Deliveries = append(p.Calls, old.Calls...), append(p.Deliveries, old.Deliveries...)
			old.Calls, old.Deliveries = p.Calls[:min(len(p.Calls), calls)], p.Deliveries[:min(len(p.Deliveries), deliveries)]
		})
	}
}

// starve shows the last f seats no block, and signs no header. f such liars then order blocks with the others,
// and every certificate waits until the victims have fetched the block elsewhere. It begins honestly, since an
// accomplice that has just started does not vote yet.
func starve(l *liar) {
	const honestMessages = 200
	var shown atomic.Int64
	l.say = func(to mesh.Key, channel mesh.Channel, message []byte) [][]byte {
		set := l.validators.Load()
		switch victim := set.Seat(to[:]) >= set.Quorum(); {
		case channel == mesh.Shares:
			return [][]byte{rewrite(message, func(notice *nodepb.Notice) { notice.Shares = nil })}
		case channel == mesh.Order && victim && l.showsBlocks(message) && shown.Add(1) > honestMessages:
			return nil
		}
		return [][]byte{message}
	}
}

func (l *liar) showsBlocks(message []byte) bool {
	if l.Ledger.GetEngine() == "comet" {
		var m cometpb.Message
		return proto.Unmarshal(message, &m) == nil && (m.GetProposal() != nil || m.GetDecision() != nil)
	}
	var m simplexpb.Message
	return proto.Unmarshal(message, &m) == nil && (m.Proposal != nil || m.Fetched != nil || m.FetchEnd != nil)
}
