package ledger

import (
	"encoding/binary"
	"slices"

	"harbourline.example/calltree/internal/protocol/rule"
)

// A statement cannot begin at a time that the clock has passed twice. Headers show such times, but they may have been pruned, so
// the ledger also remembers from which times it was set back.

const (
	setbacksKey = "#setbacks"
	// keptSetbacks bounds the list. Its first entry then stands for all the earlier ones too.
	keptSetbacks = 256
)

func (l *state) noteSetback(fromMs int64) {
	if !l.has(rule.SetbacksRemembered) {
		return
	}
	times := append(l.setBackFrom(), fromMs)
	if len(times) > keptSetbacks {
		times = slices.Replace(times, 0, 2, max(times[0], times[1]))
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, times) // Numbers have a fixed size.
	l.store.Set(setbacksKey, encoded)
}

// setBackFrom returns those times, oldest first.
func (l *state) setBackFrom() (times []int64) {
	for encoded := range slices.Chunk(l.store.Get(setbacksKey), 8) {
		times = append(times, int64(binary.BigEndian.Uint64(encoded)))
	}
	return times
}
