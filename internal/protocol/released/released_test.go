package released

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "harbourline.example/calltree/internal/ledger/ledgerpb"
	_ "harbourline.example/calltree/internal/order/simplex/simplexpb" // The tables name these packages' messages.
	_ "harbourline.example/calltree/internal/validator/nodepb"
	_ "harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// A later field is hidden under a number that is not in use, and its tag cannot grow.
func TestAMessageThatGrowsKeepsAOneByteNumberFree(t *testing.T) {
	wantNumbersFree(t, format4)
	wantNumbersFree(t, format5)
	wantNumbersFree(t, format6)
	wantNumbersFree(t, format7)
}

func wantNumbersFree(t *testing.T, e *edition) {
	for name, known := range e.fields {
		found, err := protoregistry.GlobalFiles.FindDescriptorByName(name)
		if err != nil {
			t.Fatal(err)
		}
		free, taken := false, false
		for number := protoreflect.FieldNumber(1); number < 16; number++ {
			used := found.(protoreflect.MessageDescriptor).Fields().ByNumber(number) != nil
			free, taken = free || !used, taken || used && !slices.Contains(known, number)
		}
		if taken && !free {
			t.Errorf("a new field has the last number below 16 that %s had free: give it a higher one", name)
		}
	}
}

func TestALaterFieldIsRefusedOrHidden(t *testing.T) {
	for later, proposal := range map[bool]*wire.Proposal{
		false: {Ledger: "a", Change: &wire.Proposal_Expulsion{Expulsion: "b"}},
		true:  {Ledger: "a", Change: &wire.Proposal_Upgrade{Upgrade: &wire.Upgrade{}}},
	} {
		encoded, _ := proto.Marshal(proposal)
		hidden, read := Hide(4, encoded, proposal), &wire.Proposal{}
		if err := proto.Unmarshal(hidden, read); err != nil || len(hidden) != len(encoded) || (read.Change == nil) != later {
			t.Errorf("%v is read as %v: %v", proposal, read, err)
		}
		if err := Check(4, encoded, proposal); (err != nil) != later || Check(5, encoded, proposal) != nil {
			t.Errorf("%v gets %v", proposal, err)
		}
	}
}
