package blockpath

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
)

// noteFormat7 adds the fields of a message that the release of format 6 would misread or miss.
func noteFormat7(fields map[string]bool, sent mesh.Message) {
	var pulse nodepb.Pulse
	var notice nodepb.Notice
	var relayed relaypb.Message
	decodes := func(channel mesh.Channel, into proto.Message) bool {
		return sent.Channel == channel && proto.Unmarshal(sent.Bytes, into) == nil
	}
	for name, set := range map[string]bool{
		"handicap":    decodes(mesh.Clock, &pulse) && pulse.HandicapMs != nil,
		"sheds":       decodes(mesh.Clock, &pulse) && pulse.Sheds,
		"anticipated": decodes(mesh.Shares, &notice) && slices.ContainsFunc(notice.Shares, (*nodepb.Share).GetAnticipated),
		"packed":      decodes(mesh.Relay, &relayed) && relayed.Packed,
	} {
		if set {
			fields[name] = true
		}
	}
}

func TestAValidatorInFormat6SendsNothingOfFormat7(t *testing.T) {
	for format, want := range map[uint32][]string{6: nil, 7: {"anticipated", "handicap", "packed", "sheds"}} {
		w, fields := newWorldIn(t, format), map[string]bool{}
		w.delay, w.overhear = 20*ms, func(sent mesh.Message) { noteFormat7(fields, sent) }
		w.cash.load(time.Second, "fx put "+strings.Repeat("x", 500))
		v := w.cash.seat(0)
		v.step(func() { v.Connected(w.now, w.cash.seat(1).peer.Key) })
		v.burst(50_000)
		w.cash.load(time.Second, "put")
		w.run(5 * time.Second)

		v = w.cash.seat(1)
		w.cash.order(nil)
		next := w.cash.blocks[len(w.cash.blocks)-1]
		signed, err := v.Sign(next.Result, v.view.Validators)
		w.must(err)
		v.step(func() { v.Anticipated(w.now, []byte("block"), next.Result, signed) })
		w.run(time.Second)
		if got := slices.Sorted(maps.Keys(fields)); !slices.Equal(got, want) {
			t.Errorf("in format %d, it sends %q", format, got)
		}
	}
}
