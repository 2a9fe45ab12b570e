package faultproxy

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/net/proxy"

	"harbourline.example/calltree/internal/testing/geography"
)

func listen(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// echoBehindProxy admits a caller named cash-0, and a validator of fx that sends back what it gets.
func echoBehindProxy(t *testing.T) (p *Proxy, echoAddress string) {
	t.Helper()
	echo := listen(t)
	go func() {
		for {
			conn, err := echo.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	p = Serve(listen(t))
	t.Cleanup(p.Close)
	p.Admit("cash-0", listen(t).Addr().String(), Place{"cash", 0})
	p.Admit("fx-0", echo.Addr().String(), Place{"fx", 0})
	return p, echo.Addr().String()
}

func dial(p *Proxy, user, address string) (net.Conn, error) {
	dialer, err := proxy.SOCKS5("tcp", p.Address(), &proxy.Auth{User: user, Password: "-"}, nil)
	if err != nil {
		return nil, err
	}
	return dialer.Dial("tcp", address)
}

func mustDial(t *testing.T, p *Proxy, address string) net.Conn {
	t.Helper()
	conn, err := dial(p, "cash-0", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func roundTrip(conn net.Conn, patience time.Duration) error {
	_, writeErr := conn.Write([]byte{1})
	deadlineErr := conn.SetReadDeadline(time.Now().Add(patience))
	_, readErr := conn.Read(make([]byte, 1))
	return errors.Join(writeErr, deadlineErr, readErr)
}

func TestPartitionIsSilentAndLosesWhatWasInFlight(t *testing.T) {
	p, address := echoBehindProxy(t)
	conn := mustDial(t, p, address)
	p.Cut(Inbound("pool"))
	if err := roundTrip(conn, time.Minute); err != nil {
		t.Fatalf("a partition of another ledger stopped the link: %v", err)
	}
	p.Cut(Outbound("cash"))
	if err := roundTrip(conn, 500*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("during the partition: %v, want silence", err)
	}
	p.Heal()
	if err := roundTrip(conn, time.Minute); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("after the partition: %v, want a broken link", err)
	}
	if err := roundTrip(mustDial(t, p, address), time.Minute); err != nil {
		t.Fatalf("on a fresh link: %v", err)
	}
}

func TestACutOfOneDirectionLeavesTheOtherOpen(t *testing.T) {
	for name, cutsDialler := range map[string]bool{"the dialler's": true, "the listener's": false} {
		t.Run(name, func(t *testing.T) {
			p, _ := echoBehindProxy(t)
			listener := listen(t)
			p.Admit("fx-1", listener.Addr().String(), Place{"fx", 1})
			mute := mustDial(t, p, listener.Addr().String())
			deaf, err := listener.Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer deaf.Close()
			if cutsDialler {
				p.Cut(Outbound("cash"))
			} else {
				p.Cut(Inbound("cash"))
				mute, deaf = deaf, mute
			}
			if _, err := mute.Write([]byte{1}); err != nil {
				t.Fatal(err)
			}
			if err := roundTrip(deaf, 200*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("in the direction that is cut: %v, want silence", err)
			}
			if err := roundTrip(mute, time.Minute); err != nil {
				t.Errorf("in the other direction: %v", err)
			}
		})
	}
}

func TestDelayHoldsBytesBackEachWay(t *testing.T) {
	const delay = 30 * time.Millisecond
	p, address := echoBehindProxy(t)
	p.Delay(0, delay)
	conn := mustDial(t, p, address)
	began := time.Now()
	if err := roundTrip(conn, time.Minute); err != nil || time.Since(began) < 2*delay {
		t.Fatalf("came back after %v with %v", time.Since(began), err)
	}
}

func TestBytesCrossBetweenSitesWholeAndNoSoonerThanTheyCan(t *testing.T) {
	p, address := echoBehindProxy(t)
	p.Lay(&geography.Layout{
		Ledgers: map[string]geography.Sites{"cash": {"a"}, "fx": {"b"}}, RoundTripMs: map[string]float64{"b a": 60},
	})
	conn, sent, began := mustDial(t, p, address), make([]byte, 100*chunkBytes+1), time.Now()
	rand.Read(sent)
	go func() { _, _ = conn.Write(sent) }()
	echoed, err := io.ReadAll(io.LimitReader(conn, int64(len(sent))))
	if err != nil || !bytes.Equal(echoed, sent) || time.Since(began) < 60*time.Millisecond {
		t.Errorf("%d bytes came back after %v with %v", len(echoed), time.Since(began), err)
	}
}

func TestConnectsOnlyAdmittedValidators(t *testing.T) {
	p, address := echoBehindProxy(t)
	if _, err := dial(p, "stranger", address); err == nil {
		t.Error("a stranger got through")
	}
	if _, err := dial(p, "cash-0", listen(t).Addr().String()); err == nil {
		t.Error("reached an address that is no validator's")
	}
}

func TestPartitions(t *testing.T) {
	cash2, cash3, cash6, fx0, pool0 := Place{"cash", 2}, Place{"cash", 3}, Place{"cash", 6}, Place{"fx", 0}, Place{"pool", 0}
	sites := &geography.Layout{Seats: geography.Sites{"a", "b"}}
	for name, c := range map[string]struct {
		partition      Partition
		dropped, spare [][2]Place
	}{
		"inbound":  {Inbound("cash"), [][2]Place{{fx0, cash2}}, [][2]Place{{cash2, fx0}, {cash2, cash3}, {fx0, pool0}}},
		"outbound": {Outbound("cash"), [][2]Place{{cash2, fx0}}, [][2]Place{{fx0, cash2}, {cash2, cash3}, {fx0, pool0}}},
		"between":  {Between("cash", "fx"), [][2]Place{{cash2, fx0}, {fx0, cash2}}, [][2]Place{{cash2, pool0}, {cash2, cash3}}},
		"outage":   {Outage(sites, "b"), [][2]Place{{cash3, fx0}, {cash2, cash3}}, [][2]Place{{cash2, fx0}, {cash3, {"fx", 1}}}},
		"within":   {Within("cash", 3), [][2]Place{{cash2, cash3}, {cash6, cash2}}, [][2]Place{{cash3, cash6}, {cash6, fx0}}},
	} {
		for _, link := range c.dropped {
			if !c.partition(link[0], link[1]) {
				t.Errorf("%s spares %v", name, link)
			}
		}
		for _, link := range c.spare {
			if c.partition(link[0], link[1]) {
				t.Errorf("%s drops %v", name, link)
			}
		}
	}
}

func FuzzReadRequest(f *testing.F) {
	f.Add([]byte("\x05\x01\x02\x01\x01a\x01b\x05\x01\x00\x01\x7f\x00\x00\x01\x00\x50"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _, err := readRequest(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(data), io.Discard})
		if err == nil && data[0] != socksVersion {
			t.Fatal("accepted another protocol")
		}
	})
}

func TestACallerThatGivesUpDuringAPartitionIsLetGo(t *testing.T) {
	p, address := echoBehindProxy(t)
	p.Cut(Outbound("cash"))
	caller, accepted := net.Pipe()
	go func() {
		socks, _ := proxy.SOCKS5("tcp", p.Address(), &proxy.Auth{User: "cash-0", Password: "-"}, givesUp{caller})
		_, _ = socks.Dial("tcp", address)
	}()
	p.connect(t.Context(), accepted)
	if _, err := accepted.Write([]byte{0}); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("the connection is still open: %v", err)
	}
}

// givesUp dials one connection, on which it waits only briefly.
type givesUp struct{ net.Conn }

func (g givesUp) Dial(string, string) (net.Conn, error) {
	time.AfterFunc(200*time.Millisecond, func() { g.Close() })
	return g.Conn, nil
}
