package receipt_test

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"harbourline.example/calltree/wire"
)

// The released SDKs refuse a header or a statement with a field that they do not know. So what every client is sent can gain a
// field only with a new version of the protocol.
func TestWhatReleasedClientsVerifyHasNoNewField(t *testing.T) {
	for _, c := range []struct {
		message protoreflect.ProtoMessage
		fields  int
	}{
		{&wire.Header{}, 13 + 2},  // These two are set only from a cut on, which those SDKs could not follow anyway.
		{&wire.Leaf{}, 7 + 1},     // No client is sent a change log.
		{&wire.Outcome{}, 21 + 1}, // A timer's firing is shown only to a client that asks for those.
		{&wire.Answer{}, 7 + 5},   // These answer only new kinds of query, or one that states format 8.
		{&wire.Fault{}, 8}, {&wire.Trace{}, 1}, {&wire.Span{}, 8},
		{&wire.Applied{}, 3}, {&wire.Event{}, 7}, {&wire.Value{}, 2}, {&wire.StreamHead{}, 4},
	} {
		if described := c.message.ProtoReflect().Descriptor(); described.Fields().Len() != c.fields {
			t.Errorf("%s has %d fields, and was released with %d", described.Name(), described.Fields().Len(), c.fields)
		}
	}
}
