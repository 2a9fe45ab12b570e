package mesh

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh/meshpb"
	"harbourline.example/calltree/wire"
)

func simulate(t *testing.T, test func(*testing.T, *network)) {
	synctest.Test(t, func(t *testing.T) { test(t, newNetwork(t)) })
}

// expect lets a second pass, and checks what a validator has received.
func expect(t *testing.T, v *validator, want ...string) (links int) {
	t.Helper()
	time.Sleep(time.Second)
	synctest.Wait()
	got, links := v.drain()
	if !slices.Equal(got, want) {
		t.Fatalf("%s received %.20q, want %.20q", v.config.Name, got, want)
	}
	return links
}

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash := newHistory("cash", 0)
		b, a := n.start(cash.seat(0, 1)), n.start(cash.seat(0, 0))
		var want []string
		for i, size := range []int{0, 1, recordBytes - frameHeaderBytes, recordBytes, writeBytes, 3, MessageBytes, 7} {
			want = append(want, strings.Repeat(strconv.Itoa(i), size))
			a.Send(b.self, Order, []byte(want[i]))
		}
		if links := expect(t, b, want...); links != 1 {
			t.Errorf("%d fresh links were reported, want one", links)
		}
	})
}

func TestAnotherLedgerIsHeardOnlyOnRelay(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash, fx := newHistory("cash", 0), newHistory("fx", 0)
		b, a := n.start(fx.seat(0, 0, cash.set(0))), n.start(cash.seat(0, 0, fx.set(0)))
		a.Send(b.self, Relay, []byte("batch"))
		a.Send(b.self, Order, []byte("vote"))
		if links := expect(t, b, "batch"); links != 0 {
			t.Error("a link from another ledger was reported")
		}
		l := a.link(id{"fx", b.self})
		l.push(Message{Channel: Order, Bytes: []byte("vote")})
		l.flush()
		expect(t, b)
	})
}

func TestLinksStandReadyInAConsortiumOfAnySize(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		n.delay = 400 * time.Millisecond
		cash, fx := newHistory("cash", 0), newHistory("fx", 0)
		var others []*wire.ValidatorSet
		for i := range 46 {
			others = append(others, newHistory("other"+strconv.Itoa(i), 0).set(0))
		}
		a := n.start(cash.seat(0, 0, append(slices.Clone(others), fx.set(0))...))
		time.Sleep(time.Minute)
		n.set(func() { clear(n.dials) })
		time.Sleep(time.Minute)
		n.set(func() {
			if n.dials["fx-0"] > int(time.Minute/leisurelyRedialEvery) {
				t.Errorf("an absent validator was dialled %d times in a minute", n.dials["fx-0"])
			}
		})
		b := n.start(fx.seat(0, 0, append(others, cash.set(0))...))
		time.Sleep(5 * time.Second)
		written := n.writes.Load()
		if time.Sleep(3 * time.Minute); n.writes.Load() != written {
			t.Errorf("an idle link took %d writes", n.writes.Load()-written)
		}
		a.Send(b.self, Relay, []byte("there"))
		expect(t, b, "there")
		b.Send(a.self, Relay, []byte("back"))
		expect(t, a, "back")
	})
}

func TestStrangersAreNeitherHeardNorSpokenTo(t *testing.T) {
	cash := newHistory("cash", 0)
	usurped := cash.committees[0].Rotate(1)
	minority := cash.committees[0].Seal(consortium, &wire.Header{Next: usurped.Set})
	minority = cash.committees[0].Certify(minority.Header, 0, 1, 2, 3)
	for name, change := range map[string]func(*Config){
		"another key":                func(c *Config) { c.Key = certifytest.Key("stranger") },
		"another consortium":         func(c *Config) { c.Consortium = []byte("other") },
		"another genesis of its own": func(c *Config) { c.Founding = []byte("other") },
		"a handover that four signed": func(c *Config) {
			c.Key, c.Roster = usurped.Keys[1].Node, Roster{Validators: usurped.Set, Handovers: []*wire.Certificate{minority}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				config := cash.seat(0, 1)
				change(&config)
				honest, stranger := n.start(cash.seat(0, 0)), n.start(config)
				honest.Send(Key(cash.set(0).Validators[1].NodeKey), Order, []byte("secret"))
				stranger.Send(honest.self, Order, []byte("lie"))
				if expect(t, honest)+expect(t, stranger) != 0 {
					t.Error("a link was made")
				}
			})
		})
	}
}

func TestHandoversIntroduceAWhollyNewSet(t *testing.T) {
	const rotations = 2*helloHandovers + 3
	simulate(t, func(t *testing.T, n *network) {
		cash, fx := newHistory("cash", rotations), newHistory("fx", 0)
		behind := n.start(fx.seat(0, 0, cash.set(0)))
		retired := n.start(cash.seat(0, 0, fx.set(0)))
		retired.Send(behind.self, Relay, []byte("still believed"))
		expect(t, behind, "still believed")

		current := n.start(cash.seat(rotations, 0, fx.set(0)))
		current.Send(behind.self, Relay, []byte("news"))
		expect(t, behind, "news")
		if !proto.Equal(behind.Validators("cash"), cash.set(rotations)) {
			t.Error("the newest set was not learnt")
		}
		behind.Update(behind.config.Roster)
		behind.Send(current.self, Relay, []byte("reply"))
		expect(t, current, "reply")
		for range 2 {
			retired.Send(behind.self, Relay, []byte("retired"))
			expect(t, behind)
		}
	})
}

func TestAValidatorThatWasReplacedWhileDownFindsOut(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash := newHistory("cash", 1)
		stayer, replaced := n.start(cash.seat(1, 3)), n.start(cash.seat(0, 0))
		replaced.Send(stayer.self, Order, []byte("vote"))
		expect(t, stayer)
		if got := replaced.Validators("cash").GetEpoch(); got != 1 {
			t.Errorf("it knows epoch %d, want 1", got)
		}
	})
}

func TestANewcomerThatKnowsOnlyTheGenesisIsFound(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash := newHistory("cash", 8)
		guest := cash.set(8).Validators[0]
		newcomer, host := n.start(config(guest.Name, Roster{Validators: cash.set(0)})), n.start(cash.seat(7, 1))
		roster := host.config.Roster
		roster.Guests = []*wire.Validator{guest}
		host.Update(roster)
		expect(t, newcomer)
		newcomer.Send(host.self, Snapshot, []byte("please"))
		expect(t, host, "please")

		host.Update(host.config.Roster)
		newcomer.Send(host.self, Snapshot, []byte("no longer a guest"))
		expect(t, host)
	})
}

func TestARestartIsNoticedAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash := newHistory("cash", 0)
		a, b := n.start(cash.seat(0, 0)), n.start(cash.seat(0, 1))
		expect(t, a)
		b.stop()
		time.Sleep(time.Minute)
		n.start(cash.seat(0, 1))
		time.Sleep(time.Millisecond)
		if _, links := a.drain(); links != 1 {
			t.Errorf("%d fresh links, want one", links)
		}
	})
}

func TestASilentPartitionIsOverSoonAfterItEnds(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash := newHistory("cash", 0)
		a, b := n.start(cash.seat(0, 0)), n.start(cash.seat(0, 1))
		expect(t, b)
		n.set(func() { n.swallowing = true })
		a.Send(b.self, Order, []byte("lost"))
		time.Sleep(time.Minute + time.Millisecond)
		n.set(func() { n.swallowing = false })
		if links := expect(t, b); links == 0 {
			t.Error("the loss was not reported")
		}
		a.Send(b.self, Order, []byte("healed"))
		expect(t, b, "healed")
	})
}

func TestASlowLinkIsNotADeadOne(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		n.delay = longestDelay
		cash := newHistory("cash", 0)
		b, a := n.start(cash.seat(0, 1)), n.start(cash.seat(0, 0))
		time.Sleep(greetingTimeout)
		b.drain()
		var want []string
		for i := range 300 {
			want = append(want, strconv.Itoa(i))
			a.Send(b.self, Order, []byte(want[i]))
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(longestDelay)
		if links := expect(t, b, want...); links != 0 {
			t.Errorf("the link was reset %d times", links)
		}
	})
}

func TestAFrozenPeerCostsBoundedMemoryAndTheLossIsReported(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash := newHistory("cash", 0)
		a, b := n.start(cash.seat(0, 0)), n.start(cash.seat(0, 1))
		expect(t, b)
		b.gate = make(chan struct{})
		message, l := make([]byte, 1<<20), a.links[id{"cash", b.self}]
		for range 2 * queueBytes / len(message) {
			a.Send(b.self, Order, message)
			synctest.Wait()
			if l.bytes > queueBytes+frameCost {
				t.Fatalf("%d bytes are queued", l.bytes)
			}
		}
		close(b.gate)
		time.Sleep(time.Second)
		if _, links := b.drain(); links == 0 {
			t.Error("the loss was not reported")
		}
		a.Send(b.self, Order, []byte("thawed"))
		expect(t, b, "thawed")
	})
}

func TestSilentStrangersCannotKeepAValidatorOut(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash := newHistory("cash", 0)
		b := n.start(cash.seat(0, 1))
		for range 2 * maxGreetings {
			if _, err := n.DialContext(context.WithoutCancel(t.Context()), "", "cash-1"); err != nil {
				t.Fatal(err)
			}
		}
		n.start(cash.seat(0, 0)).Send(b.self, Order, []byte("in"))
		expect(t, b, "in")
	})
}

func FuzzFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 1, 'h', 'i'})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		const limit = 100
		got, err := (&frameReader{from: bytes.NewReader(data)}).next(limit)
		if len(got.message) > limit || err == nil && !bytes.HasPrefix(data[frameHeaderBytes:], got.message) {
			t.Fatalf("read %x from %x", got.message, data)
		}
	})
}

func FuzzHello(f *testing.F) {
	cash := newHistory("cash", 2)
	seed, err := proto.Marshal(&meshpb.Hello{
		Version: limits.Format, Consortium: consortium, Ledger: "cash", Epoch: 2, Handovers: cash.handovers,
	})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, hello []byte) {
		m, err := New(cash.seat(0, 0))
		if err != nil {
			t.Fatal(err)
		}
		_ = (&greeting{mesh: m, conn: &conn{}}).take(hello)
		if set := m.Validators("cash"); set.Epoch > 2 || !proto.Equal(set, cash.set(int(set.Epoch))) {
			t.Fatalf("learnt a set that no handover names: %v", set)
		}
	})
}

func TestTheFailureOfAnOldDialPutsOffNoNewOne(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash := newHistory("cash", 0)
		a, b := n.start(cash.seat(0, 0)), n.start(cash.seat(0, 1))
		expect(t, b)
		n.set(func() { n.swallowing = true })
		a.Send(b.self, Order, []byte("lost"))
		time.Sleep(2*greetingTimeout + time.Millisecond)
		for second := range 600 {
			n.set(func() { clear(n.dials) })
			time.Sleep(redialEvery)
			n.set(func() {
				if n.dials[b.config.Name] == 0 {
					t.Errorf("in second %d the dials were %v", second, n.dials)
				}
			})
		}
	})
}
