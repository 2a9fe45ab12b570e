package fleet

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	simplex "harbourline.example/calltree/internal/order/simplex/replica"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/mutator"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// These lies know nothing of what a message means, so they cover the fields that are added later.
const (
	mutates  lie = "changes any field"
	persists lie = "always gets some fields wrong"
	replays  lie = "replays messages"
	pads     lie = "pads messages"
	floods   lie = "floods"
)

var blindLies = []lie{mutates, persists, persists, replays, pads, floods}

// Messages has an empty message for each channel that a driver speaks on. The fleet refuses to carry any other.
var Messages = map[mesh.Channel]proto.Message{
	mesh.Order: &simplexpb.Message{}, mesh.Pool: &nodepb.Offer{}, mesh.Clock: &nodepb.Pulse{}, mesh.Shares: &nodepb.Notice{},
	mesh.Relay: &relaypb.Message{},
}

const (
	// A liar remembers every message at first, and then fewer and fewer.
	rememberedAtFirst = 100
	// It pads and floods no more than this in all, which bounds the time that a seed takes.
	paddingBytes  = 16 << 20
	floodMessages = 20_000
)

// forger is what a liar needs in order to tell the blind lies.
type forger struct {
	mutator *mutator.Mutator
	habit   *mutator.Habit
	// percent of its messages are changed, replayed or padded.
	percent int
	// signs is set if it signs what it has changed, so that the lie passes the first check.
	signs bool
	// tape has some of the messages that it has sent or been sent, of which there were seen. latest is the last that it sent.
	tape   []mesh.Message
	seen   int
	latest map[mesh.Channel][]byte
	// padded counts bytes, and flooded messages.
	padded, flooded int
}

func (l *liar) newForger() *forger {
	m := mutator.New(l.Rand, l.Tally, func() []string { return []string{l.name, pick(l.Fleet, l.groups...).name} })
	return &forger{
		mutator: m, habit: m.NewHabit(), percent: pick(l.Fleet, 3, 20, 100), signs: l.chance(80), latest: map[mesh.Channel][]byte{},
	}
}

// decode returns nil for what another liar has garbled.
func decode(channel mesh.Channel, encoded []byte) proto.Message {
	if message := Messages[channel].ProtoReflect().New().Interface(); proto.Unmarshal(encoded, message) == nil {
		return message
	}
	return nil
}

// overhear is shown every message that a liar sends or is sent, even while it behaves.
func (l *liar) overhear(message mesh.Message) {
	if l == nil || l.forger == nil {
		return
	}
	l.seen++
	if l.IntN(l.seen) < rememberedAtFirst {
		if decoded := decode(message.Channel, message.Bytes); decoded != nil {
			l.mutator.Remember(decoded)
			l.tape = append(l.tape, message)
		}
	}
}

// forge tells the blind lies in a message or a payload.
func (l *liar) forge(message proto.Message) {
	if l.does(persists) {
		l.habit.Apply(message)
	}
	for more := l.does(mutates) && l.chance(l.percent); more; more = l.chance(30) {
		l.mutator.Mutate(message)
	}
	if l.does(pads) && l.padded < paddingBytes && l.chance(l.percent) {
		size := pick(l.Fleet, 100, 1<<10, 15<<10, 15<<10, 100<<10, mutator.PaddedBytes)
		l.mutator.Pad(message, size)
		l.padded += size
	}
	l.signAgain(message)
}

func (l *liar) forges() bool { return l.does(persists) || l.does(mutates) || l.does(pads) }

func (l *liar) signAgain(message proto.Message) {
	if !l.signs {
		return
	}
	for _, part := range mutator.Parts(message) {
		switch part := part.(type) {
		case *wire.Reading:
			if bytes.Equal(part.GetSignature().GetPublicKey(), l.key[:]) {
				l.signReading(part)
			}
		case *simplexpb.Vote:
			if part.Statement != nil {
				part.Signature = must(identity.Sign(l.keys.Node, simplex.Digest(testbed.Consortium, l.name, part.Statement))).Signature
			}
		}
	}
}

func (l *liar) signReading(reading *wire.Reading) {
	digest := request.ReadingDigest(testbed.Consortium, l.name, reading.Height, reading.TimeMs)
	reading.Signature = must(identity.Sign(l.keys.Node, digest))
}

// replay sends an old message, of anyone's, as its own.
func (l *liar) replay(to *link) {
	if l.does(replays) && len(l.tape) > 0 && l.chance(l.percent) {
		recent := l.tape[len(l.tape)-min(len(l.tape), pick(l.Fleet, 3, 30, len(l.tape))):]
		if old := pick(l.Fleet, recent...); len(old.Bytes) < smallBytes || l.padded < paddingBytes {
			l.padded += len(old.Bytes)
			to.push(mesh.Message{Channel: old.Channel, Bytes: old.Bytes})
		}
	}
}

// flood sends one kind of message to some victims for a while, as fast as they read it, and then another kind. Each
// volley repeats one message, so that a cheap one is not held up behind those for which the liar is made to pay.
func (l *liar) flood() {
	const every, volley, mostUnread = 5 * time.Millisecond, 16, 100
	if l.flooded >= floodMessages {
		return
	}
	lasts := pick(l.Fleet, 100*time.Millisecond, 300*time.Millisecond, time.Second)
	l.After(lasts+every, l.flood)
	channel := pick(l.Fleet, append(slices.Sorted(maps.Keys(Messages)), mesh.Order, mesh.Order, mesh.Order)...)
	model := decode(channel, l.latest[channel])
	if !l.does(floods) || model == nil {
		return
	}
	var messages []mesh.Message
	for _, variant := range l.mutator.Variants(model, pick(l.Fleet, 1, 20, 20)) {
		l.signAgain(variant)
		if proto.Size(variant) < smallBytes {
			messages = append(messages, mesh.Message{Channel: channel, Bytes: testbed.Encode(variant)})
		}
	}
	victims := l.some()
	if channel == mesh.Relay {
		victims = pick(l.Fleet, l.groups...).some()
	}
	for at := time.Duration(0); at < lasts && len(messages) > 0; at += every {
		l.After(at, func() {
			repeated := slices.Repeat([]mesh.Message{pick(l.Fleet, messages...)}, volley)
			for _, victim := range victims {
				if to := l.links[victim.index]; to != nil && len(to.unread) < mostUnread && l.flooded < floodMessages {
					l.flooded += volley
					to.push(repeated...)
				}
			}
		})
	}
}
