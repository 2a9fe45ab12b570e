package blocklog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

func TestStartsThatAddLittleLeaveNoFileBehind(t *testing.T) {
	const starts = 100
	for name, adds := range map[string]uint64{"nothing": 0, "a block each": 1} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			l := must(Open(Config{FS: fs, Dir: "log", FileBytes: 1 << 20}))
			l.SetPledge(&simplexpb.Pledge{Voted: 7})
			top := uint64(0)
			for start := range uint64(starts) {
				for range adds {
					top++
					l.Add(hashAt(top), blockAt(top))
					l.Finalize(finalizationAt(top))
					l.AddSigned([]order.Signed{{Height: top, Digest: []byte("digest")}})
				}
				l.Seed = start
				l = reopen(t, l)
			}
			if files := must(fs.List("log")); len(files) > 2 {
				t.Errorf("%d starts have left %d files", starts, len(files))
			}
			l.FS = fs.CrashClone(vfs.CrashCloneCfg{})
			l = must(Open(l.Config))
			for height := uint64(1); height <= top; height++ {
				final, _ := l.Final(Position{Height: height})
				if l.Block(final.Hash) == nil || l.Finalization(final) == nil || l.Signed(height, final.Hash) == nil {
					t.Fatalf("block %d has lost a record", height)
				}
			}
			if l.Pledge().GetVoted() != 7 {
				t.Errorf("the pledge is %v", l.Pledge())
			}
		})
	}
}
