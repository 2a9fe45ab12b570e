package script_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"harbourline.example/calltree/contract/script"
)

func demanding(condition string) string {
	return fmt.Sprintf("def f(ctx): pass\nmethod(f)\nx = (%s) or fail('it is false')", condition)
}

func TestDatesAndNumbers(t *testing.T) {
	for _, truth := range []string{
		`parse_time("1970-01-02") == 86400000`,
		`parse_time("2027-03-01T00:30:00.5+01:00") == parse_time("2027-02-28T23:30:00Z") + 500`,
		`[t for t in ["", "2027-02-29", "2027-1-5", "0000-01-01", "2027-01-05T1:00:00Z", "2027-01-05T10:00:00", "2027-01-05\n",
			"2027-01-05T10:00:00,5Z", "2027-01-05T10:00:00+24:00"] if parse_time(t) != None] == []`,
		`format_time(-1) == "1969-12-31T23:59:59.999Z" and midnight(-1) == -86400000 and midnight(86399999) == 0`,
		`[weekday(add_days(parse_time("2027-01-04"), n)) for n in (0, 6, -1)] == [1, 7, 7]`,
		`[format_date(add_months(parse_time("2028-01-31"), n)) for n in (1, 2, 13, -2)] ==
			["2028-02-29", "2028-03-31", "2029-02-28", "2027-11-30"]`,
		`days_between(86399999, 86400000) == 1 and days_between(0, -1) == -1`,
		`sum([1, 2, 1 << 70]) == 3 + (1 << 70) and sum(range(5), 10) == 20 and sum(()) == 0`,
		`pad(42, 6) == "000042" and pad(42, 2) == "42"`,
		`[divide(n, 10, "half_even") for n in (14, 15, 25, 26, -15, -25, 30)] == [1, 2, 2, 3, -2, -2, 3]`,
		`[divide(n, -10, "half_up") for n in (14, 25, -25, 5)] == [-1, -3, 3, -1]`,
		`[divide(n, 10, way) for way in ("down", "up", "floor", "ceiling") for n in (1, -1)] == [0, 0, 1, -1, 0, -1, 1, 0]`,
		`divide((1 << 200) + (1 << 99), 1 << 100, "half_up") == (1 << 100) + 1`,
	} {
		_, err := script.Compile("c", demanding(truth))
		assert.NoError(t, err, truth)
		_, err = script.CompileFormat6("c", demanding(truth))
		assert.Error(t, err, "in format 6, %s", truth)
	}
	for expression, want := range map[string]string{
		`format_date(1 << 62)`:         "between the years",
		`add_days(0, (1 << 31) - 1)`:   "between the years",
		`add_months(0, -(1 << 31))`:    "between the years",
		`midnight("2027-01-01")`:       "want int",
		`sum(["a"])`:                   "want int",
		`sum(range(1 << 61))`:          "steps",
		`sum([1 << 255, 1 << 255])`:    "256 bits",
		`pad(100, 2)`:                  "fit the width",
		`pad(-1, 5)`:                   "negative",
		`pad(1, 1 << 30)`:              "at most 80",
		`divide(1, 0, "up")`:           "zero",
		`divide(1, 2, "to the banks")`: "half_even",
	} {
		_, err := script.Compile("c", demanding(expression))
		assert.ErrorContains(t, err, want, expression)
	}
}

func TestAContractKeepsItsOwnFunctionOfABuiltinsName(t *testing.T) {
	_, err := script.Compile("c", "def sum(x): return 7\n"+demanding("sum([1]) == 7"))
	assert.NoError(t, err)
}
