package ledger_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// cutWorld is the four founders of a world, which restart after every block.
type cutWorld struct{ *world }

func newCutWorld(t *testing.T, limits *wire.Limits) cutWorld {
	w := cutWorld{newWorld(t, "", limits)}
	w.ledgers, w.restarts = w.ledgers[:4], true
	for _, l := range w.ledgers {
		w.block(l, &wire.Payload{})
	}
	return w
}

// flow delivers what one ledger has for another.
func (w cutWorld) flow(from, to string) {
	l := w.ledger(to)
	w.block(l, &wire.Payload{Deliveries: l.Undelivered([]*testbed.Ledger{w.ledger(from)}), Decrees: l.Reopenings()})
}

// run gives every ledger some blocks, with all that has been sent to it. After a cut, its operators confirm whatever it lists.
func (w cutWorld) run() { w.runWith((*testbed.Ledger).Reopenings) }

// runClosed is run with operators who confirm nothing.
func (w cutWorld) runClosed() { w.runWith(func(*testbed.Ledger) [][]byte { return nil }) }

func (w cutWorld) runWith(decrees func(*testbed.Ledger) [][]byte) {
	for range 10 {
		w.nowMs += 100
		for _, l := range w.ledgers {
			w.block(l, &wire.Payload{Deliveries: l.Undelivered(w.ledgers), Decrees: decrees(l)})
		}
	}
}

// enact returns why a ledger has refused a proposal, or "". If it then waits only for its operators, they reopen it.
func (w cutWorld) enact(at string, proposal *wire.Proposal) reason.Cause {
	w.t.Helper()
	cause := w.enactOnly(at, proposal)
	if reopening := w.ledger(at).Reopening(); reopening != nil {
		w.enactOnly(at, reopening)
	}
	return cause
}

func (w cutWorld) enactOnly(at string, proposal *wire.Proposal) reason.Cause {
	w.t.Helper()
	for _, leaf := range w.block(w.ledger(at), &wire.Payload{Decrees: [][]byte{w.ledger(at).Decree(proposal)}}).Leaves {
		if answer := leaf.GetAnswer(); answer != nil {
			return reason.Cause(answer.Fault.GetCause())
		}
	}
	return "unanswered"
}

func (w cutWorld) accept(file *wire.Succession, peers ...string) {
	w.t.Helper()
	for _, peer := range peers {
		if cause := w.enact(peer, testbed.Acceptance(file)); cause != "" {
			w.t.Fatalf("%s has refused the cut: %s", peer, cause)
		}
	}
	w.run()
}

func (w cutWorld) expect(wrote map[string]bool, key string) {
	w.t.Helper()
	for name, want := range wrote {
		if _, got := w.ledger(name).State()["s/"+key]; got != want {
			w.t.Errorf("%s has %s: %t, after\n%s", name, key, got, strings.Join(w.log, "\n"))
		}
	}
	if holds := w.holds(); len(holds) > 0 {
		w.t.Errorf("still held: %v", holds)
	}
}

func (w cutWorld) splits() (lines []string) {
	return slices.DeleteFunc(slices.Clone(w.log), func(line string) bool { return !strings.Contains(line, "event split") })
}

func (w cutWorld) statusOf(id string) *wire.Outcome {
	query := &wire.Query{Ledger: "a", Signer: "alice", ExpiresMs: w.nowMs + 1000}
	query.Calls = []*wire.CallRef{{Submitter: "alice", Id: id}}
	for _, leaf := range w.block(w.ledger("a"), &wire.Payload{Queries: [][]byte{testbed.SignQuery(query)}}).Leaves {
		if answer := leaf.GetAnswer(); answer != nil {
			return answer.Outcomes[0]
		}
	}
	return nil
}

func TestAParticipantMakesGoodWhatItHadVotedForAndNamesTheRest(t *testing.T) {
	w := newCutWorld(t, nil)
	w.submit(w.call("voted", "a", "put voted 1 call b [ put voted 1 ]"))
	w.flow("a", "b")
	kept := w.ledger("b").Checkpoint()
	w.submit(w.call("lost", "a", "put lost 1 call b [ put lost 1 ]"))
	w.run()
	w.accept(must(w.ledger("b").Cut(kept, ledger.CutTerms{})), "a", "c", "d")

	w.expect(map[string]bool{"a": true, "b": true}, "voted")
	w.expect(map[string]bool{"a": true, "b": false}, "lost")
	if want := []string{"b: event split of lost", "a: event split of lost"}; !slices.Equal(w.splits(), want) {
		t.Errorf("got %v", w.splits())
	}
	lost, voted := w.statusOf("lost"), w.statusOf("voted")
	if lost.Applied || !slices.Equal(lost.DroppedBy, []string{"b"}) || !voted.Applied {
		t.Errorf("the root says %v, and %v", lost, voted)
	}
}

func TestHoldersFollowACommitThatItsRootHasLost(t *testing.T) {
	w := newCutWorld(t, nil)
	kept, call := w.ledger("a").Checkpoint(), w.call("sale", "a", "put k 1 start b [ put k 1 ] start c [ put k 1 ]")
	w.submit(call)
	for _, hop := range []string{"ab", "ac", "ba", "ca", "ab"} {
		w.flow(hop[:1], hop[1:])
	}
	file := must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
	w.nowMs += 60_000 - 1000
	w.accept(file, "c", "d")
	if w.submit(call); w.statusOf("sale") != nil || len(w.holds()) == 0 {
		t.Fatalf("the root has acted before b has accepted: %v", w.log)
	}
	w.accept(file, "b")

	w.expect(map[string]bool{"a": false, "b": true, "c": true}, "k")
	if o := w.statusOf("sale"); o.Status != wire.Status_STATUS_COMMITTED || !slices.Equal(o.DroppedBy, []string{"a"}) {
		t.Errorf("the root says %v", o)
	}
	if w.submit(call); !slices.Equal(w.outcomes["sale"].DroppedBy, []string{"a"}) || !w.outcomes["sale"].Repeated ||
		len(w.splits()) != 1 {
		t.Errorf("sent again, it got %v, after %v", w.outcomes["sale"], w.splits())
	}
}

func TestAFalseProofHidesNoTrueOne(t *testing.T) {
	w := newCutWorld(t, nil)
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("sale", "a", "start c [ put k 1 ] start d [ put k 1 ]"))
	w.flow("a", "c")
	serial := w.ledger("c").Holds("", "")[0].Serial
	for _, hop := range []string{"ad", "ca", "da", "ad"} {
		w.flow(hop[:1], hop[1:])
	}
	a := w.ledger("a")
	file := must(a.Cut(kept, ledger.CutTerms{}))
	w.block(a, &wire.Payload{})
	junk := &ledgerpb.Commit{Serial: serial, Signers: []string{"bob"}, Id: "x", Proof: []byte("junk")}
	lie := &ledgerpb.Batch{Version: limits.Version}
	for _, step := range []*ledgerpb.Levelling{
		{Standing: &ledgerpb.Standing{}},
		{Taken: &ledgerpb.Record{Commits: []*ledgerpb.Commit{junk, {}}}},
		{Done: &ledgerpb.Done{}},
	} {
		lie.Levelling = append(lie.Levelling, testbed.Encode(step), bytesField(999, []byte("\xff")))
	}
	w.block(a, &wire.Payload{Deliveries: []*wire.Delivery{a.Forged("b", [][]byte{testbed.Encode(lie)})}})
	w.accept(file, "c", "d")
	w.expect(map[string]bool{"c": true, "d": true}, "k")
}

// c's vote was lost, so the root does not know that the tree needs c. b has used c's result, and its failure is slow.
func TestATreeRunsNoFurtherAfterACut(t *testing.T) {
	w := newCutWorld(t, nil)
	w.submit(w.call("t", "a", "call b [ call c [ put k 1 call d [ put k 1 ] ] put k 1 ]"))
	for _, hop := range []string{"ab", "bc", "cd"} {
		w.flow(hop[:1], hop[1:])
	}
	kept := w.ledger("c").Checkpoint()
	w.flow("d", "c")
	w.flow("c", "b")
	w.flow("b", "a")
	w.flow("d", "a")
	c := w.ledger("c")
	file := must(c.Cut(kept, ledger.CutTerms{}))
	w.block(c, &wire.Payload{})
	if holds := c.Holds("", ""); len(holds) != 1 || strings.Contains(holds[0].WaitingFor, "result") {
		t.Errorf("c would go on: %v", holds)
	}
	w.accept(file, "a", "b", "d")
	w.expect(map[string]bool{"b": false, "c": false, "d": false}, "k")
}

func TestAPeerAcceptsOneSuccessorAndHearsTheOldSetNoMore(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	old, rival, kept := must(a.Twin()), must(a.Twin()), a.Checkpoint()
	next := slices.Clone(a.View().Validators.Validators)
	next[6] = testbed.Validator("newcomer")
	file, other := must(a.Cut(kept, ledger.CutTerms{Next: next})), must(rival.Cut(kept, ledger.CutTerms{}))

	few := proto.CloneOf(file)
	signed := cut.Certificate(few)
	signed.Signers, signed.Signature = 0b111, signed.Signature[:len(signed.Signature)/4*3]
	if cause := w.enact("b", testbed.Acceptance(few)); cause != reason.BadCut {
		t.Errorf("three signatures got %q", cause)
	}
	w.block(w.ledger("b"), &wire.Payload{Deliveries: []*wire.Delivery{{Handovers: file.Handovers}}})
	if w.ledger("b").View().Peers["a"].Validators.Epoch != 0 {
		t.Error("b has followed a cut with no proposal")
	}
	w.accept(file, "b", "c", "d")
	for _, again := range []*wire.Succession{file, other} {
		if cause := w.enact("b", testbed.Acceptance(again)); cause != reason.OtherSuccessor {
			t.Errorf("a second cut of the epoch got %q", cause)
		}
	}
	b := w.ledger("b")
	before := b.Received("a")
	w.block(old, &wire.Payload{Calls: [][]byte{testbed.SignCall(w.call("fork", "a", "call b [ put k 1 ]"), 1)}})
	sent := old.Sent("b")
	forged := b.Forged("a", [][]byte{sent[len(sent)-1].Bytes})
	forged.Certificate = testbed.Certify(old.View().Validators, testbed.Quorum, forged.Certificate.Header)
	w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{old.Delivery(b, 1, uint64(len(sent))), forged}})
	if b.Received("a") != before {
		t.Error("b has heard the old validators")
	}
}

func TestACutCanSupersedeOneThatLackedAHandover(t *testing.T) {
	w := newCutWorld(t, nil)
	a, newcomer := w.ledger("a"), testbed.Validator("newcomer")
	kept := a.Checkpoint()
	w.enact("a", &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: 0, Newcomer: newcomer}}})
	w.block(a, &wire.Payload{Readings: []*wire.Reading{a.Reading(newcomer, w.nowMs)}})
	w.block(a, &wire.Payload{})
	handovers := a.View().Handovers
	w.block(w.ledger("c"), &wire.Payload{Deliveries: []*wire.Delivery{{Handovers: handovers}}})

	hasty := must(a.Cut(kept, ledger.CutTerms{}))
	if w.accept(hasty, "b"); w.enact("c", testbed.Acceptance(hasty)) != reason.CutIsBehind {
		t.Fatal("c has accepted a second epoch 1")
	}
	w.accept(must(a.Cut(kept, ledger.CutTerms{Handovers: handovers, Supersedes: hasty.Handovers})), "b", "c", "d")
	if view := a.View(); view.Cut.Closed || view.Validators.Epoch != 2 {
		t.Errorf("a is in epoch %d, with %v", view.Validators.Epoch, view.Cut)
	}
}

func TestACutBarsTheKeysThatPeersHaveRetired(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	kept := a.Checkpoint()
	rekey := func() *wire.Proposal {
		return &wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: "alice", PublicKey: testbed.KeyOf("renewed")}}}
	}
	w.enact("a", rekey())
	w.enact("c", rekey())
	w.accept(must(a.Cut(kept, ledger.CutTerms{Barred: [][]byte{testbed.KeyOf("mallory")}})), "b", "c", "d")
	w.submit(w.call("theft", "a", "put k 1"))
	view := a.View()
	w.expect(map[string]bool{"a": false}, "k")
	if view.Members["mallory"] != nil || view.Members["bob"] == nil || len(view.Cut.Barred) != 2 {
		t.Errorf("the members are %v, with %v", view.Members, view.Cut)
	}
	if w.enact("a", rekey()); len(a.View().Cut.Barred) != 1 || a.View().Members["alice"] == nil {
		t.Errorf("after the change was repeated: %v", a.View().Cut)
	}
}

func TestRecordsAreDroppedAndACutFromBeforeThemSaysSo(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
	kept := w.ledger("b").Checkpoint()
	for id := range 20 {
		w.submit(w.call(strconv.Itoa(id), "a", "call b [ claim ]"))
		w.run()
	}
	records := 0
	w.ledger("a").Store.Scan("#c/", "", func(string, []byte) bool { records++; return true })
	w.accept(must(w.ledger("b").Cut(kept, ledger.CutTerms{})), "a", "c", "d")
	state := w.ledger("b").View().Cut
	if records > 7 || int(state.Splits) != records || len(state.Unlisted) != 1 || state.Unlisted[0].Peer != "a" {
		t.Errorf("with %d records left, got %v", records, state)
	}
}

func TestALedgerOfFormatFourIsCutWithItsCommitsInFlight(t *testing.T) {
	w := cutWorld{newWorld(t, "", nil)}
	w.ledgers = w.ledgers[:4]
	w.upgrade(4)
	w.submit(w.call("t", "a", "put k 1 call b [ put k 1 ]"))
	w.flow("a", "b")
	w.flow("b", "a")
	a := w.ledger("a")
	file := must(a.Cut(a.Checkpoint(), ledger.CutTerms{}))
	for _, peer := range w.ledgers[1:] {
		if err := peer.Upgrade(w.nowMs); err != nil {
			t.Fatal(err)
		}
	}
	w.accept(file, "b", "c", "d")
	if w.expect(map[string]bool{"a": true, "b": true}, "k"); a.View().Format != limits.Format || !w.statusOf("t").GetApplied() {
		t.Errorf("a is in format %d, and says %v", a.View().Format, w.statusOf("t"))
	}
}

func TestLedgersThatAreCutTogetherAcceptEachOtherInOneProposalEach(t *testing.T) {
	w := newCutWorld(t, nil)
	var files []*wire.Succession
	for _, l := range w.ledgers {
		files = append(files, must(l.Cut(l.Checkpoint(), ledger.CutTerms{})))
	}
	for i, l := range w.ledgers {
		others := &wire.Succession{}
		for _, file := range slices.Delete(slices.Clone(files), i, i+1) {
			others.Handovers = append(others.Handovers, file.Handovers...)
		}
		w.accept(others, l.Name)
	}
	w.submit(w.call("t", "a", "call b [ call c [ call d [ put k 1 ] ] ]"))
	w.run()
	w.expect(map[string]bool{"d": true}, "k")
}

func TestACutIsEnteredOnlyFromItsOwnState(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	other := must(a.Twin())
	w.submit(w.call("t", "a", "put k 1"))
	file := must(a.Cut(a.Checkpoint(), ledger.CutTerms{}))
	for _, want := range []string{"the state is at block 1", "another block 2"} {
		if _, err := other.EnterCut(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		w.block(other, &wire.Payload{})
	}
}

// A window of one byte lets one record through in each round trip, so the holder asks long before the last has come.
func TestARootPresumesNoAbortBeforeItHasSentItsRecords(t *testing.T) {
	const deals = 40
	w := newCutWorld(t, nil)
	a, b := w.ledger("a"), w.ledger("b")
	var votes []*wire.Delivery
	for id, from := 0, uint64(1); id < deals; id++ { // The first delivery also has b's greeting.
		w.submit(w.call(strconv.Itoa(id), "a", "call b [ claim ]"))
		w.flow("a", "b")
		sent := b.View().Peers["a"].Sent
		votes, from = append(votes, b.Delivery(a, from, sent)), sent+1
	}
	for _, vote := range votes {
		w.block(a, &wire.Payload{Deliveries: []*wire.Delivery{vote}})
	}
	if owed := a.Inspect().Unacknowledged; owed != deals {
		t.Fatalf("a owes %d of %d commits before its cut", owed, deals)
	}
	w.enact("a", &wire.Proposal{Change: &wire.Proposal_Limits{Limits: &wire.Limits{StreamWindowBytes: 1}}})
	w.accept(must(a.Cut(a.Checkpoint(), ledger.CutTerms{})), "b", "c", "d")
	for range deals {
		w.run()
	}
	if len(b.State()) != deals || a.Inspect().Unacknowledged > 0 {
		t.Errorf("b has applied %d of %d commits", len(b.State()), deals)
	}
}

func TestASettledCommitIsNamedByARootThatHasLostIt(t *testing.T) {
	w := cutWorld{newWorld(t, "b f 0\nc f 0", nil)}
	w.ledgers = w.ledgers[:4]
	w.block(w.ledger("a"), &wire.Payload{})
	kept := w.ledger("a").Checkpoint()
	serial, receipt := w.strandBoth()
	w.expelRootEverywhere()
	w.wantAnswer("b", commitBy(serial, receipt), "")
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.submit(w.fresh("t", "a", bothLegs))
	w.run()
	if b, c := w.ledger("b").State()["s/f"], w.ledger("c").State()["s/f"]; b != "1" || c != "1" || len(w.splits()) != 1 {
		t.Errorf("b has %s and c has %s, after %v", b, c, w.splits())
	}
}

func TestNoStepOfAFaultyPeerStopsALedgerThatIsLevelling(t *testing.T) {
	for seed := range uint64(200) {
		w, random := newCutWorld(t, nil), rand.New(rand.NewPCG(seed, 0))
		w.submit(w.call("t", "a", "call b [ put k 1 ]"))
		w.submit(w.call("u", "b", "call a [ put j 1 ]"))
		w.flow("b", "a")
		a := w.ledger("a")
		must(a.Cut(a.Checkpoint(), ledger.CutTerms{}))
		w.block(a, &wire.Payload{})
		number := func() uint64 {
			return []uint64{0, 1, 2, 1 << 40, 1 << 52, math.MaxUint64, a.Holds("", "b")[0].Serial}[random.IntN(7)]
		}
		commits := func() []*ledgerpb.Commit {
			signers := [][]string{nil, {"alice"}, {"alice", "alice"}, {"nobody", "bob"}, {"a/b"}}[random.IntN(5)]
			id := []string{"", "t", "u", "x"}[random.IntN(4)]
			return []*ledgerpb.Commit{{Serial: number(), Counted: uint32(number()), Signers: signers, Id: id, Proof: []byte("a/")}}
		}
		lie := &ledgerpb.Batch{Version: limits.Version, Acknowledged: a.View().Peers["b"].Sent}
		for range 12 {
			record := &ledgerpb.Record{Sequence: number(), Commits: commits(), Dropped: commits()}
			fenced := testbed.Encode(&wire.Header{Epoch: number(), Height: number()})
			lie.Levelling = append(lie.Levelling, testbed.Encode([]*ledgerpb.Levelling{
				{Standing: &ledgerpb.Standing{SentEnds: []uint64{number()}, TakenEnds: []uint64{number(), number()}, Fenced: fenced}},
				{Sent: record}, {Taken: record}, {Done: &ledgerpb.Done{UnlistedMs: int64(number())}},
				{Followed: &ledgerpb.Followed{Serial: number(), Proofs: [][]byte{nil, []byte("a/12345678")}}},
			}[random.IntN(5)]))
		}
		w.block(a, &wire.Payload{Deliveries: []*wire.Delivery{a.Forged("b", [][]byte{testbed.Encode(lie)})}})
		for range 3 {
			w.block(a, &wire.Payload{})
		}
		if !a.View().Cut.Closed || a.Received("b") != 1 {
			t.Fatalf("seed %d: one peer has opened the ledger, or was not heard: %v", seed, a.View().Cut)
		}
	}
}

func TestAnIDFromBeforeThePeersRecordsDoesNotRunAgain(t *testing.T) {
	resend := func(id string) error {
		w := cutWorld{newWorld(t, "b f 0", nil)}
		w.ledgers = w.ledgers[:4]
		w.upgrade(4)
		w.run()
		kept, call := w.ledger("a").Checkpoint(), w.call(id, "a", "call b [ add f 1 ]")
		w.submit(call)
		w.run()
		file := must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
		for _, peer := range w.ledgers[1:] {
			must(0, peer.Upgrade(w.nowMs))
		}
		w.accept(file, "b", "c", "d")
		w.submit(call, w.call(datedID(w.nowMs), "a", "put k 1"))
		w.run()
		if w.expect(map[string]bool{"a": true}, "k"); w.ledger("b").State()["s/f"] != "1" {
			return errors.New("it has run again")
		}
		return nil
	}
	if err := resend(datedID(testbed.StartMs + 1000)); err != nil {
		t.Errorf("with a UUIDv7, %v", err)
	}
	if err := resend("INV-7"); err != nil {
		t.Errorf("with an id that has no date, %v", err)
	}
}

func datedID(ms int64) string {
	return fmt.Sprintf("%08x-%04x-7000-8000-000000000000", ms>>16, ms&0xffff)
}
