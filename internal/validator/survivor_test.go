package validator_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/mesh"
)

// The others open their archives slowly, so their links with the survivor are made while they have no cut to show.
func TestASurvivorLearnsOfACutFromValidatorsThatWereStillStarting(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	survivor, others := c.seats[6], c.seats[:6]
	c.start(c.seats...)
	c.add(0)
	c.checkpointed(c.seats...) // A call needs only five of them.
	c.stopTogether(c.seats...)
	older := t.TempDir()
	c.replaceFolder(older, others[0].Dir)
	c.start(c.seats...)
	c.ready(survivor)
	for range 30 { // It must not seem to be behind.
		c.add(0)
	}
	c.stopTogether(c.seats...)
	c.empty(others...)
	for _, v := range others {
		c.must(os.RemoveAll(strings.TrimSuffix(v.MarkFile, ".mark") + ".farewell"))
	}
	terms := &validator.CutRequest{File: filepath.Join(t.TempDir(), "main.cut")}
	c.wantCut(0, validator.Entering, validator.Recovery{Folders: []string{older}, Cut: terms}, others...)
	for _, v := range others {
		v.Files = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpList && strings.Contains(op.Path, "archive") {
				time.Sleep(200 * time.Millisecond)
			}
			return nil
		}))
	}
	quiet := new(quietUntilCut)
	survivor.Log = slog.New(slog.NewTextHandler(quiet, nil))
	survivor.WrapNetwork = func(network mesh.Sender) mesh.Sender {
		quiet.network = network
		return quiet
	}
	c.start(c.seats...)
	c.until("the survivor to enter the cut", func() bool { return survivor.health().Epoch == 1 })
}

// quietUntilCut is a validator's network and its log. It lets nothing out before the validator has learnt of a cut, since a peer
// that is asked for something may show the cut for that reason.
type quietUntilCut struct {
	network mesh.Sender
	learnt  atomic.Bool
}

func (q *quietUntilCut) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "the ledger's cut") {
		q.learnt.Store(true)
	}
	return len(line), nil
}

func (q *quietUntilCut) Send(to mesh.Key, channel mesh.Channel, message []byte) {
	if q.learnt.Load() {
		q.network.Send(to, channel, message)
	}
}
