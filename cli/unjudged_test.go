package cli

import (
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
)

func TestEveryReportOfADryRunSaysWhatWasNotJudged(t *testing.T) {
	shown := view.Outcome{Outcome: view.Rehearsed, Unjudged: &client.Unjudged{Debits: []string{"fx"}, Credits: []string{"cash"}}}
	var call, lines, csv, json strings.Builder
	line := lineOutcome{Outcome: shown}
	for _, err := range []error{
		showOutcome(&call, shown), (&batchFlags{}).printer(&lines)(line),
		(&batchFlags{csvFile: "report.csv"}).printer(&csv)(line), (&batchFlags{asJSON: true}).printer(&json)(line),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, text := range []string{call.String(), lines.String(), csv.String(), describeEntry(view.Entry{Call: &shown})} {
		if !strings.Contains(text, "ot judged") || !strings.Contains(text, "debits on fx; credits on cash") {
			t.Errorf("got %q", text)
		}
	}
	if !strings.Contains(json.String(), `"unjudged":{"debits":["fx"],"credits":["cash"]}`) {
		t.Errorf("got %q", json.String())
	}
}
