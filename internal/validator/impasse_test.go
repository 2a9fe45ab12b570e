package validator

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// checkImpasse takes the last seat, at height 0, through some checks. Each seat that has a list answers with it when asked.
// It returns how many of the checks asked anything.
func checkImpasse(t *testing.T, i *impasse, checks int, lists ...[]uint64) (asked int) {
	set, answers := &wire.ValidatorSet{}, map[mesh.Key][]byte{}
	for seat := range seven.Seats {
		public, _ := certifytest.Validator(fmt.Sprint("founder", seat))
		set.Validators = append(set.Validators, public)
	}
	for seat, heights := range lists {
		answer, err := proto.Marshal(&nodepb.Transfer{Step: &nodepb.Transfer_Held{Held: &nodepb.Held{Heights: heights}}})
		if err != nil {
			t.Fatal(err)
		}
		answers[mesh.Key(set.Validators[seat].GetNodeKey())] = answer
	}
	for range checks {
		seats := i.judge(0, mesh.Key(set.Validators[seven.Seats-1].GetNodeKey()), set)
		asked += min(len(seats), 1)
		for _, seat := range seats {
			i.hear(seat, answers[seat])
		}
	}
	return asked
}

func TestAnImpasseIsWhenTooFewSeatsShareACheckpoint(t *testing.T) {
	for name, test := range map[string]struct {
		lists [][]uint64
		want  bool
	}{
		"two have the state":              {[][]uint64{{30, 40}, {30, 40}, {}, {}}, true},
		"two more have an older one":      {[][]uint64{{30, 40}, {30, 40}, {10}, {10}, {}, {}}, true},
		"one lists its checkpoint thrice": {[][]uint64{{40, 40, 40}, {}, {}, {}}, true},
		"three share one":                 {[][]uint64{{30, 40}, {30, 40}, {20, 30}, {}}, false},
		"no quorum answers":               {[][]uint64{{40}, {40}, {}}, false},
		"nobody is ahead":                 {[][]uint64{{}, {}, {}, {}}, false},
	} {
		var i impasse
		i.forget()
		if checkImpasse(t, &i, 2, test.lists...); i.reached.Load() != test.want {
			t.Errorf("%s: impasse is %v, want %v", name, !test.want, test.want)
		}
	}
}

func TestAnImpasseIsJudgedByWhatTheSeatsHoldNow(t *testing.T) {
	const minute = int(time.Minute / impasseCheckEvery)
	enough, tooFew := [][]uint64{{40}, {40}, {40}, {}}, [][]uint64{{40}, {40}, {}, {}}
	var i impasse
	i.forget()
	if asked := checkImpasse(t, &i, minute, enough...); asked != 1 {
		t.Errorf("it asked %d times in a minute, which keeps its pins", asked)
	}
	if checkImpasse(t, &i, minute, tooFew...); !i.reached.Load() {
		t.Error("it counts on a seat that has since been emptied")
	}
	if checkImpasse(t, &i, 2, enough...); i.reached.Load() {
		t.Error("it overlooks a seat that has its data again")
	}
}
