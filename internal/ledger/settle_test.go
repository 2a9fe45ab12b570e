package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const leaseMs = limits.DefaultDeadlineMs + 2*limits.LeaseGraceMs

// newWorldOfFormatFour has ledgers that check only their own side of a settlement. evidence_test.go has the later rules.
func newWorldOfFormatFour(t *testing.T, state string) *world {
	w := newWorld(t, state, nil)
	w.upgrade(4)
	return w
}

func settlement(s *wire.Settlement) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Settlement{Settlement: s}}
}

func fence(root string, serial uint64) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Fence{Fence: &wire.Fence{Root: root, Serial: serial}}}
}

func TestAnAbortNeedsConsentAndWaitsForTheDeadline(t *testing.T) {
	w := newWorldOfFormatFour(t, "b f 0\nc f 0")
	serial := w.strand("t")
	w.wantAnswer("c", expulsion("a"), "")
	w.wantAnswer("c", settlement(&wire.Settlement{Root: "a", Serial: serial, Guess: true}), "may yet commit it")
	w.pass(leaseMs)
	w.wantAnswer("c", settlement(&wire.Settlement{Root: "a", Serial: serial}), "was not approved as one")
	w.wantAnswer("c", settlement(&wire.Settlement{Root: "a", Serial: serial, Guess: true}), "")
}

func TestAFenceHoldsUpTheRootsCommitUntilTheTreeIsSettled(t *testing.T) {
	w := newWorldOfFormatFour(t, "b f 0\nc f 0")
	w.restarts = true
	serial := w.strand("t")
	commit := &wire.Settlement{Root: "a", Serial: serial, Commit: true, Proof: w.outcomes["t"].Nonce}
	w.wantAnswer("c", fence("a", serial), "has not been expelled")
	w.wantAnswer("c", expulsion("a"), "")
	w.wantAnswer("c", fence("a", serial), "")
	w.cut["a>c"] = false
	w.pass(leaseMs)
	w.wantFates(serial, "COMMITTED COMMITTED IN_DOUBT")
	if peer := w.ledger("c").View().Peers["a"]; peer.Fences != 1 || peer.WaitsUntilMs == 0 {
		t.Errorf("c says %+v", peer)
	}
	w.wantAnswer("c", registration(w.ledger("a").View().Validators), "is fenced here")
	w.wantAnswer("c", settlement(commit), "fenced here since")
	commit.Fenced = true
	w.wantAnswer("c", settlement(commit), "")
	w.pass(2000)
	if !slices.Contains(w.log, "a: t applied everywhere") || w.balance("c", "f") != 1 {
		t.Errorf("c has %d after %q", w.balance("c", "f"), w.log)
	}
}

// fenceFirstOfTwo has two trees vote on c before a decides either. Their commits are in two batches that c has yet to get.
func fenceFirstOfTwo(t *testing.T) (w *world, ids []string, serials []uint64) {
	w = newWorldOfFormatFour(t, "b f 0\nc f 0")
	w.restarts = true
	ids = []string{"t", "u"}
	for i, id := range ids {
		w.submit(w.fresh(id, "a", "call c [ add f 1 ]"+strings.Repeat(" call b [ ]", i)))
		w.deliver(w.ledger("a"), w.ledger("c"))
	}
	for _, hold := range w.ledger("c").Holds("", "a") {
		serials = append(serials, hold.Serial)
	}
	w.cut["a>c"] = true
	w.settle()
	if len(serials) != 2 || !w.committed("t") || !w.committed("u") {
		t.Fatalf("c holds %q after %q", w.holds(), w.log)
	}
	w.wantAnswer("c", expulsion("a"), "")
	w.wantAnswer("c", fence("a", serials[0]), "")
	return w, ids, serials
}

// hideSecond delivers to c only as far as the commit of its fenced tree, as if no more fitted in a block.
func hideSecond(t *testing.T) (w *world, serials []uint64) {
	w, _, serials = fenceFirstOfTwo(t)
	w.pass(leaseMs)
	a, c := w.ledger("a"), w.ledger("c")
	for !fateOn(c, "a", serials[0]).CommitHeld {
		next := c.Received("a") + 1
		w.block(c, &wire.Payload{Deliveries: []*wire.Delivery{a.Delivery(c, next, next)}})
	}
	w.pass(120_000)
	if first, second := fateOn(c, "a", serials[0]), fateOn(c, "a", serials[1]); first.Unread || !second.Unread || second.CommitHeld {
		t.Fatalf("c says %v and %v", first, second)
	}
	w.wantAnswer("c", settlement(&wire.Settlement{Root: "a", Serial: serials[1], Guess: true}), "may be among the batches")
	return w, serials
}

func TestNoGuessIsMadeWhileAFenceMayHideTheCommit(t *testing.T) {
	for _, restComes := range []bool{true, false} {
		w, serials := hideSecond(t)
		guess := settlement(&wire.Settlement{Root: "a", Serial: serials[1], Guess: true})
		commit := &wire.Settlement{Root: "a", Serial: serials[0], Commit: true, Fenced: true, Proof: w.outcomes["t"].Nonce}
		w.wantAnswer("c", settlement(commit), "")
		w.pass(1000)
		w.wantAnswer("c", guess, "may be among the batches")
		w.cut["a>c"] = !restComes
		if w.pass(60_000); !restComes {
			w.wantAnswer("c", guess, "")
		} else if w.balance("c", "f") != 2 {
			t.Errorf("c has %d", w.balance("c", "f"))
		}
	}
}

func TestAGuessMayBeMadeOnceAllBehindAFenceHasBeenRead(t *testing.T) {
	w := newWorldOfFormatFour(t, "")
	d := newRogue(w)
	d.start(d.call(d.tree(1), "c/s.run", "put k v", 0))
	d.start(d.call(d.tree(2), "c/s.run", "put l v", 0))
	w.pass(leaseMs)
	w.wantAnswer("c", expulsion("d"), "")
	w.wantAnswer("c", fence("d", 1), "")
	if d.offer("c", &ledgerpb.Batch{Commits: []uint64{1}, Counted: []uint32{1}}) || d.offer("c", &ledgerpb.Batch{}) {
		t.Fatal("the fence holds up nothing")
	}
	w.wantAnswer("c", settlement(&wire.Settlement{Root: "d", Serial: 2, Guess: true}), "")
}

func TestAFenceDoesNotHideTheCommitsThatItHoldsUp(t *testing.T) {
	w, ids, serials := fenceFirstOfTwo(t)
	w.cut["a>c"] = false
	w.pass(leaseMs)
	for i, id := range ids {
		fate := fateOn(w.ledger("c"), "a", serials[i])
		if fate.Fate != wire.Fate_FATE_IN_DOUBT || !fate.CommitHeld || !slices.Equal(fate.CommitProof, w.outcomes[id].Nonce) {
			t.Errorf("c says of %s: %v", id, fate)
		}
	}
	w.wantAnswer("c", settlement(&wire.Settlement{Root: "a", Serial: serials[1], Guess: true}), "has come here")
	// The fenced tree must still be able to follow a ledger that has guessed.
	w.wantAnswer("c", settlement(&wire.Settlement{Root: "a", Serial: serials[0], Guess: true, Fenced: true}), "")
	if w.pass(2000); w.balance("c", "f") != 1 {
		t.Errorf("c has %d", w.balance("c", "f"))
	}
}

// d takes part in a's tree. Once a has committed it, d calls c again, and c votes a second time.
func TestASettlementCommitsOnlyWhatTheRootsProofCounts(t *testing.T) {
	w := newWorldOfFormatFour(t, "c f 0")
	w.restarts = true
	d := newRogue(w)
	w.submit(w.fresh("t", "a", "start c [ add f 1 ] start d [ ] join 0 join 1"))
	w.settle()
	w.cut["a>c"] = true
	call := d.calls("a")[0]
	d.answer(call)
	d.start(d.call(call.Tree, "c/s.run", "add f 10", 1, 0))
	serial, proof := call.Tree.Serial, w.outcomes["t"].Nonce
	if holds := w.ledger("c").Holds("", "a"); len(holds) == 0 || holds[0].Amount != 11 {
		t.Fatalf("c holds %q", w.holds())
	}
	w.wantAnswer("c", expulsion("a"), "")

	// d knows the names, its own secret and c's tag, but not c's secret.
	renamed := slices.Concat([]byte("c/"), proof[len("c,d/"):][:8])
	for _, forged := range [][]byte{nil, renamed, request.CommitProof([]string{"c", "d"}, []uint64{0, 0}), proof[:len(proof)-1]} {
		commit := &wire.Settlement{Root: "a", Serial: serial, Commit: true, Guess: true, Proof: forged}
		w.wantAnswer("c", settlement(commit), "nothing shows")
	}
	w.wantAnswer("c", settlement(&wire.Settlement{Root: "a", Serial: serial, Commit: true, Proof: proof}), "")
	if kept := fateOn(w.ledger("c"), "a", serial).CommitProof; w.balance("c", "f") != 1 || !slices.Equal(kept, proof) {
		t.Errorf("c has a balance of %d, and the proof %q", w.balance("c", "f"), kept)
	}
}

func TestATreeOfFormatThreeIsCommittedOnlyAsAGuess(t *testing.T) {
	w := newWorld(t, "b f 0\nc f 0", nil)
	w.upgrade(3)
	serial := w.strand("t")
	w.upgrade(limits.Format)
	w.wantAnswer("c", expulsion("a"), "")
	commit := &wire.Settlement{Root: "a", Serial: serial, Commit: true, Evidence: evidence(w.statements("c", serial, "b d")...)}
	w.wantAnswer("c", settlement(commit), "was not approved as one")
	commit.Guess = true
	w.wantAnswer("c", settlement(commit), "")
	if w.balance("c", "f") != 1 {
		t.Errorf("c has %d", w.balance("c", "f"))
	}
}

// The tree has begun on a, and b's call to c is under way, when those two expel its root. They let it back after its lease.
func TestALedgerThatHasSaidThatItHasNoPartNeverVotes(t *testing.T) {
	w := newWorld(t, "", nil)
	d := newRogue(w)
	w.cut["b>c"] = true
	tree := d.tree(1)
	d.start(d.call(tree, "b/s.run", "call c [ put k v ]", 0))
	d.start(d.call(tree, "a/s.run", "call d [ ]", 1))
	w.wantAnswer("a", expulsion("d"), "")
	w.wantAnswer("c", expulsion("d"), "")
	w.nowMs += leaseMs
	for _, name := range []string{"a", "c"} {
		w.wantAnswer(name, registration(w.ledger("d").View().Validators), "")
	}
	w.deliver(w.ledger("b"), w.ledger("c"))
	if w.pass(1000); len(d.heard("a").Votes)+len(d.heard("c").Votes) > 0 {
		t.Errorf("a and c have voted: %v, %v", d.heard("a").Votes, d.heard("c").Votes)
	}
}

func TestClocksThatWereAheadAdmitNoOldTreeAndKeepOutNoNewOne(t *testing.T) {
	for _, letBackWhileAhead := range []bool{true, false} {
		w := newWorld(t, "", nil)
		d := newRogue(w)
		w.cut["b>c"] = true
		d.start(d.call(d.tree(1), "b/s.run", "call c [ put k v ]", 0))
		w.skew["c"] = 3600_000
		w.wantAnswer("c", expulsion("d"), "")
		if !letBackWhileAhead {
			w.skew["c"] = 0
			w.setBack("c")
		}
		w.wantAnswer("c", registration(w.ledger("d").View().Validators), "")
		w.skew["c"] = 0
		w.setBack("c")
		w.deliver(w.ledger("b"), w.ledger("c"))
		if w.pass(1000); len(d.heard("c").Votes) > 0 {
			t.Errorf("let back while ahead: %t; c has voted for a tree whose lease it had seen end", letBackWhileAhead)
		}
		w.nowMs += limits.ClockLeadMs
		d.start(d.call(d.tree(2), "c/s.run", "put k v", 0))
		if w.pass(1000); len(d.heard("c").Votes) == 0 {
			t.Errorf("let back while ahead: %t; c refuses a new tree: %v", letBackWhileAhead, d.heard("c").Failures)
		}
	}
}

func TestClocksThatWereBehindAdmitNoOldTree(t *testing.T) {
	w := newWorld(t, "", nil)
	d := newRogue(w)
	w.cut["b>c"] = true
	d.start(d.call(d.tree(1), "b/s.run", "call c [ put k v ]", 0))
	w.wantAnswer("c", expulsion("d"), "")
	w.nowMs += leaseMs
	w.wantAnswer("c", registration(w.ledger("d").View().Validators), "")
	w.skew["c"] = -3600_000
	w.setBack("c")
	w.skew["c"] = 0
	w.deliver(w.ledger("b"), w.ledger("c"))
	if w.pass(1000); len(d.heard("c").Votes) > 0 {
		t.Error("c has voted for a tree whose lease it had seen end")
	}
}

func TestAHoldGoesOnAgeingOnceClocksThatWereAheadArePutRight(t *testing.T) {
	w := newWorld(t, "", nil)
	w.skew["b"], w.cut["b>a"] = 240_000, true
	w.submit(w.fresh("t", "a", "call b [ put k v ]"))
	w.settle()
	w.skew["b"], w.cut["a>b"] = 0, true
	w.setBack("b")
	for range 50 {
		w.pass(100)
	}
	b := w.ledger("b")
	listed, oldest := b.Holds("", "a")[0].AgeMs, b.Inspect().Roots[0].OldestMs
	if listed < 4000 || listed > 6000 || oldest != listed {
		t.Errorf("after 5 s the hold is %d ms old, and the oldest is %d", listed, oldest)
	}
}

func TestATreeCommitsOnNoLedgerThatItDoesNotName(t *testing.T) {
	w := newWorld(t, "b f 0\ne f 0", nil)
	w.trustFounders("e")
	w.submit(w.fresh("early", "a", "call b [ add f 1 ] call e [ add f 1 ]"))
	w.wantAnswer("a", registration(w.ledger("e").View().Validators), "")
	if w.settle(); w.outcomes["early"].Fault.GetCause() != "registered_since" {
		t.Errorf("got %v", w.outcomes["early"])
	}
	w.submit(w.fresh("t", "a", "call b [ add f 1 ] call e [ add f 1 ]"))
	w.cut["b>a"] = true
	w.settle()
	w.wantAnswer("b", expulsion("a"), "")
	if named := fateOn(w.ledger("b"), "a", w.ledger("b").Holds("", "a")[0].Serial).Latecomers; !slices.Equal(named, []string{"e"}) {
		t.Errorf("b names %q", named)
	}
}

func TestFormatThreeKnowsNoFieldOfASettlement(t *testing.T) {
	w := newWorld(t, "", nil)
	w.upgrade(3)
	d, b := newRogue(w), w.ledger("b")
	call := d.call(d.tree(1), "b/s.run", "put k v", 0)
	call.Tree.Latecomers = []string{"not a name"}
	batch := testbed.Encode(&ledgerpb.Batch{Version: limits.Version, Calls: []*ledgerpb.Call{call}})
	d.offerBytes("b", protowire.AppendVarint(protowire.AppendTag(batch, 21, protowire.VarintType), 1))
	if votes := d.heard("b").Votes; len(votes) != 1 || votes[0].Secret != 0 {
		t.Fatalf("b has voted %v", votes)
	}
	w.wantAnswer("b", expulsion("d"), "")
	w.decree(b, fence("d", 1))
	w.decree(b, settlement(&wire.Settlement{Root: "d", Serial: 1, Guess: true}))
	if enacted := b.View().Enacted; enacted != 1 {
		t.Errorf("b has taken %d proposals", enacted)
	}
}
