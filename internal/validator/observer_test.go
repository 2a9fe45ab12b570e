package validator_test

import (
	"crypto"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// decide enacts a proposal with the keys of every seat.
func (c *cluster) decide(proposal *wire.Proposal) {
	c.t.Helper()
	var keys []crypto.Signer
	for _, v := range c.seats {
		keys = append(keys, v.Keys.Node)
	}
	proposal.Version, proposal.Consortium, proposal.Ledger = limits.Version, c.seats[0].Genesis.ID, "main"
	proposal.Number = c.decrees
	decree, err := request.SignDecree(proposal, keys...)
	c.must(err)
	c.enact(decree)
	c.decrees++
}

// admit returns an observer that has been admitted, and has not been started.
func (c *cluster) admit(name string) *seated {
	c.t.Helper()
	observer := c.newValidator(name)
	observer.Genesis, observer.Ledger = c.seats[0].Genesis, c.seats[0].Ledger
	c.decide(&wire.Proposal{Change: &wire.Proposal_Observer{Observer: observer.public}})
	return observer
}

// level commits a call, and waits until an observer has got that far.
func (c *cluster) level(observer *seated) {
	c.t.Helper()
	c.add(0)
	var height uint64
	for _, v := range c.seats {
		height = max(height, v.health().Height)
	}
	c.until(observer.Name+" is level", func() bool {
		h := observer.health()
		return h.Ready && h.Observer && h.Seat < 0 && h.Height >= height
	})
}

func TestAnObserverFollowsRotationsAndTakesASeatWithItsOwnState(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		c.start(c.seats...)
		c.add(0)
		observer := c.admit("standby")
		c.start(observer)
		c.level(observer)
		c.rotate(0)
		c.level(observer)

		c.stop(c.seats[3])
		c.decide(&wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: 3, Newcomer: observer.public}}})
		c.seats[3] = observer
		c.until("it has the seat", func() bool {
			h := observer.health()
			return h.Ready && h.Seat == 3 && !h.Observer
		})
		c.wantInstalls(observer, 1)
		c.stop(c.seats[1], c.seats[2])
		c.add(0)
	})
}

func TestAnObserverCatchesUpAfterEverySeatHasChangedHands(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		c.start(c.seats...)
		c.add(0)
		observer := c.admit("standby")
		c.start(observer)
		c.level(observer)
		c.stop(observer)
		for seat := range c.seats {
			c.rotate(seat)
		}
		c.start(observer)
		c.level(observer)
		c.until("it has the whole history", func() bool { return observer.reports("history_from_height") })
	})
}

func TestAnObserverThatIsRemovedIsSentNothingMore(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		c.start(c.seats...)
		c.add(0)
		observer := c.admit("standby")
		c.start(observer)
		c.level(observer)
		c.decide(&wire.Proposal{Change: &wire.Proposal_Observer{Observer: &wire.Validator{Name: observer.Name}}})
		c.until("it says so", func() bool {
			c.add(0)
			stalled := observer.health().Stalled
			return strings.Contains(stalled, "removed") || strings.Contains(stalled, "not an observer")
		})
		last := observer.health().Height
		for range 10 {
			c.add(0)
		}
		if height := observer.health().Height; height > last {
			c.t.Fatalf("it had stopped at block %d, and now has block %d", last, height)
		}
	})
}
