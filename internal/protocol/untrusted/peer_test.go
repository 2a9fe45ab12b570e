package untrusted_test

import (
	"bytes"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/nodepb"
)

func TestAPeersMessageHoldsNothingButItsValues(t *testing.T) {
	held := &nodepb.Transfer{Step: &nodepb.Transfer_Held{Held: &nodepb.Held{Heights: []uint64{1, 300}}}}
	encoded, _ := proto.Marshal(held)
	if got := new(nodepb.Transfer); untrusted.UnmarshalPeer(encoded, got) != nil || !proto.Equal(got, held) {
		t.Errorf("got %v", got)
	}
	for name, extra := range map[string][]byte{"an unknown field": {0x98, 0x06, 1}, "a field again": encoded} {
		if untrusted.UnmarshalPeer(append(bytes.Clone(encoded), extra...), new(nodepb.Transfer)) == nil {
			t.Errorf("%s is accepted", name)
		}
	}
	swarm, _ := proto.Marshal(&nodepb.Offer{Calls: make([][]byte, 1000)})
	if err := untrusted.UnmarshalPeer(swarm, new(nodepb.Offer)); !errors.Is(err, untrusted.ErrSwarm) {
		t.Errorf("a swarm gives %v", err)
	}
}
