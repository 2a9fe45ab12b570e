package blockpath

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
)

// unknownToFormat6 names the fields for which the release of format 6 drops a whole message.
func unknownToFormat6(message proto.Message) []protoreflect.FullName {
	return released.Later(6, encode(message), message)
}

func TestStreamsWithAPeerOnTheEarlierReleaseGoOnAfterAPartition(t *testing.T) {
	for _, format := range []uint32{6, 7} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			w, unknown, parted := newWorldOf(t, format, 6), map[protoreflect.FullName]bool{}, false
			w.cash.rotate(3) // There is then a handover to mark.
			w.fx.each(func(v *validator) { v.earlier = true })
			w.cash.restart()
			w.cash.each(func(v *validator) { v.rollback.opened(0) })
			w.tamper = func(from, to *validator, message proto.Message) bool {
				if !to.earlier {
					return !parted || from.l == to.l
				}
				fields := unknownToFormat6(message)
				for _, field := range fields {
					unknown[field] = true
				}
				return len(fields) == 0 && (!parted || from.l == to.l)
			}
			w.overhear = func(sent mesh.Message) { // A delivery has been expanded by the time that it arrives.
				var relayed relaypb.Message
				if sent.Channel == mesh.Relay && w.byKey[sent.To].earlier && proto.Unmarshal(sent.Bytes, &relayed) == nil && relayed.Packed {
					unknown["packed"] = true
				}
			}
			for _, parted = range []bool{false, true, false} {
				w.cash.load(300*ms, "fx put")
				w.fx.load(300*ms, "cash put")
				w.run(2 * time.Second)
			}
			w.cash.elect(1)
			w.run(time.Second)
			if len(unknown) > 0 {
				t.Fatalf("the earlier release was sent %q", slices.Sorted(maps.Keys(unknown)))
			}
			w.settle()
			w.cross(time.Second)
		})
	}
}

func TestAPeerOnThisReleaseIsToldAllInAnyFormat(t *testing.T) {
	w, told := newWorldOf(t, 7, 6), map[protoreflect.FullName]bool{}
	w.cash.rotate(3)
	w.cash.restart()
	w.cash.each(func(v *validator) { v.rollback.opened(0) })
	w.tamper = func(_, to *validator, message proto.Message) bool {
		for _, field := range unknownToFormat6(message) {
			told[field] = told[field] || to.l == w.fx
		}
		return true
	}
	w.run(time.Second)
	if !told["calltree.relay.v1.Position.replayed"] || !told["calltree.relay.v1.Position.own_handovers"] {
		t.Errorf("it was told only %v", told)
	}
}
