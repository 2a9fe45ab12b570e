package dial

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

// ContradictedError is one validator's word that a certificate is not of its history.
type ContradictedError struct{ Reason string }

func (e *ContradictedError) Error() string { return fmt.Sprintf("it says %.400q", e.Reason) }

// Show has a validator compare the trust's handovers, and some genuine certificates, with its own blocks. One that is in an epoch
// which has ended can check nothing later, so it is also shown the handovers from there on. So is one that has ended an epoch
// otherwise, which is of no use even if it runs on.
func Show(ctx context.Context, trust *receipt.Trust, ledger string, conn *Line, certificates []*wire.Certificate) error {
	return (&showing{Line: conn}).all(ctx, trust, ledger, certificates)
}

// Compare is Show, and also reports whether the validator still has its own blocks at those heights.
func Compare(ctx context.Context, trust *receipt.Trust, ledger string, conn *Line, shown []*wire.Certificate) (bool, error) {
	s := showing{Line: conn, asks: true}
	err := s.all(ctx, trust, ledger, shown)
	return err == nil && !s.uncompared, err
}

// showing is the requests of one Show or Compare.
type showing struct {
	*Line
	asks, uncompared bool
}

func (s *showing) all(ctx context.Context, trust *receipt.Trust, ledger string, certificates []*wire.Certificate) error {
	trust = trust.Clone()
	handovers, newest := trust.Handovers(ledger), trust.Validators(ledger).Epoch
	if len(certificates)+len(handovers) == 0 {
		return nil
	}
	showFrom := func(epoch uint64) error {
		if epoch >= newest || newest-epoch > uint64(len(handovers)) {
			return nil
		}
		missed := slices.Concat(handovers[uint64(len(handovers))-(newest-epoch):], certificates[max(len(certificates)-1, 0):])
		_, err := s.show(ctx, &wire.ShowRequest{Certificates: missed[:min(len(missed), limits.ShownCertificates)]})
		return err
	}
	first := certificates[:min(len(certificates), limits.ShownCertificates)]
	reply, err := s.show(ctx, &wire.ShowRequest{
		Certificates: first, Handovers: certify.MarkHandovers(handovers, newest), Cuts: trust.LatestCut(ledger),
	})
	switch {
	case connect.CodeOf(err) == connect.CodeUnimplemented: // It is of an earlier release.
		return nil
	case err != nil:
		return err
	case reply.PartedAt != nil:
		_ = showFrom(*reply.PartedAt) // It may take them for forgeries, if too many of their signers have retired.
		return &ContradictedError{fmt.Sprintf("its epoch %d has ended by another handover than the one shown", *reply.PartedAt)}
	}
	for some := range slices.Chunk(certificates[len(first):], limits.ShownCertificates) {
		if _, err := s.show(ctx, &wire.ShowRequest{Certificates: some}); err != nil {
			return err
		}
	}
	return showFrom(reply.Epoch)
}

func (s *showing) show(ctx context.Context, shown *wire.ShowRequest) (*wire.ShowResponse, error) {
	shown.AsksIfCompared = s.asks
	show := method[wire.ShowRequest, wire.ShowResponse](s.Line, wireconnect.ValidatorServiceShowProcedure)
	reply, err := show.CallUnary(ctx, connect.NewRequest(shown))
	if err != nil {
		return nil, err
	}
	if reply.Msg.Contradiction != "" {
		return nil, &ContradictedError{reply.Msg.Contradiction}
	}
	s.uncompared = s.uncompared || reply.Msg.Uncompared
	return reply.Msg, nil
}
