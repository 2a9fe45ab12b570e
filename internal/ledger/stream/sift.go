package stream

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// A ledger acknowledges only what it has read, and a certified batch cannot be taken back. So a batch has two kinds of content.
//
// Its calls, results, votes, failures and loans each concern one undecided tree, which cannot commit without the first three and
// does not need the others. Each is judged alone, with an allowance of memory of its own, and one that is unsound is left out.
//
// The rest is flat lists and steps of levelling, and has the commits. If any of that cannot be read, the batch is never consumed,
// and its stream stands still. That gives a faulty ledger nothing that silence does not.
//
// One allowance for the whole batch is simpler, and is what format 7 has. Then enough dense votes spoil the commits beside them.

// A sender counts a message as its size and MessageBytes, and PartBytes more for each hop or ask in it.
const (
	MessageBytes = 256
	PartBytes    = 64
)

// mostMessages is more than any sound sender puts in one batch.
const mostMessages = limits.LargestBatch / MessageBytes

var (
	// No sound message has more tiny parts than a vote has asks.
	oneMessage = untrusted.Options{SmallParts: limits.PortAsks}
	oneStep    = untrusted.Options{DiscardUnknown: true, SmallParts: limits.RecordBytes}
)

// SendVote is Send for a ledger of some format.
func (s *Stream) SendVote(format uint32, vote *ledgerpb.Vote) {
	overhead := MessageBytes
	if rule.AsksCounted.In(format) {
		overhead += PartBytes * len(vote.Asks)
	}
	s.Send(&ledgerpb.Batch{Votes: []*ledgerpb.Vote{vote}}, overhead)
}

// messageTypes has a message of each kind that concerns one tree, by its field in a batch.
var messageTypes = map[protowire.Number]proto.Message{
	callsField: (*ledgerpb.Call)(nil), resultsField: (*ledgerpb.Result)(nil), votesField: (*ledgerpb.Vote)(nil),
	batchFields.ByName("failures").Number(): (*ledgerpb.Failure)(nil), batchFields.ByName("loans").Number(): (*ledgerpb.Loan)(nil),
}

// sift returns a regular encoding of a batch without the messages that cannot be decoded, and how many those are. It fails if
// anything else cannot be.
func sift(encoded []byte) (regular []byte, unread int, err error) {
	var flat, messages []byte
	for count := 0; len(encoded) > 0; {
		number, kind, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return nil, 0, untrusted.ErrMalformed
		}
		field, message := encoded[:size], messageTypes[number]
		encoded = encoded[size:]
		if message == nil {
			flat = append(flat, field...)
			continue
		}
		count++
		if count > mostMessages || kind != protowire.BytesType {
			unread++
		} else if value, err := oneMessage.Regular(messageIn(field), message); err != nil {
			unread++
		} else {
			messages = protowire.AppendBytes(protowire.AppendTag(messages, number, kind), value)
		}
	}
	flat, err = wholeBatch.Regular(flat, (*ledgerpb.Batch)(nil))
	return append(flat, messages...), unread, err
}

// decisionsAreSound includes the steps of levelling, since those carry the commits that a cut has kept out of the stream.
func (p *Parcel) decisionsAreSound(batch *Inbound) bool {
	step := (*ledgerpb.Levelling)(nil)
	return listsCommits(batch) && !slices.ContainsFunc(batch.Levelling, func(encoded []byte) bool {
		return !oneStep.Accepts(released.Hide(p.format, encoded, step), step)
	})
}

// ReadStep decodes a step of levelling as a ledger in some format does.
func ReadStep(format uint32, encoded []byte, step *ledgerpb.Levelling) error {
	return oneStep.Unmarshal(released.Hide(format, encoded, step), step)
}

// Check returns how many of a batch's messages a ledger in some format would leave out, and whether it would read the rest.
func Check(format uint32, source, destination string, encoded []byte) (unread int, read bool) {
	p := &Parcel{format: format, Header: &wire.Header{Ledger: source}, head: &wire.StreamHead{Destination: destination}}
	batch := p.decode(encoded, true)
	if batch == nil || !listsCommits(batch) {
		return 0, false
	}
	var reader CallReader
	for n := range batch.calls {
		if reader.Read(batch, n) == nil {
			batch.Unread++
		}
	}
	return batch.Unread, true
}

// LosesCommits reports whether a ledger in some format would acknowledge a batch without reading the decisions in it.
func LosesCommits(format uint32, encoded []byte) bool {
	message := (*ledgerpb.Batch)(nil)
	// A ledger of format 6 or earlier does not decode asks, and no sound batch is too dense without them.
	if rule.MessagesReadApart.In(format) || !rule.Ports.In(format) || bytes.HasPrefix(encoded, oldBatchStart) ||
		wholeBatch.Accepts(released.Hide(format, encoded, message), message) {
		return false
	}
	for len(encoded) > 0 {
		number, _, size := protowire.ConsumeField(encoded)
		if size < 0 || slices.Contains(decidingFields, number) {
			return true
		}
		encoded = encoded[size:]
	}
	return false
}

// decidingFields are those whose loss no deadline and no repeated question makes good.
var decidingFields = []protowire.Number{
	batchFields.ByName("commits").Number(), batchFields.ByName("dropped").Number(), levellingField,
}
