package wire_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/wire"
)

func TestOnlyTheRootCanSayWhoActed(t *testing.T) {
	clerk := &wire.Actor{Member: "bank", Name: "clerk", PublicKey: []byte{1, 2}}
	named := wire.WithActors(nil, []*wire.Actor{clerk})
	if got := (&wire.Outcome{Trace: named}).Actors(); len(got) != 1 || !proto.Equal(got[0], clerk) {
		t.Errorf("got %v", got)
	}
	if got := (&wire.Outcome{Trace: wire.WithActors(named, nil)}).Actors(); len(got) > 0 {
		t.Errorf("a participant's span has named %v", got)
	}
}
