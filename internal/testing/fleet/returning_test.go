package fleet

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/nodepb"
)

func TestAValidatorThatWasCutOffDoesNotShareTheBlocksThatItMissed(t *testing.T) {
	s := newSurvivors(t, 1)
	s.makeQuick()
	s.every(10*time.Millisecond, func() { s.submit() })
	s.run(3 * time.Second) // That passes the heights about which it asked at its start.
	absent := s.seated()[3]
	cut := func(by int) {
		for _, m := range s.seated() {
			m.cuts[absent], absent.cuts[m] = by, by
		}
	}
	cut(1)
	s.run(10 * time.Second)
	had, missed, shares := absent.replica.driver.View().Height, s.seated()[0].published, 0
	absent.liar = &liar{machine: absent, audience: all, withholds: func(_ *machine, message proto.Message) bool {
		notice, _ := message.(*nodepb.Notice)
		for _, share := range notice.GetShares() {
			if had+1 < share.GetHeight() && share.GetHeight() <= missed { // The first shows it that it is behind.
				shares++
			}
		}
		return false
	}}
	cut(0)
	s.await("it has executed what it missed", 5*time.Second, func() bool { return absent.published >= missed })
	if shares > 0 {
		t.Errorf("it has sent %d shares of old blocks", shares)
	}
}
