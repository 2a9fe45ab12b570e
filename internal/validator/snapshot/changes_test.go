package snapshot_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/snapshot"
	"harbourline.example/calltree/internal/validator/store"
)

// A checkpoint of so many values is written as tables, or as a batch.
const large, small = 30, 2

// follower is a seat that goes through checkpoints.
type follower struct {
	*ledger
	*store.Store
	options store.Options
	server  *snapshot.Server
	height  uint64
}

func (l *ledger) follower(seat int) *follower {
	f := &follower{ledger: l, options: store.Options{FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler), Failed: func(error) {}}}
	f.open()
	f.server = snapshot.NewServer(l.config(seat, nil))
	l.nodes.Store(key(seat), f.server)
	l.t.Cleanup(func() {
		if seat != asker {
			f.server.Close()
		}
		must(l.t, f.Close())
	})
	return f
}

func (f *follower) open() {
	var err error
	f.Store, err = store.Open(f.options)
	must(f.t, err)
}

func savedAt(history string, height uint64) []byte { return fmt.Append(nil, history, height) }

// pass commits checkpoints that each add some keys, overwrite others, and delete one.
func (f *follower) pass(history string, sizes ...int) *follower {
	for _, size := range sizes {
		f.height++
		noise, value := rand.NewChaCha8([32]byte{history[0], byte(f.height)}), make([]byte, 100<<10)
		for n := range size {
			_, _ = noise.Read(value)
			f.Set(fmt.Sprint(n%3, "/", n+int(f.height)), value)
		}
		f.Delete(fmt.Sprint("0/", f.height-1))
		frozen, saved := f.Freeze(), savedAt(history, f.height)
		frozen.Keeping = f.server.Keeping()
		must(f.t, f.Commit(frozen, encode(&nodepb.Checkpoint{Height: f.height, Saved: saved})))
		f.server.Follow(f.height, snapshot.Name(saved), frozen.Changes, 1<<30)
		f.server.Add(f.height, f.Snapshot())
	}
	return f
}

func (f *follower) leap() (*nodepb.Checkpoint, error) {
	f.server.Close()
	must(f.t, f.Close())
	defer f.open()
	patch, err := store.OpenPatch(f.options)
	must(f.t, err)
	record, err := f.fetcher().FetchChanges(f.t.Context(), f.height, patch)
	if err == nil {
		must(f.t, patch.Commit(encode(record)))
	}
	must(f.t, patch.Close())
	return record, err
}

func (f *follower) contents() map[string][]byte {
	var record nodepb.Checkpoint
	encoded, err := f.Record()
	must(f.t, errors.Join(err, proto.Unmarshal(encoded, &record)))
	all := map[string][]byte{"": record.GetSaved()}
	f.Scan("", "", func(key string, value []byte) bool { all[key] = value; return true })
	return all
}

func TestChangesBringTheHonestStateThoughTwoSeatsForgeOthers(t *testing.T) {
	t.Parallel()
	l := &ledger{t: t}
	l.follower(1).pass("good", large, small).pass("bad", large, small, large)
	l.follower(2).pass("good", large, small).pass("bad", large, small, large)
	var honest *follower
	for seat := 3; seat < 6; seat++ {
		honest = l.follower(seat).pass("good", large, small, large, small, large)
	}
	returner := l.follower(asker).pass("good", large, small)
	record, err := returner.leap()
	must(t, err)
	got, want := returner.contents(), honest.contents()
	if record.GetHeight() != honest.height || len(got) != len(want) {
		t.Errorf("it has %d keys at height %d, want %d", len(got), record.GetHeight(), len(want))
	}
	for key, value := range want {
		if !bytes.Equal(got[key], value) {
			t.Errorf("key %q has %.20q, want %.20q", key, got[key], value)
		}
	}
}

func TestChangesAreNotLaidOverAnotherCheckpointOfTheSameHeight(t *testing.T) {
	t.Parallel()
	l := &ledger{t: t}
	for seat := 1; seat < 6; seat++ {
		l.follower(seat).pass("good", small, large)
	}
	if _, err := l.follower(asker).pass("lost", small).leap(); !errors.Is(err, snapshot.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

func TestAQuietLedgerSoonKeepsNoChanges(t *testing.T) {
	t.Parallel()
	f := (&ledger{t: t}).follower(1).pass("good", large, small)
	for range 100 {
		if store.FolderBytes(f.options.FS, store.ChangesDir) == 0 {
			break
		}
		f.pass("good", 1)
	}
	if f.height < 10 || f.height > 100 || f.server.Keeping() != store.KeepIfBusy {
		t.Errorf("it kept them for %d checkpoints", f.height)
	}
}

type lookoutPost struct {
	*snapshot.Lookout
	inTurn sync.Mutex
	urged  chan bool
}

func (p *lookoutPost) Receive(from order.NodeKey, message []byte) {
	p.inTurn.Lock()
	defer p.inTurn.Unlock()
	p.urged <- p.Lookout.Receive(from, message, committee.Set)
}

func TestALeapNeedsThreeSeatsThatAreFarAhead(t *testing.T) {
	t.Parallel()
	l := &ledger{t: t}
	for seat := 1; seat <= 3; seat++ {
		l.follower(seat).pass("good", small, large, large, large)
	}
	for reached, far := range map[uint64]bool{1: true, 2: false} {
		post := &lookoutPost{Lookout: snapshot.NewLookout(l.config(asker, nil)), urged: make(chan bool)}
		l.nodes.Store(key(asker), post)
		post.Ask(snapshot.Name(savedAt("good", 1)), reached, key(1), key(2), key(3))
		for answers := 1; answers <= 3; answers++ {
			if urged := <-post.urged; urged != (far && answers == 3) {
				t.Errorf("at height %d, after %d answers, it leaps: %t", reached, answers, urged)
			}
		}
	}
}

func TestStaleSeatsVouchForNoChanges(t *testing.T) {
	t.Parallel()
	l := &ledger{t: t}
	l.follower(1).pass("good", small, large)
	l.follower(2).pass("good", small, large)
	l.follower(3).pass("good", small, large).server.Stale = func() *nodepb.Stale { return &nodepb.Stale{Mustered: true} }
	for seat := 4; seat < 7; seat++ { // They have the asker pin the changes everywhere.
		l.nodes.Store(key(seat), lister{link{ledger: l, from: key(seat)}, 2})
	}
	if _, err := l.follower(asker).pass("good", small).leap(); !errors.Is(err, snapshot.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

// lister says that it has a checkpoint, and does no more.
type lister struct {
	link
	height uint64
}

func (l lister) Receive(from order.NodeKey, _ []byte) {
	l.Send(from, encode(&nodepb.Transfer{Step: &nodepb.Transfer_Held{Held: &nodepb.Held{Heights: []uint64{l.height}}}}))
}

// No block leads into a cut, so its checkpoint comes without changes.
func TestNoChangesLeadOverACut(t *testing.T) {
	t.Parallel()
	l := &ledger{t: t}
	for seat := 1; seat < 6; seat++ {
		f := l.follower(seat).pass("good", small, large)
		f.height++
		f.server.Follow(f.height, snapshot.Name(savedAt("cut", f.height)), nil, 1<<30)
		f.pass("cut", large)
	}
	for _, sizes := range [][]int{{small}, {small, large}} {
		if _, err := l.follower(asker).pass("good", sizes...).leap(); !errors.Is(err, snapshot.ErrUnavailable) {
			t.Errorf("from checkpoint %d, got %v", len(sizes), err)
		}
	}
}

type mailbox chan []byte

func (m mailbox) Receive(_ order.NodeKey, message []byte) { m <- message }

// A validator that is stuck would otherwise tell its operator that too few seats have a snapshot.
func TestAListOfChangesIsNotTakenForAListOfSnapshots(t *testing.T) {
	t.Parallel()
	l, answers := &ledger{t: t}, make(mailbox)
	l.follower(1).pass("good", small)
	l.nodes.Store(key(asker), answers)
	snapshot.NewLookout(l.config(asker, nil)).Ask(snapshot.Name(savedAt("older", 0)), 1, key(1))
	if held, _ := snapshot.ParseAnswer(<-answers); held != nil {
		t.Errorf("the seat seems to hold the checkpoints %v", held.Heights)
	}
}
