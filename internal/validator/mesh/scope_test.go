package mesh

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/wire"
)

// meshAt returns a mesh that is not running, whose validator is listed at an address. Nothing dials that address.
func meshAt(t *testing.T, address string) *Mesh {
	h := newHistory("cash", 0)
	h.set(0).Validators[0].PeerAddress = address
	m, err := New(h.seat(0, 0))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestAnotherLedgerCannotHaveAServiceOnThisMachineDialled(t *testing.T) {
	service, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	accepted := make(chan struct{}, 8)
	go func() {
		for c, err := service.Accept(); err == nil; c, err = service.Accept() {
			accepted <- struct{}{}
			c.Close()
		}
	}()
	byNumber := service.Addr().String()
	for _, c := range []struct {
		own, ledger, address string
		dialled              bool
	}{
		{"192.0.2.1:1", "title", byNumber, false},
		{"10.0.0.1:1", "title", strings.Replace(byNumber, "127.0.0.1", "localhost", 1), false},
		{"127.0.0.1:1", "title", byNumber, true},
		{"192.0.2.1:1", "cash", byNumber, true},
	} {
		m := meshAt(t, c.own)
		err := m.dial(t.Context(), newLink(entry{Peer{Ledger: c.ledger}, c.address}, m.ledger), time.Minute, new(knocker))
		if dialled := len(accepted) > 0; dialled != c.dialled || errors.Is(err, errTooLocal) == dialled {
			t.Errorf("%+v: dialled is %v, with %v", c, dialled, err)
		}
		if len(accepted) > 0 {
			<-accepted
		}
	}
}

func TestAPrivateLineIsWhereTheOperatorHasPutALedger(t *testing.T) {
	defer func(file func(context.Context, string) ([]string, error)) { hostsFile = file }(hostsFile)
	hostsFile = func(_ context.Context, host string) ([]string, error) {
		return map[string][]string{"fx.test": {"10.9.0.1", "127.0.0.1"}, "db.test": {"10.1.0.1"}}[host], nil
	}
	m := meshAt(t, "192.0.2.1:1")
	m.config.PrivateLines = []netip.Prefix{netip.MustParsePrefix("10.8.0.0/16")}
	m.config.Founders = []*wire.LedgerGenesis{{Validators: &wire.ValidatorSet{
		Ledger: "fx", Validators: []*wire.Validator{{PeerAddress: "fx.test:1"}, {PeerAddress: "served.test:1"}},
	}}}
	for _, c := range []struct {
		ledger, address, resolved string
		want                      bool
	}{
		{"fx", "fx.test:2", "10.9.0.1:2", true},
		{"fx", "new.test:1", "10.8.3.4:1", true},
		{"fx", "fx.test:1", "127.0.0.1:1", false},
		{"fx", "db.test:1", "10.1.0.1:1", false},
		{"fx", "served.test:1", "10.1.0.1:1", false},
		{"title", "fx.test:1", "10.9.0.1:1", false},
	} {
		if got := m.isPrivateLine(t.Context(), entry{Peer{Ledger: c.ledger}, c.address}, c.resolved); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestOfAnyTwoValidatorsOneMayDialTheOther(t *testing.T) {
	// These are only compared, from the most local to the most public.
	scopes := [][]string{
		{"[fe80::1]:1", "0.0.0.0:1", "224.0.0.1:1"},
		{"127.0.0.1:1", "[::1]:1", "[::ffff:127.0.0.2]:1", "localhost:1"},
		{"10.0.0.1:1", "[fd00::1]:1", "100.64.0.1:1"},
		{"192.0.2.1:1", "[2001:db8::1]:1"},
	}
	for own := 1; own < len(scopes); own++ {
		m := meshAt(t, scopes[own][0])
		for theirs, addresses := range scopes {
			for _, address := range addresses {
				if err := m.checkScope(t.Context(), address); (err == nil) != (theirs >= own) {
					t.Errorf("from %s to %s: %v", scopes[own][0], address, err)
				}
			}
		}
	}
}

func TestAPrivateValidatorOpensItsLinkWithAPublicOne(t *testing.T) {
	for _, hosts := range [][2]string{{"10.0.0.1", "192.0.2.1"}, {"192.0.2.1", "10.0.0.1"}} {
		simulate(t, func(t *testing.T, n *network) {
			cash, fx := newHistory("cash", 0), newHistory("fx", 0)
			cash.set(0).Validators[0].PeerAddress, fx.set(0).Validators[0].PeerAddress = hosts[0]+":1", hosts[1]+":1"
			ofCash, ofFX := cash.seat(0, 0, fx.set(0)), fx.seat(0, 0, cash.set(0))
			ofCash.Name, ofFX.Name = hosts[0], hosts[1] // The network in memory finds a listener by its name.
			a, b := n.start(ofCash), n.start(ofFX)
			time.Sleep(leisurelyRedialEvery)
			a.Send(b.self, Relay, []byte("call"))
			b.Send(a.self, Relay, []byte("result"))
			expect(t, b, "call")
			expect(t, a, "result")
			n.set(func() {
				if n.dials["10.0.0.1"] > 0 {
					t.Error("the public validator dialled the private one")
				}
			})
		})
	}
}
