package fault

import (
	"strings"
	"testing"
)

func TestParse(t *testing.T) {
	for line, wantErr := range map[string]string{
		"kill cash all":                  "",
		"lie cash leader forge":          "",
		"skew fx 6 -1500.5":              "",
		"isolate cash in":                "",
		"delay 400 ledgers":              "",
		"heal":                           "",
		"melt":                           `unknown fault "melt"`,
		"kill cash":                      `needs "validator"`,
		"kill cash 31":                   `validator is "31"`,
		"wipe cash all":                  `validator is "all"`,
		"split title":                    `ledger is "title"`,
		"cut cash cash":                  "two ledgers",
		"delay soon":                     "not a number",
		"delay -1":                       "out of range",
		"skew cash 0 NaN":                "out of range",
		"outage london":                  "",
		"outage":                         `needs "site"`,
		"sites":                          `either "seats" or "ledgers"`,
		"sites moon":                     "neither four-sites nor",
		`sites {"seats":[]}`:             "cash has no site",
		`sites {"seats":["a","b"]}`:      `lacks "a b"`,
		`sites {"ledgers":{"cash":"a"}}`: "fx has no site",
		`sites {"ledgers":{"pool":"a"}}`: `no ledger "pool"`,
		`sites {"seats":"a","round_trip_ms":{"a":1}}`: "not two sites",
		"heal cash": "at most 0",
	} {
		words := strings.Fields(line)
		f, err := Parse(words[0], words[1:], []string{"cash", "fx"})
		switch {
		case wantErr == "" && (err != nil || f.String() != line):
			t.Errorf("%s: read as %q, %v", line, f, err)
		case wantErr != "" && (err == nil || !strings.Contains(err.Error(), wantErr)):
			t.Errorf("%s: got %v, want %q", line, err, wantErr)
		}
	}
}
