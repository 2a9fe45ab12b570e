package ledger_test

import (
	"strings"
	"testing"
)

// runIn runs a script on ledger a in a format, and returns its outcome and what the key k then holds there.
func runIn(t *testing.T, format uint32, script string) (outcome, k string) {
	w := newWorld(t, "a funds 5", nil)
	w.upgrade(format)
	w.submit(w.call("t", "a", script))
	w.settle()
	w.pass(500)
	if holds := w.holds(); len(holds) > 0 {
		t.Errorf("%s leaves %q", script, holds)
	}
	return describe(w.outcomes["t"]), w.ledger("a").State()["s/k"]
}

func TestNothingThatAForwardWouldSkipIsCommittedWithout(t *testing.T) {
	const skipped, panicked = "failed at a: the method used its context after Forward", "failed at a: the contract panicked"
	for script, want := range map[string]string{
		"finally [ put j 1 ] forward b [ ]":                       skipped,
		"finally [ delete j ] forward b [ ]":                      skipped,
		"finally [ add funds -1 ] forward b [ ]":                  skipped,
		"finally [ get j reject no ] forward b [ ]":               skipped,
		"finally [ emit e ] forward b [ ]":                        skipped,
		"finally [ start c [ ] ] forward b [ ]":                   skipped,
		"finally [ forward c [ ] ] forward b [ ]":                 skipped,
		"finally [ reject no ] forward b [ ]":                     skipped,
		"start c [ ] finally [ wait 0 reject no ] forward b [ ]":  skipped,
		"finally [ swallow put j 1 ] forward b [ ]":               skipped,
		"swallow forward b [ ] put j 1":                           skipped,
		"finally [ nonsense ] forward b [ ]":                      panicked,
		"finally [ forward b [ ] ] nonsense":                      panicked,
		"finally [ forward b [ ] ] put":                           panicked,
		"start c [ ] finally [ forward b [ ] ] nonsense":          panicked,
		"finally [ " + deeply("forward b [ ]") + " ] add funds x": panicked,
	} {
		if outcome, k := runIn(t, 4, "put k 1 "+script); !strings.Contains(outcome, want) || k != "" {
			t.Errorf("%s: %s, and k is %s", script, outcome, k)
		}
		if strings.Contains(script, "reject no") && !strings.Contains(script, "get j") { // It now keeps its own words.
			want = "rejected no"
		}
		if outcome, k := runIn(t, 5, "put k 1 "+script); !strings.Contains(outcome, want) || k != "" {
			t.Errorf("%s in format 5: %s, and k is %s", script, outcome, k)
		}
		if outcome, k := runIn(t, 3, "put k 1 "+script); !strings.Contains(outcome, "committed") || k != `"1"` {
			t.Errorf("%s in format 3: %s, and k is %s", script, outcome, k)
		}
	}
}

// deeply puts many functions on the stack between a script and its caller.
func deeply(script string) string { return strings.Repeat("finally [ ] ", 100) + script }

func TestDeferredWorkThatIsNotSkippedStillCounts(t *testing.T) {
	for script, want := range map[string]string{
		"finally [ put k 1 ] call b [ ] call c [ ]":              "committed",
		"finally [ call b [ ] put k 1 ] call c [ ]":              "committed",
		"finally [ put k 1 ] put j 1 spend 100000000 put j 2":    "committed",
		"finally [ put k 1 forward b [ ] ] call c [ ]":           "committed",
		"put k 1 finally [ version ] forward b [ ]":              "committed",
		"put k 1 start c [ ] finally [ wait 0 ] forward b [ ]":   "committed",
		"put k 1 swallow forward b [ ]":                          "committed",
		"put k 1 " + deeply("forward b [ ]"):                     "committed",
		"finally [ put k 1 ] reject no":                          "rejected no",
		"finally [ forward b [ ] ] reject no":                    "rejected no",
		"finally [ put k 1 call b [ ] ] nonsense":                "panicked: no verb",
		"finally [ reject no ] put k 1 call b [ ]":               "rejected no",
		"finally [ put k 1 ] add funds -6":                       "rejected insufficient",
		"start c [ reject no ] finally [ wait 0 ] forward b [ ]": "rejected no",
	} {
		for _, format := range []uint32{3, 4, 5} {
			if format == 5 && strings.HasPrefix(script, "finally [ put k 1 forward") { // The script's own result would be lost.
				want = "returned a result of its own"
			}
			if outcome, k := runIn(t, format, script); !strings.Contains(outcome, want) || (k != "") != (want == "committed") {
				t.Errorf("%s in format %d: %s, and k is %s", script, format, outcome, k)
			}
		}
	}
}
