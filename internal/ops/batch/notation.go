package batch

import (
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// notation is a way to write amounts as text. It serves only to add them up, and they are sent as they are written.
type notation struct {
	shape     *regexp.Regexp
	groupings *strings.Replacer
}

// notations have a decimal point and a decimal comma. Each may group its digits with the other mark, a space or an apostrophe.
var notations = []*notation{newNotation(".", ","), newNotation(",", ".")}

func newNotation(point, grouping string) *notation {
	grouping += " '\u2019\u00a0\u202f"
	pairs := []string{point, "."}
	for _, mark := range grouping {
		pairs = append(pairs, string(mark), "")
	}
	shape := `^-?(\d+|\d{1,3}([` + grouping + `]\d{2,3})*[` + grouping + `]\d{3})([` + point + `]\d+)?$`
	return &notation{regexp.MustCompile(shape), strings.NewReplacer(pairs...)}
}

// plain returns text of this notation in plain digits, and any other value as it is.
func (n *notation) plain(value jsontext.Value) string {
	if text := strings.Trim(string(value), `"`); value.Kind() == '"' && n.shape.MatchString(text) {
		return n.groupings.Replace(text)
	}
	return string(value)
}

// sum returns nil unless every value is a number.
func (n *notation) sum(values []jsontext.Value) *big.Rat {
	sum := new(big.Rat)
	for _, value := range values {
		text := n.plain(value)
		if !decimal.MatchString(text) {
			return nil
		}
		number, _ := new(big.Rat).SetString(text)
		sum.Add(sum, number)
	}
	return sum
}

// notations says how to read the text of each argument that has a stated sum, and of each column of CSV that holds only numbers,
// some with a point or a comma. Where both fit, as with 1,250, the stated sum decides.
func (f *File) notations(stated Figures) map[string]*notation {
	columns, chosen := map[string][]jsontext.Value{}, map[string]*notation{}
	for name := range stated.Sums {
		chosen[name] = notations[0]
	}
	for _, line := range f.Lines {
		for name, value := range argumentsOf(line) {
			if (f.isCSV || chosen[name] != nil) && value.Kind() != 'n' {
				columns[name] = append(columns[name], value)
			}
		}
	}
	marked := func(value jsontext.Value) bool { return strings.ContainsAny(string(value), ".,") }
	for name, values := range columns {
		if want := stated.Sums[name]; want != nil || slices.ContainsFunc(values, marked) {
			if n := notationOf(values, want); n != nil {
				chosen[name] = n
			}
		}
	}
	return chosen
}

// notationOf returns the notation in which some values have the wanted sum, or else the first in which they are numbers, if any.
func notationOf(values []jsontext.Value, want *big.Rat) (found *notation) {
	for _, n := range notations {
		if sum := n.sum(values); sum != nil && (found == nil || want != nil && sum.Cmp(want) == 0) {
			found = n
		}
	}
	return found
}
