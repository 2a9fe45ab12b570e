package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"testing"

	"connectrpc.com/connect"

	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

// pretender had no part in any tree. It says that it has applied whichever it is asked about, and keeps the questions.
type pretender struct {
	wireconnect.ValidatorServiceHandler
	asked chan []byte
}

func (p pretender) Fate(_ context.Context, req *connect.Request[wire.FateRequest]) (*connect.Response[wire.FateResponse], error) {
	p.asked <- must(req.Msg.MarshalVT())
	return connect.NewResponse(&wire.FateResponse{Fate: wire.Fate_FATE_COMMITTED}), nil
}

func TestALedgerOutsideATreeCannotClaimToHaveAppliedIt(t *testing.T) {
	t.Parallel()
	const serial = 0x7265a1c09be4f3bd
	s, asked := newScript(t), make(chan []byte, 1)
	s.doors[0].become(pretender{s.doors[0].server, asked})
	question := &wire.FateRequest{Root: "freight"}
	if fate, err := must(s.client().Validators("cash"))[0].Fate(patient(t), question, serial); err == nil {
		t.Errorf("it was believed when it said %v", fate)
	}
	if bytes.Contains(<-asked, binary.LittleEndian.AppendUint64(nil, serial)) {
		t.Error("the question gave the serial away")
	}
}
