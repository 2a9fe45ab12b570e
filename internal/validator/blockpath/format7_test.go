package blockpath

import (
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/validator/throttle"
)

// The release of format 7 drops a whole message that has a field which it does not know.
func TestAValidatorInFormat7SendsNothingOfFormat8(t *testing.T) {
	for format, want := range map[uint32][]protoreflect.FullName{
		7: nil, 8: {"calltree.node.v1.Pulse.held_up_ms", "calltree.node.v1.Pulse.overloaded"},
	} {
		w, later := newWorldIn(t, format), map[protoreflect.FullName]bool{}
		w.delay = 20 * ms
		w.tamper = func(_, _ *validator, message proto.Message) bool {
			for _, field := range released.Later(7, encode(message), message) {
				later[field] = true
			}
			return true
		}
		w.cash.load(time.Second, "fx put")
		v := w.cash.seat(1)
		v.step(func() {
			v.intake.tellPressure(throttle.Pressure{Holds: true, Overloaded: true})
			for n := range v.fitness.overtaken.means {
				v.fitness.overtaken.means[n] = time.Second
			}
			v.fitness.tellLeader()
		})
		w.run(time.Second)
		if got := slices.Sorted(maps.Keys(later)); !slices.Equal(got, want) {
			t.Errorf("in format %d, it sends %q", format, got)
		}
	}
}
