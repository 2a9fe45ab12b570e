package watch

import (
	"bytes"
	"slices"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// signingTries is how often validators are asked, if enough of them sign and too few agree.
const signingTries = 3

// takeStatements moves the validators' own statements out of their answers.
func takeStatements(reports []*wire.FateResponse) (own []*wire.FateStatement) {
	for _, report := range reports {
		if report.Statement != nil {
			own, report.Statement = append(own, report.Statement), nil
		}
	}
	return own
}

// certifiedFate joins validators' own statements into one that a quorum has signed, and returns its answer with it, or nil.
func certifiedFate(
	trust *receipt.Trust, set *wire.ValidatorSet, question *wire.FateRequest, own []*wire.FateStatement,
) *wire.FateResponse {
	verifier, ledger := certify.NewVerifier(), set.Ledger
	exchange := fate.Exchange{Consortium: trust.Consortium(), Question: question}
	var certificate *wire.Certificate
	var certified uint64
	for _, statement := range own {
		header, err := certify.Open(verifier, exchange.Consortium, set, statement.Certificate)
		if err == nil && header.Height > certified {
			certificate, certified = statement.Certificate, header.Height
		}
	}
	for _, first := range own {
		joined := &wire.FateStatement{Ledger: ledger, Answer: first.Answer, Certificate: certificate}
		joined.Handovers = trust.Handovers(ledger)
		for _, statement := range own {
			if bytes.Equal(statement.Answer, first.Answer) && len(statement.Signatures) == 1 {
				joined.Signatures = append(joined.Signatures, statement.Signatures[0])
			}
		}
		sound := exchange.Sound(verifier, joined, set, certified)
		if answer, err := fate.Answer(joined); err == nil && certificate != nil && len(sound) >= set.Quorum() {
			joined.Signatures, answer.Statement = slices.Clip(sound[:set.Quorum()]), joined
			return answer
		}
	}
	return nil
}
