package mesh

import (
	"bytes"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// eachWay runs a test with each of two seats as the first, so that each is the one that chooses once.
func eachWay(t *testing.T, test func(t *testing.T, n *network, first, second Config)) {
	cash := newHistory("cash", 0)
	for seat := range 2 {
		t.Run(strconv.Itoa(seat), func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) { test(t, n, cash.seat(0, seat), cash.seat(0, 1-seat)) })
		})
	}
}

func exchange(t *testing.T, a, b *validator) (links int) {
	t.Helper()
	a.Send(b.self, Order, []byte("there"))
	b.Send(a.self, Order, []byte("back"))
	return expect(t, b, "there") + expect(t, a, "back")
}

func TestDialsThatCrossLeaveOneConnection(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Millisecond, 400 * time.Millisecond, 900 * time.Millisecond} {
		for _, lead := range []time.Duration{0, delay / 2, delay, 3 * delay} {
			eachWay(t, func(t *testing.T, n *network, first, second Config) {
				n.delay = delay
				a := n.start(first)
				time.Sleep(lead)
				b := n.start(second)
				time.Sleep(2 * greetingTimeout)
				if links := exchange(t, a, b); links != 2 || n.open.Load() != 2 {
					t.Errorf("with a delay of %v, %d links were reported, and %d directions are open", delay, links, n.open.Load())
				}
			})
		}
	}
}

func TestEitherEndMayBeTheOnlyOneThatCanDial(t *testing.T) {
	eachWay(t, func(t *testing.T, n *network, first, second Config) {
		a := n.start(first)
		n.set(func() { delete(n.listeners, first.Name) })
		for range 2 {
			b := n.start(second)
			time.Sleep(redialEvery)
			exchange(t, a, b)
			b.stop()
		}
	})
}

func TestAValidatorThatReturnsFromAPowerCutIsLinkedAtOnce(t *testing.T) {
	eachWay(t, func(t *testing.T, n *network, first, second Config) {
		a, b := n.start(first), n.start(second)
		expect(t, a)
		n.set(func() { n.swallowing = true })
		b.stop()
		n.set(func() { n.swallowing = false })
		b = n.start(second)
		synctest.Wait()
		if _, links := a.drain(); links != 1 {
			t.Errorf("%d fresh links, want one", links)
		}
		exchange(t, a, b)
	})
}

func TestAnEndThatHasLostItsLinkUnnoticedGetsAnother(t *testing.T) {
	eachWay(t, func(t *testing.T, n *network, first, second Config) {
		a, b := n.start(first), n.start(second)
		expect(t, a)
		n.set(func() { n.swallowing = true })
		a.Mesh.mu.Lock()
		a.links[id{"cash", b.self}].end()
		delete(a.links, id{"cash", b.self})
		a.Mesh.mu.Unlock()
		synctest.Wait()
		n.set(func() { n.swallowing = false })
		a.reconcile()
		time.Sleep(pingAfter + pongTimeout + redialEvery)
		exchange(t, a, b)
	})
}

func TestWhatIsDueSharesOneWriteAndLazyMessagesWaitForIt(t *testing.T) {
	eachWay(t, func(t *testing.T, n *network, first, second Config) {
		a, b := n.start(first), n.start(second)
		expect(t, b)
		writes := func(want int64) {
			t.Helper()
			if synctest.Wait(); n.writes.Swap(0) != want {
				t.Fatalf("it did not take %d writes", want)
			}
		}
		n.writes.Store(0)
		a.SendAll(Message{b.self, Pool, []byte("lazy"), time.Minute})
		writes(0)
		a.SendAll(Message{b.self, Order, []byte("vote"), 0}, Message{b.self, Shares, []byte("share"), 0})
		writes(1)
		expect(t, b, "lazy", "vote", "share")

		n.writes.Store(0)
		a.SendAll(Message{b.self, Pool, []byte("late"), time.Minute}, Message{b.self, Pool, []byte("soon"), 5 * time.Millisecond})
		time.Sleep(4 * time.Millisecond)
		writes(0)
		time.Sleep(time.Millisecond)
		writes(1)
		expect(t, b, "late", "soon")
	})
}

func TestALinkThatIsUsedBothWaysNeedsNoPings(t *testing.T) {
	eachWay(t, func(t *testing.T, n *network, first, second Config) {
		set := first.Roster.Validators
		set.Validators = set.Validators[:2] // Each would ask the other for a way to those that are absent.
		a, b := n.start(first), n.start(second)
		expect(t, b)
		n.writes.Store(0)
		const rounds = 100
		for range rounds {
			for _, pair := range [][2]*validator{{a, b}, {b, a}} {
				pair[0].Send(pair[1].self, Order, nil)
				time.Sleep(50 * time.Millisecond)
			}
		}
		if got := n.writes.Load(); got != 2*rounds {
			t.Errorf("%d messages took %d writes", 2*rounds, got)
		}
	})
}

func TestRoundTripsFollowTheNetwork(t *testing.T) {
	eachWay(t, func(t *testing.T, n *network, first, second Config) {
		a, b := n.start(first), n.start(second)
		for _, delay := range []time.Duration{40 * time.Millisecond, time.Millisecond, 300 * time.Millisecond} {
			n.set(func() { n.delay = delay })
			for range 150 {
				a.RoundTrip(b.self)
				time.Sleep(100 * time.Millisecond)
			}
			if least, usual := a.RoundTrips(b.self); least != 2*delay || usual < least || usual > least+40*time.Millisecond {
				t.Errorf("with %v each way, a round trip takes at least %v, and usually %v", delay, least, usual)
			}
			if silence := time.Since(a.Heard(b.self)); silence > 2*pingWithin {
				t.Errorf("it was last heard %v ago", silence)
			}
		}
	})
}

func TestAPeerCannotAnswerAPingBeforeItHasIt(t *testing.T) {
	eachWay(t, func(t *testing.T, n *network, first, second Config) {
		const delay = 40 * time.Millisecond
		n.delay = delay
		var lost atomic.Int32
		first.Lost = func(Key) { lost.Add(1) }
		a, b := n.start(first), n.start(second)
		time.Sleep(time.Minute)
		l := b.link(id{"cash", a.self})
		l.push(Message{Channel: pong, Bytes: make([]byte, len(token{}))})
		l.flush()
		time.Sleep(delay / 2)
		a.RoundTrip(b.self)
		a.Send(b.self, Order, nil)
		time.Sleep(delay)
		if got := a.RoundTrip(b.self); got != 2*delay || lost.Load() != 1 {
			t.Errorf("a round trip takes %v, and the link was lost %d times", got, lost.Load())
		}
	})
}

func TestAPeerThatStopsIsReportedAtOnce(t *testing.T) {
	eachWay(t, func(t *testing.T, n *network, first, second Config) {
		lostAt := make(chan time.Time, 1)
		first.Lost = func(Key) { lostAt <- time.Now() }
		a, b := n.start(first), n.start(second)
		expect(t, a)
		stopped := time.Now()
		if b.stop(); !(<-lostAt).Equal(stopped) {
			t.Error("the loss was reported late")
		}
	})
}

func TestALinkInDoubtStillCarriesWhatGetsThrough(t *testing.T) {
	eachWay(t, func(t *testing.T, n *network, first, second Config) {
		a, b := n.start(first), n.start(second)
		expect(t, a)
		expect(t, b)
		// The second stops reading, as if nothing reached it, and nobody can be dialled.
		n.set(func() { clear(n.listeners) })
		b.gate = make(chan struct{})
		a.Send(b.self, Order, []byte("held"))
		for range 30 {
			b.Send(a.self, Order, []byte("through"))
			expect(t, a, "through")
		}
		close(b.gate)
		if expect(t, b, "held")+exchange(t, a, b) != 0 {
			t.Error("the link was reset")
		}
	})
}

type gatedInbox chan []byte

func (g gatedInbox) Receive(_ Peer, _ Channel, message []byte) { g <- message }
func (gatedInbox) Connected(Key)                               {}

// onLoopback runs two validators on real sockets.
func onLoopback(t testing.TB, handler Handler) (a, b *Mesh) {
	cash := newHistory("cash", 0)
	cash.set(0).Validators = cash.set(0).Validators[:2]
	var listeners []net.Listener
	for _, v := range cash.set(0).Validators {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners, v.PeerAddress = append(listeners, listener), listener.Addr().String()
	}
	var meshes []*Mesh
	for seat, listener := range listeners {
		config := cash.seat(0, seat)
		config.Listener = listener
		m, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		meshes = append(meshes, m)
		go func() { _ = m.Run(t.Context(), handler) }()
	}
	return meshes[0], meshes[1]
}

func TestSendersNeverWaitForAFullSocketAndNothingIsTorn(t *testing.T) {
	const senders, each = 4, 60
	inbox := make(gatedInbox)
	a, b := onLoopback(t, inbox)
	a.Send(b.self, Order, nil)
	<-inbox
	message := func(sender, i int) []byte {
		return []byte(strconv.Itoa(sender) + strings.Repeat(string(rune('a'+i%26)), i*i*i*7919%(writeBytes*2/3)))
	}
	var sending sync.WaitGroup
	for sender := range senders {
		sending.Go(func() {
			for i := range each {
				a.Send(b.self, Order, message(sender, i))
			}
		})
	}
	sending.Wait()
	var next [senders]int
	for range senders * each {
		got := <-inbox
		sender := int(got[0] - '0')
		if !bytes.Equal(got, message(sender, next[sender])) {
			t.Fatalf("message %d of sender %d is wrong", next[sender], sender)
		}
		next[sender]++
	}
}
