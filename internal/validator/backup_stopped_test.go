package validator_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/validator/archive"
)

func TestAWorseBackupReplacesNoSoundOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	v := c.withOldSegments(2)[0]
	_, sound := c.backUp(v)
	rot := func(pattern string) {
		files, _ := filepath.Glob(pattern)
		for _, file := range files {
			contents, err := os.ReadFile(file)
			c.must(err)
			contents[10] ^= 1
			c.must(os.WriteFile(file, contents, 0o600))
		}
	}
	original := v.Dir
	for name, befall := range map[string]func(){
		"nothing":        func() {},
		"rotten state":   func() { rot(filepath.Join(v.Dir, "state", "*.sst")) },
		"rotten history": func() { rot(archive.PathOf(v.archiveDir(), 1)) },
		"lost history":   func() { c.loseSegment(v, 1) },
		"a new disk": func() {
			c.must(os.RemoveAll(v.Dir))
			c.start(v)
			c.until("it has a state", func() bool { return v.health().Name != "" && v.health().Seat == 0 })
			c.stop(v)
		},
	} {
		v.Dir = t.TempDir()
		c.must(os.CopyFS(v.Dir, os.DirFS(original)))
		befall()
		taken, _ := c.backUp(v)
		if err := taken.MayReplace(v.Config, bytes.NewReader(sound)); (err == nil) != (name == "nothing") {
			t.Errorf("after %s, it took %+v: %v", name, taken, err)
		}
	}
}
