package dial

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestALookUpOutlivesItsAskerAndStandsInForASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int32
		answers := make(chan string)
		defer close(answers)
		n := &names{resolve: func(ctx context.Context, _ string) ([]string, error) {
			asked.Add(1)
			return []string{<-answers}, ctx.Err()
		}}
		impatient, giveUp := context.WithCancel(t.Context())
		giveUp()
		for range 3 {
			if _, err := n.lookUp(impatient, "bank.test"); !errors.Is(err, context.Canceled) {
				t.Fatal(err)
			}
		}
		answers <- "192.0.2.1"
		if asked.Load() != 1 {
			t.Fatalf("%d look-ups were under way", asked.Load())
		}
		for range 2 {
			if ips, err := n.lookUp(t.Context(), "bank.test"); !slices.Equal(ips, []string{"192.0.2.1"}) {
				t.Fatalf("while the name server is silent: %v, %v", ips, err)
			}
		}
		answers <- "192.0.2.2"
		for moved := false; !moved; {
			ips, _ := n.lookUp(t.Context(), "bank.test")
			moved = ips[0] == "192.0.2.2"
		}
	})
}

func TestTheNamesOfAThirdAreNotAwaited(t *testing.T) {
	n := &names{resolve: func(_ context.Context, host string) ([]string, error) {
		if host == "liar.test" {
			<-t.Context().Done()
		}
		return []string{"192.0.2.1"}, nil
	}}
	n.await(t.Context(), []string{"liar.test:1", "a.test:1", "b.test:1", "c.test:1"})
	for _, host := range []string{"a.test", "b.test", "c.test"} {
		if _, known := n.known.Load(host); !known {
			t.Errorf("%s was not awaited", host)
		}
	}
}

func TestEachAddressOfANameIsTried(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	n := &names{resolve: func(context.Context, string) ([]string, error) { return []string{"::1", "127.0.0.1"}, nil }}
	conn, err := n.connect(t.Context(), "tcp4", "bank.test:"+port)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}

func TestAProgramsOwnResolverIsAsked(t *testing.T) {
	defer func(usual *net.Resolver) { net.DefaultResolver = usual }(net.DefaultResolver)
	var asked atomic.Bool
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		asked.Store(true)
		return nil, net.ErrClosed
	}}
	if _, err := hosts.lookUp(t.Context(), "private.test"); !asked.Load() {
		t.Errorf("another resolver has answered: %v", err)
	}
}
