package validator

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// waiting is a ledger of four seats, and two observers that may ship.
type waiting struct {
	file          string
	began, after  time.Time
	seats         *wire.ValidatorSet
	first, second *wire.Validator
}

func newWaiting(t *testing.T) *waiting {
	l := &waiting{file: filepath.Join(t.TempDir(), shippersFile), began: time.Unix(1, 0), after: time.Unix(61, 0)}
	l.seats = &wire.ValidatorSet{}
	l.first, l.second = &wire.Validator{Name: "first", NodeKey: new(mesh.Key{1})[:]}, &wire.Validator{NodeKey: new(mesh.Key{3})[:]}
	for seat := range byte(4) {
		l.seats.Validators = append(l.seats.Validators, &wire.Validator{NodeKey: new(mesh.Key{2, seat})[:]})
	}
	return l
}

func (l *waiting) list(t *testing.T, shippers ...*wire.Validator) {
	var text []byte
	for _, v := range shippers {
		text = append(hex.AppendEncode(text, v.NodeKey), '\n')
	}
	if err := os.WriteFile(l.file, text, 0o600); err != nil {
		t.Fatal(err)
	}
}

func (l *waiting) waits(w *backupWait, at time.Time, heard hearing) bool {
	heard.seats = l.seats
	w.begin(l.file, false, l.after)
	w.weigh(at, heard)
	w.learn(heard.all, heard.reports)
	return w.holds()
}

func TestAShipperIsAwaitedBeforeItsAdmissionHasBeenReplayed(t *testing.T) {
	l := newWaiting(t)
	l.list(t, l.first)
	admitted := hearing{all: []*wire.Validator{l.first}}
	var replaying, dismissed backupWait
	if !l.waits(&replaying, l.began, hearing{}) || !l.waits(&replaying, l.after, hearing{}) ||
		!l.waits(&replaying, l.began, admitted) {
		t.Error("it has gone on without the observer's backup")
	}
	if l.waits(&replaying, l.began, hearing{all: admitted.all, reports: backupReports{{1}: {Readable: true, Answered: true}}}) {
		t.Error("it waits for a backup that has answered")
	}
	var overtaken backupWait
	if !l.waits(&overtaken, l.began, admitted) || l.waits(&overtaken, l.began, hearing{}) {
		t.Error("it waits for a shipper that it has seen leave")
	}
	if l.waits(&dismissed, l.after, hearing{replayed: true}) || len(dismissed.shippers) > 0 {
		t.Errorf("a shipper that has left is not forgotten: %v", dismissed.shippers)
	}
}

func TestOnlyAnAnswerEndsTheWaitForBackups(t *testing.T) {
	l := newWaiting(t)
	l.list(t, l.first, l.second)
	all := append([]*wire.Validator{l.first, l.second}, l.seats.Validators...)
	for name, c := range map[string]struct {
		reports             backupReports
		otherwise           bool
		atFirst, afterwards bool
	}{
		"silence":                {nil, false, true, true},
		"storage that is down":   {backupReports{{1}: {Readable: true}, {3}: {Readable: true}}, false, true, true},
		"a new backup":           {backupReports{{2, 0}: {Readable: true, Answered: true}}, false, true, true},
		"one backup given up":    {backupReports{{1}: {Answered: true}}, false, true, true},
		"one seat, that may lie": {backupReports{{2, 0}: {Running: true}}, false, true, true},
		"one backup of two":      {backupReports{{1}: {Readable: true, Answered: true}}, false, true, false},
		"a peer or the operator": {nil, true, true, false},
		"a running ledger":       {backupReports{{2, 0}: {Running: true}, {2, 1}: {Running: true}}, false, false, false},
	} {
		var w backupWait
		heard := hearing{all: all, reports: c.reports, replayed: true, otherwise: c.otherwise}
		atFirst, afterwards := l.waits(&w, l.began, heard), l.waits(&w, l.after, heard)
		if atFirst != c.atFirst || afterwards != c.afterwards {
			t.Errorf("with %s it waits at first: %v, and afterwards: %v", name, atFirst, afterwards)
		}
	}
}

func TestAFolderOfAReleaseThatKeptNoListWaitsForAnyBackup(t *testing.T) {
	l := newWaiting(t)
	for name, c := range map[string]struct {
		reports             backupReports
		atFirst, afterwards bool
	}{
		"no backup":            {backupReports{{1}: {Answered: true}}, false, false},
		"a validator is down":  {nil, true, false},
		"storage that is down": {backupReports{{1}: {Readable: true}}, true, true},
	} {
		var w backupWait
		w.begin(l.file, true, l.after)
		heard := hearing{all: []*wire.Validator{l.first}, reports: c.reports}
		atFirst, afterwards := l.waits(&w, l.began, heard), l.waits(&w, l.after, heard)
		if atFirst != c.atFirst || afterwards != c.afterwards {
			t.Errorf("with %s it waits at first: %v, and afterwards: %v", name, atFirst, afterwards)
		}
	}
}
