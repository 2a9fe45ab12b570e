package validator_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/receipt"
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
func (c *cluster) runMesh(v *wire.Validator, config mesh.Config) *mesh.Mesh {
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
	return m
}

// runSignpost stands in for a leaver of another ledger.
func (c *cluster) runSignpost(v *wire.Validator, knows guide) {
	certificate, err := pin.Certificate(certifytest.Key("nobody"))
	c.must(err)
	listener, err := tls.Listen("tcp", v.PeerAddress, &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, NextProtos: []string{mesh.SignpostProtocol},
	})
	c.must(err)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for seeker, err := listener.Accept(); err == nil; seeker, err = listener.Accept() {
			_ = mesh.ShowTheWay(seeker.(*tls.Conn), func(epoch uint64) *wire.Certificate { return knows.HandoverOf("lost", epoch) })
			_ = seeker.Close()
		}
	}()
	c.t.Cleanup(func() {
		c.must(listener.Close())
		<-ended
	})
}

// None of the founders of ledger lost is running, and its newcomer dials nobody.
func TestAValidatorFindsALedgerWhoseKnownSeatsHaveAllGone(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"checkpoint", "third ledger", "leaver"} {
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
			for _, v := range lost.Set.Validators {
				if source == "leaver" {
					c.runSignpost(v, guide{handover})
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

// onStaying is a log that notices when a leaver says that it stays for another ledger.
type onStaying func()

func (notice onStaying) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("another ledger knows too few")) {
		notice()
	}
	return len(line), nil
}

// Each knows only the other's founders, and there is no third ledger to ask.
func TestTwoLedgersAloneMeetAfterReplacingAllTheirSeats(t *testing.T) {
	t.Parallel()
	c, others := newCluster(t, "simplex"), &cluster{t: t}
	others.reservePorts()
	lost, founders := others.committee("lost"), c.seats[0].Ledger
	ledgers := []*wire.LedgerGenesis{founders, {Validators: lost.Set, Engine: "simplex"}}
	file, err := genesis.Assemble("test", c.seats[0].Genesis.Members, ledgers)
	c.must(err)
	trust, err := receipt.FromGenesis(file.Bytes)
	c.must(err)
	c.client = client.New(client.Config{Trust: trust})
	t.Cleanup(c.client.Close)
	for _, v := range c.seats {
		v.Genesis = file
	}
	last, stays := c.seats[seven.Seats-1], make(chan struct{})
	last.Log = slog.New(slog.NewTextHandler(onStaying(sync.OnceFunc(func() { close(stays) })), nil))
	c.start(c.seats...)
	c.add(0)
	roster := mesh.Roster{Peers: []*wire.ValidatorSet{founders.Validators}}
	for seat := range seven.Seats {
		if leaver := c.rotate(seat); seat == 0 {
			c.must(leaver.wait()) // Enough founders are left.
		}
		c.watchdog.Reset(patience)
		next := lost.Rotate(seat)
		next.Set.Validators[seat].PeerAddress, next.Set.Validators[seat].ApiAddress = others.address(), others.address()
		roster.Validators, roster.Handovers = next.Set, append(roster.Handovers, lost.Seal(file.ID, &wire.Header{Next: next.Set}))
		lost = next
	}
	select {
	case <-stays:
	case <-last.ended:
		t.Fatal("the last founder has gone:", last.err)
	}
	for _, v := range lost.Set.Validators[:seven.Faulty+1] {
		seeker := c.runMesh(v, mesh.Config{Roster: roster})
		c.must(seeker.SeekAtLeaver(c.ctx, "main", seven.Seats-1))
		c.until("the seeker knows the last set", func() bool { return seeker.Validators("main").GetEpoch() == seven.Seats })
	}
	c.watchdog.Reset(patience)
	c.must(last.wait()) // It leaves once the seats of the two have met.
}
