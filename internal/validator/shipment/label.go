package shipment

import (
	"fmt"

	"harbourline.example/calltree/internal/validator/archive"
)

// Label says what the names of a shelf's other objects do not. A shipper may lack the key of an earlier run, and a bucket
// may refuse to replace an object, so a label is all in its name, and each change makes a new one.
//
// A shelf that only earlier releases have filled has none, which is the zero Label.
type Label struct {
	// HistoryFrom is the lowest height of history that the shelf has had or has taken over from another, or zero.
	HistoryFrom uint64
	// Floors are those of its shipper's archive, as far as HistoryFrom. They say whether the history before that was pruned.
	Floors archive.Floors

	// serial counts the changes. shelf is drawn with the first label, and tells this shelf from any other of its name.
	serial, shelf uint64
	keys
	// since is where the shelf ended when it got those keys. The checkpoints and the log up to there may need others.
	since Point
	// line tells its ledger from a rival.
	line line
	// renewBelow is zero, unless segments of history that begin below it may need another backup key, or any that were taken over.
	renewBelow uint64
	// checkpoint is the last one that was shipped with those keys, or zero. Its objects took checkpointBytes.
	checkpoint      Point
	checkpointBytes uint64
}

// keys has short hashes of what it takes to restore a backup: the key that encrypts it, and its shipper's node key and contracts.
// If that has only the public half of the key, its second key counts too.
type keys struct{ backup, shipper uint64 }

const (
	labelName = labelDir + "/%012d-%016x-%016x-%016x-%d-%016x-%d-%d-%d-%d-%d-%d-%d-%d-%d-%d"
	labelScan = labelDir + "/%d-%x-%x-%x-%d-%x-%d-%d-%d-%d-%d-%d-%d-%d-%d-%d"
)

func (l *Label) fields() []any {
	return []any{
		&l.serial, &l.shelf, &l.backup, &l.shipper, &l.line.epoch, &l.line.handover, &l.since.Epoch, &l.since.Height, &l.renewBelow,
		&l.checkpoint.Epoch, &l.checkpoint.Height, &l.checkpointBytes, &l.HistoryFrom,
		&l.Floors.Forgotten, &l.Floors.Own, &l.Floors.Common,
	}
}

func (l Label) name() string {
	var values []any
	for _, field := range l.fields() {
		values = append(values, *field.(*uint64))
	}
	return fmt.Sprintf(labelName, values...)
}

func parseLabel(name string) (l Label, ok bool) {
	ok = scans(name, labelScan, l.fields()...) && name == l.name()
	return l, ok
}

// isOf reports whether two labels are of one shelf, under the same keys.
func (l Label) isOf(other Label) bool {
	return l.shelf == other.shelf && l.keys == other.keys && l.since == other.since
}
