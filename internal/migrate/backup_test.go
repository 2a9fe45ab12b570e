package migrate_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/validator"
)

func TestOldBackupsAndBackupsOfOldFoldersVerify(t *testing.T) {
	eachRelease(t, []string{"simplex", "comet", "handover"}, func(n *network) {
		backups := map[*node][]byte{}
		for _, name := range []string{"a-v1", "a-v2", "b-v1"} {
			if v := n.nodes[name]; v != nil {
				var backup bytes.Buffer
				_, err := validator.Backup(n.ctx, v.Config, &backup, 0)
				must(n.t, err)
				backups[v] = backup.Bytes()
			}
		}
		if v := n.nodes["b-v6"]; v != nil {
			backups[v] = read(n.t, n.dir, "papers", "b-v6.tar.gz")
		}
		for v, backup := range backups {
			found, err := validator.Verify(v.Config, bytes.NewReader(backup), validator.Trial{Scratch: n.t.TempDir()})
			if err != nil || found.Last == 0 || found.HistoryFrom != 1 {
				n.t.Errorf("the backup of %s holds %+v: %v", v.Name, found, err)
			}

			file := filepath.Join(n.t.TempDir(), "backup.tar.gz")
			must(n.t, os.WriteFile(file, backup, 0o600))
			v.Dir = n.t.TempDir()
			request := validator.Recovery{Validators: []validator.Config{v.Config}, Files: []string{file}}
			if v.Name == "b-v6" && v.Ledger.Format < 7 { // That release signed no backup, so the operator says that it believes the state.
				if validator.Recover(n.ctx, request, func(found *validator.Findings) { request.Chosen = found.States[0].Hash }) == nil {
					n.t.Error("the state of an unsigned backup was taken unasked")
				}
			}
			must(n.t, validator.Recover(n.ctx, request, func(rebuilt *validator.Findings) {
				// Its last few blocks may have had no certificates yet.
				if rebuilt.Height < found.Height || rebuilt.Height > found.Last || rebuilt.HistoryFrom != 1 || len(rebuilt.Faults) > 0 {
					n.t.Errorf("the backup of %s holds %+v, and a recovery finds %+v", v.Name, found, rebuilt)
				}
			}))
		}
	})
}
