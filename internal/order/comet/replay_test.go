package comet

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/wire"
)

func TestReplayingACopyWaitsForNoSync(t *testing.T) {
	dir := t.TempDir()
	log := openTestLog(t, dir)
	must(t, log.saveDecision(chainAt(1).decision("first")))
	must(t, log.close())
	var syncs atomic.Int64
	files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			syncs.Add(1)
		}
		return nil
	}))
	e := &engine{Config: order.Config{Dir: dir, Validators: validators, Log: quiet}}
	kept, err := e.replayOn(files, func(order.Block) (*wire.ValidatorSet, error) { return validators, nil })
	if err != nil || kept != 1 || syncs.Load() > 0 {
		t.Errorf("it has kept %d blocks, with %d syncs: %v", kept, syncs.Load(), err)
	}
}
