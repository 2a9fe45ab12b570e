package validator_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/blockpath"
)

func TestOneBackupStopsALedgerThatIsPutBackWithItsMarks(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		up, images := c.seats[:seven.Quorum], c.t.TempDir()
		c.ship(up[0])
		c.start(up...)
		c.add(0)
		c.until("it has shipped", up[0].hasShipped)
		c.stopTogether(up...)
		for _, v := range up {
			c.replaceFolder(filepath.Join(images, v.Name, "data"), v.Dir)
			c.replaceFolder(filepath.Join(images, v.Name, "keys"), filepath.Dir(v.MarkFile))
		}
		c.start(up...)
		for range 10 {
			c.add(0)
		}
		c.awaitBlocks(up[0], 1)
		c.stopTogether(up...)
		c.watchdog.Reset(patience)
		for _, v := range up {
			c.replaceFolder(v.Dir, filepath.Join(images, v.Name, "data"))
			c.replaceFolder(filepath.Dir(v.MarkFile), filepath.Join(images, v.Name, "keys"))
			v.Clock = func() time.Time { return time.Now().Add(time.Minute) }
		}
		c.start(up...)
		// Once one has stopped, the others may lack the block that would show it to them.
		c.until("a validator has stopped", func() bool {
			return slices.ContainsFunc(up, func(v *seated) bool {
				select {
				case <-v.ended:
					return true
				default:
					return false
				}
			})
		})
		for _, v := range up {
			v.cancel()
		}
		var stops error
		for _, v := range up {
			stops = errors.Join(stops, v.wait())
		}
		if !errors.Is(stops, blockpath.ErrRolledBack) {
			c.t.Fatal("they have stopped with", stops)
		}
		c.wantCount("from the backup", validator.Recovery{Storages: []*storage.Storage{up[0].Backup}})
	})
}
