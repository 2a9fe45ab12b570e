package courier

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

func TestAValidatorThatTalksButReadsNothingIsLeft(t *testing.T) {
	for _, reads := range []bool{true, false} {
		var c Courier
		s := &session{greeted: true, hangUp: func() {}}
		c.seats.records[0].session = s
		for range 2 * deadSweeps {
			s.unsent = append(s.unsent, &Errand{item: new(wire.Item)})
			if c.listen(time.Time{}, s); reads {
				s.take()
			}
		}
		if kept := c.seats.records[0].session == s; kept != reads {
			t.Errorf("it reads: %v; its session is kept: %v", reads, kept)
		}
	}
}

// greetedCourier has a session with every validator, and dials nobody. It talks to the first.
func greetedCourier(t *testing.T) (*Courier, time.Time) {
	t.Helper()
	set := certifytest.New("cash", wire.Scheme_SCHEME_ED25519).Set
	for seat, validator := range set.Validators {
		validator.ApiAddress, validator.PeerAddress = fmt.Sprint("api.invalid:", seat+1), fmt.Sprint("peer.invalid:", seat+1)
	}
	members := []*wire.Member{{Name: "alice", PublicKey: certifytest.Key("alice").Public().(ed25519.PublicKey)}}
	file, err := genesis.Assemble("test", members, []*wire.LedgerGenesis{{Validators: set, Engine: "simplex"}})
	if err != nil {
		t.Fatal(err)
	}
	trust, err := receipt.FromGenesis(file.Bytes)
	if err != nil {
		t.Fatal(err)
	}
	now, c := time.Unix(1000, 0), New(t.Context(), Config{Trust: trust, Ledger: "cash"})
	c.seats.current, c.validatorSearch.notBefore, c.sessionSearch.notBefore = 0, now.Add(time.Hour), now.Add(time.Hour)
	for seat := range c.seats.set.Seats() {
		c.seats.records[seat].session = &session{
			seat: seat, validator: set.Validators[seat], greeted: true, neededAt: now, hangUp: func() {},
		}
	}
	return c, now
}

func TestAQuietLeaderIsLeftAsSoonAsAnotherIsNamed(t *testing.T) {
	c, now := greetedCourier(t)
	leader, scout := c.seats.records[0].session, c.seats.records[1].session
	c.heard(now, leader, &wire.Update{Leader: 0}, nil)
	errand := c.Send(now, new(wire.Item), nil)
	if c.heard(now, scout, &wire.Update{Leader: 1}, nil); errand.holder != leader {
		t.Fatal("one validator's word drew the client away from a leader that answers")
	}
	for range scoutSweeps + 1 {
		c.Sweep(now)
	}
	if _, asked := scout.take(); !asked {
		t.Fatal("nobody was asked who leads")
	}
	if c.heard(now, scout, &wire.Update{Leader: 0}, nil); errand.holder != leader {
		t.Fatal("a leader that is only slow was left")
	}
	if c.heard(now, scout, &wire.Update{Leader: 1}, nil); errand.holder != scout {
		t.Error("the errand is not with the new leader")
	}
}
