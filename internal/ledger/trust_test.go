package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// d is only ever called. Its answer gets to the root by three hops before the forwarder's own word does.
func TestAForwardsTargetCannotDropAParticipant(t *testing.T) {
	for name, acknowledges := range map[string]bool{"d acknowledges the commit": true, "d never does": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "a f 0\nc f 100", nil)
			d := newRogue(w)
			w.cut["c>a"] = true
			w.submit(w.call("t", "a", "add f 100 call b [ call c [ add f -100 forward d [ ] ] ]"))
			w.settle()
			d.answer(d.calls("c")[0])
			if w.settle(); w.outcomes["t"] != nil {
				t.Fatalf("without c's vote: %s", describe(w.outcomes["t"]))
			}
			w.cut["c>a"] = false
			if w.settle(); acknowledges {
				d.send("a", &ledgerpb.Batch{})
			}
			w.pass(120_000)
			w.wantCommitted("t")
			if a, c := w.balance("a", "f"), w.balance("c", "f"); a != 100 || c != 0 || len(w.holds()) > 0 {
				t.Errorf("a has %d and c has %d, with the holds %q", a, c, w.holds())
			}
		})
	}
}

// d calls b, which moves money from c. Whichever of its calls d admits to, the money moves whole or not at all.
func TestACallerCannotSplitTwoLedgersBeneathIt(t *testing.T) {
	for _, admits := range []bool{true, false} {
		w := newWorld(t, "b f 0\nc f 100", nil)
		d := newRogue(w)
		w.submit(w.call("t", "a", "call b [ ] call d [ ]"))
		w.settle()
		call := d.calls("a")[0]
		own := d.call(call.Tree, "b/s.run", "add f 100 call c [ add f -100 ]", 1, 0)
		w.cut["b>a"], w.cut["c>a"] = !admits, true
		d.start(own)
		w.settle()
		if admits {
			d.answer(call, own)
		} else {
			d.answer(call)
		}
		w.settle()
		w.cut["b>a"], w.cut["c>a"] = false, false
		w.pass(500)
		w.wantCommitted("t")
		want := map[bool]int{true: 100}[admits]
		if b, c := w.balance("b", "f"), w.balance("c", "f"); b != want || c != 100-want || len(w.holds()) > 0 {
			t.Errorf("admitted: %t; b has %d and c has %d, with the holds %q", admits, b, c, w.holds())
		}
	}
}

func TestAForwardsTargetCannotRewriteFields(t *testing.T) {
	for name, spoil := range map[string]func(*ledgerpb.Result){
		"nothing":      func(*ledgerpb.Result) {},
		"changed":      func(r *ledgerpb.Result) { r.Hops[0].Fields = []byte(`{"price":1}`) },
		"dropped":      func(r *ledgerpb.Result) { r.Hops[0].Fields, r.Value = nil, []byte(`{"price":1}`) },
		"no hop":       func(r *ledgerpb.Result) { r.Hops, r.Value = nil, []byte(`{"price":1}`) },
		"repeated":     func(r *ledgerpb.Result) { r.Value = []byte(`{"price":1}`) },
		"escaped":      func(r *ledgerpb.Result) { r.Value = []byte(`{"pric\u0065":1}`) },
		"another case": func(r *ledgerpb.Result) { r.Value = []byte(`{"PRICE":1}`) },
	} {
		for _, script := range []string{`say "price":100 forward d [ ]`, `call b [ say "price":100 forward d [ ] ]`} {
			w := newWorld(t, "", nil)
			d := newRogue(w)
			w.submit(w.call("t", "a", script))
			w.settle()
			call := append(d.calls("a"), d.calls("b")...)[0]
			result := resultFor(call, "{}")
			spoil(result)
			d.send("a", &ledgerpb.Batch{Results: []*ledgerpb.Result{result}})
			if d.vote(call); w.committed("t") != (name == "nothing") {
				t.Errorf("%s, in %s: %v", name, script, w.outcomes["t"])
			}
		}
	}
}

// d has seen the token of a call that is not its own, or is the right ledger with the wrong token.
func TestAResultNeedsItsSenderAndItsToken(t *testing.T) {
	for _, script := range []string{"forward %s [ ]", "call %s [ ]"} {
		for _, called := range []string{"b", "d"} {
			w := newWorld(t, "", nil)
			d := newRogue(w)
			w.submit(w.call("t", "a", fmt.Sprintf(script, called)))
			batch := &ledgerpb.Batch{}
			must(0, proto.Unmarshal(w.ledger("a").Sent(called)[0].Bytes, batch))
			call := batch.Calls[0]
			if called == "d" {
				call.Token[0]++
			}
			if d.answer(call); w.outcomes["t"] != nil {
				t.Errorf("%s: %s", fmt.Sprintf(script, called), describe(w.outcomes["t"]))
			}
		}
	}
}

// d may call one method on b that does nothing. The root is healthy, and so is the debit's caller.
func TestACalleeCannotSwitchOffAnotherLedgersLocks(t *testing.T) {
	w := newWorld(t, "a got 0\nb f 100", nil)
	d := newRogue(w)
	const deal = "call d [ ] call b [ add f -100 ] add got 100"
	w.submit(w.call("t1", "a", deal), w.call("t2", "a", deal))
	for _, call := range d.calls("a") {
		own := d.call(call.Tree, "b/s.run", "", 0, 0)
		own.Tree.DryRun = true
		d.start(own)
		d.answer(call, own)
	}
	w.settle()
	if sum := w.balance("a", "got") + w.balance("b", "f"); sum != 100 || len(w.outcomes) != 2 {
		t.Errorf("100 became %d: %v", sum, w.outcomes)
	}
}

func TestACommittedDryRunCannotSplitReplicas(t *testing.T) {
	var worlds [2]*world
	for i := range worlds {
		w := newWorld(t, "b f 100", nil)
		worlds[i], w.restarts = w, i == 1
		d := newRogue(w)
		tree := d.tree(1)
		tree.DryRun = true
		d.start(d.call(tree, "b/s.run", "add f -1", 0))
		w.submit(w.call("spend", "b", "add f -90"))
		w.submit(w.call("t", "a", "call b [ add f -5 ]"))
		w.deliver(w.ledger("a"), w.ledger("b"))
		d.send("b", &ledgerpb.Batch{Commits: []uint64{1}, Counted: []uint32{1}})
		if w.settle(); len(d.heard("b").Votes) != 1 || w.balance("b", "f") != 5 {
			t.Errorf("100 less 90 and 5 is %d", w.balance("b", "f"))
		}
	}
	if !bytes.Equal(worlds[0].ledger("b").Save(), worlds[1].ledger("b").Save()) {
		t.Error("a validator that restarted has another state")
	}
}

func TestAHalfRunMethodIsNeverCommitted(t *testing.T) {
	const payment = "put k spoilt emit paid add payee 1000 add payer -1000"
	check := func(t *testing.T, w *world, heard *ledgerpb.Batch) {
		t.Helper()
		if !slices.ContainsFunc(heard.Failures, func(f *ledgerpb.Failure) bool { return f.Fault.Code == contract.Insufficient }) {
			t.Errorf("the payment did not run: %v", heard)
		}
		state := w.ledger("b").State()
		paid := slices.ContainsFunc(w.log, func(line string) bool { return strings.Contains(line, "event paid") })
		if state["s/payee"] != "7" || state["s/k"] != `"kept"` || paid || len(w.holds()) > 0 {
			t.Errorf("b rejected the payment as insufficient, yet has %v and %q", state, w.holds())
		}
	}
	t.Run("under a healthy root", func(t *testing.T) {
		w := newWorld(t, "b payee 0\nb payer 0", nil)
		w.restarts = true
		d := newRogue(w)
		w.submit(w.call("t", "a", "call b [ put k kept add payee 7 ] call d [ ]"))
		w.settle()
		call := d.calls("a")[0]
		own := d.call(call.Tree, "b/s.run", payment, 1, 0)
		own.Awaited[0], own.Marks = 1, call.Marks
		d.start(own)
		d.answer(call)
		w.settle()
		w.wantCommitted("t")
		heard := &ledgerpb.Batch{}
		for _, batch := range w.ledger("b").Sent("a") {
			must(0, proto.UnmarshalOptions{Merge: true}.Unmarshal(batch.Bytes, heard))
		}
		check(t, w, heard)
	})
	t.Run("under a faulty root", func(t *testing.T) {
		w := newWorld(t, "b payee 0\nb payer 0", nil)
		d := newRogue(w)
		tree := d.tree(1)
		d.start(d.call(tree, "b/s.run", "put k kept add payee 7", 0))
		own := d.call(tree, "b/s.run", payment, 1)
		first := sha256.Sum256(make([]byte, 1+8+8)) // The place of the first call has only zeros.
		own.Awaited[0], own.Marks = 1, []uint64{binary.LittleEndian.Uint64(first[:])}
		d.start(own)
		d.send("b", &ledgerpb.Batch{Commits: []uint64{1}, Counted: []uint32{math.MaxUint32}})
		check(t, w, d.heard("b"))
	})
}

// b's method reads k, waits for c, and writes k. d tries to get another write in between, by lying about its call's place.
func TestAFalsePathCannotLoseAnUpdate(t *testing.T) {
	for name, place := range map[string]func(*ledgerpb.Call){
		"beneath the call to c": func(c *ledgerpb.Call) { c.Path = []byte{0, 0, 0} },
		"after the method":      func(c *ledgerpb.Call) { c.Path, c.Awaited[0] = []byte{1, 0, 0}, 1 },
	} {
		w := newWorld(t, `b k "first"`, nil)
		d := newRogue(w)
		tree := d.tree(1)
		d.start(d.call(tree, "b/s.run", "get k call c [ ] put k second", 0))
		own := d.call(tree, "b/s.run", "put k between", 0, 0, 0)
		place(own)
		d.start(own)
		if heard := d.heard("b"); len(heard.Results) > 0 || len(heard.Failures) != 1 {
			t.Errorf("%s: %v", name, heard)
		}
	}
}

// b waits for d, which calls back into b and then answers before that call has finished.
func TestAnEarlyResultFailsItsTree(t *testing.T) {
	w := newWorld(t, "", nil)
	d := newRogue(w)
	w.submit(w.call("t", "b", "call d [ ] put k outer"))
	call := d.calls("b")[0]
	own := d.call(call.Tree, "b/s.run", "get k call c [ ] put k inner", 0, 0)
	own.Lineage[0] = call.Lineage[0]
	d.start(own)
	if d.answer(call, own); w.outcomes["t"].GetFault().GetCode() != contract.Failed {
		t.Errorf("got %v", w.outcomes["t"])
	}
}

func TestEachLedgerAppliesItsOwnMembership(t *testing.T) {
	for name, member := range map[string]*wire.Member{
		"removed":  {Name: "alice"},
		"re-keyed": {Name: "alice", PublicKey: testbed.KeyOf("another alice")},
	} {
		w := newWorld(t, "b f 100", nil)
		w.decree(w.ledger("b"), &wire.Proposal{Change: &wire.Proposal_Member{Member: member}})
		cosigned := w.call("u", "a", "call c [ call b [ add f -1 ] ]")
		cosigned.Signers = []string{"bob", "alice"}
		w.submit(w.call("t", "a", "call b [ add f -1 ]"), cosigned)
		w.settle()
		for _, id := range []string{"t", "u"} {
			if fault := w.outcomes[id].GetFault(); fault.GetCode() != contract.Unauthorized || fault.Ledger != "b" {
				t.Errorf("%s: %v", name, w.outcomes[id])
			}
		}
	}
}

// Nothing that d sends to b, however it is padded, makes b keep or pass on much.
func TestEveryInboundFieldIsBounded(t *testing.T) {
	padding := strings.Repeat("x", limits.BatchBytes)
	many := slices.Repeat([]string{"alice"}, 50_000)
	for name, spoil := range map[string]func(*ledgerpb.Call, *ledgerpb.Failure){
		"id":            func(c *ledgerpb.Call, _ *ledgerpb.Failure) { c.Tree.Id = padding },
		"signers":       func(c *ledgerpb.Call, _ *ledgerpb.Failure) { c.Tree.Signers = many },
		"sealing key":   func(c *ledgerpb.Call, _ *ledgerpb.Failure) { c.Tree.SealingKey = []byte(padding) },
		"unknown field": func(c *ledgerpb.Call, _ *ledgerpb.Failure) { c.Tree.ProtoReflect().SetUnknown(unknown(padding)) },
		"arguments":     func(c *ledgerpb.Call, _ *ledgerpb.Failure) { c.Args = append(c.Args, " say "+padding...) },
		"caller":        func(c *ledgerpb.Call, _ *ledgerpb.Failure) { c.Caller += padding },
		"token":         func(c *ledgerpb.Call, _ *ledgerpb.Failure) { c.Token = []byte(padding) },
		"trail":         func(c *ledgerpb.Call, _ *ledgerpb.Failure) { c.Trail = unknown(padding) },
		"fields": func(c *ledgerpb.Call, _ *ledgerpb.Failure) {
			c.Hops = []*ledgerpb.Hop{{Ledger: "b", Fields: []byte(padding)}}
		},
		"trace":   func(_ *ledgerpb.Call, f *ledgerpb.Failure) { f.Trace = unknown(padding) },
		"reason":  func(_ *ledgerpb.Call, f *ledgerpb.Failure) { f.Fault.Reason = padding },
		"details": func(_ *ledgerpb.Call, f *ledgerpb.Failure) { f.Fault.Details = many },
		"method":  func(_ *ledgerpb.Call, f *ledgerpb.Failure) { f.Fault.Method = padding },
		"path":    func(_ *ledgerpb.Call, f *ledgerpb.Failure) { f.Fault.Path = []byte(padding) },
	} {
		w := newWorld(t, "", nil)
		d := newRogue(w)
		w.submit(w.call("t", "a", "call d [ ]"))
		tree := d.calls("a")[0].Tree
		call := d.call(tree, "b/s.run", "put k x call c [ ]", 0, 0)
		failure := &ledgerpb.Failure{Root: "a", Serial: tree.Serial, Fault: &wire.Fault{Code: "x", Ledger: "d"}}
		spoil(call, failure)
		d.start(call)
		d.send("b", &ledgerpb.Batch{Failures: []*ledgerpb.Failure{failure}})
		if size := len(w.ledger("b").Save()); size > 16<<10 {
			t.Errorf("%s: b keeps %d bytes", name, size)
		}
	}
}

func unknown(padding string) []byte {
	return testbed.Encode(&wire.Decree{Approvals: []*wire.Signature{{Signature: []byte(padding)}}})
}

func TestAFailureIsPassedOnOnlyByAParticipant(t *testing.T) {
	w := newWorld(t, "", nil)
	failure := &ledgerpb.Failure{Root: "a", Serial: 1, Fault: &wire.Fault{Code: "x", Ledger: "d"}}
	newRogue(w).send("b", &ledgerpb.Batch{Failures: slices.Repeat([]*ledgerpb.Failure{failure}, 100)})
	if sent := w.ledger("b").Sent("a"); len(sent) > 0 {
		t.Errorf("b sent a %d bytes for d", len(sent[0].Bytes))
	}
}

func TestRefusedCallsLeaveNothingBehind(t *testing.T) {
	w := newWorld(t, "", nil)
	d := newRogue(w)
	d.send("b", &ledgerpb.Batch{})
	before := len(w.ledger("b").Save())
	for n := range uint64(20) {
		d.start(d.call(d.tree(2*n), "b/none.none", strings.Repeat("x", limits.ArgsBytes), 0), d.call(d.tree(2*n+1), "b/s.none", "", 0))
	}
	d.send("b", &ledgerpb.Batch{})
	if grown := len(w.ledger("b").Save()) - before; grown > 256 || len(d.heard("b").Failures) != 40 {
		t.Errorf("40 calls that could not run left %d bytes, and got %d answers", grown, len(d.heard("b").Failures))
	}
}

// A result once named its participants, at a cost that was quadratic. Its hops are the only list that it has now.
func TestAResultWithManyHopsIsDropped(t *testing.T) {
	w := newWorld(t, "", nil)
	d := newRogue(w)
	w.submit(w.call("t", "a", "call d [ ]"))
	call := d.calls("a")[0]
	result := resultFor(call, "{}")
	for range 10_000 {
		result.Hops = append(result.Hops, &ledgerpb.Hop{Ledger: "d"})
	}
	d.send("a", &ledgerpb.Batch{Results: []*ledgerpb.Result{result}})
	if d.vote(call); w.outcomes["t"] != nil {
		t.Fatal(describe(w.outcomes["t"]))
	}
	d.send("a", &ledgerpb.Batch{Results: []*ledgerpb.Result{resultFor(call, "{}")}})
	w.wantCommitted("t")
}

func TestInFormatSevenABatchThatCannotBeReadDoesNotStopItsStream(t *testing.T) {
	w := newWorld(t, "", nil)
	w.upgrade(7)
	d := newRogue(w)
	swarm := testbed.Encode(&ledgerpb.Batch{Version: limits.Version, Calls: slices.Repeat([]*ledgerpb.Call{{}}, 500_000)})
	uncounted := testbed.Encode(&ledgerpb.Batch{Version: limits.Version, Commits: []uint64{1}})
	for _, batch := range [][]byte{{0xff}, testbed.Encode(&ledgerpb.Batch{Version: 99}), swarm, uncounted} {
		if !d.offerBytes("b", batch) {
			t.Fatalf("%.8x was not consumed", batch)
		}
	}
}

func TestAPeerThatNeverAcknowledgesCannotGrowTheBacklog(t *testing.T) {
	w := newWorld(t, "", &wire.Limits{StreamWindowBytes: 1})
	d := newRogue(w)
	d.deaf = true
	backlog := func() uint64 { return w.ledger("b").Inspect().Peers[2].BacklogBytes }
	flood := func() {
		w.log = nil
		d.send("b", &ledgerpb.Batch{Notices: make([]uint64, 120_000), WantsAcknowledgement: true})
	}
	for range 25 {
		flood()
	}
	full := backlog()
	for range 3 {
		flood()
	}
	if full < limits.JamBytes/2 || backlog() > limits.JamBytes+limits.BatchBytes {
		t.Errorf("the backlog went from %d to %d", full, backlog())
	}
}

func TestWhatARootMayKeepIsCapped(t *testing.T) {
	const room = 1 << 20
	w := newWorld(t, "", &wire.Limits{BytesPerRoot: room})
	d := newRogue(w)
	for n := range uint64(100) {
		d.start(d.call(d.tree(n), "b/s.run", fmt.Sprintf("put k%d %s", n, strings.Repeat("x", 60_000)), 0))
	}
	d.send("b", &ledgerpb.Batch{})
	if size := len(w.ledger("b").Save()); size > room*11/10 || size < room/2 {
		t.Errorf("d's undecided trees keep %d bytes", size)
	}
	w.submit(w.call("t", "a", "call b [ put k x ]"))
	w.settle()
	w.wantCommitted("t")
}

func TestExpulsionDecidesNothing(t *testing.T) {
	w := newWorldOfFormatFour(t, "b f 100")
	w.restarts = true
	d, b := newRogue(w), w.ledger("b")
	propose := func(proposal *wire.Proposal, want string) {
		t.Helper()
		w.log = nil
		if w.decree(b, proposal); !slices.ContainsFunc(w.log, func(line string) bool { return strings.HasSuffix(line, want) }) {
			t.Fatalf("got %q, want %q", w.log, want)
		}
	}
	guess := func(serial uint64, commit bool) *wire.Proposal {
		return settlement(&wire.Settlement{Root: "d", Serial: serial, Commit: commit, Guess: true})
	}
	for serial, amount := range []int{1, 2, 4, 8} {
		d.start(d.call(d.tree(uint64(serial)), "b/s.run", fmt.Sprint("add f ", -amount), 0))
	}
	propose(guess(0, true), "only it may decide its trees")
	propose(&wire.Proposal{Change: &wire.Proposal_Expulsion{Expulsion: "d"}}, "answer")
	w.pass(60_000)
	d.start(d.call(d.tree(9), "b/s.run", "add f -16", 0))
	w.submit(w.fresh("t", "b", "call d [ ]"))
	if len(w.holds()) != 4 || w.balance("b", "f") != 100 || !strings.Contains(describe(w.outcomes["t"]), "has expelled ledger d") {
		t.Fatalf("after the expulsion: %q, %v", w.holds(), w.outcomes["t"])
	}
	d.send("b", &ledgerpb.Batch{Commits: []uint64{0}, Counted: []uint32{1}, Aborts: []uint64{1}})
	propose(guess(2, true), "answer")
	propose(guess(3, false), "answer")
	propose(guess(3, true), "is in doubt here")
	if d.send("b", &ledgerpb.Batch{Commits: []uint64{3}, Counted: []uint32{1}}); w.balance("b", "f") != 95 || len(w.holds()) > 0 {
		t.Fatalf("b has %d, and %q", w.balance("b", "f"), w.holds())
	}
	propose(&wire.Proposal{Change: &wire.Proposal_Peer{Peer: w.ledger("d").View().Validators}}, "answer")
	if d.start(d.call(d.tree(10), "b/s.run", "add f -1", 0)); len(w.holds()) != 1 {
		t.Errorf("once it is let back: %q", w.holds())
	}
}
