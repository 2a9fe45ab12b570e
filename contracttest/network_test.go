package contracttest_test

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

const (
	seats contract.Balances        = "seats/"
	notes contract.Records[string] = "note/"

	reserveSeats contract.Remote[int64, receipt] = "rail/desk.reserve"
)

type receipt struct {
	Version int `json:"version"`
}

func agent() contract.Definition {
	book := func(ctx contract.Context, count int64) (receipt, error) {
		notes.Put(ctx, ctx.ID(), "booked")
		return reserveSeats.Call(ctx, count), nil
	}
	return definition("agent", 1, "book", contract.Func(book, contract.AnyMember))
}

func desk(version int) contract.Definition {
	reserve := func(ctx contract.Context, count int64) (receipt, error) {
		seats.Debit(ctx, "train", count)
		ctx.Emit("reserved", count)
		return receipt{version}, nil
	}
	return definition("desk", version, "reserve", contract.Func(reserve, contract.CalledBy("travel/agent")))
}

func definition(name string, version int, method string, handler contract.Handler) contract.Definition {
	program := contract.Native{Methods: map[string]contract.Handler{method: handler}}
	return contract.Definition{Name: name, Version: uint32(version), Program: program}
}

func travel(t testing.TB) *contracttest.Network {
	return contracttest.New(t, contracttest.Config{
		Members: []string{"alice"},
		Ledgers: []contracttest.Ledger{
			{Name: "travel", Contracts: []contract.Definition{agent()}},
			{Name: "rail", Contracts: []contract.Definition{desk(1), desk(2)}, State: map[string]any{"desk/seats/train": 10}},
		},
	})
}

func TestTreeCommitsOnEveryLedger(t *testing.T) {
	network := travel(t)
	network.Call("travel/agent.book", 3, "alice").MustCommit(nil)
	want := map[string]string{"rail/desk/seats/train": "7", "travel/agent/note/call-1": `"booked"`}
	if got := network.State(); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := network.Events(); len(got) != 1 || got[0].Contract != "rail/desk" || string(got[0].Data) != "3" {
		t.Errorf("events: %v", got)
	}
}

func TestFailedSegmentRestoresEverything(t *testing.T) {
	network := travel(t)
	before := network.State()
	restore := network.Fail("rail/desk.reserve")
	call := network.Call("travel/agent.book", 3, "alice")
	call.MustAbort(contract.Failed)
	if call.Method != "rail/desk.reserve" || !maps.Equal(network.State(), before) || len(network.Holds())+len(network.Events()) > 0 {
		t.Errorf("%v, leaving %v and %v", call, network.State(), network.Holds())
	}
	restore()
	network.Call("travel/agent.book", 3, "alice").MustCommit(nil)
}

func TestHeldCommitLeavesAReservation(t *testing.T) {
	network := travel(t)
	release := network.HoldBack(contracttest.Message{To: "rail", Kind: contracttest.Commit})
	network.Call("travel/agent.book", 3, "alice").MustCommit(nil)
	want := []contracttest.Hold{{Key: "rail/desk/seats/train", ID: "call-1", Mode: "reservation", Amount: -3}}
	if got := network.Holds(); !slices.Equal(got, want) || network.Balance("rail/desk/seats/train") != 10 {
		t.Errorf("before the commit arrives: %v, %v", got, network.State())
	}
	release()
	if got := network.Balance("rail/desk/seats/train"); got != 7 {
		t.Errorf("afterwards: %d seats", got)
	}
}

func TestHeldCallIsGivenUpAsTimePasses(t *testing.T) {
	network := travel(t)
	release := network.HoldBack(contracttest.Message{Method: "rail/desk.reserve"})
	call := network.Call("travel/agent.book", 3, "alice")
	if call.Decided {
		t.Fatal(call)
	}
	network.Advance(time.Minute)
	call.MustAbort(contract.Unavailable)
	if release(); len(network.Holds()) > 0 || network.Balance("rail/desk/seats/train") != 10 {
		t.Errorf("the late call left %v and %v", network.Holds(), network.State())
	}
}

func TestReusedIDGetsItsOwnOutcome(t *testing.T) {
	network := travel(t)
	release := network.HoldBack(contracttest.Message{Kind: contracttest.Result})
	first := network.CallWithID("x", "travel/agent.book", 3, "alice")
	again := network.CallWithID("x", "travel/agent.book", 3, "alice")
	network.CallWithID("x", "travel/agent.book", 4, "alice").MustAbort(contract.IDReused)
	release()
	if !first.Committed() || !again.Committed() || network.Balance("rail/desk/seats/train") != 7 {
		t.Errorf("%v, and %v, leaving %v", first, again, network.State())
	}
}

func TestActivateSwitchesVersion(t *testing.T) {
	network := travel(t)
	var before, after receipt
	network.Call("travel/agent.book", 1, "alice").MustCommit(&before)
	network.Activate("rail", "desk", 2)
	network.Call("travel/agent.book", 1, "alice").MustCommit(&after)
	if before.Version != 1 || after.Version != 2 {
		t.Errorf("got versions %d and %d", before.Version, after.Version)
	}
}

func TestNondeterminismFailsTheTest(t *testing.T) {
	runs := 0
	for name, method := range map[string]func(contract.Context, int) (int64, error){
		"clock": func(contract.Context, int) (int64, error) { return time.Now().UnixNano(), nil },
		"variable": func(ctx contract.Context, _ int) (int64, error) {
			runs++
			notes.Put(ctx, "runs", strconv.Itoa(runs))
			return 0, nil
		},
		"map order": func(ctx contract.Context, _ int) (int64, error) {
			for key := range map[string]bool{"a": true, "b": true, "c": true, "d": true, "e": true} {
				notes.Put(ctx, key, "")
			}
			return 0, nil
		},
		"error text": func(_ contract.Context, n int) (int64, error) { runs++; return 0, fmt.Errorf("run %d", runs+n) },
	} {
		complaint := fatalOf(t, func(t testing.TB) {
			contracts := []contract.Definition{definition("c", 1, "m", contract.Func(method, contract.AnyMember))}
			network := contracttest.New(t, contracttest.Config{Ledgers: []contracttest.Ledger{{Name: "l", Contracts: contracts}}})
			network.Call("l/c.m", 0, contracttest.Auditor)
		})
		if !strings.Contains(complaint, "l/c.m is not deterministic") {
			t.Errorf("%s: got %q", name, complaint)
		}
	}
}

func TestMisuseIsExplained(t *testing.T) {
	for want, misuse := range map[string]func(*contracttest.Network){
		`no member "mallory"`:    func(n *contracttest.Network) { n.Call("travel/agent.book", 1, "mallory") },
		`no ledger "air"`:        func(n *contracttest.Network) { n.HoldBack(contracttest.Message{To: "air"}) },
		"ledger/contract.method": func(n *contracttest.Network) { n.Call("book", 1, "alice") },
		"no balance":             func(n *contracttest.Network) { n.Balance("rail/desk/seats/bus") },
		"aborted as insufficient on rail, in rail/desk.reserve": func(n *contracttest.Network) {
			n.Call("travel/agent.book", 11, "alice").MustCommit(nil)
		},
	} {
		if got := fatalOf(t, func(t testing.TB) { misuse(travel(t)) }); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// fatalOf returns what a test would have failed with.
func fatalOf(t testing.TB, test func(testing.TB)) string {
	recorder, done := &fatalRecorder{TB: t}, make(chan struct{})
	go func() {
		defer close(done)
		test(recorder)
	}()
	<-done
	return recorder.message
}

type fatalRecorder struct {
	testing.TB
	message string
}

func (r *fatalRecorder) Fatalf(format string, args ...any) {
	r.message = fmt.Sprintf(format, args...)
	runtime.Goexit()
}
