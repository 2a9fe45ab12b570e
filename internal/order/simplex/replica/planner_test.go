package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
)

var layouts = []string{"VLLFFAV", "VVLLFFA", "AVVLLFF", "FAVVLLF", "FFAVVLL", "LFFAVVL", "LLVVFFA", "LVLVFAF"}

func TestTheLeadSettlesInEuropeSoonAfterAStart(t *testing.T) {
	for _, sites := range layouts {
		play(t, worldAt(sites), func(w *world) {
			w.run(2500 * time.Millisecond)
			want := []int{strings.IndexAny(sites, "LFA")}
			if got := w.leaders(w.seats[3], 6*time.Second); !slices.Equal(got, want) || w.seats[3].replica.term != uint64(want[0]) {
				t.Errorf("%s: seats %v led, want %v\n%s", sites, got, want, w)
			}
		})
	}
}

func TestAPlannedChangeSkipsNoSlot(t *testing.T) {
	for _, sites := range []string{"LLLLLLL", "LVVFFAL"} {
		for phase := range 10 {
			play(t, worldAt(sites), func(w *world) {
				w.run(2*time.Second + time.Duration(2*phase)*time.Millisecond)
				w.filter = func(_, _ *node, m *Message) *Message {
					if m.Skip != nil {
						violate("%s: a slot was skipped", sites)
					}
					return m
				}
				w.seats[0].standAside(order.StoodAside)
				watcher := w.seats[4]
				for range 20 {
					// An input comes every 20 ms, and a block takes three delays of 9 ms.
					if pause := w.timeToBlock(watcher); pause > 75*time.Millisecond {
						t.Errorf("%s: an input took %v", sites, pause)
					}
				}
				if leader := watcher.leader(); leader == 0 || sites[leader] == 'V' || watcher.replica.Lead().Cause != order.StoodAside {
					t.Errorf("%s: seat %d leads, with %+v", sites, leader, watcher.replica.Lead())
				}
			})
		}
	}
}

func TestASeatThatStandsAsideIsPassedOverUntilItIsLetBack(t *testing.T) {
	play(t, worldAt("LLLLLLL"), func(w *world) {
		w.seats[0].standAside(order.StoodAside)
		w.seats[2].standAside(order.StoodAside)
		w.after(4*time.Second, func() { w.crash(w.seats[1]) })
		w.after(6*time.Second, func() { w.seats[0].standAside(order.Unchanged) })
		if got, want := w.leaders(w.seats[4], 7*time.Second), []int{0, 1, 3, 0}; !slices.Equal(got, want) {
			t.Errorf("seats %v led, want %v", got, want)
		}
	})
}

func TestALedgerGoesOnThoughEverySeatStandsAside(t *testing.T) {
	play(t, worldAt("LLLLLLL"), func(w *world) {
		for _, n := range w.seats {
			n.standAside(order.StoodAside)
		}
		w.run(2 * time.Second)
		if !w.seats[0].replica.Lead().Heirless {
			t.Error("the leader has an heir")
		}
		w.seats[0].kill()
		w.order()
	})
}

func TestALeaderDoesNotHandOverToASilentSeat(t *testing.T) {
	play(t, worldAt("LLLLLLL"), func(w *world) {
		w.run(2 * time.Second)
		w.seats[1].pausedUntil = time.Hour
		w.run(time.Second)
		w.seats[0].standAside(order.StoodAside)
		for range 30 {
			if pause := w.timeToBlock(w.seats[4]); pause > leastTimeout/3 {
				t.Errorf("an input took %v", pause)
			}
		}
		if leader := w.seats[4].leader(); leader != 2 {
			t.Errorf("seat %d leads", leader)
		}
	})
}

func TestASilentSiteCostsOneChangeOfLeader(t *testing.T) {
	for _, sites := range []string{"VLLFFAV", "LFFAVVL", "LLVVFFA", "LVLVFAF"} {
		play(t, worldAt(sites), func(w *world) {
			w.run(3 * time.Second)
			for _, n := range w.seats {
				if n.site == 'L' {
					n.pausedUntil = time.Hour
				}
			}
			heir := strings.IndexByte(sites, 'F')
			watcher, began := w.seats[heir].replica, w.now
			w.await("another leader", func() bool { return watcher.ledSince > began })
			if watcher.Leader() != heir || w.now-began > time.Second {
				t.Errorf("%s: seat %d leads after %v", sites, watcher.Leader(), w.now-began)
			}
			if got := w.leaders(w.seats[heir], 5*time.Second); !slices.Equal(got, []int{heir}) {
				t.Errorf("%s: seats %v led next", sites, got)
			}
		})
	}
}

func TestLiarsDoNotGainTheLeadByFalseDistances(t *testing.T) {
	const sites = "LVVFFAL"
	for first := 1; first < len(sites); first++ {
		for second := first + 1; second < len(sites); second++ {
			play(t, worldAt(sites), func(w *world) {
				for _, n := range w.seats {
					n.peersAway = 2*n.distanceTo(w.seats[5]) + 10*time.Millisecond
				}
				w.slander(first, second)
				got := w.leaders(w.seats[0], 2500*time.Millisecond)
				if slices.Contains(got, first) || slices.Contains(got, second) {
					t.Errorf("seats %v led, of which %d and %d lie", got, first, second)
				}
			})
		}
	}
}

func TestLiarsCannotStopTheLeadInVirginiaOnItsWay(t *testing.T) {
	for name, end := range map[string]func(*world){
		"planned":   func(w *world) { w.seats[0].standAside(order.StoodAside) },
		"complaint": func(w *world) { w.seats[4].take((*Replica).Complain) },
	} {
		play(t, worldAt("LVVFFAL"), func(w *world) {
			for _, liar := range w.seats[1:3] {
				liar.liar = true
				w.every(5*time.Millisecond, func() { liar.take(func(r *Replica) { r.wish, r.firm = max(r.wish, 1), true }) })
			}
			w.run(2 * time.Second)
			end(w)
			w.run(150 * time.Millisecond)
			if got := w.leaders(w.seats[4], time.Second); !slices.Equal(got, []int{3}) {
				t.Errorf("%s: seats %v led", name, got)
			}
		})
	}
}

func TestABadlyPlacedLeaderThatWillNotGoIsReplaced(t *testing.T) {
	play(t, worldAt("VVLLFFA"), func(w *world) {
		w.meddle = func(*node) { w.seats[0].replica.planner.move = move{} }
		if got := w.leaders(w.seats[3], 8*time.Second); !slices.Equal(got, []int{0, 2}) {
			t.Errorf("seats %v led", got)
		}
	})
}

func TestAnUnfitHeirIsRefused(t *testing.T) {
	play(t, worldAt("LVVFFAL"), func(w *world) {
		w.seats[0].liar = true
		w.run(2 * time.Second)
		w.seats[0].take(func(r *Replica) { r.beginTransfer(2, order.BetterPlaced) })
		if got := w.leaders(w.seats[4], time.Second); got[len(got)-1] != 3 || slices.Contains(got, 2) {
			t.Errorf("seats %v led", got)
		}
	})
}

// Every quorum crosses the ocean, and most seats are nearer to Virginia.
func TestTheLeadGoesWhereTheOtherLedgersAre(t *testing.T) {
	play(t, worldAt("VVVVLLL"), func(w *world) {
		for _, n := range w.seats {
			n.peersAway = 2*n.distanceTo(w.seats[6]) + time.Millisecond
		}
		if got := w.leaders(w.seats[3], 8*time.Second); !slices.Equal(got, []int{0, 4}) {
			t.Errorf("seats %v led", got)
		}
	})
}

func TestALeaderThatHasHadToMoveAvoidsCrowdedHosts(t *testing.T) {
	play(t, worldAt("VVLLFFA"), func(w *world) {
		copy(w.crowds[:], []int{0, 0, 2, 0, 2, 2, 2})
		w.after(4*time.Second, func() { w.crowds[3] = 3 })
		if got := w.leaders(w.seats[3], 10*time.Second); !slices.Equal(got, []int{0, 3, 4}) {
			t.Errorf("seats %v led", got)
		}
	})
}

func TestADeposedSeatSitsOutForATimeThatDoubles(t *testing.T) {
	var s rest
	now := time.Second
	for want := 2 * time.Second; want < time.Hour; want *= 2 {
		s.begin(now, now)
		if s.until-now != want {
			t.Fatalf("it sits out for %v, want %v", s.until-now, want)
		}
		now = s.until
	}
	now += mostRemovals * forgottenAfter
	s.begin(now, now)
	if s.until-now != 2*time.Second {
		t.Errorf("half a day later it sits out for %v", s.until-now)
	}
}

func TestASeatThatWasCutOffDoesNotLeadAsSoonAsItIsBack(t *testing.T) {
	play(t, worldAt("LLLLLLL"), func(w *world) {
		w.run(2 * time.Second)
		w.seats[0].pausedUntil = w.now + 4*time.Second
		w.meddle = func(n *node) { n.replica.planner.steadySince = 1 } // It has missed too few blocks to notice.
		w.run(4 * time.Second)
		if took := w.timeToReturn(time.Minute); took < 2*steadyFor || took > 4*steadyFor {
			t.Errorf("it led after %v", took)
		}
	})
}

func TestAnEpochMayEndWhileAnHeirIsNamed(t *testing.T) {
	for name, change := range map[string]func(*storm){
		"the heir leaves": func(s *storm) { s.bringIn(1) }, "the ledger grows": (*storm).grow, "the ledger shrinks": (*storm).shrink,
	} {
		for phase := range 8 {
			play(t, worldAt("LFFAVVL"), func(w *world) {
				w.fewest = len(w.seats) - 1
				w.run(1500 * time.Millisecond)
				old := w.seats[0]
				change(&storm{world: w})
				w.run(time.Duration(8*phase) * time.Millisecond)
				old.standAside(order.StoodAside)
				w.run(time.Second)
				if got := w.leaders(w.seats[3], 300*time.Millisecond); len(got) != 1 || w.seats[got[0]] == old {
					t.Errorf("%s in phase %d: seats %v led", name, phase, got)
				}
			})
		}
	}
}

// Three seats are late for a moment, as they may be while a site catches up.
func TestTheLeadDoesNotGoBackToVirginiaWhileSeatsSeemAbsent(t *testing.T) {
	play(t, worldAt("VVLLFFA"), func(w *world) {
		w.run(5 * time.Second)
		for _, n := range w.seats[3:6] {
			n.pausedUntil = w.now + 250*time.Millisecond
		}
		w.run(20 * time.Millisecond)
		w.seats[2].take(func(r *Replica) { r.greet = true })
		for end := w.now + time.Second; w.now < end; w.runOne() {
			if w.seats[2].replica.Heir() == 0 {
				t.Fatal("seat 0 has been named")
			}
		}
	})
}

func TestQueuesOnTheLeadersLinksDoNotMoveTheLead(t *testing.T) {
	play(t, worldAt("VVLLFFA"), func(w *world) {
		w.run(3 * time.Second)
		w.seats[2].queueing = 200 * time.Millisecond
		if got := w.leaders(w.seats[4], 7*time.Second); !slices.Equal(got, []int{2}) {
			t.Errorf("seats %v led", got)
		}
	})
}

// The other ledgers are further away without London, and the leader is the first to measure that. Its host is crowded too.
func TestTheLeadStaysPutAfterASiteIsLost(t *testing.T) {
	play(t, worldAt("LAFFVVL"), func(w *world) {
		for _, n := range w.seats {
			n.peersAway = 10 * time.Millisecond
		}
		w.run(2 * time.Second)
		w.seats[0].pausedUntil, w.seats[6].pausedUntil, w.crowds[1] = time.Hour, time.Hour, 3
		w.seats[1].peersAway, w.seats[1].replica.toPeers = 41*time.Millisecond, floor{}
		w.run(time.Second)
		if got := w.leaders(w.seats[2], unsettledFor+7*time.Second); !slices.Equal(got, []int{1}) {
			t.Errorf("seats %v led", got)
		}
	})
}

// Only the liars' word shows that the Frankfurt seats are better placed, and only two validators have it.
func TestLiarsCannotTurnFollowersAgainstALeaderByShowingThemAnotherMap(t *testing.T) {
	play(t, worldAt("LFLFFLF"), func(w *world) {
		w.seats[2].liar, w.seats[6].liar = true, true
		w.filter = func(from, to *node, m *Message) *Message {
			if !from.liar && m.Wish > 0 {
				violate("an honest validator wishes for another leader")
			}
			if !from.liar || m.Survey == nil || to != w.seats[1] && to != w.seats[4] {
				return m
			}
			told := proto.CloneOf(m.Message)
			told.Survey.TripsMs = []byte{1, 0, 0, 1, 0, 1, 0, 1, 0, 1, 1, 0, 0, 1}
			return &Message{told, m.hash}
		}
		w.run(6 * time.Second)
	})
}

func TestTwoLiarsThatMakeNoBlockCannotHandTheLeadBackAndForth(t *testing.T) {
	play(t, worldAt("LLLLLLL"), func(w *world) {
		w.run(2 * time.Second)
		w.seats[0].liar, w.seats[1].liar = true, true
		w.filter = func(from, _ *node, m *Message) *Message {
			if from.liar && m.Proposal != nil {
				return nil
			}
			return m
		}
		w.meddle = func(n *node) { // Once the timeouts have grown, a rest ends within one term.
			n.replica.peers[0].rest, n.replica.peers[1].rest = rest{}, rest{}
		}
		w.every(30*time.Millisecond, func() {
			for seat, liar := range w.seats[:2] {
				liar.take(func(r *Replica) {
					if r.Leader() == seat && !r.transferring() {
						r.beginTransfer(1-seat, order.StoodAside)
					}
				})
			}
		})
		w.run(time.Second)
		height := len(w.chain)
		if w.run(2 * time.Second); len(w.chain) == height {
			t.Errorf("there is still no block, in term %d", w.seats[3].replica.term)
		}
	})
}

func TestARemoteFirstSeatIsNotTimedOutBeforeItHandsOver(t *testing.T) {
	w := newWorldOf(1, 7)
	w.delay, w.seats[0].distance = 200*time.Microsecond, 140*time.Millisecond
	w.startAll()
	w.load()
	play(t, w, func(w *world) {
		watcher := w.seats[3].replica
		if w.await("another leader", func() bool { return watcher.term > 0 }); watcher.Lead().Cause != order.BetterPlaced {
			t.Errorf("the cause is %v", watcher.Lead().Cause)
		}
	})
}
