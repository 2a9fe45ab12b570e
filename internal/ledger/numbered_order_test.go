package ledger_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func (w cutWorld) entriesOn(name string) (entries []string) {
	state := w.ledger(name).State()
	for _, key := range slices.Sorted(maps.Keys(state)) {
		if strings.HasPrefix(key, "s/n/@log/") {
			entries = append(entries, strings.Trim(state[key], `"`))
		}
	}
	return entries
}

func TestLogsOnTwoLedgersHaveTwoDealsInOneOrder(t *testing.T) {
	w := newCutWorld(t, nil)
	calls := []*wire.Call{w.call("x", "a", "append n x call b [ append n x ]"), w.call("y", "b", "append n y call a [ append n y ]")}
	for _, call := range calls {
		w.submit(call)
	}
	a, b := w.ledger("a"), w.ledger("b")
	for range 2 { // The calls cross on their way, and then the votes.
		toA, toB := a.Undelivered(w.ledgers), b.Undelivered(w.ledgers)
		w.block(a, &wire.Payload{Deliveries: toA})
		w.block(b, &wire.Payload{Deliveries: toB})
	}
	w.run()
	for _, call := range calls {
		w.block(w.ledger(call.Method), &wire.Payload{Calls: [][]byte{testbed.SignCall(call, 2)}})
		w.run()
	}
	require.Len(t, w.entriesOn("a"), 2)
	require.Equal(t, w.entriesOn("a"), w.entriesOn("b"))
}

// A later deal has seen what the first wrote on a third ledger, so it cannot have come before it.
func TestAnEntryIsNotNumberedBeforeOneThatItsDealHasFollowed(t *testing.T) {
	w := newCutWorld(t, nil)
	w.submit(w.call("first", "a", "start b [ append n first ] call c [ put k 1 ]"))
	w.flow("a", "b")
	w.cut["a>b"] = true
	w.settle()
	w.submit(w.call("second", "c", "get k call b [ append n second ]"))
	w.settle()
	clear(w.cut)
	w.run()
	w.wantResult("second", `{k="1",{}}`)
	w.wantLog("first", "second")
}

func TestATurnAtALogTakesAllThatItsRootHasWaiting(t *testing.T) {
	w := newCutWorld(t, nil)
	send := func(root string, n int) {
		w.nowMs++
		id := fmt.Sprint(root, n)
		w.submit(w.call(id, root, "call b [ append n "+id+" ]"))
		w.flow(root, "b")
	}
	for n := range 3 {
		send("a", n)
		send("c", n)
		send("d", n)
	}
	w.run()
	w.wantLog("a0", "c0", "c1", "c2", "d0", "d1", "d2", "a1", "a2")
}

func TestATurnAtALogTakesTheRoomOfOneLock(t *testing.T) {
	w := cutWorld{newWorld(t, `b k "1"`, &wire.Limits{LocksPerRoot: 1})}
	w.ledgers, w.restarts = w.ledgers[:4], true
	w.run()
	for i, script := range []string{"append n 0", "append n 1", "append other 2", "put k 3"} {
		w.submit(w.call(fmt.Sprint(i), "a", "call b [ "+script+" ]"))
	}
	w.flow("a", "b")
	w.run()
	w.wantLog("0", "1")
	w.wantCause("2", reason.HoldsCapped)
	w.wantCause("3", reason.HoldsCapped)
	w.submit(w.call("later", "a", "call b [ put k 4 ]"))
	w.run()
	w.wantResult("later", "{{}}")
}

func TestOneMembersTurnsAtLogsLeaveTheReserveToOthers(t *testing.T) {
	const locks = 40 // The reserve is then two, and one is little.
	for _, script := range []string{"put k 2", "append other x"} {
		w := cutWorld{newWorld(t, `b k "1"`, &wire.Limits{LocksPerRoot: locks})}
		w.ledgers, w.restarts = w.ledgers[:4], true
		w.run()
		var appends strings.Builder
		for n := range locks {
			fmt.Fprintf(&appends, "append log%d x ", n)
		}
		modest := w.call("modest", "a", "call b [ "+script+" ]")
		modest.Signers = []string{"bob"}
		w.submit(w.call("large", "a", "call b [ "+appends.String()+"]"))
		w.flow("a", "b")
		w.submit(w.call("more", "a", "call b [ append more x ]"), modest)
		w.flow("a", "b")
		w.run()
		w.wantResult("large", "{{}}")
		w.wantCause("more", reason.HoldsCapped)
		w.wantResult("modest", "{{}}")
	}
}

func TestMembersWhoShareATurnTakeItsRoomOnce(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{LocksPerRoot: 2})
	for _, member := range []string{"alice", "bob"} {
		call := w.call(member, "a", "call b [ append n "+member+" append m x ]")
		call.Signers = []string{member}
		w.submit(call)
	}
	w.run()
	w.wantLog("alice", "bob")
}

// The commits of one block fill several records, and none has reached c when it is cut.
func TestCommitsThatAreSentAgainAfterACutKeepTheirOrder(t *testing.T) {
	const deals = 300
	w := newCutWorld(t, nil)
	var calls [][]byte
	for n := range deals {
		id := fmt.Sprintf("%s-%d", strings.Repeat("invoice", 8), n)
		calls = append(calls, testbed.SignCall(w.call(id, "a", fmt.Sprintf("start c [ append n %d ] call b [ append n %[1]d ]", n)), 1))
	}
	w.block(w.ledger("a"), &wire.Payload{Calls: calls})
	w.flow("a", "c")
	w.cut["a>c"] = true
	w.settle()
	require.Len(t, w.entriesOn("b"), deals)
	require.Empty(t, w.entriesOn("c"))
	cut := must(w.ledger("c").Cut(w.ledger("c").Checkpoint(), ledger.CutTerms{}))
	clear(w.cut)
	w.accept(cut, "a", "b", "d")
	w.run()
	require.Equal(t, w.entriesOn("b"), w.entriesOn("c"))
}
