package format2

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "harbourline.example/calltree/internal/ledger/ledgerpb"
)

// This fails if a message has no unused number left whose tag is as short as that of a later field.
func TestEveryLaterFieldIsHiddenAndNoOther(t *testing.T) {
	for name, last := range lastField {
		kind, err := protoregistry.GlobalTypes.FindMessageByName(name)
		if err != nil {
			t.Fatal(err)
		}
		for i := range kind.Descriptor().Fields().Len() {
			number, message := kind.Descriptor().Fields().Get(i).Number(), kind.New().Interface()
			hidden := Hide(protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), nil), message)
			got, _, _ := protowire.ConsumeTag(hidden)
			known := kind.Descriptor().Fields().ByNumber(got) != nil
			if known != (number <= last) || proto.Unmarshal(hidden, message) != nil {
				t.Errorf("field %d of %s has become field %d", number, name, got)
			}
		}
	}
}
