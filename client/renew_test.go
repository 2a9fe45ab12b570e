package client_test

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

type falseAnchors struct {
	wireconnect.ValidatorServiceHandler
}

func (falseAnchors) Anchor(
	context.Context, *connect.Request[wire.AnchorRequest],
) (*connect.Response[wire.AnchorResponse], error) {
	return connect.NewResponse(&wire.AnchorResponse{Anchor: make([]byte, 64)}), nil
}

func TestRenewAnchorsWhatIsGenuineDespiteLiars(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	for _, d := range s.doors[:2] {
		d.become(falseAnchors{d.server})
	}
	c, retired := s.client(), s.committee
	var saved []*wire.Receipt
	for _, id := range []string{"a", "b", "c", "d"} {
		saved = append(saved, must(c.Do(patient(t), pay(id, alice))).Statement.Receipt())
	}
	s.rotate(6)
	forged, header := proto.CloneOf(saved[0]), new(wire.Header)
	must(0, proto.Unmarshal(forged.Certificate.Header, header))
	header.TimeMs++
	forged.Certificate = retired.Seal(s.genesis.ID, header)

	renewer := s.client()
	if err := renewer.Renew(patient(t), append([]*wire.Receipt{forged}, saved...)...); !errors.Is(err, client.ErrRejected) {
		t.Errorf("got %v for a backdated receipt", err)
	}
	if _, err := renewer.Trust().Verify(forged); !errors.Is(err, receipt.ErrUnanchored) {
		t.Errorf("the backdated receipt gives %v", err)
	}
	for _, renewed := range saved {
		if _, err := renewer.Trust().Verify(renewed); err != nil {
			t.Error(err)
		}
	}
}

func TestRenewDoesNotTakeSilenceForAnOpenEpoch(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	saved := must(s.client().Do(patient(t), pay("a", alice))).Statement.Receipt()
	if err := s.client().Renew(patient(t), saved); err != nil {
		t.Fatal(err)
	}
	for _, d := range s.doors {
		d.stop()
	}
	if err := s.client().Renew(patient(t), saved); !errors.Is(err, client.ErrRefused) {
		t.Errorf("got %v", err)
	}
}

func TestAReceiptIsRenewedAgainAfterACutHasLostItsHandover(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	c, founders := s.client(), s.committee
	saved := must(c.Do(patient(t), pay("kept", alice))).Statement.Receipt()
	s.emit(8)
	s.shrink()
	must(0, c.Renew(patient(t), saved))
	s.with(func() { s.committee = founders })
	c = s.accepting(s.cut(3))
	must(0, c.Renew(patient(t), saved))
	must(c.Trust().Verify(saved))
}
