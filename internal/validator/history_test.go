package validator_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// wantHistory checks that the history lists every call that has committed, once and in order. It begins with an ordered
// query, so it waits as long as add does.
func (c *cluster) wantHistory(span client.Range) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, patience)
	defer cancel()
	count := int64(firstCount)
	for entry, err := range c.client.History(ctx, alice, "main", span) {
		c.must(err)
		if outcome := entry.GetOutcome(); outcome.GetStatus() == wire.Status_STATUS_COMMITTED {
			if count++; string(outcome.GetResult()) != fmt.Sprint(count) {
				c.t.Fatalf("the history has %s in the place of %d", outcome.GetResult(), count)
			}
		}
	}
	if count != c.count {
		c.t.Fatalf("the history ends at %d, not %d", count, c.count)
	}
}

// reports says whether one of a validator's gauges is 1.
func (v *seated) reports(gauge string) bool {
	return strings.Contains(string(v.get("/metrics")), fmt.Sprintf(`calltree_%s{ledger="main",validator=%q} 1`+"\n", gauge, v.Name))
}

// archiveCut drops what a validator sends about the archive.
type archiveCut struct{ mesh.Sender }

func (a archiveCut) Send(to mesh.Key, channel mesh.Channel, message []byte) {
	if channel != mesh.Archive {
		a.Sender.Send(to, channel, message)
	}
}

// disk has as much space left as a test says, of a terabyte.
type disk struct {
	vfs.FS
	free atomic.Uint64
}

const (
	roomy   = 1 << 39
	filling = 10 << 30
	full    = 100 << 20
)

func (v *seated) giveDisk(files vfs.FS, free uint64) *disk {
	d := &disk{FS: files}
	d.free.Store(free)
	v.Files = d
	return d
}

func (d *disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free.Load(), TotalBytes: 1 << 40}, nil
}

func TestNewcomersInheritTheHistory(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		c.start(c.seats...)
		c.add(0)
		var founders []*seated
		for seat := range seven.Seats {
			founders = append(founders, c.rotate(seat))
		}
		for _, v := range founders {
			c.must(v.wait())
		}
		c.stop(c.seats[:2]...)
		c.wantHistory(client.Range{From: client.Cursor{Height: 1}})
	})
}

// The founders lend nothing while they have seats, and lose their links as they leave. So every seat changes hands before
// any newcomer has copied a block.
func TestHistoryOutlastsRotationsThatAreQuickerThanCopying(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	founders := slices.Clone(c.seats)
	for _, v := range founders {
		v.WrapNetwork = func(network mesh.Sender) mesh.Sender { return archiveCut{network} }
	}
	c.start(founders...)
	c.add(0)
	for seat, leaver := range founders {
		c.seats[seat] = c.approve(seat)
		c.start(c.seats[seat])
		c.until("the leaver has erased its keys", leaver.erased.Load)
		c.stop(leaver)
		c.ready(c.seats[seat])
		c.add(0)
	}
	keeper := founders[6]
	keeper.Keys = certify.Keys{}
	c.stop(c.seats[6])
	c.start(keeper)

	stranger, err := pin.Certificate(alice.Key)
	c.must(err)
	web := &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{stranger}, InsecureSkipVerify: true},
	}}
	c.until("the keeper has turned a member away", func() bool {
		response, err := web.Post("https://"+keeper.PeerListen, "", nil)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusForbidden
	})
	health, metrics := keeper.health(), string(keeper.get("/metrics"))
	if health.Ready || !strings.Contains(health.Stalled, "replaced") ||
		!strings.Contains(metrics, "go_goroutines") || strings.Contains(metrics, "calltree_") {
		t.Errorf("the keeper has the health %+v, and the metrics %.200q", health, metrics)
	}
	for _, v := range c.seats[:6] {
		c.until(v.Name+" has the first block", func() bool { return v.reports("history_from_height") })
	}
	select {
	case <-keeper.ended:
		t.Fatalf("the keeper ended before its successor had the history: %v", keeper.err)
	default:
	}
	c.start(c.seats[6])
	c.must(keeper.wait())
	c.stop(c.seats[:2]...)
	c.wantHistory(client.Range{})
}

func TestAKeeperFinishesThoughEverySeatThatItKnewWasReplacedWhileItWasDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.start(c.seats...)
	c.add(0)
	keeper := c.rotate(0)
	c.until("the leaver has erased its keys", keeper.erased.Load)
	c.stop(keeper)
	var leavers []*seated
	for seat := range seven.Seats {
		leavers = append(leavers, c.rotate(seat))
	}
	c.watchdog.Reset(patience)
	for _, v := range leavers { // No seat then wants anything of a keeper.
		c.must(v.wait())
	}
	keeper.Keys = certify.Keys{}
	c.start(keeper)
	c.must(keeper.wait())
}

func TestHistoryUpToACheckpointSurvivesAPowerCutOfAllSeven(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	var lead atomic.Int64
	var memories []*vfs.MemFS
	for _, v := range c.seats {
		memory, dir := vfs.NewCrashableMem(), filepath.Join(v.Dir, "archive")
		c.must(memory.MkdirAll(dir, 0o700))
		for ; dir != "/"; dir = filepath.Dir(dir) {
			parent, err := memory.OpenDir(filepath.Dir(dir))
			c.must(err)
			c.must(errors.Join(parent.Sync(), parent.Close()))
		}
		memories = append(memories, memory)
		v.giveDisk(memory, roomy)
		v.Clock = func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
	}
	c.start(c.seats...)
	c.add(0)
	for _, v := range c.seats {
		c.until(v.Name+" has saved the first call", func() bool {
			lead.Add(int64(limits.CheckpointEveryMs * time.Millisecond))
			c.add(0)
			return v.checkpoints() >= 3
		})
	}
	c.stop(c.seats...)
	for seat, v := range c.seats {
		v.giveDisk(memories[seat].CrashClone(vfs.CrashCloneCfg{}), roomy)
	}
	c.start(c.seats...)
	c.add(0)
	c.wantHistory(client.Range{From: client.Cursor{Height: 1}})
}

// checkpoints returns how many a validator has written since it started.
func (v *seated) checkpoints() (count int) {
	_, rest, _ := strings.Cut(string(v.get("/metrics")), `calltree_block_phase_seconds_count{ledger="main",phase="checkpoint",`)
	_, rest, _ = strings.Cut(rest, " ")
	_, _ = fmt.Sscan(rest, &count)
	return count
}

func TestHistoryOutlastsTheLossOfEveryState(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	for _, v := range c.seats {
		v.LogBytes = 0
	}
	c.start(c.seats...)
	c.add(0)
	c.add(0)
	c.stop(c.seats...)
	for _, v := range c.seats {
		c.must(os.RemoveAll(filepath.Join(v.Dir, "state")))
	}
	c.start(c.seats...)
	c.add(0)
	c.wantHistory(client.Range{})
}

func TestFullDisksRefuseCallsButNotReadsOrGovernanceAndLoseNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	var disks []*disk
	for _, v := range c.seats {
		disks = append(disks, v.giveDisk(vfs.Default, filling))
	}
	c.start(c.seats...)
	c.add(0)
	c.ready(c.seats...)
	if v := c.seats[0]; !v.reports("disk_filling") || v.reports("disk_refusing") {
		t.Fatal("a filling disk should warn, and refuse nothing")
	}
	for seat := range seven.Faulty {
		disks[seat].free.Store(full)
		c.until("a full one refuses", func() bool { return c.seats[seat].reports("disk_refusing") })
	}
	c.add(0)

	disks[seven.Faulty].free.Store(full)
	for _, v := range c.seats {
		c.until("all refuse", func() bool { return v.reports("disk_refusing") })
	}
	impatient := client.New(client.Config{Trust: c.client.Trust()})
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	call := client.Call{Method: "main/counter.add", Signers: []client.Signer{alice}, Args: []byte(`{"padding": ""}`)}
	_, err := impatient.Do(ctx, call)
	if impatient.Close(); err == nil {
		t.Fatal("a call committed")
	}
	c.wantHistory(client.Range{})
	c.approve(6)

	disks[0].free.Store(roomy)
	c.add(0)
}

func TestFollowerThatStartsDuringAnOutageWaitsItOut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.start(c.seats...)
	c.add(0)
	c.stop(c.seats...)
	first := make(chan error, 1)
	go func() {
		for _, err := range c.client.History(context.WithoutCancel(c.ctx), alice, "main", client.Range{Follow: true}) {
			first <- err
			return
		}
	}()
	select {
	case err := <-first:
		t.Fatal("it gave up:", err)
	case <-time.After(client.DefaultPatience + 2*time.Second):
	}
	c.start(c.seats...)
	c.until("it has an entry", func() bool { return len(first) > 0 })
	c.must(<-first)
}
