package reply_test

import (
	"strings"
	"testing"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/internal/reply"
)

func TestAResultIsReportedOnlyAsAContractCanReadIt(t *testing.T) {
	huge := strings.Repeat("9", 78)
	for given, want := range map[string]string{
		`{"fee": 12.50, "n": [1, -2, 1e3, 0.0], "to": "M\u00fcller"}`: `{"fee":"12.50","n":[1,-2,"1e3","0.0"],"to":"Müller"}`,
		`12.50`: `"12.50"`, `"12.50"`: `"12.50"`, huge[1:]: huge[1:], huge: `"` + huge + `"`,
		"\"M\xfcller\"": "", `{"a":1,"a":2}`: "", `"\ud800"`: "",
	} {
		said := reply.Reply{State: "held", Result: []byte(given)}
		answer, err := said.To(port.Order{Verb: port.Try})
		if string(answer.Result) != want || (err != nil) != (want == "") {
			t.Errorf("%s gives %s and %v, and should give %s", given, answer.Result, err, want)
		}
		if _, err := said.To(port.Order{Verb: port.Cancel}); err != nil {
			t.Errorf("%s keeps a cancel from being answered: %v", given, err)
		}
	}
}
