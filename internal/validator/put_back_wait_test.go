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

func TestAShipperIsAwaitedBeforeItsAdmissionHasBeenReplayed(t *testing.T) {
	key, file, now := mesh.Key{1}, filepath.Join(t.TempDir(), shippersFile), time.Unix(1, 0)
	observer := &wire.Validator{Name: "observer", NodeKey: key[:]}
	if err := os.WriteFile(file, []byte(hex.EncodeToString(key[:])), 0o600); err != nil {
		t.Fatal(err)
	}
	set := &wire.ValidatorSet{}
	for seat := range byte(4) {
		set.Validators = append(set.Validators, &wire.Validator{NodeKey: new(mesh.Key{2, seat})[:]})
	}
	waits := func(w *backupWait, at time.Time, reports backupReports, observers ...*wire.Validator) bool {
		w.begin(file, now.Add(time.Minute))
		w.weigh(at, set, observers, reports)
		w.learn(observers, reports)
		return w.holds()
	}
	var replaying, dismissed backupWait
	if !waits(&replaying, now, nil) || !waits(&replaying, now, nil, observer) {
		t.Error("it has gone on without the observer's backup")
	}
	if waits(&replaying, now, backupReports{key: {Readable: true, Answered: true}}, observer) {
		t.Error("it waits for a backup that has answered")
	}
	var overtaken backupWait
	if !waits(&overtaken, now, nil, observer) || waits(&overtaken, now, nil) {
		t.Error("it waits for a shipper that it has seen leave")
	}
	if waits(&dismissed, now.Add(time.Minute), nil) || len(dismissed.shippers) > 0 {
		t.Errorf("a shipper that has left is not forgotten: %v", dismissed.shippers)
	}
}
