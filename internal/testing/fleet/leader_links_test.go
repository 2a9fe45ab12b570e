package fleet

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/geography"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// newDistantLoad returns a ledger at four sites, which is sent a call of some size every 40 ms.
func newDistantLoad(t *testing.T, bytes int) *survivors {
	s := newSurvivorsWith(t, 1, func(c *Config) {
		c.Layout, c.Unit, c.Client = geography.FourSites([]string{"cash"}), leastUnit, besideLeader{}
	})
	s.every(40*time.Millisecond, func() {
		noise := make([]byte, bytes*3/4)
		for i := range noise {
			noise[i] = byte(s.Uint64())
		}
		s.calls++
		call := &wire.Call{
			Method: "cash/none.none", Id: fmt.Sprint(s.calls), Signers: []string{testbed.Auditor},
			Args: []byte(`"` + base64.StdEncoding.EncodeToString(noise) + `"`), ExpiresMs: s.wall().UnixMilli() + 240_000,
		}
		s.Submit(s.name, &wire.Payload{Calls: [][]byte{testbed.SignCall(call, 1)}})
	})
	s.run(3 * time.Second)
	return s
}

// Twice this loss is enough for the followers to depose the leader as slow.
func TestALeaderHandsOverIfOnlyItsFollowersSeeItsLoss(t *testing.T) {
	s := newDistantLoad(t, 0)
	leader := s.followed()
	leader.lossPercent, leader.lossUnseen = 5, true
	s.await("another seat leads", 2*time.Second, func() bool { return s.followed() != leader })
	if !strings.Contains(leader.limp(), "its followers say") {
		t.Errorf("it says %q\n%s", leader.limp(), s.Fleet)
	}
}

func TestALeaderHandsOverIfNoKernelCountsItsLoss(t *testing.T) {
	s := newDistantLoad(t, 20<<10)
	leader := s.followed()
	leader.lossPercent, leader.lossUncounted = 10, true
	s.await("another seat leads", 2*time.Second, func() bool { return s.followed() != leader })
	if !strings.Contains(leader.limp(), "its followers say") {
		t.Errorf("it says %q\n%s", leader.limp(), s.Fleet)
	}
}

func TestALeaderStaysThoughTwoFollowersLosePackets(t *testing.T) {
	s := newDistantLoad(t, 20<<10)
	leader, changes := s.followed(), s.Tally["changes of leader"]
	followers := slices.DeleteFunc(slices.Clone(s.seated()), func(m *machine) bool { return m == leader })
	slices.SortStableFunc(followers, func(a, b *machine) int { return int(leader.delayTo(a) - leader.delayTo(b)) })
	for _, m := range followers[2:4] {
		m.lossPercent, m.lossUncounted = 10, true
	}
	if s.run(3 * time.Second); s.Tally["changes of leader"] != changes || leader.limp() != "" {
		t.Errorf("it says %q\n%s", leader.limp(), s.Fleet)
	}
}

// Sharing the uplink with the two distant seats, the quorum would have its copies of a block 1 ms later.
func TestAQuorumIsSentALargeProposalFirst(t *testing.T) {
	const bytes, calls = 25 << 10, 10
	s, mean := newDistantLoad(t, bytes), time.Duration(0)
	s.every(100*time.Microsecond, func() { mean += time.Duration(len(s.requests)) * 100 * time.Microsecond / calls })
	waited := func(uplink int) time.Duration {
		s.uplink, mean = uplink, 0
		s.run(calls * 40 * time.Millisecond)
		return mean
	}
	unlimited := waited(0)
	copies := float64(waited(400*megabit)-unlimited) / float64(bytes*time.Second/(400*megabit))
	if copies > 5 {
		t.Errorf("a block waited for %.1f copies to be sent", copies)
	}
}
