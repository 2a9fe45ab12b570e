package validator_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// hoarder is honest until it has executed an epoch's last block. It then says nothing, and keeps that block's certificate.
type hoarder struct {
	mesh.Sender
	v        *seated
	silent   atomic.Bool
	handover *atomic.Pointer[wire.Certificate]
}

func (h *hoarder) Send(to mesh.Key, channel mesh.Channel, message []byte) {
	var notice nodepb.Notice
	if channel == mesh.Shares && proto.Unmarshal(message, &notice) == nil && (h.silent.Load() || h.v.health().Epoch > 0) {
		h.silent.Store(true)
		for _, share := range notice.GetShares() {
			if header := new(wire.Header); proto.Unmarshal(share.GetCertificate().GetHeader(), header) == nil && header.Next != nil {
				h.handover.Store(share.GetCertificate())
			}
		}
	}
	if !h.silent.Load() {
		h.Sender.Send(to, channel, message)
	}
}

// lagging loses what a validator sends in its first second, as a slow start would.
type lagging struct {
	mesh.Sender
	until time.Time
}

func (l lagging) Send(to mesh.Key, channel mesh.Channel, message []byte) {
	if time.Now().After(l.until) {
		l.Sender.Send(to, channel, message)
	}
}

type deaf struct{}

func (deaf) Receive(mesh.Peer, mesh.Channel, []byte) {}
func (deaf) Connected(mesh.Key)                      {}

// The leaver is honest, and is restarting as its seat changes hands. Two liars keep their shares of the handover
// to themselves, and show its certificate to the leaver alone. The control shows it to nobody.
func TestLiarsCannotRetireALeaverBeforeItHasSigned(t *testing.T) {
	for name, shown := range map[string]bool{"control": false, "shown": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "simplex")
			quiet := slog.New(slog.DiscardHandler)
			for _, v := range c.seats {
				v.LogBytes, v.Log = 0, quiet
			}
			leaver, liars := c.seats[3], c.seats[5:]
			var handover atomic.Pointer[wire.Certificate]
			for _, v := range liars {
				v.WrapNetwork = func(network mesh.Sender) mesh.Sender { return &hoarder{Sender: network, v: v, handover: &handover} }
			}
			c.start(c.seats...)
			c.ready(c.seats...)
			c.add(0)
			newcomer := c.approve(3)
			newcomer.Log = quiet
			c.stop(leaver)
			c.start(newcomer)
			c.until("a liar has the handover", func() bool { return handover.Load() != nil })
			c.stop(liars...)

			if shown {
				header := new(wire.Header)
				c.must(proto.Unmarshal(handover.Load().GetHeader(), header))
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				c.must(err)
				// Its roster has only the leaver's address, so it greets nobody else.
				next := proto.CloneOf(header.Next)
				for _, v := range next.Validators {
					v.NodeKey = nil
				}
				greeter, err := mesh.New(mesh.Config{
					Consortium: leaver.Genesis.ID, Name: "liar", Key: liars[0].Keys.Node, Listener: listener,
					Verifier: certify.NewVerifier(), Log: quiet,
					Roster: mesh.Roster{
						Validators: next, Guests: []*wire.Validator{leaver.public}, Handovers: []*wire.Certificate{handover.Load()},
					},
				})
				c.must(err)
				go func() { _ = greeter.Run(c.ctx, deaf{}) }()
			}
			leaver.WrapNetwork = func(network mesh.Sender) mesh.Sender { return lagging{network, time.Now().Add(time.Second)} }
			c.start(leaver)

			ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
			defer cancel()
			call := client.Call{Method: "main/counter.add", Signers: []client.Signer{alice}, Args: []byte(`{"padding": ""}`)}
			if _, err := c.client.Do(ctx, call); err != nil {
				t.Errorf("with the newcomer and four honest validators up, and the leaver's keys erased (%t): %v", leaver.erased.Load(), err)
			}
		})
	}
}

// Until a checkpoint has the old epoch's last certificates, a power cut would make the ledger need the leaver's shares again.
func TestALeaverKeepsItsKeysUntilItsHandoverIsOnDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	unblocked := make(chan struct{})
	unblock := sync.OnceFunc(func() { close(unblocked) })
	defer unblock()
	slow := func(v *seated) {
		v.LogBytes, v.Files = 0, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
			if syncs && strings.Contains(op.Path, "/archive/") && v.health().Epoch > 0 {
				<-unblocked
			}
			return nil
		}))
	}
	leaver := c.seats[3]
	for _, v := range c.seats {
		if v != leaver {
			slow(v)
		}
	}
	c.start(c.seats...)
	c.ready(c.seats...)
	newcomer := c.approve(3)
	slow(newcomer)
	c.start(newcomer)
	c.until("the epoch has changed", func() bool { return c.seats[0].health().Epoch > 0 })
	// A ledger runs only two checkpoints ahead of its disks, which is a few seconds. A slower call must wait for them.
	ended := make(chan error, 1)
	go func() {
		outcome, err := c.client.Do(c.ctx, client.Call{
			Method: "main/counter.add", Signers: []client.Signer{alice}, Args: []byte(`{"padding": ""}`), Patience: patience,
		})
		if err == nil && string(outcome.GetResult()) != fmt.Sprint(c.count+1) {
			err = fmt.Errorf("the count is %s", outcome.GetResult())
		}
		ended <- err
	}()
	c.until("the ledger has run the call, or has stopped", func() bool { return len(ended) > 0 || !c.seats[0].health().Ready })
	if time.Sleep(1500 * time.Millisecond); leaver.erased.Load() {
		t.Error("the leaver erased its keys while no seat had the handover on disk")
	}
	unblock()
	c.must(<-ended)
	c.until("the leaver has erased its keys", leaver.erased.Load)
}

func TestKeysAreErasedOnlyOnceARecordNamesThem(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	leaver := c.seats[3]
	failed, relaunches := make(chan struct{}), 0
	leaver.Log = slog.New(slog.NewTextHandler(watcher{"can record that", failed}, nil))
	leaver.Relaunch = func() error {
		if relaunches++; !leaver.erased.Load() {
			t.Error("it would load its keys again")
		}
		return errors.ErrUnsupported
	}
	obstacle := filepath.Join(leaver.Dir, "retired.reserved")
	c.must(os.Mkdir(obstacle, 0o700))
	c.start(c.seats...)
	c.ready(c.seats...)
	c.rotate(3)
	select {
	case <-failed:
	case <-leaver.ended:
	}
	if leaver.erased.Load() {
		t.Fatal("it has erased the keys without which it cannot start")
	}
	c.must(os.Remove(obstacle))
	if c.must(leaver.wait()); relaunches != 1 {
		t.Errorf("it left its memory behind %d times", relaunches)
	}

	// Its successor is given its disk, with both of its own keys or with one.
	heir := c.seats[3]
	c.stop(heir)
	heir.Dir = leaver.Dir
	for _, heir.Keys = range []certify.Keys{heir.Keys, {BLS: heir.Keys.BLS}} {
		c.start(heir)
		if err := heir.wait(); err == nil || heir.erased.Load() || validator.CheckData(heir.Config) == nil {
			t.Errorf("on a leaver's data it erased its own keys (%t), and ended with %v", heir.erased.Load(), err)
		}
	}
}

// watcher closes a channel at the one line of a log that has some text.
type watcher struct {
	text string
	seen chan struct{}
}

func (w watcher) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.text) {
		close(w.seen)
	}
	return len(line), nil
}
