package main

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
)

// garble spoils what it says to validators and clients, and the blocks that it proposes. It says enough that is true to
// stay in step, and so to go on being heard.
func garble(l *liar) {
	var overheard memory[[]byte]
	l.say = func(_ mesh.Key, _ mesh.Channel, message []byte) [][]byte {
		old := overheard.swap(message)
		switch rand.IntN(8) {
		case 0, 1, 2, 3:
			return [][]byte{spoil(message), message}
		case 4:
			return [][]byte{old, message}
		case 5:
			return [][]byte{spoil(message)}
		}
		return [][]byte{message}
	}
	l.propose = func(payload []byte) []byte {
		if spoilt := spoil(payload); oneIn(2) && len(spoilt) <= limits.PayloadBytes {
			return spoilt
		}
		return payload
	}
	l.reply = func(answer proto.Message) {
		_ = proto.Unmarshal(spoil(encode(answer)), answer) // What was decoded before an error is garbage enough.
	}
}

func spoil(message []byte) []byte {
	switch spoilt := slices.Clone(message); {
	case len(message) == 0 || oneIn(16):
		noise := make([]byte, rand.IntN(200))
		for i := range noise {
			noise[i] = byte(rand.Uint32())
		}
		return noise
	case oneIn(16):
		return spoilt[:rand.IntN(len(spoilt))]
	case oneIn(8):
		spoilt[rand.IntN(len(spoilt))] ^= 1 << rand.IntN(8)
		return spoilt
	}
	return spoilField(message)
}

// spoilField changes one field of a protobuf message, at any depth, so that the whole still decodes.
func spoilField(message []byte) []byte {
	var fields [][]byte
	for rest := message; len(rest) > 0; {
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return message[:len(message)/2]
		}
		fields, rest = append(fields, rest[:size]), rest[size:]
	}
	if len(fields) == 0 {
		return message
	}
	n := rand.IntN(len(fields))
	_, kind, size := protowire.ConsumeTag(fields[n])
	tag, value := slices.Clone(fields[n][:size]), fields[n][size:]
	switch {
	case oneIn(8):
		fields[n] = nil
	case kind == protowire.VarintType:
		number, _ := protowire.ConsumeVarint(value)
		extremes := []uint64{
			0, number - 1, number + 1, number + 1000,
			limits.DefaultSeats, limits.MostSeats - 1, limits.MostSeats, math.MaxInt32, math.MaxInt64, math.MaxUint64,
		}
		fields[n] = protowire.AppendVarint(tag, extremes[rand.IntN(len(extremes))])
	case kind != protowire.BytesType || oneIn(8):
		fields[n] = bytes.Repeat(fields[n], 2)
	case oneIn(2000):
		// A swarm of empty elements takes far more memory decoded than encoded.
		fields[n] = bytes.Repeat(append(tag, 0), limits.PayloadBytes/2/(len(tag)+1))
	default:
		inner, _ := protowire.ConsumeBytes(value)
		fields[n] = protowire.AppendBytes(tag, spoilField(inner))
	}
	return slices.Concat(fields...)
}
