package untrusted_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/untrusted"
	_ "harbourline.example/calltree/internal/validator/nodepb"
	_ "harbourline.example/calltree/internal/validator/relay/relaypb"
)

// A generated coder that is older than its message would drop the new fields without a word.
func TestPeersMessagesHaveGeneratedCodersThatKnowEveryField(t *testing.T) {
	checked := 0
	for _, name := range []protoreflect.FullName{"calltree.simplex.v1", "calltree.node.v1", "calltree.relay.v1"} {
		protoregistry.GlobalTypes.RangeMessages(func(kind protoreflect.MessageType) bool {
			if kind.Descriptor().ParentFile().Package() != name {
				return true
			}
			for i := range kind.Descriptor().Fields().Len() {
				field, sent, got := kind.Descriptor().Fields().Get(i), kind.New(), kind.New().Interface()
				setSomething(sent, field)
				coder, ok := sent.Interface().(interface{ MarshalVT() ([]byte, error) })
				require.True(t, ok, "%s has no generated coder; run `make generate`", kind.Descriptor().FullName())
				encoded, err := coder.MarshalVT()
				require.NoError(t, err)
				require.NoError(t, untrusted.UnmarshalPeer(encoded, got))
				require.True(t, proto.Equal(sent.Interface(), got), "%s is lost; run `make generate`", field.FullName())
				checked++
			}
			return true
		})
	}
	require.Greater(t, checked, 100)
}

func setSomething(message protoreflect.Message, field protoreflect.FieldDescriptor) {
	switch {
	case field.IsList():
		list := message.Mutable(field).List()
		list.Append(list.NewElement())
	case field.Message() != nil:
		message.Mutable(field)
	default:
		values := map[protoreflect.Kind]any{
			protoreflect.BoolKind: true, protoreflect.BytesKind: []byte{1}, protoreflect.StringKind: "a",
			protoreflect.EnumKind: protoreflect.EnumNumber(1), protoreflect.Int32Kind: int32(1), protoreflect.Sint32Kind: int32(1),
			protoreflect.Int64Kind: int64(1), protoreflect.Sint64Kind: int64(1), protoreflect.Uint32Kind: uint32(1),
			protoreflect.Fixed32Kind: uint32(1), protoreflect.Uint64Kind: uint64(1), protoreflect.Fixed64Kind: uint64(1),
		}
		message.Set(field, protoreflect.ValueOf(values[field.Kind()]))
	}
}
