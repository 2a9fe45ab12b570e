package testbed

import (
	"math/bits"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Fate answers a question about a tree. If that asks for signatures, the answer has a statement that a quorum has signed.
func (l *Ledger) Fate(question *wire.FateRequest) *wire.FateResponse {
	answer := proto.CloneOf(must(ledger.AnswerFate(question, func(look func(*ledger.Ledger)) error { look(l.Ledger); return nil })))
	if question.Signed {
		answer.Statement = l.SignFate(question, answer, QuorumOf(l.signers))
	}
	return answer
}

// SignFate has some seats sign any answer, under the certificate of the latest block.
func (l *Ledger) SignFate(question *wire.FateRequest, answer *wire.FateResponse, seats uint32) *wire.FateStatement {
	statement := signFate(l.signers, seats, l.latest.Header.Height, question, answer)
	statement.Certificate, statement.Handovers = l.certificate(), slices.Clone(l.View().Handovers[:l.signers.Epoch])
	return statement
}

// InventFate has a quorum of any set state any answer, as of a block before its ledger's first.
func InventFate(set *wire.ValidatorSet, question *wire.FateRequest, answer *wire.FateResponse) *wire.FateStatement {
	statement := signFate(set, QuorumOf(set), 0, question, answer)
	header := &wire.Header{Version: limits.Version, Consortium: Consortium, Ledger: set.Ledger, Epoch: set.Epoch}
	statement.Certificate = Certify(set, QuorumOf(set), Encode(header))
	return statement
}

func signFate(
	set *wire.ValidatorSet, seats uint32, height uint64, question *wire.FateRequest, answer *wire.FateResponse,
) *wire.FateStatement {
	statement, exchange := must(fate.Draft(set.Ledger, answer)), fate.Exchange{Consortium: Consortium, Question: question}
	for ; seats != 0; seats &= seats - 1 {
		seat := bits.TrailingZeros32(seats)
		must(0, exchange.Sign(statement, height, seat, Key(set.Validators[seat].NodeKey)))
	}
	return statement
}

// Receipt proves one leaf of the latest block.
func (l *Ledger) Receipt(leaf int) *wire.Receipt {
	return &wire.Receipt{
		Version: limits.Version, Ledger: l.Name, Handovers: slices.Clone(l.View().Handovers[:l.signers.Epoch]),
		Certificate: l.certificate(), Proof: proto.CloneOf(l.latest.Proof(leaf)),
	}
}

func (l *Ledger) certificate() *wire.Certificate {
	return Certify(l.signers, QuorumOf(l.signers), l.latest.HeaderBytes)
}
