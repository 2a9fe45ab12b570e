package cli

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func rejectionsIn(t *testing.T, text string) (rejections, error) {
	path := filepath.Join(t.TempDir(), "outcomes")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return readRejections([]string{path})
}

func TestRejectionsAreReadFromEveryKindOfOutput(t *testing.T) {
	const rejected = `{"id":"a","call":"cash/bank.pay","signers":["al","bo"],"outcome":"rejected"}`
	whole, bare := rejections{{Root: "cash", Submitter: "al", ID: "a"}: true}, rejections{{ID: "a"}: true}
	for text, want := range map[string]rejections{
		rejected + "\n" + `{"id":"b","outcome":"committed"}`:                               whole,
		"\ufeff" + strings.ReplaceAll(rejected, `,"`, ",\r\n  \""):                         whole,
		`{"ledger":"cash","event":{}}{"call":` + rejected + "}":                            whole,
		`{"drafts":[{"state":"waiting"},{"state":"rejected","outcome":` + rejected + "}]}": whole,
		`{"ledger":"cash","cursor":"7.0"}{"call":` + rejected + "}":                        whole,
		`{"entries":[{"ledger":"cash","call":` + rejected + "}]}":                          whole,
		`{"id":"a","outcome":"rejected","ledger":"title"}`:                                 bare, // That is the ledger which caused it.
		"line,id,outcome\r\n1,'a,rejected\r\n2,b,refused\r\n":                              bare,
		"1  a  rejected (repeat)  no: why\r\n2  b  rejected (dry run)\r\n":                 bare,
		"id,outcome,dry_run\na,rejected,TRUE\n":                                            {},
		`{"id":"a","outcome":"rejected","dry_run":true}`:                                   {},
		`{"id":"a","outcome":"rejected","call":"cash/batch-prefix.mark"}  `:                {},
	} {
		if got, err := rejectionsIn(t, text); err != nil || !maps.Equal(got, want) {
			t.Errorf("%q gives %v: %v", text, got, err)
		}
	}
}

func TestAFileThatMayHideARejectionIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		" \n": "is empty",
		`{"id":"a","outcome":"committed"}` + "\n\n" + `{"id":"b","outc`: "line 3",
		`{"id":"a","method":"cash/bank.pay"}`:                           "not a receipt",
		`{"id":"a","outcome":"REJECTED"}`:                               "not a receipt",
		`{"outcome":"rejected"}`:                                        "id",
		"id;outcome\na;rejected\n":                                      "comma-separated",
		"id,outcome\na,committed\nb,rejec":                              "line 3",
		"id,outcome\na b,rejected":                                      "line 2",
		"1  a  committed\n2  b":                                         "line 2",
	} {
		if got, err := rejectionsIn(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v: %v", text, got, err)
		}
	}
}
