package mesh

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// firstSeats starts a ledger of a few seats.
func firstSeats(n *network, h history, count int, peers ...*wire.ValidatorSet) (seats []*validator) {
	h.set(0).Validators = h.set(0).Validators[:count]
	for seat := range count {
		seats = append(seats, n.start(h.seat(0, seat, peers...)))
	}
	return seats
}

func between(a, b string) func(from, to string, _ int) bool {
	return func(from, to string, _ int) bool { return from == a && to == b || from == b && to == a }
}

func (v *validator) status(to *validator) LinkStatus {
	links := v.Links()
	if i := slices.IndexFunc(links, func(l LinkStatus) bool { return l.Key == to.self }); i >= 0 {
		return links[i]
	}
	return LinkStatus{}
}

func TestMessagesGoRoundACutLinkWhichIsStillReported(t *testing.T) {
	for name, drops := range map[string]func(string, string, int) bool{
		"both ways": between("cash-0", "cash-1"),
		"one way":   func(from, to string, _ int) bool { return from == "cash-0" && to == "cash-1" },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				n.delay = 5 * time.Millisecond
				seats := firstSeats(n, newHistory("cash", 0), 3)
				a, b := seats[0], seats[1]
				expect(t, a)
				expect(t, b)
				n.set(func() { n.drops = drops })
				a.Send(b.self, Order, []byte("lost"))
				time.Sleep(2 * time.Second)
				if b.Send(a.self, Order, []byte("back")); expect(t, a, "back") == 0 || expect(t, b) == 0 {
					t.Error("the loss was not reported at both ends")
				}
				large := strings.Repeat("x", MessageBytes)
				a.SendAll(Message{b.self, Order, []byte(large), 0}, Message{b.self, Shares, []byte("share"), 0})
				expect(t, b, large, "share")

				time.Sleep(time.Minute)
				exchange(t, a, b)
				if got := a.status(b); got.Up || got.Via != "cash-2" || got.Trip != 4*n.delay || a.RoundTrip(b.self) != got.Trip {
					t.Errorf("the link is reported as %+v", got)
				}
				if silent := b.SilentSeats(time.Now().Add(-10 * time.Second)); !slices.Equal(silent, []string{"cash-0"}) {
					t.Errorf("the silent seats are %q", silent)
				}
				if got := a.Speaks("cash", b.self); got != limits.Format {
					t.Errorf("it speaks format %d", got)
				}

				n.set(func() { n.drops = nil })
				time.Sleep(3 * time.Second)
				if exchange(t, a, b); !a.status(b).Up || a.status(b).Via != "" {
					t.Errorf("once it is mended, the link is reported as %+v", a.status(b))
				}
			})
		})
	}
}

// The direct link may come back with the connection that it had, and then nothing else would have the lost messages sent again.
func TestTheEndOfADetourIsReportedThoughTheLinkIsStillSilent(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		seats := firstSeats(n, newHistory("cash", 0), 3)
		a, b := seats[0], seats[1]
		expect(t, a)
		n.set(func() { n.drops = between("cash-0", "cash-1") })
		a.Send(b.self, Order, nil)
		time.Sleep(22 * time.Second) // No offer of another route is left.
		expect(t, a)
		n.set(func() { n.swallowing = true })
		a.Send(b.self, Order, nil)
		if time.Sleep(time.Second); expect(t, a) == 0 {
			t.Error("the loss was not reported")
		}
	})
}

func TestTwoLedgersTradeThroughTheOnlyTwoSeatsThatMeet(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		n.drops = func(from, to string, _ int) bool { return from[0] != to[0] && !between("cash-2", "fx-2")(from, to, 0) }
		cash, fx := newHistory("cash", 0), newHistory("fx", 0)
		fx.set(0).Validators = fx.set(0).Validators[:3]
		a, b := firstSeats(n, cash, 3, fx.set(0))[0], firstSeats(n, fx, 3, cash.set(0))[0]
		time.Sleep(newFor)
		a.Send(b.self, Relay, []byte("lost"))
		time.Sleep(2 * time.Second)
		a.Send(b.self, Relay, []byte("batch"))
		expect(t, b, "batch")
		flushAll(a.detours.step(func() { a.detours.router.Send(time.Now(), b.detours.router.Self, byte(Order), []byte("vote")) }))
		expect(t, b)
	})
}

func TestAPeerThatIsOnlySlowIsNotGoneRound(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		seats := firstSeats(n, newHistory("cash", 0), 3)
		a, b := seats[0], seats[1]
		expect(t, b)
		b.gate = make(chan struct{})
		a.Send(b.self, Order, []byte("held"))
		time.Sleep(5 * time.Second)
		if via := a.status(b).Via; via != "" {
			t.Errorf("it goes by %s", via)
		}
		close(b.gate)
	})
}

func TestALinkThatDropsOnlyLargePacketsIsNamed(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		seats := firstSeats(n, newHistory("cash", 0), 3)
		a, b := seats[0], seats[1]
		expect(t, a)
		n.set(func() {
			n.drops = func(from, to string, bytes int) bool { return bytes > 1400 && between("cash-0", "cash-1")(from, to, 0) }
		})
		for range 25 {
			time.Sleep(time.Second)
			a.SoundSeats(time.Now().Add(-4 * time.Second))
		}
		if silent := a.SilentSeats(time.Now().Add(-10 * time.Second)); !slices.Equal(silent, []string{b.config.Name}) {
			t.Errorf("the silent seats are %q", silent)
		}
	})
}

func TestAPeerThatComesBackIsDialledSoonAndSentNothingStale(t *testing.T) {
	for away := 500 * time.Millisecond; away <= 4*time.Second; away += 730 * time.Millisecond {
		simulate(t, func(t *testing.T, n *network) {
			cash, fx := newHistory("cash", 0), newHistory("fx", 0)
			fx.set(0).Validators = fx.set(0).Validators[:1]
			seats, other := firstSeats(n, cash, 2, fx.set(0)), firstSeats(n, fx, 1, cash.set(0))[0]
			a, b := seats[0], seats[1]
			expect(t, b)
			var back atomic.Bool
			n.set(func() { n.drops = func(string, string, int) bool { return !back.Load() } })
			for _, l := range []*link{a.link(id{"cash", b.self}), a.link(id{"fx", other.self})} {
				l.mu.Lock()
				l.follow(l.current, tcpState{timeouts: stalledTimeouts, timeout: stalledWait})
				l.mu.Unlock()
			}
			a.SendAll(Message{b.self, Order, []byte("stale"), 0}, Message{other.self, Relay, []byte("stale"), 0})
			time.Sleep(away)
			back.Store(true)
			time.Sleep(max(away/knocksPerSilence, soonestKnock) + time.Millisecond)
			if !a.status(b).Up || a.Speaks("fx", other.self) == 0 {
				t.Errorf("after %v away, the links are not back", away)
			}
			expect(t, b)
			expect(t, other)
		})
	}
}

func TestLossIsWhatTheSystemResendsAndFades(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		seats := firstSeats(n, newHistory("cash", 0), 2)
		a, b := seats[0], seats[1]
		expect(t, b)
		l := a.link(id{"cash", b.self})
		l.mu.Lock()
		l.follow(l.current, tcpState{sent: 1000, resent: 100})
		l.mu.Unlock()
		if time.Sleep(time.Second); a.Loss(b.self) < 0.09 || a.Loss(b.self) > 0.1 || a.status(b).Loss != a.Loss(b.self) {
			t.Errorf("the loss is %v", a.Loss(b.self))
		}
		if time.Sleep(time.Minute); a.Loss(b.self) > 0.01 {
			t.Errorf("a minute later it is %v", a.Loss(b.self))
		}
	})
}
