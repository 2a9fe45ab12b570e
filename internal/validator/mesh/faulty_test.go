package mesh

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/validator/mesh/meshpb"
)

func TestALedgerThatListsAnothersValidatorsCutsNoLink(t *testing.T) {
	cash, fx := newHistory("cash", 0), newHistory("fx", 0)
	for name, address := range map[string]string{"at their addresses": "", "at its own address": "rogue-0:1"} {
		for _, victim := range []history{cash, fx} {
			for how, byHandover := range map[string]bool{"at joining": false, "by a handover": true} {
				t.Run(victim.set(0).Ledger+" "+name+" "+how, func(t *testing.T) {
					simulate(t, func(t *testing.T, n *network) {
						rogue, stolen := newHistory("rogue", 0), proto.CloneOf(victim.set(0))
						stolen.Ledger, stolen.Epoch = "rogue", 1
						for _, v := range stolen.Validators {
							if address != "" {
								v.PeerAddress = address
							}
						}
						listed := stolen
						if byHandover {
							listed = rogue.set(0)
						}
						a, mate := n.start(cash.seat(0, 0, fx.set(0), listed)), n.start(cash.seat(0, 1))
						b, thief := n.start(fx.seat(0, 0, cash.set(0), listed)), n.start(rogue.seat(0, 0, cash.set(0), fx.set(0)))
						expect(t, mate)
						for _, v := range []*validator{a, b} {
							v.directory.learn(stolen)
							v.reconcile()
						}
						a.Send(b.self, Relay, []byte("there"))
						a.Send(mate.self, Order, []byte("vote"))
						b.Send(a.self, Relay, []byte("back"))
						expect(t, b, "there")
						expect(t, a, "back")
						if expect(t, mate, "vote") != 0 {
							t.Error("a link was reset")
						}
						expect(t, thief)
					})
				})
			}
		}
	}
}

func TestAMessagePastItsChannelsLimitIsNotRead(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash := newHistory("cash", 0)
		a, b := n.start(cash.seat(0, 0)), n.start(cash.seat(0, 1))
		for _, channel := range []Channel{Order, Pool, Shares, Clock} {
			b.Send(a.self, channel, make([]byte, channel.Limit()))
			time.Sleep(5 * time.Second)
			b.Send(a.self, channel, make([]byte, channel.Limit()+1))
			time.Sleep(5 * time.Second)
			if messages, _ := a.drain(); len(messages) != 1 {
				t.Errorf("%d messages arrived on channel %d", len(messages), channel)
			}
		}
	})
}

func TestHellosThatLeadNowhereAreCutShort(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash := newHistory("cash", 2)
		honest := n.start(cash.seat(2, 3))
		hello, _ := proto.Marshal(&meshpb.Hello{Version: limits.Format, Consortium: consortium, Ledger: "cash", Epoch: 99})
		dialled, accepted := net.Pipe()
		near := newConn(dialled, tls.Client, pin.Client(honest.self[:]))
		serving := &tls.Config{Certificates: []tls.Certificate{honest.certificate}, SessionTicketsDisabled: true}
		far := newConn(accepted, tls.Server, serving)
		go func() {
			defer far.close()
			_, _ = honest.admit(far, Key{})
		}()
		defer near.close()
		if err := near.Handshake(); err != nil {
			t.Fatal(err)
		}
		for answers := 0; near.send(frame{ping, hello}) == nil; answers++ {
			if _, err := near.frames.next(helloBytes); err != nil {
				break
			}
			if answers > 3 {
				t.Fatal("it goes on answering")
			}
		}
	})
}

func TestAnotherGenesisIsNamedOnBothSides(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash := newHistory("cash", 0)
		config := cash.seat(0, 1)
		config.Consortium = []byte("a draft")
		right, wrong := n.start(cash.seat(0, 0)), n.start(config)
		time.Sleep(time.Minute)
		for _, v := range []*validator{right, wrong} {
			if got := v.Warnings(); len(got) != 1 || !strings.Contains(got[0], "genesis") {
				t.Errorf("%s warns %q", v.config.Name, got)
			}
		}
		wrong.stop()
		n.start(cash.seat(0, 1))
		if time.Sleep(2 * troubleLasts); right.Warnings() != nil {
			t.Errorf("once it is put right, the other warns %q", right.Warnings())
		}
	})
}

type lineCounter struct{ atomic.Int32 }

func (c *lineCounter) Write(p []byte) (int, error) {
	c.Add(int32(bytes.Count(p, []byte("lost a link"))))
	return len(p), nil
}

func TestACloneIsNamedWithoutAFloodAndARestartIsNone(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash := newHistory("cash", 0)
		witness := n.start(cash.seat(0, 0))
		for range 3 {
			restarted := n.start(cash.seat(0, 1))
			expect(t, witness)
			if restarted.stop(); witness.Warnings() != nil {
				t.Fatalf("after a restart it warns %q", witness.Warnings())
			}
		}
		var lines lineCounter
		config := cash.seat(0, 1)
		config.Log = slog.New(slog.NewTextHandler(&lines, nil))
		n.start(config)
		config.Name = "copy"
		n.start(config)
		time.Sleep(time.Minute)
		if got := witness.Warnings(); len(got) != 1 || !strings.Contains(got[0], "two processes") || lines.Load() > 16 {
			t.Errorf("it warns %q, and the two logged %d lines", got, lines.Load())
		}
	})
}
