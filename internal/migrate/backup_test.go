package migrate_test

import (
	"bytes"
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

			// A sound log loses nothing by being salvaged, even if an epoch ends in it.
			v.Dir = n.t.TempDir()
			_, _, err = validator.Salvage(v.Config, bytes.NewReader(backup))
			must(n.t, err)
			var salvaged bytes.Buffer
			_, err = validator.Backup(n.ctx, v.Config, &salvaged, 0)
			must(n.t, err)
			if again, err := validator.Verify(v.Config, &salvaged, validator.Trial{Scratch: n.t.TempDir()}); err != nil || again != found {
				n.t.Errorf("the backup of %s holds %+v, and once salvaged %+v: %v", v.Name, found, again, err)
			}
		}
	})
}
