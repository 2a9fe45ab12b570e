package govern_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

var expiry = time.UnixMilli(testbed.StartMs).Add(govern.DefaultLifetime)

func admissions(count int) (parts []*wire.Proposal) {
	for n := range count {
		name := fmt.Sprint("m", n)
		member := &wire.Member{Name: name, PublicKey: testbed.KeyOf(name)}
		parts = append(parts, &wire.Proposal{Change: &wire.Proposal_Member{Member: member}})
	}
	return parts
}

// Every fourth ledger is still in format 6, and the last eight have joined later.
func TestOneRoundAddsALedgerToFortyEightAndAHundredMembersToEach(t *testing.T) {
	var config testbed.Config
	for n := range 49 {
		each := testbed.LedgerConfig{Name: fmt.Sprint("l", n), Latecomer: n >= 40}
		if n%4 == 1 {
			each.Format = 6
		}
		config.Ledgers = append(config.Ledgers, each)
	}
	ledgers, err := testbed.New(config)
	if err != nil {
		t.Fatal(err)
	}
	execute := func(l *testbed.Ledger, decrees ...[]byte) {
		if _, err := l.Execute(&wire.Payload{Readings: l.Readings(testbed.StartMs), Decrees: decrees}); err != nil {
			t.Fatal(err)
		}
	}
	joining := ledgers[48]
	for _, l := range ledgers {
		execute(l)
		parts := admissions(100)
		for _, other := range ledgers {
			if other != l && (l == joining || other == joining) && l.View().Peers[other.Name] == nil {
				parts = append(parts, &wire.Proposal{Change: &wire.Proposal_Peer{Peer: other.View().Validators}})
			}
		}
		motion, err := govern.Draft(testbed.Consortium, l.Inspect(), govern.Join(parts...), expiry)
		if err != nil {
			t.Fatal(l.Name, err)
		}
		set := l.View().Validators
		for _, validator := range set.Validators[:set.Quorum()] {
			err = errors.Join(err, motion.Approve(testbed.Key(validator.NodeKey)))
		}
		decree, failure := motion.Marshal()
		err = errors.Join(err, failure)
		execute(l, decree)
		if view := l.View(); err != nil || len(view.Members) != 101 || l != joining && view.Peers[joining.Name] == nil {
			t.Fatalf("%s has %d members and %d peers: %v", l.Name, len(view.Members), len(view.Peers), err)
		}
	}
	if peers := len(joining.View().Peers); peers != 48 {
		t.Errorf("the new ledger has %d peers", peers)
	}
}

func TestADraftThatNoLedgerWouldReadIsRefused(t *testing.T) {
	now := &wire.Inspection{Ledger: "cash", Format: limits.Format}
	source := func(name string) *wire.Proposal {
		return &wire.Proposal{Change: &wire.Proposal_Activation{Activation: &wire.Activation{
			Contract: &wire.ContractVersion{Name: name}, Source: strings.Repeat("#", limits.SourceBytes),
		}}}
	}
	for want, parts := range map[string][]*wire.Proposal{
		"has 501 changes":            admissions(limits.Changes + 1),
		`two changes of "member m0"`: append(admissions(2), admissions(1)...),
		"needs a proposal to itself": append(admissions(1), &wire.Proposal{Change: &wire.Proposal_Fence{Fence: &wire.Fence{}}}),
		"bytes, and the limit is":    {source("one"), source("two")},
	} {
		if _, err := govern.Draft(testbed.Consortium, now, govern.Join(parts...), expiry); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
