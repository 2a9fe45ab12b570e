package api_test

import (
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/wire"
)

func TestAClientWhoseEpochWasLostIsShownTheCut(t *testing.T) {
	server, b := newServer()
	b.view.Cuts, b.view.Handovers = 1, []*wire.Certificate{
		{Header: must(proto.Marshal(&wire.Header{}))},
		{Header: must(proto.Marshal(&wire.Header{Epoch: 1, Cut: &wire.Cut{Number: 1, KeptEpoch: 1}}))},
	}
	for cuts, want := range []int{1, 0} {
		reply := must(server.Handovers(t.Context(), connect.NewRequest(&wire.HandoversRequest{Epoch: 2, Cuts: new(uint32(cuts))})))
		if got := len(reply.Msg.Handovers); got != want {
			t.Errorf("a client of epoch 2 that knows %d cuts is shown %d handovers", cuts, got)
		}
	}
}
