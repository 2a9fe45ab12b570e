package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestATraceIsTheSameWhateverAHiddenRecordHas(t *testing.T) {
	traced := func(secret string) (methods []string) {
		w := newWorld(t, fmt.Sprintf("a secret %q", secret), nil)
		w.submit(w.fresh("t", "a", "copy secret a [ start $ [ ] ]"))
		w.wantEnding("t", "committed {}")
		for _, span := range must((&client.Outcome{Outcome: w.outcomes["t"]}).Spans()) {
			methods = append(methods, span.Method)
		}
		return methods
	}
	var verdict error
	if one, other := traced("b"), traced("c"); !slices.Equal(one, other) {
		verdict = fmt.Errorf("the trace shows which call the record chose: %v or %v", one, other)
	}
	knownbug.Expect(t, verdict, "which call the record chose")
}

func TestAPeerRefusesARivalCutByTheKeysThatACutHasReplaced(t *testing.T) {
	w := newCutWorld(t, nil)
	w.run()
	a := w.ledger("a")
	seats := func(holder string) (all []*wire.Validator) {
		for seat := range a.View().Validators.Seats() {
			all = append(all, testbed.Validator(fmt.Sprint(holder, seat)))
		}
		return all
	}
	thief, before := must(a.Twin()), a.Checkpoint()
	genuine := must(a.Cut(before, ledger.CutTerms{Next: seats("newcomer-")}))
	w.accept(genuine, "b", "c", "d")
	w.submit(w.fresh(datedID(w.nowMs), "a", "call b [ put k 1 ]"))
	w.run()
	w.expect(map[string]bool{"b": true}, "k")

	must(thief.Cut(before, ledger.CutTerms{Next: seats("thief-")}))
	forged := must(thief.Cut(thief.Checkpoint(), ledger.CutTerms{Supersedes: []*wire.Certificate{cut.Certificate(genuine)}}))
	var verdict error
	if w.enactOnly("b", testbed.Acceptance(forged)) == "" {
		require.Equal(t, "thief-0", w.ledger("b").View().Peers["a"].Validators.Validators[0].Name)
		verdict = errors.New("b takes the thief's validators for those of a")
	}
	knownbug.Expect(t, verdict, "the thief's validators")
}
