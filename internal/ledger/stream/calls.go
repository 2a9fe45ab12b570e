package stream

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
)

// Calls are most of a batch, and most of them run to their end at once. So they stay encoded until their turn, and are then
// decoded one after another into the same memory, which is in the processor's cache and leaves no garbage.

// Inbound is a batch that has been received. Its strings and bytes point into its encoding.
type Inbound struct {
	// The message has no calls.
	*ledgerpb.Batch
	calls               [][]byte
	source, destination string
	// irregular is set if it had unknown fields, and so has been decoded and encoded once more.
	irregular bool
}

var callsField = (&ledgerpb.Batch{}).ProtoReflect().Descriptor().Fields().ByName("calls").Number()

// split decodes all of a regular encoding but its calls.
func (in *Inbound) split(encoded []byte) error {
	start := 0
	for at := 0; at < len(encoded); {
		number, kind, tag := protowire.ConsumeTag(encoded[at:])
		end := at + tag + protowire.ConsumeFieldValue(number, kind, encoded[at+tag:])
		if number == callsField {
			if err := in.UnmarshalVTUnsafe(encoded[start:at]); err != nil {
				return err
			}
			call, _ := protowire.ConsumeBytes(encoded[at+tag:])
			in.calls, start = append(in.calls, call), end
		}
		at = end
	}
	return in.UnmarshalVTUnsafe(encoded[start:])
}

// EachCall yields the calls that are sound. Each lasts only until the next.
func (in *Inbound) EachCall() iter.Seq[*ledgerpb.Call] {
	return func(yield func(*ledgerpb.Call) bool) {
		if len(in.calls) == 0 {
			return
		}
		call, tree := new(ledgerpb.Call), new(ledgerpb.Tree)
		for _, encoded := range in.calls {
			call.ResetVT()
			*tree = ledgerpb.Tree{Signers: tree.Signers[:0]}
			call.Tree, call.Args, call.Trail = tree, nil, nil
			if call.UnmarshalVTUnsafe(encoded) != nil || !soundCall(call, in.source, in.destination) {
				continue
			}
			// Whoever appends to these must not write on the next message.
			call.Args, call.Trail = slices.Clip(call.Args), slices.Clip(call.Trail)
			if !yield(call) {
				return
			}
		}
	}
}

// EachCall yields the calls of the batches that have been decoded, whether or not they will be consumed.
func (p *Parcel) EachCall(yield func(*ledgerpb.Call)) {
	for _, batch := range p.decoded {
		if batch != nil {
			for call := range batch.EachCall() {
				yield(call)
			}
		}
	}
}
