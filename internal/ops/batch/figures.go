package batch

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Nothing in a file tells a row of totals from a payment, or a file that was cut short from a short one. Only its sender knows,
// so the sender says how many calls it has and what they add up to, and a file that differs is not sent.

// Figures are a count of calls, and the sums of some of their arguments.
type Figures struct {
	// Rows is zero if it is not stated.
	Rows int
	Sums map[string]*big.Rat
}

var decimal = regexp.MustCompile(`^-?\d{1,80}(\.\d{1,80})?$`)

// ParseFigures reads sums that are written as NAME=NUMBER.
func ParseFigures(rows int, sums []string) (Figures, error) {
	f := Figures{Rows: rows, Sums: map[string]*big.Rat{}}
	for _, text := range sums {
		name, number, _ := strings.Cut(text, "=")
		if !decimal.MatchString(number) {
			return f, fmt.Errorf("--sum %.80s must be an argument's name and its sum in plain digits, such as amount=134950", text)
		}
		if f.Sums[name] != nil {
			return f, fmt.Errorf("--sum names %.80s twice", name)
		}
		f.Sums[name], _ = new(big.Rat).SetString(number)
	}
	return f, nil
}

func (f Figures) String() string {
	text := strconv.Itoa(f.Rows) + " calls"
	if f.Rows == 1 {
		text = "1 call"
	}
	for _, name := range slices.Sorted(maps.Keys(f.Sums)) {
		text += fmt.Sprintf(", with %s adding up to %s", name, digitsOf(f.Sums[name]))
	}
	return text
}

func digitsOf(number *big.Rat) string {
	places, _ := number.FloatPrec()
	return number.FloatString(places)
}

// numbersOf returns the arguments of a line that are numbers. Digits in quotes count only under a name that was asked for.
func numbersOf(line *Line, asked map[string]*notation) (map[string]*big.Rat, error) {
	numbers := map[string]*big.Rat{}
	for name, value := range argumentsOf(line) {
		text := string(value)
		if asked[name] != nil {
			text = asked[name].plain(value)
		}
		if decimal.MatchString(text) {
			numbers[name], _ = new(big.Rat).SetString(text)
		} else if asked[name] != nil && value.Kind() != 'n' {
			return nil, fmt.Errorf("--sum cannot add up %.80s, since %.80s is not a number in plain digits", name, value)
		}
	}
	return numbers, nil
}

func argumentsOf(line *Line) (args map[string]jsontext.Value) {
	_ = json.Unmarshal(line.Args, &args) // Arguments that are not an object have no names.
	return args
}

// Figures counts the file's calls, and adds up each argument that is a number or that the stated figures name.
func (f *File) Figures(stated Figures) (Figures, error) {
	found := Figures{Rows: len(f.Lines), Sums: map[string]*big.Rat{}}
	asked := f.notations(stated)
	for _, line := range f.Lines {
		numbers, err := numbersOf(line, asked)
		if err != nil {
			return found, blame(f.source, line.Number, err)
		}
		for name, number := range numbers {
			if sum := found.Sums[name]; sum != nil {
				number.Add(number, sum)
			}
			found.Sums[name] = number
		}
	}
	return found, nil
}

// ErrUnstated means that a file needs figures which its sender has not given.
var ErrUnstated = errors.New("this file is sent only if it adds up to what you state, from your own books")

// Agree returns an error if the file differs from a figure that is stated. If it does not, but lacks one that it needs, the error
// is ErrUnstated. Every file needs the count, and CSV also needs a sum if it has numbers.
func (f *File) Agree(stated Figures) error {
	found, err := f.Figures(stated)
	if err != nil {
		return err
	}
	excess := Figures{Sums: map[string]*big.Rat{}}
	if stated.Rows != 0 {
		excess.Rows = found.Rows - stated.Rows
	}
	var differences []string
	if excess.Rows != 0 {
		differences = append(differences, fmt.Sprintf("it has %s, and --rows says %d", Figures{Rows: found.Rows}, stated.Rows))
	}
	for _, name := range slices.Sorted(maps.Keys(stated.Sums)) {
		sum := found.Sums[name]
		if sum == nil {
			return fmt.Errorf("--sum names %.80s, but no call in %s has that argument; its numbers are %.200q",
				name, f.source, slices.Sorted(maps.Keys(found.Sums)))
		}
		excess.Sums[name] = new(big.Rat).Sub(sum, stated.Sums[name])
		if excess.Sums[name].Sign() != 0 {
			differences = append(differences,
				fmt.Sprintf("%s adds up to %s, and --sum says %s", name, digitsOf(sum), digitsOf(stated.Sums[name])))
		}
	}
	switch names := slices.Sorted(maps.Keys(found.Sums)); {
	case len(differences) > 0:
		return fmt.Errorf("%s differs from your figures: %s.\n%s", f.source, strings.Join(differences, "; "), f.explain(excess, stated))
	case stated.Rows != 0 && !f.isCSV:
		return nil
	case stated.Rows != 0 && (len(stated.Sums) > 0 || len(names) == 0):
		return f.CheckEnd(stated)
	case len(names) == 0 || !f.isCSV:
		return fmt.Errorf("%w: give the number of calls with --rows N", ErrUnstated)
	default:
		return fmt.Errorf("%w: give the number of calls with --rows N, and their total with --sum NAME=X, where NAME is %.200s",
			ErrUnstated, strings.Join(names, " or "))
	}
}

// CheckEnd returns an error if a file that has some figures may still have been cut within its last cell. No count shows that,
// and no sum of another column.
func (f *File) CheckEnd(agreed Figures) error {
	if f.unended == nil || f.unended.text != "" && agreed.Sums[f.unended.argument] != nil {
		return nil
	}
	return blame(f.source, f.Lines[len(f.Lines)-1].Number, fmt.Errorf("the file ends in %.80q with no line break, "+
		"so that cell may have been cut short: if your own books say that it is whole, add the line break", f.unended.text))
}

// explain says where to look in a file that has too much or too little. It decides nothing.
func (f *File) explain(excess, stated Figures) string {
	last := f.Lines[len(f.Lines)-1].Number
	switch surplus := f.surplus(excess, f.notations(stated)); {
	case len(surplus) == 1:
		return fmt.Sprintf("Without line %s it would agree. Delete that line if it is a total or a copy", surplus[0])
	case len(surplus) > 1:
		return fmt.Sprintf("Without one of the lines %s it would agree. Delete the one that is a total or a copy",
			strings.Join(surplus, ", "))
	case excess.Rows > 0:
		return "Look for rows of totals or subtotals, and for rows that are there twice"
	case excess.Rows < 0 && f.title != 0:
		return fmt.Sprintf("It may have been cut short after line %d. Or line %d, which is read as a title, is a call", last, f.title)
	case excess.Rows < 0:
		return fmt.Sprintf("It may have been cut short after line %d", last)
	}
	return fmt.Sprintf("Look for a number that has been changed, and see that the last line, %d, is whole", last)
}

// surplus returns the numbers of the last few lines that are each, alone, the whole excess.
func (f *File) surplus(excess Figures, asked map[string]*notation) (found []string) {
	if excess.Rows < 0 || excess.Rows > 1 || len(excess.Sums) == 0 {
		return nil
	}
	equal := func(a, b *big.Rat) bool { return a.Cmp(b) == 0 }
	for _, line := range slices.Backward(f.Lines) {
		numbers, _ := numbersOf(line, asked)
		maps.DeleteFunc(numbers, func(name string, _ *big.Rat) bool { return excess.Sums[name] == nil })
		if len(found) < mostFaults && maps.EqualFunc(numbers, excess.Sums, equal) {
			found = slices.Insert(found, 0, strconv.Itoa(line.Number))
		}
	}
	return found
}
