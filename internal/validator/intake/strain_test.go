package intake_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/throttle"
	"harbourline.example/calltree/wire"
)

func (s *seats) reportStrain(warners int, strain time.Duration) {
	for seat := range warners {
		from := mesh.Peer{Key: keyOf(neighbour, seat), Ledger: "title"}
		s.all[0].ReceiveStrain(from, binary.BigEndian.AppendUint32(nil, uint32(strain.Microseconds())))
	}
}

func TestAnUnaskedLedgerCannotThrottleAnother(t *testing.T) {
	run(t, func(s *seats) {
		door := s.all[0]
		before := door.Load().Limit
		door.Submit([]pool.Request{call("a", "alice")})
		s.reportStrain(3, time.Minute)
		time.Sleep(3 * throttle.Period)
		if after := door.Load(); after.Limit < before || after.Strain > 0 {
			t.Errorf("the limit on calls in flight fell from %d to %d, for a strain of %v", before, after.Limit, after.Strain)
		}
	})
}

func TestThreeOfAnotherLedgerHoldBackOnlyTheCallsThatNeedIt(t *testing.T) {
	for _, c := range []struct {
		warners           int
		submitter, method string // of the calls that have gone to that ledger
		busy              bool
	}{
		{3, "alice", "cash/bank.pay", true},
		{2, "alice", "cash/bank.pay", false},
		{3, "alice", "cash/bank.buy", false},
		{3, "bob", "cash/bank.pay", false},
	} {
		run(t, func(s *seats) {
			trace := encode(&wire.Trace{Spans: []*wire.Span{{Method: c.method}, {Method: "title/deeds.move"}}})
			outcome := &wire.Outcome{Signers: []string{c.submitter}, Method: c.method, Trace: trace}
			s.leaves = []ledger.Leaf{{Leaf: &wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: outcome}}}}
			s.all[0].Submit([]pool.Request{call("first", "alice")})
			for sent := range uint64(10) {
				s.view.Peers = map[string]*ledger.Peer{"title": {Validators: neighbour.Set, Sent: sent + 1}}
				s.reportStrain(c.warners, time.Second)
				s.deliver(nil)
				time.Sleep(throttle.Period / 2)
			}
			var calls []pool.Request
			for n := range 200 {
				calls = append(calls, call(fmt.Sprint("c", n), "alice"))
			}
			if busy := slices.Contains(s.all[0].Submit(calls), false); busy != c.busy {
				t.Errorf("%+v: busy is %v", c, busy)
			}
		})
	}
}
