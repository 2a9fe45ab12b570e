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
	// Unread counts the messages that have been left out as unsound, apart from the calls that a CallReader refuses.
	Unread              int
	calls               [][]byte
	source, destination string
}

var (
	batchFields    = (&ledgerpb.Batch{}).ProtoReflect().Descriptor().Fields()
	callsField     = batchFields.ByName("calls").Number()
	resultsField   = batchFields.ByName("results").Number()
	votesField     = batchFields.ByName("votes").Number()
	proofsField    = batchFields.ByName("proofs").Number()
	levellingField = batchFields.ByName("levelling").Number()
)

// Proof returns the proof of one of the commits, or nil if it came with none.
func (in *Inbound) Proof(commit int) []byte {
	if commit < len(in.Proofs) {
		return in.Proofs[commit]
	}
	return nil
}

// split decodes all of a regular encoding but its calls. Results, votes and proofs are many, so each kind is allocated together.
func (in *Inbound) split(encoded []byte) (err error) {
	var calls, results, votes, proofs, steps int
	for number := range fieldsOf(encoded) {
		switch number {
		case callsField:
			calls++
		case resultsField:
			results++
		case votesField:
			votes++
		case proofsField:
			proofs++
		case levellingField:
			steps++
		}
	}
	in.calls, in.Results, in.Votes = make([][]byte, 0, calls), listOf[ledgerpb.Result](results), listOf[ledgerpb.Vote](votes)
	in.Proofs, in.Levelling = slices.Grow(in.Proofs, proofs), slices.Grow(in.Levelling, steps)
	results, votes = 0, 0
	for number, field := range fieldsOf(encoded) {
		switch number {
		case callsField:
			in.calls = append(in.calls, messageIn(field))
		case resultsField:
			err, results = in.Results[results].UnmarshalVTUnsafe(messageIn(field)), results+1
		case votesField:
			err, votes = in.Votes[votes].UnmarshalVTUnsafe(messageIn(field)), votes+1
		default:
			err = in.UnmarshalVTUnsafe(field)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fieldsOf yields each field of a well-formed encoding, with its tag.
func fieldsOf(encoded []byte) iter.Seq2[protowire.Number, []byte] {
	return func(yield func(protowire.Number, []byte) bool) {
		for len(encoded) > 0 {
			number, _, size := protowire.ConsumeField(encoded)
			if !yield(number, encoded[:size]) {
				return
			}
			encoded = encoded[size:]
		}
	}
}

func messageIn(field []byte) []byte {
	_, _, tag := protowire.ConsumeTag(field)
	message, _ := protowire.ConsumeBytes(field[tag:])
	return message
}

func listOf[M any](count int) []*M {
	list, room := make([]*M, count), make([]M, count)
	for i := range list {
		list[i] = &room[i]
	}
	return list
}

// CallCount counts the calls, sound or not.
func (in *Inbound) CallCount() int { return len(in.calls) }

// CallReader decodes calls. The zero value is ready for use.
type CallReader struct {
	call ledgerpb.Call
	tree ledgerpb.Tree
}

// Read returns one of a batch's calls, which lasts only until the next, or nil if that is not sound.
func (r *CallReader) Read(in *Inbound, n int) *ledgerpb.Call {
	call := &r.call
	call.ResetVT()
	r.tree = ledgerpb.Tree{Signers: r.tree.Signers[:0]}
	call.Tree, call.Args, call.Trail = &r.tree, nil, nil
	if call.UnmarshalVTUnsafe(in.calls[n]) != nil || !soundCall(call, in.source, in.destination) {
		return nil
	}
	// Whoever appends to these must not write on the next message.
	call.Args, call.Trail = slices.Clip(call.Args), slices.Clip(call.Trail)
	return call
}

// EachCall yields the calls of the batches that have been decoded, whether or not they will be consumed.
func (p *Parcel) EachCall(yield func(*ledgerpb.Call)) {
	var reader CallReader
	for _, batch := range p.decoded {
		for n := 0; batch != nil && n < len(batch.calls); n++ {
			if call := reader.Read(batch, n); call != nil {
				yield(call)
			}
		}
	}
}

// HasCall reports whether any batch has a call of some kind. Unlike EachCall, it also decodes those that are dense.
func (p *Parcel) HasCall(is func(*ledgerpb.Call) bool) bool {
	var reader CallReader
	for i := range p.decoded {
		batch, _ := p.open(i)
		for n := 0; batch != nil && n < len(batch.calls); n++ {
			if call := reader.Read(batch, n); call != nil && is(call) {
				return true
			}
		}
	}
	return false
}

// HasWork reports whether the batch has a call, a result, a vote or a failure.
func (in *Inbound) HasWork() bool {
	return len(in.calls)+len(in.Results)+len(in.Votes)+len(in.Failures) > 0
}
