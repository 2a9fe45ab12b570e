package validator_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAValidatorRemembersItsStorageAfterLosingItsData(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	pass, v := c.hastened(), c.seats[0]
	dir := c.ship(v)
	c.start(c.seats...)
	pass(2, 0)
	c.until("it has shipped", v.hasShipped)
	c.stop(v)
	c.must(errors.Join(os.RemoveAll(v.Dir), os.Rename(dir, filepath.Join(t.TempDir(), "disk")), os.Mkdir(dir, 0o700)))
	c.start(v)
	c.until("it refuses the mount point", func() bool {
		if shipped := shelved(dir, v, "*"); len(shipped) > 0 {
			t.Fatal("it has shipped", shipped)
		}
		return v.warns("Mount its disk")
	})
}
