package main

import (
	"crypto/sha256"
	"hash/maphash"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/replica"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// equivocate runs two engines with one key. They propose different blocks, and each talks to some of the validators.
// Those on the twin's side are also sent well-signed votes for blocks that nobody proposed, and shares of other headers.
func equivocate(l *liar) {
	open := l.open
	l.open = func(config order.Config) (order.Engine, error) { return openTwins(open, config) }
	l.say = func(to mesh.Key, channel mesh.Channel, message []byte) [][]byte {
		switch {
		case !hearsTwin(to):
		case channel == mesh.Shares:
			return [][]byte{rewrite(message, l.signOtherHeaders), message}
		case channel == mesh.Order && l.Ledger.GetEngine() == "simplex" && oneIn(2):
			return [][]byte{rewrite(message, l.voteOtherwise), message}
		}
		return [][]byte{message}
	}
}

var sides = maphash.MakeSeed()

// hearsTwin splits the validators anew every second, sometimes evenly and sometimes not.
func hearsTwin(validator mesh.Key) bool {
	type draw struct {
		validator mesh.Key
		second    int64
	}
	second := time.Now().Unix()
	return maphash.Comparable(sides, draw{validator, second})%6 <= uint64(second%3)
}

func (l *liar) signOtherHeaders(notice *nodepb.Notice) {
	for _, share := range notice.Shares {
		header := encode(&wire.Header{Height: share.Height, StateDigest: []byte("what two liars agree on")})
		digest := certify.HeaderDigest(header)
		share.Digest, share.Certificate = digest[:], nil
		share.Signature, _ = l.Keys.Sign(l.validators.Load().GetScheme(), header)
	}
}

func (l *liar) voteOtherwise(message *simplexpb.Message) {
	if final := message.GetFinalize().GetStatement(); final != nil {
		message.Skip = &simplexpb.Vote{Statement: &simplexpb.Statement{
			Kind: simplexpb.Kind_KIND_SKIP, Epoch: final.Epoch, Slot: final.Slot, Since: final.Slot - 1,
		}}
	}
	for _, vote := range []*simplexpb.Vote{message.Notarize, message.Finalize, message.Skip} {
		if vote == nil {
			continue
		}
		if vote.Statement.Hash != nil {
			other := sha256.Sum256(vote.Statement.Hash)
			vote.Statement.Hash = other[:]
		}
		signature, _ := identity.Sign(l.Keys.Node, replica.Digest(l.Genesis.ID, l.validators.Load().GetLedger(), vote.Statement))
		vote.Signature = signature.GetSignature()
	}
}
