package validator_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/recovery"
	"harbourline.example/calltree/internal/validator/store"
)

const forgedKey = "counter/forged"

// forge adds a key to a stopped validator's state, and leaves its checkpoint as it is.
func (c *cluster) forge(v *seated) {
	state, err := store.OpenQuietly(filepath.Join(v.Dir, "state"), 1<<20)
	c.must(err)
	record, err := state.Record()
	c.must(err)
	state.Set(forgedKey, []byte("rtrue"))
	c.must(errors.Join(state.Commit(state.Freeze(), record), state.Close()))
}

func (c *cluster) isForged(v *seated) (forged bool) {
	c.must(store.Peek(filepath.Join(v.Dir, "state"), func(_ []byte, get func(string) []byte) { forged = get(forgedKey) != nil }))
	return forged
}

// handIn returns a file from each of some stopped validators.
func (c *cluster) handIn(validators ...*seated) (files []string) {
	for _, v := range validators {
		_, backup := c.backUp(v)
		files = append(files, filepath.Join(c.t.TempDir(), "backup.tar.gz"))
		c.must(os.WriteFile(files[len(files)-1], backup, 0o600))
	}
	return files
}

func (c *cluster) loseParts(v *seated, parts ...string) {
	for _, part := range parts {
		c.must(os.RemoveAll(filepath.Join(v.Dir, part)))
	}
}

// loseFarewells leaves stopped validators as a kill would have.
func (c *cluster) loseFarewells(validators ...*seated) {
	for _, v := range validators {
		c.must(os.RemoveAll(strings.TrimSuffix(v.MarkFile, ".mark") + ".farewell"))
	}
}

func TestNoOperatorIsBelievedAgainstTheOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, v, liar := c.seats[:5], c.seats[3], c.seats[4]
	var shipped []*storage.Storage
	for _, shipper := range up[:3] {
		c.ship(shipper)
		shipped = append(shipped, shipper.Backup)
	}
	liar.LogBytes = 0
	c.start(up...)
	c.add(0)
	c.checkpointed(up...)
	c.awaitCheckpoint(liar)
	c.stopTogether(up...)
	c.forge(liar)
	forgery := c.handIn(liar)
	wantDispute := func(request validator.Recovery) []*recovery.State {
		t.Helper()
		c.empty(v)
		found, err := c.recoverAsGiven(request, v)
		if !errors.Is(err, recovery.ErrDisputed) || len(c.filesOf(v.Dir)) > 0 {
			t.Fatalf("want a dispute that changes nothing, and found %+v: %v", found, err)
		}
		return found.States
	}
	wantTruth := func(request validator.Recovery) {
		t.Helper()
		c.empty(v)
		found := c.wantFate(validator.Restored, request, v)
		if c.isForged(v) || !strings.Contains(fmt.Sprint(found.Faults), forgery[0]) {
			t.Fatalf("the forgery was taken, or was not named: %+v", found)
		}
	}

	wantTruth(validator.Recovery{Storages: shipped, Files: forgery})
	// The liar gains nothing by handing its state in three times.
	few := validator.Recovery{Storages: shipped[:2], Files: append(c.handIn(liar), forgery...), Folders: []string{liar.Dir}}
	for _, state := range wantDispute(few) {
		if strings.Contains(state.Sources()[0], "shipped") {
			few.Chosen = state.Hash
		}
	}
	wantTruth(few)

	// The ledger goes on unshipped, and the liar withholds the blocks by which the others could reach its checkpoint.
	for _, shipper := range up {
		shipper.Backup = nil
	}
	c.start(up...)
	c.add(0)
	c.awaitCheckpoint(liar)
	c.stopTogether(up...)
	c.loseParts(liar, "order")
	c.loseFarewells(v)
	wantDispute(validator.Recovery{Storages: shipped[:1], Folders: []string{liar.Dir}})
}

func TestAStateThatIsOneOperatorsWordIsNotTakenUnasked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, v, liar := c.seats[:5], c.seats[3], c.seats[4]
	c.ship(liar)
	shipped := validator.Recovery{Storages: []*storage.Storage{liar.Backup}}
	c.start(up...)
	c.add(0)
	c.checkpointed(up...)
	c.until("it has shipped", liar.hasShipped)
	c.stopTogether(up...)
	own, others := c.handIn(v), c.handIn(up[:2]...)
	c.forge(liar)
	impostor := &seated{Config: liar.Config}
	impostor.Name = v.Name
	try := func(request validator.Recovery) (validator.Findings, error) {
		c.empty(v)
		request.Cut = c.byCut()
		return c.recoverAsGiven(request, v)
	}

	for name, request := range map[string]validator.Recovery{
		"a shipped backup":                shipped,
		"a file":                          {Files: c.handIn(liar)},
		"a folder":                        {Folders: []string{liar.Dir}},
		"a file in the operator's name":   {Files: c.handIn(impostor)},
		"its own file with another state": {Files: []string{c.withStateOf(liar, own[0])}},
		"two operators' files":            {Files: others},
	} {
		found, err := try(request)
		if !errors.Is(err, recovery.ErrUnvouched) || found.Draft != nil {
			t.Fatalf("with only %s, it found %+v: %v", name, found, err)
		}
		if request.Chosen = found.States[0].Hash; name != "a shipped backup" {
			continue
		}
		if _, err := try(request); err != nil {
			t.Errorf("with %s and its hash: %v", name, err)
		}
	}
	for name, request := range map[string]validator.Recovery{
		"its own file":            {Files: own},
		"two files and a shipper": {Files: others, Storages: shipped.Storages},
		"a trusted shipper":       {Storages: shipped.Storages, Trusted: [][]byte{liar.public.NodeKey}},
	} {
		if _, err := try(request); err != nil {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

// withStateOf returns a copy of a backup that has a validator's state, and all else as it was.
func (c *cluster) withStateOf(v *seated, backup string) string {
	var out bytes.Buffer
	zipped := gzip.NewWriter(&out)
	files := tar.NewWriter(zipped)
	take := func(path string, wanted func(name string) bool) {
		contents, err := os.ReadFile(path)
		c.must(err)
		unzipped, err := gzip.NewReader(bytes.NewReader(contents))
		c.must(err)
		from := tar.NewReader(unzipped)
		for header, err := from.Next(); err == nil; header, err = from.Next() {
			if wanted(header.Name) {
				c.must(files.WriteHeader(header))
				_, err = io.Copy(files, from)
				c.must(err)
			}
		}
	}
	isState := func(name string) bool { return strings.HasPrefix(name, "state/") }
	isSignature := func(name string) bool { return strings.Contains(name, "/signed/") }
	take(backup, func(name string) bool { return !isState(name) && !isSignature(name) })
	take(c.handIn(v)[0], isState)
	take(backup, isSignature)
	path := filepath.Join(c.t.TempDir(), "changed.tar.gz")
	c.must(errors.Join(files.Close(), zipped.Close(), os.WriteFile(path, out.Bytes(), 0o600)))
	return path
}

func TestALogProvesItsBlocksFinal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:5]
	c.start(up...)
	c.add(0)
	c.checkpointed(up...)
	c.stopTogether(up...)
	lastKept := func() uint64 {
		request := validator.Recovery{Folders: []string{up[0].Dir}, Cut: c.byCut(), DryRun: true, Scratch: t.TempDir()}
		return c.wantFate(validator.Awaiting, request, c.seats[6]).Height
	}
	last := lastKept()
	log, err := blocklog.Open(blocklog.Config{FS: vfs.Default, Dir: filepath.Join(up[0].Dir, "order"), FileBytes: 1 << 20})
	c.must(err)
	hash := blocklog.Hash{1}
	finalization := log.Latest(0)
	finalization.Statement.Height, finalization.Statement.Hash = last+1, hash[:]
	log.Add(hash, &simplexpb.Block{Height: last + 1})
	log.Finalize(finalization)
	c.must(log.Close())
	if kept := lastKept(); kept != last {
		t.Errorf("the cut keeps block %d, and the last true one is %d", kept, last)
	}
}
