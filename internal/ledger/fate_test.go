package ledger_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// strand commits a tree of a's on b and c, and cuts c off before it hears of that. It returns the tree's serial.
func (w *world) strand(id string) uint64 {
	w.submit(w.fresh(id, "a", "call b [ add f 1 ] call c [ add f 1 ]"))
	for !w.committed(id) {
		for _, link := range []string{"ab", "ba", "ac", "ca"} {
			w.deliver(w.ledger(link), w.ledger(link[1:]))
		}
	}
	w.cut["a>c"] = true
	w.settle()
	return w.ledger("c").Holds("", "a")[0].Serial
}

func fateOn(l *testbed.Ledger, root string, serial uint64) *wire.FateResponse {
	clue, _ := request.FateTokens(l.Name, serial)
	return askFate(l, root, clue, func() {})
}

// askFate calls meanwhile after each look at the ledger.
func askFate(l *testbed.Ledger, root string, clue []byte, meanwhile func()) *wire.FateResponse {
	fate, _ := ledger.AnswerFate(&wire.FateRequest{Root: root, Clue: clue}, func(look func(*ledger.Ledger)) error {
		look(l.Ledger)
		meanwhile()
		return nil
	})
	return fate
}

func (w *world) wantFates(serial uint64, want string) {
	w.t.Helper()
	var got []string
	for _, l := range w.ledgers[:3] {
		got = append(got, strings.TrimPrefix(fateOn(l, "a", serial).Fate.String(), "FATE_"))
	}
	if strings.Join(got, " ") != want {
		w.t.Fatalf("a, b and c say %v, want %s", got, want)
	}
}

// expelAndSettle waits for the tree's lease to lapse. A commit brings the root's statement. A guess may go against the other
// ledgers, so those are expelled for as long as it takes.
func (w *world) expelAndSettle(at, root string, serial uint64, commit bool) {
	w.t.Helper()
	w.wantAnswer(at, expulsion(root), "")
	w.pass(limits.DefaultDeadlineMs + 2*limits.LeaseGraceMs)
	here := fateOn(w.ledger(at), root, serial)
	for _, other := range here.Peers {
		w.wantAnswer(at, expulsion(other), "")
	}
	guess := &wire.Settlement{Root: root, Serial: serial, Commit: commit, Guess: true}
	if commit { // The root may be a rogue, which says what it likes.
		word := &wire.FateResponse{Fate: wire.Fate_FATE_COMMITTED, CommitProof: fateOn(w.ledger(root), root, serial).CommitProof}
		w.block(w.ledger(root), &wire.Payload{})
		guess.Evidence = evidence(w.ledger(root).SignFate(fate.Question(root, root, serial, here.LeaseEnd), word, testbed.Quorum))
	}
	w.wantAnswer(at, settlement(guess), "")
	for _, other := range here.Peers {
		w.wantAnswer(at, registration(w.ledger(other).View().Validators), "")
	}
}

func TestACommitIsRememberedForJustAsLongAsItIsInDoubtElsewhere(t *testing.T) {
	w := newWorld(t, "b f 0\nc f 0", nil)
	w.restarts = true
	serial := w.strand("t")
	trade := func(deals int) (saved int) {
		for range deals {
			id := fmt.Sprint("u", len(w.outcomes))
			w.submit(w.fresh(id, "a", "call b [ add f 1 ]"))
			w.pass(100)
			w.wantCommitted(id)
		}
		return len(w.ledger("b").Save())
	}
	if before, after := trade(50), trade(100); after > before+100 {
		t.Errorf("what b keeps grew from %d to %d bytes in 100 deals", before, after)
	}
	w.wantFates(serial, "COMMITTED COMMITTED IN_DOUBT")
	w.cut["a>c"] = false
	w.settle()
	trade(1)
	w.wantFates(serial, "UNSPECIFIED UNSPECIFIED COMMITTED")
}

func TestACommitThatWasSettledAsAnAbortIsNeverCalledApplied(t *testing.T) {
	for _, commit := range []bool{false, true} {
		w := newWorld(t, "b f 0\nc f 0", nil)
		w.restarts = true
		serial := w.strand("t")
		w.pass(60_000)
		w.expelAndSettle("c", "a", serial, commit)
		w.wantFates(serial, map[bool]string{false: "COMMITTED COMMITTED ABORTED", true: "COMMITTED COMMITTED COMMITTED"}[commit])
		w.cut["a>c"] = false
		w.pass(10_000)
		w.submit(w.fresh("t", "a", "call b [ add f 1 ] call c [ add f 1 ]"))
		outcome, clash := w.outcomes["t"], w.ledger("c").View().Peers["a"].Clash
		if outcome.Applied != commit || slices.Equal(outcome.DroppedBy, []string{"c"}) == commit || (clash.Serial == serial) == commit {
			t.Errorf("settled as a commit: %t; the root says %v, and c says %+v", commit, outcome, clash)
		}
		if told := slices.Contains(w.log, "a: event split of t"); told == commit {
			t.Errorf("settled as a commit: %t; the root's history tells of a split: %t", commit, told)
		}
	}
}

func TestOnlyARootsFirstDecisionCanClashWithASettlement(t *testing.T) {
	w := newWorld(t, "b f 100", nil)
	d := newRogue(w)
	for serial := range uint64(2) {
		d.start(d.call(d.tree(serial), "b/s.run", "add f -1", 0))
		w.expelAndSettle("b", "d", serial, true)
		w.decree(w.ledger("b"), &wire.Proposal{Change: &wire.Proposal_Peer{Peer: w.ledger("d").View().Validators}})
	}
	d.send("b", &ledgerpb.Batch{Commits: []uint64{0}, Counted: []uint32{1}, Aborts: []uint64{0, 1, 1, 7}})
	if clash := w.ledger("b").View().Peers["d"].Clash; clash.Count != 1 || clash.Serial != 1 {
		t.Errorf("got %+v", clash)
	}
}

func TestATreeFromBeforeFormatThreeIsKnownToBeUnrecorded(t *testing.T) {
	for _, format := range []uint32{2, limits.Format} {
		w := newWorld(t, "b f 0\nc f 0", nil)
		w.upgrade(format)
		serial := w.strand("t")
		w.upgrade(limits.Format)
		w.decree(w.ledger("c"), &wire.Proposal{Change: &wire.Proposal_Expulsion{Expulsion: "a"}})
		fate := fateOn(w.ledger("c"), "a", serial)
		if !fate.Voted || fate.Unrecorded != (format == 2) || slices.Contains(fate.Peers, "a") {
			t.Errorf("format %d: %v", format, fate)
		}
	}
}

func TestALedgerWithNoRoomForMoreCommitsGoesOnAndSaysSo(t *testing.T) {
	w := newWorld(t, "b f 100", nil)
	d, b := newRogue(w), w.ledger("b")
	w.block(b, &wire.Payload{})
	checkpoint, saved := b.Checkpoint(), &ledgerpb.Saved{}
	must(0, saved.UnmarshalVT(checkpoint.Saved))
	fates := &ledgerpb.Fates{}
	for serial := range uint64(limits.Unfinished) {
		fates.Applied = append(fates.Applied, 100+serial)
	}
	saved.Streams[slices.IndexFunc(saved.Streams, func(s *ledgerpb.Stream) bool { return s.Validators.Ledger == "d" })].Fates = fates
	checkpoint.Saved = testbed.Encode(saved)
	must(0, b.Restart(checkpoint))
	commit := func(serial uint64, finished ...uint64) *wire.FateResponse {
		d.send("b", &ledgerpb.Batch{Finished: finished, Calls: []*ledgerpb.Call{d.call(d.tree(serial), "b/s.run", "add f -1", 0)}})
		d.send("b", &ledgerpb.Batch{Commits: []uint64{serial}, Counted: []uint32{1}})
		must(0, b.Restart(b.Checkpoint()))
		return fateOn(b, "d", serial)
	}
	if fate := commit(1); fate.Fate != wire.Fate_FATE_UNSPECIFIED || fate.ForgotMs != w.nowMs || w.balance("b", "f") != 99 {
		t.Errorf("with no room: %v, and a balance of %d", fate, w.balance("b", "f"))
	}
	if fate := commit(2, 100); fate.Fate != wire.Fate_FATE_COMMITTED {
		t.Errorf("once a tree is finished: %v", fate)
	}
}

// A byte that two questions about one tree have in common says something of the tree.
func TestNoByteOfAQuestionDependsOnTheSerialAlone(t *testing.T) {
	const serials = 100
	same := map[int]int{}
	for serial := range uint64(serials) {
		first, _ := request.FateTokens("b", serial)
		second, _ := request.FateTokens("c", serial)
		for i := range first {
			if first[i] == second[i] {
				same[i]++
			}
		}
	}
	for i, times := range same {
		if times > serials/10 {
			t.Errorf("byte %d is the same for two ledgers in %d of %d questions", i, times, serials)
		}
	}
}

func TestATreeThatAbortsWhileItsRootSearchesIsNotCalledCommitted(t *testing.T) {
	w := newWorld(t, "b f 0", nil)
	w.cut["b>a"] = true
	w.submit(w.call("t", "a", "call b [ add f 1 ]"))
	w.settle()
	clue, _ := request.FateTokens("a", w.ledger("b").Holds("", "a")[0].Serial)
	if fate := askFate(w.ledger("a"), "a", clue, func() { w.pass(20_000) }); fate.Fate == wire.Fate_FATE_COMMITTED {
		t.Errorf("the outcome is %v, and its fate is %v", w.outcomes["t"], fate)
	}
}

func TestEveryOutcomeOfADryRunShowsItsNonce(t *testing.T) {
	nonce := bytes.Repeat([]byte{7}, limits.CallNonceBytes)
	for _, script := range []string{"add f 1", "add f -1", "call b [ add f 1 ]", "call b [ add f -1 ]"} {
		w := newWorld(t, "a f 0\nb f 0", nil)
		w.restarts = true
		call := w.call("t", "a", script)
		call.DryRun = true
		w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{request.WithNonce(testbed.SignCall(call, 1), nonce)}})
		if w.settle(); !bytes.Equal(w.outcomes["t"].GetNonce(), nonce) {
			t.Errorf("%s: %v", script, w.outcomes["t"])
		}
	}
}

// d takes part in a tree, and so knows its serial. Once b has applied the tree, d calls b under that serial again.
func TestAFaultyParticipantCannotBringBackATreeThatHasEnded(t *testing.T) {
	w := newWorld(t, "b f 0\nc f 0", nil)
	d := newRogue(w)
	revive := func(at string, serial uint64) {
		tree := d.tree(serial)
		tree.Root = "a"
		d.start(d.call(tree, at+"/s.run", "put k v", 0))
	}
	serial := w.strand("t")
	w.cut["a>b"] = true
	revive("b", serial)
	w.wantFates(serial, "COMMITTED COMMITTED IN_DOUBT")

	w.expelAndSettle("c", "a", serial, false)
	w.decree(w.ledger("c"), &wire.Proposal{Change: &wire.Proposal_Peer{Peer: w.ledger("a").View().Validators}})
	revive("c", serial)
	w.cut["a>b"], w.cut["a>c"] = false, false
	w.pass(10_000)
	w.submit(w.fresh("t", "a", "call b [ add f 1 ] call c [ add f 1 ]"))
	if outcome := w.outcomes["t"]; outcome.Applied || !slices.Equal(outcome.DroppedBy, []string{"c"}) {
		t.Errorf("c has a balance of %d, and the root says %v", w.balance("c", "f"), outcome)
	}
}

func TestASplitNamesTheLedgersThatHaveYetToAnswer(t *testing.T) {
	w := newWorld(t, "b f 0\nc f 0", nil)
	const script = "call b [ add f 1 ] call c [ add f 1 ]"
	w.submit(w.fresh("t", "a", script))
	for !w.committed("t") {
		for _, link := range []string{"ba", "ca", "ab", "ac"} {
			if !w.committed("t") {
				w.deliver(w.ledger(link), w.ledger(link[1:]))
			}
		}
	}
	w.cut["a>b"], w.cut["a>c"] = true, true
	w.settle()
	w.expelAndSettle("b", "a", w.ledger("b").Holds("", "a")[0].Serial, false)
	w.cut["a>b"] = false
	for _, unheard := range [][]string{{"c"}, nil} {
		w.pass(10_000)
		w.submit(w.fresh("t", "a", script))
		got := w.outcomes["t"]
		if !slices.Equal(got.DroppedBy, []string{"b"}) || !slices.Equal(got.Standing.GetDroppedBy(), unheard) {
			t.Errorf("with no word from %v, the root says %v", unheard, got)
		}
		if got.Fault != nil {
			t.Errorf("the commit has a fault, which e5075f8's TypeScript SDK takes for a rejection: %v", got.Fault)
		}
		w.cut["a>c"] = false
	}
}

func TestASplitOutlivesTheRetentionOfItsID(t *testing.T) {
	w := newIDWorld(t)
	call := w.payment(w.ripeID(1))
	call.Args = []byte("call b [ put k 1 ]")
	w.submit(call)
	w.deliver(w.ledger("a"), w.ledger("b"))
	w.deliver(w.ledger("b"), w.ledger("a"))
	w.wantCommitted(call.Id)
	w.cut["a>b"] = true
	w.expelAndSettle("b", "a", w.ledger("b").Holds("", "a")[0].Serial, false)
	w.cut["a>b"] = false
	w.pass(10_000)
	w.idle(60_000)
	if got := w.send(call, 1, wire.Status_STATUS_COMMITTED); !slices.Equal(got.DroppedBy, []string{"b"}) {
		t.Errorf("the root says %v", got)
	}
}

func TestAQuestionAboutATreeIsOfNoUseWithAnotherLedger(t *testing.T) {
	w := newWorld(t, "b f 0\nc f 0", nil)
	serial := w.strand("t")
	clue, proof := request.FateTokens("d", serial)
	if fate := askFate(w.ledger("b"), "a", clue, func() {}); fate.SizeVT() > 0 {
		t.Errorf("d passed its question on to b, and learnt %v", fate)
	}
	_, own := request.FateTokens("b", serial)
	if bytes.Equal(own, proof) || !bytes.Equal(fateOn(w.ledger("b"), "a", serial).Proof, own) {
		t.Error("b's proof is not its own")
	}
}

func TestEveryOutcomeOfADryRunSaysThatItIsOne(t *testing.T) {
	for _, script := range []string{"add f 1", "add f -1", "call b [ add f -1 ]"} {
		for _, dry := range []bool{true, false} {
			w := newWorld(t, "a f 0\nb f 0", nil)
			call := w.call("t", "a", script)
			call.DryRun = dry
			w.submit(call)
			if w.settle(); w.outcomes["t"].DryRun != dry {
				t.Errorf("%s: %v", script, w.outcomes["t"])
			}
		}
	}
}
