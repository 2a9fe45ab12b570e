package dial

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// ContradictedError is one validator's word that a certificate is not of its history.
type ContradictedError struct{ Reason string }

func (e *ContradictedError) Error() string { return fmt.Sprintf("it says %.400q", e.Reason) }

// Show has a validator compare some genuine certificates with its own blocks. One that is in an epoch which has ended can check
// nothing later, so it is also shown the handovers from there on.
func Show(ctx context.Context, trust *receipt.Trust, ledger string, conn *Conn, certificates []*wire.Certificate) error {
	var epoch uint64
	show := func(certificates []*wire.Certificate) error {
		reply, err := conn.Wary.Show(ctx, connect.NewRequest(&wire.ShowRequest{Certificates: certificates}))
		if err != nil {
			return err
		}
		if epoch = reply.Msg.Epoch; reply.Msg.Contradiction != "" {
			return &ContradictedError{reply.Msg.Contradiction}
		}
		return nil
	}
	for some := range slices.Chunk(certificates, limits.ShownCertificates) {
		if err := show(some); connect.CodeOf(err) == connect.CodeUnimplemented { // It is of an earlier release.
			return nil
		} else if err != nil {
			return err
		}
	}
	handovers := trust.Handovers(ledger)
	if newest := trust.Validators(ledger).Epoch; len(certificates) > 0 && epoch < newest && newest-epoch <= uint64(len(handovers)) {
		missed := slices.Concat(handovers[uint64(len(handovers))-(newest-epoch):], certificates[len(certificates)-1:])
		return show(missed[:min(len(missed), limits.ShownCertificates)])
	}
	return nil
}
