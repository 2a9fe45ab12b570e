package validator_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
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

// repacked returns a backup whose headers have been shown to a function, which may change them.
func (c *cluster) repacked(backup []byte, visit func(*tar.Header)) []byte {
	unzipped, err := gzip.NewReader(bytes.NewReader(backup))
	c.must(err)
	var out bytes.Buffer
	zipped := gzip.NewWriter(&out)
	from, to := tar.NewReader(unzipped), tar.NewWriter(zipped)
	for header, err := from.Next(); !errors.Is(err, io.EOF); header, err = from.Next() {
		c.must(err)
		visit(header)
		c.must(to.WriteHeader(header))
		_, err = io.CopyN(to, from, header.Size)
		c.must(err)
	}
	c.must(errors.Join(to.Close(), zipped.Close()))
	return out.Bytes()
}

func TestABackupWithoutKeysHasAFarewellOnlyIfTheFolderIsStale(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.withOldSegments(0)
	v, keys, own := up[0], up[0].Keys, up[0].Dir
	defer func() { v.Keys, v.Dir = keys, own }()
	for name, dir := range map[string]string{"its own": own, "a peer's": up[1].Dir, "a lost": filepath.Join(own, "lost")} {
		v.Keys.Node, v.Dir = nil, dir
		_, backup := c.backUp(v)
		has := false
		c.repacked(backup, func(header *tar.Header) {
			has = has || strings.Contains(header.Name, "farewell/")
			part, _, inside := strings.Cut(header.Name, "/")
			if inside && header.Typeflag != tar.TypeXGlobalHeader && part != "archive" && part != "order" && part != "state" {
				t.Errorf("earlier releases refuse a backup that names %s", header.Name)
			}
		})
		if has != (dir != own) {
			t.Errorf("the backup of %s folder has a farewell: %v", name, has)
		}
	}
}

func TestAnOlderCopyReplacesNoBackupThatStatesNoTime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	var taken [2]validator.Taken
	var last []byte
	for i := range taken {
		c.start(up...)
		c.add(0)
		c.awaitBlocks(up[0], 1)
		c.stopTogether(up...)
		c.watchdog.Reset(patience)
		taken[i], last = c.backUp(up[0])
	}
	last = c.repacked(last, func(header *tar.Header) { delete(header.PAXRecords, "CALLTREE.time") })
	err := taken[0].MayReplace(up[0].Config, bytes.NewReader(last))
	if err == nil || !strings.Contains(err.Error(), "earlier block") {
		t.Error("of the older copy it says", err)
	}
	c.must(taken[1].MayReplace(up[0].Config, bytes.NewReader(last)))
}
