package ledger_test

import (
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/wire"
)

// d fails a tree with whatever fault it likes, at the root or by way of its caller.
func TestARootCertifiesOnlyWhatAFailuresSenderCanKnow(t *testing.T) {
	const denied = "unavailable at d: ledger d reported a failure that it cannot know of"
	for name, c := range map[string]struct {
		fault *wire.Fault
		to    string
		want  string
	}{
		"its own rejection": {&wire.Fault{Code: "sold", Ledger: "d", Method: "d/s.run", Reason: "gone"}, "a", "sold at d: gone"},
		"another's words":   {&wire.Fault{Code: "sold", Ledger: "c", Reason: "gone"}, "a", denied},
		"another's method":  {&wire.Fault{Code: "sold", Ledger: "d", Method: "c/s.run"}, "a", denied},
		"another's funds":   {&wire.Fault{Code: "insufficient", Ledger: "c", Cause: "too_low", Details: []string{"f"}}, "a", denied},
		"a reuse's code":    {&wire.Fault{Code: "id_reused", Ledger: "d"}, "a", denied},
		"a reuse's cause":   {&wire.Fault{Code: "failed", Ledger: "d", Cause: "id_reused"}, "a", denied},
		"an expiry":         {&wire.Fault{Code: "expired", Ledger: "d", Cause: "call_expired", Details: []string{"1"}}, "a", denied},
		"a withdrawal":      {&wire.Fault{Code: "withdrawn", Ledger: "d", Cause: "withdrawn", Details: []string{"alice"}}, "a", denied},
		"its caller's":      {&wire.Fault{Code: "sold", Ledger: "b", Reason: "gone"}, "b", denied + ", says ledger b"},
		"a false code":      {&wire.Fault{Code: "sold", Ledger: "c", Cause: "no_contract", Details: []string{"c", "s"}}, "a", denied},
		"a missing detail":  {&wire.Fault{Code: "not_found", Ledger: "c", Cause: "no_contract", Details: []string{"c"}}, "a", denied},
		"a refusal, as hearsay": {
			&wire.Fault{Code: "not_found", Ledger: "c", Cause: "no_contract", Details: []string{"c", "s"}}, "b",
			"not_found at c: ledger c has no contract s, says ledger d, says ledger b",
		},
	} {
		w := newWorld(t, "", nil)
		d := newRogue(w)
		w.submit(w.call("t", "a", "call b [ call d [ ] ]"))
		w.settle()
		failure := &ledgerpb.Failure{Root: "a", Serial: d.calls("b")[0].Tree.Serial, Fault: c.fault}
		d.send(c.to, &ledgerpb.Batch{Failures: []*ledgerpb.Failure{failure}})
		w.settle()
		if got := describe(w.outcomes["t"]); !strings.HasSuffix(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
