package ledger_test

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// postingsOf returns every posting that a world's ledgers have made, by height.
func (w *world) postingsOf() (all []*wire.Posting, heights []uint64) {
	for _, block := range w.executed {
		for _, leaf := range block.result.Leaves {
			var decoded wire.Leaf
			if err := decoded.UnmarshalVT(leaf.Bytes); err != nil {
				w.t.Fatal(err)
			}
			if posting := decoded.GetPosting(); posting != nil {
				all, heights = append(all, posting), append(heights, block.result.Header.Height)
			}
		}
	}
	return all, heights
}

func signedQuery(query *wire.Query) [][]byte {
	query.Ledger, query.ExpiresMs = "a", testbed.StartMs+60_000
	return [][]byte{testbed.SignQuery(query)}
}

func answerIn(result *ledger.Result) *wire.Answer {
	for _, leaf := range result.Leaves {
		if leaf.GetAnswer() != nil {
			return leaf.GetAnswer()
		}
	}
	return nil
}

func (w *world) inquire(query *wire.Query) *wire.Answer {
	return answerIn(w.block(w.ledger("a"), &wire.Payload{Queries: signedQuery(query)}))
}

func TestOnlyACommittedChangeIsPosted(t *testing.T) {
	w := newWorld(t, "b x 100", nil)
	w.restarts = true
	dry := w.call("dry", "a", "call b [ add x 1 ]")
	dry.DryRun = true
	w.submit(dry, w.call("refused", "a", "call b [ add x 2 ] reject no"), w.call("even", "a", "call b [ add x -3 add x 3 ]"),
		w.call("net", "a", "call b [ add x -10 ] call b [ add x 4 open y add y 6 ]"))
	w.settle()
	postings, _ := w.postingsOf()
	var got []string
	for _, p := range postings {
		for _, m := range p.Movements {
			got = append(got, fmt.Sprintf("%s %d%+d by %s/%s/%s", p.Key, p.Opening, m.Amount, m.Root, m.Submitter, m.Id))
		}
	}
	if want := []string{"s/x 100-6 by a/alice/net", "s/y 0+6 by a/alice/net"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestPostingsAreLinkedWithoutAKeyOfTheirOwn(t *testing.T) {
	w := newWorld(t, "a x 0", nil)
	for n := range 100 {
		w.submit(w.call(fmt.Sprint(n, "a"), "a", "add x 1"), w.call(fmt.Sprint(n, "b"), "a", "add x 2"))
		w.block(w.ledger("a"), &wire.Payload{})
	}
	postings, heights := w.postingsOf()
	for n, p := range postings {
		var want []uint64
		for earlier := n; earlier > 0; earlier &= earlier - 1 {
			want = slices.Insert(want, 0, heights[earlier-1])
		}
		if p.Number != uint64(n) || p.Opening != uint64(3*n) || len(p.Movements) != 2 || !slices.Equal(p.Earlier, want) {
			t.Fatalf("posting %d is %v, and should link to %v", n, p, want)
		}
	}
	head := w.inquire(&wire.Query{Signer: testbed.Auditor, Head: "s/x"}).Head
	if head.Postings != 100 || head.Balance != 300 || len(head.Earlier) != bits.OnesCount(100) || head.KeptFrom != 0 {
		t.Errorf("the head is %v", head)
	}
	for key := range w.ledger("a").Store {
		if !slices.Contains([]string{"#i/", "#m/", "#p/", "#x/", "s/x"}, key[:3]) {
			t.Errorf("the store has %s", key)
		}
	}
}

func TestFormat2PassesOverQueriesForBooks(t *testing.T) {
	w := newWorld(t, "a x 0", nil)
	w.upgrade(2)
	for _, query := range []*wire.Query{{Head: "s/x"}, {List: &wire.ListQuery{}}} {
		if query.Signer = testbed.Auditor; w.inquire(query) != nil {
			t.Errorf("%v was answered", query)
		}
	}
}

func TestAnAnswerShowsTheStateThatItsBlockEndsWith(t *testing.T) {
	for _, query := range []*wire.Query{{Keys: []string{"s/x"}}, {Head: "s/x"}, {List: &wire.ListQuery{Prefix: "s/"}}} {
		w := newWorld(t, "a x 0", &wire.Limits{BlockSteps: 20_000})
		var calls []*wire.Call
		for n := range 20 {
			calls = append(calls, w.call(fmt.Sprint(n), "a", "spend 4000 add x 1"))
		}
		w.submit(calls...)
		before := w.ledger("a").State()["s/x"]
		query.Signer = testbed.Auditor
		answer, shown := w.inquire(query), ""
		switch {
		case answer.GetHead() != nil:
			shown = fmt.Sprint(answer.Head.Balance)
		case answer.GetPage() != nil:
			shown = string(answer.Page.Entries[0].Json)
		case len(answer.GetValues()) > 0:
			shown = string(answer.Values[0].Json)
		}
		if after := w.ledger("a").State()["s/x"]; after == before || shown != after {
			t.Errorf("the block took x from %s to %s, and answered %v", before, after, answer)
		}
	}
}

// named is the script, whose records may be read by the member that they name, at a price.
type named struct {
	script
	steps int
}

func (n named) MayReadValue(member, _ string, value func() []byte) (bool, int) {
	return bytes.HasPrefix(value(), []byte(`"`+member)), n.steps
}

func (named) MaySeeStatement(string, string) (bool, int) { return false, 0 }

func newNamedWorld(t *testing.T, steps int, state map[string][]byte) *world {
	w := newWorld(t, "", nil)
	var err error
	w.ledgers, err = testbed.New(testbed.Config{Members: []string{"alice", "bob"}, Ledgers: []testbed.LedgerConfig{{
		Name: "a", State: state, Limits: &wire.Limits{BlockSteps: 20_000},
		Contracts: []contract.Definition{
			{Name: "s", Version: 1, Program: named{steps: steps}},
			{Name: "s-t", Version: 1, Program: named{}},
		},
	}}})
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestAVerdictIsGoodOnlyForTheRecordThatItSaw(t *testing.T) {
	w := newNamedWorld(t, 9000, map[string][]byte{"s/first": []byte(`"bob"`), "s/second": []byte(`"alice"`)})
	w.restarts = true
	keys := append([]string{"s/first", "s/second"}, slices.Repeat([]string{"s/missing"}, 20)...)
	answer := w.inquire(&wire.Query{Signer: "bob", Keys: keys})
	if answer != nil {
		t.Fatal("the query took only one block")
	}
	w.submit(w.call("swap", "a", "put first alice-only put second bob-now"))
	for answer == nil {
		answer = answerIn(w.block(w.ledger("a"), &wire.Payload{}))
	}
	if v := answer.Values; v[0].Fault.GetCode() != contract.Unauthorized || len(v[0].Json) > 0 || string(v[1].Json) != `"bob-now"` {
		t.Errorf("bob was answered %v", v[:2])
	}
}

func TestAListingShowsNothingOfTheKeysThatItPassesOver(t *testing.T) {
	state, want := map[string][]byte{}, []string(nil)
	for _, contract := range []string{"s-t", "s"} {
		for n := range 1000 {
			if state[fmt.Sprintf("%s/%03d-hidden", contract, n)] = []byte(`"alice"`); n%300 == 0 {
				want = append(want, fmt.Sprintf("%s/%03d", contract, n))
				state[want[len(want)-1]] = []byte(`"bob"`)
			}
		}
	}
	w := newNamedWorld(t, 0, state)
	w.restarts = true
	var got []string
	var cursors [][]byte
	for asked := new(wire.ListQuery); len(cursors) == 0 || asked.Cursor != nil; {
		answer := w.inquire(&wire.Query{Signer: "bob", List: asked})
		for answer == nil {
			answer = answerIn(w.block(w.ledger("a"), &wire.Payload{}))
		}
		if encoded := testbed.Encode(answer); answer.Fault != nil || bytes.Contains(encoded, []byte("hidden")) {
			t.Fatalf("bob was answered %v", answer)
		}
		for _, entry := range answer.Page.Entries {
			got = append(got, entry.Key)
		}
		asked.Cursor, cursors = answer.Page.Cursor, append(cursors, answer.Page.Cursor)
	}
	if !slices.Equal(got, want) || len(cursors) < 10 {
		t.Errorf("%d pages list %q, want %q", len(cursors), got, want)
	}

	altered := slices.Clone(cursors[0])
	altered[20]++
	for _, query := range []*wire.Query{
		{Signer: "alice", List: &wire.ListQuery{Cursor: cursors[0]}},
		{Signer: "bob", List: &wire.ListQuery{Cursor: cursors[0], Prefix: "s-t/"}},
		{Signer: "bob", List: &wire.ListQuery{Cursor: altered}},
		{Signer: "bob", List: &wire.ListQuery{Cursor: []byte("s/500")}},
	} {
		if answer := w.inquire(query); !strings.Contains(describeFault(answer.GetFault()), "the cursor is not from") {
			t.Errorf("%v was answered %v", query, answer)
		}
	}
	answer := w.inquire(&wire.Query{Signer: "bob", List: &wire.ListQuery{Prefix: "#"}})
	if answer.GetFault().GetCode() != contract.NotFound {
		t.Errorf("the ledger's own keys were answered with %v", answer)
	}
}

func TestAnAnswerThatThereIsNoRoomToReviseWaitsForAnotherBlock(t *testing.T) {
	w := newWorld(t, "a x 0", &wire.Limits{BlockSteps: 20_000})
	w.restarts = true
	var calls []*wire.Call
	for n := range 40 {
		calls = append(calls, w.call(fmt.Sprint(n), "a", "spend 4000 add x 1"))
	}
	w.submit(calls...)
	payload, answers := new(wire.Payload), map[string]int{}
	for n := range 30 {
		query := &wire.Query{Signer: "bob", Nonce: []byte{byte(n)}, Keys: slices.Repeat([]string{"s/x"}, 25)}
		payload.Queries = append(payload.Queries, signedQuery(query)...)
	}
	for range 30 {
		for _, leaf := range w.block(w.ledger("a"), payload).Leaves {
			if answer := leaf.GetAnswer(); answer != nil {
				answers[string(answer.Digest)]++
				if answer.Fault != nil || string(answer.Values[0].Json) != w.ledger("a").State()["s/x"] {
					t.Fatalf("x is %s, and the answer is %v", w.ledger("a").State()["s/x"], answer)
				}
			}
		}
		payload = new(wire.Payload)
	}
	if len(answers) != 30 {
		t.Errorf("%d of 30 queries were answered", len(answers))
	}
}
