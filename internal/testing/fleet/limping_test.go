package fleet

import (
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/validator/blockpath"
)

var ailments = map[string]func(*machine){
	"its disk is slow": func(m *machine) { m.slowSync = 50 * time.Millisecond },
	"throttled": func(m *machine) {
		(&survivors{group: m.group}).every(70*time.Millisecond, func() { m.freeze(60 * time.Millisecond) })
	},
}

// newLightLoad returns a ledger with one client, whose followers therefore cannot tell a slow leader from an idle one.
func newLightLoad(t *testing.T) *survivors {
	s := newSurvivors(t, 1)
	s.makeQuick()
	s.every(40*time.Millisecond, func() { s.submit() })
	s.run(2 * time.Second)
	return s
}

func (m *machine) limp() (cause string) {
	m.replica.driver.Look(func(path *blockpath.Machine) { cause = path.Limp() })
	return cause
}

func TestALimpingLeaderGoesSaysWhyAndStaysAway(t *testing.T) {
	for cause, afflict := range ailments {
		t.Run(cause, func(t *testing.T) {
			s := newLightLoad(t)
			leader, follower := s.seated()[0], s.seated()[4]
			afflict(leader)
			s.await("another seat leads", 4*time.Second, func() bool { return follower.replica.leader != 0 })
			s.run(time.Second)
			changes := s.Tally["changes of leader"]
			s.run(40 * time.Second)
			if s.Tally["changes of leader"] != changes || !strings.Contains(leader.limp(), cause) || follower.limp() != "" {
				t.Errorf("it says %q, and a follower %q\n%s", leader.limp(), follower.limp(), s.Fleet)
			}
		})
	}
}

func TestALeaderOnALossyLinkHandsOverUntilThatIsMended(t *testing.T) {
	s := newLightLoad(t)
	leader, follower := s.seated()[0], s.seated()[4]
	leader.lossPercent = 10
	s.await("another seat leads", 4*time.Second, func() bool { return follower.replica.leader != 0 })
	s.run(time.Second)
	changes := s.Tally["changes of leader"]
	s.run(20 * time.Second)
	if s.Tally["changes of leader"] != changes || !strings.Contains(leader.limp(), "its links lose") || follower.limp() != "" {
		t.Errorf("it says %q, and a follower %q\n%s", leader.limp(), follower.limp(), s.Fleet)
	}
	leader.lossPercent = 0
	s.await("it leads again", time.Minute, func() bool { return follower.replica.leader == 0 })
}

func TestALeaderStaysIfMostSeatsAreNoBetter(t *testing.T) {
	for cause, afflict := range ailments {
		t.Run(cause, func(t *testing.T) {
			s := newLightLoad(t)
			for _, m := range s.seated()[:4] {
				afflict(m)
			}
			s.run(10 * time.Second)
			if s.Tally["changes of leader"] > 0 {
				t.Errorf("it has gone: %q\n%s", s.seated()[0].limp(), s.Fleet)
			}
		})
	}
}

// Every quorum needs the seat, so its blocks come in bursts, and most of its spells see no sync end.
func TestASeatWhoseSyncsTakeSecondsDoesNotGetTheLeadBack(t *testing.T) {
	s := newSurvivors(t, 1)
	s.makeQuick()
	seats := s.seated()
	for _, m := range seats[5:] {
		m.retired = true
		m.kill(true)
	}
	seats[0].slowSync = time.Second
	s.every(700*time.Millisecond, func() { s.submit() })
	s.run(time.Minute)
	changes := s.Tally["changes of leader"]
	s.run(3 * time.Minute)
	if s.Tally["changes of leader"] != changes || seats[1].replica.leader == 0 {
		t.Errorf("the slow seat says %q, after %d more changes\n%s", seats[0].limp(), s.Tally["changes of leader"]-changes, s.Fleet)
	}
}

// Only at a few moments does the log begin a file, so the disks slow down at each of twenty in turn.
func TestALeaderStaysIfMostDisksSlowDownAtOnce(t *testing.T) {
	for after := time.Duration(0); after < time.Second; after += 50 * time.Millisecond {
		s := newLightLoad(t)
		s.run(after)
		if s.Tally["changes of leader"] > 0 {
			t.Fatalf("the leader has gone while all were well\n%s", s.Fleet)
		}
		for _, m := range s.seated()[:4] {
			m.slowSync = 50 * time.Millisecond
		}
		began := s.Now()
		s.run(5 * time.Second)
		if s.Tally["changes of leader"] > 0 {
			t.Errorf("the leader has gone, after four disks slowed down at %v", began)
		}
	}
}
