package ledger_test

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

func (w *world) exportOf(name string) map[string]string {
	lines := w.ledger(name).State()
	w.ledger(name).Estate().Export(func(key string, value []byte) bool {
		lines[key] = string(value)
		return true
	})
	return lines
}

// foundOn gives a ledger of a new world a first state.
func (w *world) foundOn(name string, lines map[string]string) {
	l := w.ledger(name)
	for key, value := range lines {
		require.NoError(w.t, ledger.Import(l.Store, key, []byte(value)))
	}
	require.NoError(w.t, l.Restart(l.Checkpoint()))
}

func (w portWorld) refounded(t *testing.T) portWorld {
	next := portWorld{newCutWorld(t, nil), w.System}
	next.foundOn("b", w.exportOf("b"))
	next.pass(limits.TickMs)
	return next
}

func TestALedgerTakesOverItsPredecessorsPorts(t *testing.T) {
	long.Test(t)
	old := newPortWorld(t)
	booked, writtenOff, owed := old.try("booked"), old.try("written-off"), old.try("owed")
	old.carry()
	old.End = func(order port.Order) bool { return order.ID == booked }
	old.carry()
	require.Empty(t, old.enact("b", repairing(&wire.PortRepair{WriteOff: [][]byte{writtenOff[:]}})))
	inDoubt, unanswered := old.try("in-doubt"), old.try("unanswered")
	old.cut["a>b"] = true
	old.report("bob", slices.DeleteFunc(old.Carry(old.report("bob")), func(a port.Answer) bool { return a.ID == unanswered })...)
	old.settle()
	old.wantCommitted("in-doubt")
	lines := old.exportOf("b")
	old.pass(limits.DefaultPortPatienceMs + limits.TickMs)
	require.Equal(t, lines, old.exportOf("b"), "operators compare exports of different blocks")
	require.Contains(t, strings.Join(old.ledger("b").Estate().LeftBehind(), " "), "Undecided deals")

	old.End = nil
	w := old.refounded(t).refounded(t)
	require.True(t, proto.Equal(old.status().Port, w.status().Port))
	w.wantRefusal("early", reason.PortStopped)
	require.Equal(t, reason.PortInUse, w.enact("b", bobsPort(&wire.Port{Place: []byte("other")})))
	w.carry()
	require.Equal(t, port.Held, w.Found[inDoubt].State)
	require.Equal(t, port.Cancelled, w.Found[unanswered].State)
	w.wantBooking(inDoubt, wire.Booking_BOOKING_SPLIT)
	require.Empty(t, w.enact("b", ordering(port.Confirm, inDoubt[:])))

	last := unanswered
	for _, id := range []string{"founded", "cut"} {
		require.Empty(t, w.enact("b", repairing(&wire.PortRepair{Resume: true, AllNamed: true})))
		next := w.try(id)
		require.Greater(t, next.Series(), last.Series())
		w.carry()
		w.carry()
		w.accept(must(w.ledger("b").Cut(w.ledger("b").Checkpoint(), ledger.CutTerms{})), "a", "c", "d")
		w.wantRefusal("after-"+id, reason.PortStopped)
		last = next
	}
	for _, id := range []port.ID{booked, owed, inDoubt, last} {
		w.wantBooking(id, wire.Booking_BOOKING_BOOKED)
	}
	w.wantBooking(writtenOff, wire.Booking_BOOKING_SPLIT)
	w.wantBooking(unanswered, wire.Booking_BOOKING_SPLIT)
	require.EqualValues(t, 5, w.status().Booked.Count)
	require.Equal(t, w.Tally(port.Confirmed), port.TallyOf(w.status().Booked))
}

func TestALedgerThatIsFoundedAgainGivesNoNumberTwice(t *testing.T) {
	old := newCutWorld(t, nil)
	old.submit(old.call("kept", "b", "append idle 1 append busy 1"))
	kept := old.ledger("b").Checkpoint()
	old.submit(old.call("lost", "b", "append idle 2"))
	old.accept(must(old.ledger("b").Cut(kept, ledger.CutTerms{})), "a", "c", "d")
	old.submit(old.call("later", "b", "append busy 2"))

	w := newCutWorld(t, nil)
	w.foundOn("b", old.exportOf("b"))
	w.submit(w.call("next", "b", "append idle 3 append busy 3"))
	require.Subset(t, slices.Collect(maps.Keys(w.ledger("b").State())),
		[]string{"s/idle/@log/002000000000001", "s/busy/@log/002000000000001"})
}

func TestATimerThatWasRejectedStillFallsBackOnTheNextLedger(t *testing.T) {
	old, w := newTimerWorld(t), newWorld(t, "", nil)
	old.submit(old.call("set", "a", "attempt x 500 [ 7 ]"))
	for len(old.firings(wire.Status_STATUS_REJECTED)) == 0 {
		old.nowMs += 10
		old.block(old.ledger("a"), new(wire.Payload))
	}
	w.foundOn("a", old.exportOf("a"))
	require.Len(t, w.timersOf("alice"), 1)
	cutWorld{w}.releaseTimers()
	w.pass(3000)
	require.Len(t, w.firings(wire.Status_STATUS_REJECTED), 1)
	w.requireNoTimers()
}

func TestAnExportNamesWhatItLeavesBehind(t *testing.T) {
	w := newCutWorld(t, nil)
	require.Len(t, w.ledger("b").Estate().LeftBehind(), 1)
	require.Empty(t, w.enact("b", opening(&wire.Port{Name: "t", Witnesses: []string{"bob"}, Callers: []string{"a/s"}})))
	carol := &wire.Member{Name: "carol", PublicKey: testbed.KeyOf("carol")}
	require.Empty(t, w.enact("b", &wire.Proposal{Change: &wire.Proposal_Member{Member: carol}}))
	require.Empty(t, w.enact("b", &wire.Proposal{Change: &wire.Proposal_Limits{Limits: &wire.Limits{Trees: 1234}}}))
	left := w.ledger("b").Estate().LeftBehind()
	require.Len(t, left, 3)
	require.Contains(t, left[1], ": carol.")
	require.Contains(t, left[2], "Limits")
}

func TestAnExportNamesWhatACutHasLeft(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	kept := a.Checkpoint()
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.enactAtA(builtInVersion(2, 0), expulsion("d"))
	w.acceptOnly(must(a.Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	left := func() string { return strings.Join(a.Estate().LeftBehind(), " ") }
	require.Contains(t, left(), "The confirmation of its last cut")
	w.run()
	require.NotContains(t, left(), "The confirmation")
	for _, words := range []string{"Splits that it has named: 1.", "had replaced, or was to: s.", "it has expelled: d."} {
		require.Contains(t, left(), words)
	}
}

func TestALedgerThatIsFoundedAgainFiresNoTimerASecondTime(t *testing.T) {
	old, w := newTimerWorld(t), newTimerWorld(t)
	old.submit(old.call("set", "a", `at x 1500 [ "charge" ]`))
	kept := old.ledger("a").Checkpoint()
	old.pass(1000)
	old.acceptOnly(must(old.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	require.Equal(t, "1", old.count("b"))
	require.Equal(t, 1, old.ledger("a").View().Timers.Count)

	w.foundOn("a", old.exportOf("a"))
	require.Len(t, w.timersOf("alice"), 1)
	w.releaseTimers()
	w.live(10_000)
	require.Equal(t, "0", w.count("b"))
	w.requireNoTimers()
}

// This fails when a ledger is given a new kind of state, until someone has decided what an export does about it.
func TestNothingIsLeftBehindInSilence(t *testing.T) {
	decided := strings.Fields(strings.Join([]string{
		// Exported, or made again from what is.
		"#used/ #i/ #o/ #port/ #inherited-port/ #inherited/ #logcuts/ #due/ #tried/ #sponsor/ retention ports cuts held_timers",
		"port drawn booked stop review window heard_ms audits left_out cursor silent_at_ms answered entries revoked",
		"doubts forgone unnamed_ms again unheard_ms accounts suspected #paid/ #applied/ #opened #resumed #late/ #repeated/ #marks/",
		"#switched",
		// Named as left behind.
		"#delegate/ #revoked/ #holder/ #f/ #g/ #m/ #s/ #h/ #b/ #p/ #x/ #k/ #l/ #la/ #lu/ #lr/ #lm/ #lmp/ #lq/ presences committed",
		"charter validators members limits contracts activations observers sites cut lost_schedule barred #deal/ #claimed/",
		"#setbacks",
		// Of use only with this consortium's signatures and certificates.
		"#c #c/ #d/ #t/ #r/ #w/ version chain clock streams lanes rotation unsealed previous handovers enacted known cancelled",
		"settled_at cut_epoch retired_keys resizing_from members_stored skipped_versions lost_commits deposit deposit_checked",
		"known_deposits has_lost refused_first serial_key checks_tags #lv/ #lc/ #ll/ #ls/ #lf/ #lt/ #lb/ #ln/",
	}, " "))
	for _, message := range []proto.Message{new(ledgerpb.Saved), new(ledgerpb.Charter), new(ledgerpb.PortBook)} {
		fields := message.ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			require.Contains(t, decided, string(fields.Get(i).Name()))
		}
	}
	for _, file := range must(filepath.Glob("*.go")) {
		for _, own := range regexp.MustCompile(`= +"(#[^"]*)"`).FindAllSubmatch(must(os.ReadFile(file)), -1) {
			if !strings.HasSuffix(file, "_test.go") {
				require.Contains(t, decided, string(own[1]), file)
			}
		}
	}
}
