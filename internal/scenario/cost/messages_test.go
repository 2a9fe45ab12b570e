//go:build unix

package cost

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	_ "harbourline.example/calltree/internal/order/comet/cometpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/testing/testbed"
	_ "harbourline.example/calltree/internal/validator/nodepb"
	_ "harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

const (
	messageBytes = 256 << 10
	// leastBytes is what a validator charges for any message, in bytes.
	leastBytes = int(budget.Message / budget.ByteIn)
)

// door is one way in which bytes from a stranger are decoded.
type door struct {
	name    string
	message protoreflect.MessageDescriptor
	decode  func(encoded []byte)
	// asPeer is how it is decoded if it comes from another validator.
	asPeer func(encoded []byte)
}

func (d door) cost(encoded []byte) cost {
	c := decoding(encoded, d.decode)
	if d.asPeer != nil {
		c.raise(decoding(encoded, d.asPeer))
	}
	return c
}

// doors has every message of the project as the general decoders read it, and those that have decoders of their own.
var doors = func() (all []door) {
	protoregistry.GlobalTypes.RangeMessages(func(t protoreflect.MessageType) bool {
		if name := string(t.Descriptor().FullName()); strings.HasPrefix(name, "calltree.") && t.Descriptor().Fields().Len() > 0 {
			all = append(all, door{
				name, t.Descriptor(),
				func(encoded []byte) { _ = untrusted.Unmarshal(encoded, t.New().Interface()) },
				func(encoded []byte) { _ = untrusted.UnmarshalPeer(encoded, t.New().Interface()) },
			})
		}
		return true
	})
	slices.SortFunc(all, func(a, b door) int { return cmp.Compare(a.name, b.name) })
	return append(all,
		door{"a payload", new(wire.Payload).ProtoReflect().Descriptor(), func(encoded []byte) {
			decodePayload(append(encoded, testbed.Encode(&wire.Payload{Version: limits.Format})...))
		}, nil},
		door{"a call", new(wire.SignedCall).ProtoReflect().Descriptor(), func(encoded []byte) {
			_, _ = request.ParseCall(testbed.Consortium, encoded)
		}, nil},
		door{"a query", new(wire.Query).ProtoReflect().Descriptor(), func(encoded []byte) {
			_, _ = request.ParseQuery(testbed.Consortium, testbed.Encode(&wire.SignedQuery{Query: encoded}))
		}, nil},
	)
}()

func decodePayload(encoded []byte) {
	ledger.Decode(testbed.Consortium, "a", encoded, testbed.Verifier{})
}

// decoding is judged by bytes, since no steps are charged for it.
func decoding(encoded []byte, decode func([]byte)) cost {
	return measure(func() int { decode(encoded); return leastBytes + len(encoded) }).against(standard().decoding)
}

var forms = []string{"empty", "one byte", "one byte", "eight bytes", "many bytes", "a varint", "fixed", "unknown", "a group"}

// encodeGene returns one field, which may lie within others. Either it or the outermost is repeated.
func encodeGene(g gene, message protoreflect.MessageDescriptor, room int) (encoded []byte, what string) {
	var path []protoreflect.FieldDescriptor
	for _, choice := range g[2:5] {
		if message == nil || message.Fields().Len() == 0 || len(path) > 0 && choice >= 192 {
			break
		}
		field := message.Fields().Get(int(choice) % message.Fields().Len())
		path, message, what = append(path, field), field.Message(), what+"."+string(field.Name())
	}
	last := path[len(path)-1]
	number, path := last.Number(), path[:len(path)-1]
	form := pick(g[5], forms)
	switch run := map[string]int{"one byte": 1, "eight bytes": 8, "many bytes": 1000}[form]; form {
	case "a varint":
		encoded = protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), 1)
	case "fixed":
		encoded = protowire.AppendFixed64(protowire.AppendTag(nil, number, protowire.Fixed64Type), 1)
	case "unknown":
		encoded = protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1)
	case "a group":
		encoded = protowire.AppendGroup(protowire.AppendTag(nil, number, protowire.StartGroupType), number, nil)
	default:
		encoded = within(number, bytes.Repeat([]byte{1}, run))
	}
	encoded = bytes.Repeat(encoded, min(count(g[6], messageBytes), room/len(encoded)))
	what = fmt.Sprintf("%s as %s, %d bytes", what, form, len(encoded))
	for _, outer := range slices.Backward(path) {
		encoded = within(outer.Number(), encoded)
	}
	times := max(min(count(g[7], messageBytes), room/max(len(encoded), 1)), 1)
	return bytes.Repeat(encoded, times), fmt.Sprintf("%s, %d times", what, times)
}

func within(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

func encodeInput(in input, message protoreflect.MessageDescriptor) (encoded []byte, what string) {
	for _, g := range in {
		field, words := encodeGene(g, message, messageBytes/len(in))
		encoded, what = append(encoded, field...), what+"; "+words
	}
	return encoded, what
}

// batches are executed too, since a faulty ledger can certify any. A lying leader can have them decoded without that.
func batches(in input) cost {
	encoded, what := encodeInput(in, new(ledgerpb.Batch).ProtoReflect().Descriptor())
	w, sound := newWorld(planned{new(int)}), &ledgerpb.Batch{Version: limits.Version}
	if in[0][1]&1 == 0 {
		sound.Calls = []*ledgerpb.Call{w.foreignCall(1, plan{Waits: true}.encoded())}
	}
	if in[0][1]&2 == 0 {
		encoded, what = nil, ""
	}
	encoded = append(encoded, testbed.Encode(sound)...)
	copies := min(count(in[0][0], limits.Backlog), 1+4*messageBytes/len(encoded))
	delivery := w.a.Forged("d", slices.Repeat([][]byte{encoded}, copies))
	deliveries := min(count(in[len(in)-1][0], limits.Deliveries), 1+4*messageBytes/delivery.SizeVT())
	payload := &wire.Payload{Version: limits.Format, Deliveries: slices.Repeat([]*wire.Delivery{delivery}, deliveries)}
	certified := in[0][1]&4 != 0
	if certified {
		payload.Deliveries = payload.Deliveries[:1]
		w.block(payload)
	} else {
		w.worst = decoding(testbed.Encode(payload), decodePayload)
	}
	return w.end(fmt.Sprintf("%d deliveries of %d batches, certified %t%s", len(payload.Deliveries), copies, certified, what))
}

// messages gives a quarter of its trials to batches.
func messages(in input) cost {
	if in[0][1] < 64 {
		return batches(in)
	}
	d := doors[(int(in[0][1])<<8|int(in[0][0]))%len(doors)]
	encoded, what := encodeInput(in, d.message)
	c := d.cost(encoded)
	c.what = d.name + what
	return c
}
