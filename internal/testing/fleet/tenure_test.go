package fleet

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/testing/seven"
)

// A newcomer misses the first proposal of its epoch. The liars help to notarize that block, but neither finalize it nor send it.
func TestAnHonestLeaderStaysThroughTwoQuickRotations(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSurvivors(t, seed)
			s.makeQuick()
			s.commit(time.Minute)
			for _, m := range s.seated()[1 : 1+seven.Faulty] {
				m.liar = &liar{machine: m, audience: all, withholds: func(_ *machine, message proto.Message) bool {
					sent, _ := message.(*simplexpb.Message)
					return sent.GetFinalize() != nil || sent.GetFinalized() != nil || sent.GetFetched() != nil || sent.GetFetchEnd() != nil
				}}
			}
			s.every(10*time.Millisecond, func() {
				for _, newcomer := range s.machines[seven.Seats:] {
					newcomer.starved = 10 * leastUnit
				}
			})
			s.rotate(5)
			s.rotate(6)
			s.commit(time.Minute)
			s.run(time.Second)
			if s.Tally["changes of leader"] > 0 {
				t.Errorf("the leader has been replaced\n%s", s.Fleet)
			}
		})
	}
}
