package validator_test

import (
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

// fullPart has one part of a folder on a disk of its own, which is full.
type fullPart struct {
	vfs.FS
	part string
}

func (f fullPart) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if filepath.Base(path) == f.part {
		return vfs.DiskUsage{AvailBytes: full, TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{AvailBytes: roomy, TotalBytes: 1 << 40}, nil
}

func TestTheDiskOfEachPartIsWatched(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	for seat, part := range []string{"archive", "order", "state"} {
		v := c.seats[seat]
		v.Files = fullPart{vfs.Default, part}
		c.start(v)
		c.until("it refuses for its "+part, func() bool { return v.reports("disk_refusing") })
	}
}

func TestABusyValidatorSaysToTryAnotherOnlyForItsOwnDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	var disks []*disk
	for _, v := range c.seats {
		disks = append(disks, v.giveDisk(vfs.Default, roomy))
	}
	disks[0].free.Store(full)
	c.start(c.seats...)
	signed, err := request.SignCall(&wire.Call{
		Version: limits.Version, Consortium: c.client.Trust().Consortium(), Method: "main/counter.add", Signers: []string{alice.Name},
		Id: "one", ExpiresMs: time.Now().Add(time.Hour).UnixMilli(),
	}, 1, alice.Key)
	c.must(err)
	batch := &wire.SubmitRequest{Items: []*wire.Item{{Signed: &wire.Item_Call{Call: signed}}}}
	says := func(v *seated, tryAnother bool) func() bool {
		transport := &http.Transport{TLSClientConfig: pin.Client(v.public.NodeKey), ForceAttemptHTTP2: true}
		t.Cleanup(transport.CloseIdleConnections)
		door := wireconnect.NewValidatorServiceClient(&http.Client{Transport: transport}, "https://"+v.public.ApiAddress)
		return func() bool {
			reply, err := door.Submit(c.ctx, connect.NewRequest(batch))
			return err == nil && slices.ContainsFunc(reply.Msg.Declines, func(d *wire.Decline) bool {
				return d.Code == request.Busy && d.TryAnother == tryAnother
			})
		}
	}
	c.until("the one that is full says to try another", says(c.seats[0], true))

	for _, d := range disks[1:][:seven.Faulty+1] {
		d.free.Store(full)
	}
	c.until("it says that the ledger is busy", says(c.seats[0], false))
	c.until("so does one that has room", says(c.seats[seven.Seats-1], false))
}

func TestALedgerWithThreeFullDisksRefusesWhatItsValidatorsCannot(t *testing.T) {
	t.Parallel()
	c := newPair(t, []client.Signer{alice})
	left, right := c.seats[:seven.Quorum], c.seats[seven.Seats:][:seven.Quorum]
	var disks []*disk
	for _, v := range right[:seven.Faulty+1] {
		disks = append(disks, v.giveDisk(vfs.Default, full))
	}
	c.start(slices.Concat(left, right)...)
	for _, v := range right {
		c.until("all refuse", func() bool {
			return slices.ContainsFunc(v.health().Warnings, func(warning string) bool { return strings.Contains(warning, "busy") })
		})
	}
	call := client.Call{Method: "left/pay.spread", Signers: []client.Signer{alice}, Args: []byte(`{"calls": 1}`), Patience: -1}
	c.until("a call is refused for that", func() bool {
		outcome, err := c.client.Do(c.ctx, call)
		if err == nil {
			t.Fatal("a call committed")
		}
		return outcome != nil && outcome.GetFault().GetCause() == string(reason.DisksFull)
	})

	disks[0].free.Store(roomy)
	call.Patience = patience
	_, err := c.client.Do(c.ctx, call)
	c.must(err)
}

func TestAValidatorWhoseDiskHangsStillStops(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, hanging := c.seats[:seven.Quorum], make(chan struct{})
	hang := sync.OnceFunc(func() { close(hanging) })
	up[0].Files = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite {
			hang()
			select {}
		}
		return nil
	}))
	up[0].Log, up[0].StopPatience = slog.New(slog.DiscardHandler), 0
	c.start(up...)
	<-hanging
	up[0].cancel()
	select {
	case <-up[0].ended:
		if up[0].err == nil {
			t.Error("it calls that a clean stop")
		}
	case <-c.ctx.Done():
		t.Fatal("it is still running")
	}
}
