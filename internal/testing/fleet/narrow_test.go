package fleet

import (
	"encoding/base64"
	"errors"
	"fmt"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/geography"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Six copies of these calls are five times what an uplink carries.
func TestALedgerGoesOnOverLinksThatCarryAFifthOfItsLoad(t *testing.T) {
	const mbit, bytes, every, judged = 24, 2700, 833 * time.Microsecond, 10 * time.Second
	s := newSurvivorsWith(t, 1, func(c *Config) {
		c.Layout, c.Unit, c.Client = geography.FourSites([]string{"cash"}), leastUnit, besideLeader{}
		c.GivesUp = func(string) {}
	})
	s.every(every, func() {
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
	s.Narrow(mbit, time.Hour)
	s.run(10 * time.Second)
	ordered, changes := len(s.ordered), s.Tally["changes of leader"]
	s.run(judged)
	share := 100 * (len(s.ordered) - ordered) / int(judged/every)
	changes = (s.Tally["changes of leader"] - changes) / len(s.seated())
	t.Logf("from the tenth second on, %d%% were ordered, with %d changes of leader", share, changes)
	var verdict error
	if share < 15 || changes > 0 {
		verdict = errors.New("too few are ordered, or leaders go on changing")
	}
	knownbug.Expect(t, verdict, "too few are ordered")
}
