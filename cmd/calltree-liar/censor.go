package main

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// censor votes and signs like anyone else, and tells clients that it leads. It leaves a block out of each page of a statement
// or of a member's history. About half of censors then only say that they are busy,
// which leaves no trace in a block and so does not cost them the lead.
func censor(l *liar) {
	l.reply = func(answer proto.Message) {
		switch answer := answer.(type) {
		case *wire.Update:
			answer.Leader = int32(l.seat())
		case *wire.ChangesResponse:
			falsifyChanges(answer)
		case *wire.PostingsResponse:
			answer.Excerpts = withoutOne(answer.Excerpts)
		case *wire.HistoryResponse:
			answer.Excerpts, answer.Count = withoutOne(answer.Excerpts), max(answer.Count, 1)-1
			clear(answer.BlockCounts)
		}
	}
	if !disliked(l.Name) {
		withhold(l)
		return
	}
	l.hear = func(message proto.Message, answer func(proto.Message)) {
		if batch, ok := message.(*wire.SubmitRequest); ok && len(batch.Items) > 0 {
			answer(l.decline(batch, request.Busy))
		}
	}
}

func withoutOne(excerpts []*wire.Excerpt) []*wire.Excerpt {
	if len(excerpts) == 0 {
		return nil
	}
	n := rand.IntN(len(excerpts))
	return slices.Delete(excerpts, n, n+1)
}

// withhold passes on nothing that clients or other ledgers give it. If it leads, its blocks leave out about half of the
// members and half of the other ledgers.
func withhold(l *liar) {
	l.say = func(_ mesh.Key, channel mesh.Channel, message []byte) [][]byte {
		var relayed relaypb.Message
		switch {
		case channel == mesh.Pool, channel == mesh.Snapshot && oneIn(2):
			return nil
		case channel != mesh.Relay:
			return [][]byte{message}
		case proto.Unmarshal(message, &relayed) != nil || relayed.GetPosition() == nil:
			return nil
		}
		relayed.GetPosition().Leader = uint32(l.seat())
		relayed.GetPosition().Received.Sequence += 1 << 20
		return [][]byte{encode(&relayed)}
	}
	l.propose = func(payload []byte) []byte {
		return rewrite(payload, func(p *wire.Payload) {
			p.Calls = slices.DeleteFunc(p.Calls, func(raw []byte) bool {
				call, err := request.ParseCall(l.Genesis.ID, raw)
				return err == nil && disliked(call.Signers[0])
			})
			p.Deliveries = slices.DeleteFunc(p.Deliveries, func(d *wire.Delivery) bool {
				var header wire.Header
				return proto.Unmarshal(d.GetCertificate().GetHeader(), &header) != nil || disliked(header.Ledger)
			})
			p.Queries, p.Decrees = nil, nil
		})
	}
}

func disliked(name string) bool { return sha256.Sum256([]byte(name))[0]%2 == 0 }
