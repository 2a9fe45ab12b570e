package batch

import (
	"fmt"
	"regexp"
)

// An id keeps a line from being paid twice only while it stays the same, and keeps two lines apart only if each has its own.

const month = `(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)`

var (
	// blank is what exports and people write in a cell that has no value.
	blank = regexp.MustCompile(`(?i)^([^a-z0-9]+|0|#?n[/.]?a\.?|nan|nil|none|null|tb[acd]|undefined|unknown)$`)
	// rounded is what a spreadsheet makes of a long number.
	rounded = regexp.MustCompile(`^\d([.,]\d+)?E\+\d+$`)
	// unmarked ids do not begin as a comment or a formula does.
	unmarked = regexp.MustCompile(`^[A-Za-z0-9]`)
	// converted is what a spreadsheet reads as a number, a date, a time or a truth value.
	converted = regexp.MustCompile(`(?i)^(\d+([-/.,:]\d+){0,2}(e[-+]?\d+|%|[ap]m)?|\d{4}-\d\d-\d\dT[\d:.]+|true|false|` +
		`\d{1,4}[-/.]?` + month + `([-/.]?\d{1,4})?|` + month + `([-/.]?\d{1,4}){1,2})$`)
	// kept is the only kind of those that it writes again as it was.
	kept = regexp.MustCompile(`^[1-9]\d{0,10}$`)
)

// checkID refuses an id that stands for none, or that has already been damaged.
func checkID(id string) error {
	switch {
	case blank.MatchString(id):
		return fmt.Errorf("%.80q is no id, but stands for a missing one: give the line an id of its own", id)
	case rounded.MatchString(id):
		return fmt.Errorf("the id %s looks like a number that a spreadsheet has rounded: keep that column as text", id)
	}
	return nil
}

// checkCellID refuses an id of a CSV file that an edit may have changed, or that saving the file again would change.
func checkCellID(id string) error {
	if err := checkID(id); err != nil {
		return err
	}
	switch {
	case !unmarked.MatchString(id):
		return fmt.Errorf("the id %.80q must begin with a letter or a digit. A mark does not take a row out, but makes a new id, "+
			"which would be paid again: delete the row, or leave it as it was", id)
	case converted.MatchString(id) && !kept.MatchString(id):
		return fmt.Errorf("a spreadsheet would change the id %[1]s, and the row could then be paid again. If it has never been sent, "+
			"put letters before it, as in INV-%[1]s. If it may have been, keep the id and write the file as JSON Lines", id)
	}
	return nil
}
