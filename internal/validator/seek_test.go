package validator_test

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// guide is a third ledger's memory of one handover.
type guide struct{ handover *wire.Certificate }

func (guide) Current() bool                     { return true }
func (guide) LatestOf(string) *wire.Certificate { return nil }
func (guide) Shown(string, *wire.Certificate)   {}

func (g guide) HandoverOf(ledger string, epoch uint64) *wire.Certificate {
	if ledger != "lost" || epoch > 0 {
		return nil
	}
	return g.handover
}

func (c *cluster) committee(ledger string) *certifytest.Committee {
	committee := certifytest.New(ledger, wire.Scheme_SCHEME_ED25519)
	for _, v := range committee.Set.Validators {
		v.PeerAddress, v.ApiAddress = c.address(), c.address()
	}
	return committee
}

// runMesh stands in for a validator of another ledger.
func (c *cluster) runMesh(v *wire.Validator, config mesh.Config) {
	listener, err := net.Listen("tcp", v.PeerAddress)
	c.must(err)
	config.Name, config.Key, config.Listener = v.Name, certifytest.Key(v.Name), listener
	config.Consortium, config.Verifier, config.Log = c.seats[0].Genesis.ID, certify.NewVerifier(), slog.New(slog.DiscardHandler)
	m, err := mesh.New(config)
	c.must(err)
	ctx, cancel := context.WithCancel(c.ctx)
	ended := make(chan error)
	go func() { ended <- m.Run(ctx, deaf{}) }()
	c.t.Cleanup(func() {
		cancel()
		c.must(<-ended)
	})
}

// None of the founders of ledger lost is running, and its newcomer dials nobody.
func TestAValidatorFindsALedgerWhoseKnownSeatsHaveAllGone(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"checkpoint", "third ledger"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			c, others := newCluster(t, "simplex"), &cluster{t: t}
			others.reservePorts()
			lost, third := others.committee("lost"), others.committee("third")
			ledgers := []*wire.LedgerGenesis{
				c.seats[0].Ledger, {Validators: lost.Set, Engine: "simplex"}, {Validators: third.Set, Engine: "simplex"},
			}
			file, err := genesis.Assemble("test", c.seats[0].Genesis.Members, ledgers)
			c.must(err)
			next := lost.Rotate(0)
			newcomer := next.Set.Validators[0]
			newcomer.PeerAddress, newcomer.ApiAddress = others.address(), others.address()
			handover := lost.Seal(file.ID, &wire.Header{Next: next.Set})
			for _, v := range c.seats {
				if v.Genesis = file; source == "checkpoint" {
					v.Lineages = func() ([]*wire.Lineage, error) {
						return []*wire.Lineage{{First: lost.Set, Handovers: []*wire.Certificate{handover}}}, nil
					}
				}
			}
			for _, v := range third.Set.Validators {
				if source == "third ledger" {
					roster := mesh.Roster{Validators: third.Set, Peers: []*wire.ValidatorSet{ledgers[0].Validators}}
					c.runMesh(v, mesh.Config{Roster: roster, Witness: guide{handover}})
				}
			}
			listener, err := net.Listen("tcp", newcomer.PeerAddress)
			c.must(err)
			defer listener.Close()
			defer context.AfterFunc(c.ctx, func() { _ = listener.Close() })()
			c.start(c.seats...)
			dialled, err := listener.Accept()
			if err != nil {
				t.Fatal("nobody has dialled the newcomer")
			}
			c.must(dialled.Close())
		})
	}
}
