package mark

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/durable"
)

// recordBytes divides a sector, so that a count is written in place, all at once, and even on a full disk.
const recordBytes = 256

// These stand where a record would name its owner.
const (
	// nobody is the only owner in the mark of a key that has just been made.
	nobody = "nobody"
	// anybody says that records have been lost, so that the key may have voted for an owner that has none.
	anybody = "anybody"
)

// record is the count of one ledger of one consortium.
type record struct {
	owner string
	count uint64
}

// records are the contents of a mark or a stamp. An owner keeps its place among them for good.
type records []record

// place is -1 for an owner that has no record.
func (r records) place(owner string) int {
	return slices.IndexFunc(r, func(each record) bool { return each.owner == owner })
}

func (r records) count(owner string) (count uint64, found bool) {
	if place := r.place(owner); place >= 0 {
		return r[place].count, true
	}
	return 0, false
}

func (r records) with(owner string, count uint64) records {
	next := slices.Clone(r)
	if place := max(r.place(owner), r.place(nobody)); place >= 0 {
		next[place] = record{owner, count}
		return next
	}
	if len(r) == 1 && r[0].owner == anybody { // The release before this one reads only the first record.
		return records{{owner, count}, r[0]}
	}
	return append(next, record{owner, count})
}

// keyNote names the note in a stamp of whose key it is.
const keyNote = "key"

// pairNote names the note in a mark of which keys were new when it was made.
const pairNote = "pair"

// heldFor takes a mark that was made for other keys as lost, unless it has counted votes since.
func (r records) heldFor(pair []byte) records {
	if pair == nil || !r.contradicts(pairNote, pair) || slices.ContainsFunc(r, func(each record) bool { return each.count > 0 }) {
		return r
	}
	return r.lost()
}

// lost keeps only the note of whose key it is. The records keep their number, because a mark is written in place.
func (r records) lost() records {
	lost := slices.Clone(r)
	for i, each := range lost {
		if !strings.HasPrefix(each.owner, note(keyNote, nil)) {
			lost[i] = record{owner: anybody}
		}
	}
	return lost
}

// noting adds a note, unless its value is nil. A note is a record with no count, and with NAME=VALUE in the place of an owner.
func (r records) noting(name string, value []byte) records {
	if value == nil {
		return r
	}
	if r.place(note(name, value)) >= 0 {
		return r
	}
	return append(slices.Clip(r), record{owner: note(name, value)})
}

// noted returns the value of a note, or nil.
func (r records) noted(name string) (value []byte) {
	for _, each := range r {
		if encoded, found := strings.CutPrefix(each.owner, note(name, nil)); found {
			value, _ = hex.DecodeString(encoded) // What is left of a damaged one matches nothing.
		}
	}
	return value
}

// contradicts reports whether there is a note of a name with another value. The release before this one made no notes.
func (r records) contradicts(name string, value []byte) bool {
	return slices.ContainsFunc(r, func(each record) bool {
		return strings.HasPrefix(each.owner, note(name, nil)) && each.owner != note(name, value)
	})
}

func note(name string, value []byte) string { return fmt.Sprintf("%s=%x", name, value) }

// read takes a record that is damaged, or a file that is empty or absent, for a lost record.
func read(path string) (found records, err error) {
	contents, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range strings.SplitSeq(strings.TrimSpace(string(contents)), "\n") {
		var next record
		if fields, _ := fmt.Sscan(line, &next.owner, &next.count); fields < 2 {
			next = record{owner: anybody}
		}
		found = append(found, next)
	}
	return found, nil
}

func (r records) write(path string) error {
	var contents []byte
	for _, each := range r {
		contents = fmt.Appendf(contents, "%-*s\n", recordBytes-1, fmt.Sprint(each.owner, " ", each.count))
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return durable.Replace(path, contents, 0o600)
	} else if err != nil {
		return err
	}
	_, err = file.Write(contents)
	return errors.Join(err, file.Sync(), file.Close())
}
