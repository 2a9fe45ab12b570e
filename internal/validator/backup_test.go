package validator_test

import (
	"bytes"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

func (c *cluster) backUp(v *seated) (validator.Taken, []byte) {
	c.t.Helper()
	var backup bytes.Buffer
	taken, err := validator.Backup(c.ctx, v.Config, &backup, 0)
	c.must(err)
	return taken, backup.Bytes()
}

func (c *cluster) verify(backup []byte, historyFrom uint64) (validator.Verified, error) {
	trial := validator.Trial{Scratch: c.t.TempDir(), HistoryFrom: historyFrom}
	return validator.Verify(c.seats[1].Config, bytes.NewReader(backup), trial)
}

// restore gives validators new disks, with a backup on them.
func (c *cluster) restore(backup []byte, validators ...*seated) {
	c.t.Helper()
	for _, v := range validators {
		v.Dir = c.t.TempDir()
		_, err := validator.Restore(v.Config, bytes.NewReader(backup))
		c.must(err)
	}
}

// linkParts puts each part of a validator's folder somewhere else.
func (c *cluster) linkParts(v *seated) {
	for _, part := range []string{"archive", "order", "state"} {
		elsewhere := c.t.TempDir()
		c.must(errors.Join(os.Mkdir(filepath.Join(elsewhere, "lost+found"), 0o700), os.Symlink(elsewhere, filepath.Join(v.Dir, part))))
	}
}

func (c *cluster) wantLinkedParts(v *seated) {
	c.t.Helper()
	for _, part := range []string{"archive", "order", "state"} {
		_, notLink := os.Readlink(filepath.Join(v.Dir, part))
		entries, err := os.ReadDir(filepath.Join(v.Dir, part))
		if c.must(errors.Join(notLink, err)); len(entries) < 2 {
			c.t.Fatalf("%s holds only %v", part, entries)
		}
	}
}

func TestALedgerComesBackFromTheBackupOfARunningValidator(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	c.start(up...)
	c.add(0)
	c.ready(up...)
	added := max(up[0].health().Height, up[1].health().Height, up[2].health().Height)
	var taken validator.Taken
	var backup []byte
	c.until("a checkpoint has the call", func() bool {
		taken, backup = c.backUp(up[0])
		return taken.Height >= added
	})
	found, err := c.verify(backup, 0)
	c.must(err)
	want := validator.Verified{
		Source: up[0].Name, Height: taken.Height, Last: taken.Height, Keys: max(found.Keys, 1), HistoryFrom: 1,
	}
	if !taken.Running || found != want {
		t.Fatalf("it took %+v, and found %+v", taken, found)
	}
	if _, err := c.verify(backup[:len(backup)-9], 0); err == nil {
		t.Error("a backup that was cut short passed")
	}

	c.stop(up...)
	c.restore(backup, up...)
	c.start(up...)
	c.add(0)
	c.wantHistory(client.Range{})
}

func TestALiveBackupHoldsTheLastProposalAndHandover(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum] // Each block needs every vote.
	c.start(up...)
	c.ready(up...)
	v := up[0]
	var keys []crypto.Signer
	for _, v := range up {
		keys = append(keys, v.Keys.Node)
	}
	wantInBackup := func(what string, change func()) {
		c.add(0)
		before := v.health().Height
		change()
		if taken, _ := c.backUp(v); taken.Height <= before {
			t.Errorf("the backup ends at block %d, and %s came after block %d", taken.Height, what, before)
		}
	}
	for range 2 { // The first may fall on a checkpoint by chance.
		wantInBackup("the proposal", func() {
			decree, err := request.SignDecree(&wire.Proposal{
				Version: limits.Version, Consortium: v.Genesis.ID, Ledger: "main", Number: c.decrees,
				Change: &wire.Proposal_Limits{Limits: &wire.Limits{}},
			}, keys...)
			c.must(err)
			c.enact(decree)
			c.decrees++
		})
	}
	newcomer := c.approve(6)
	wantInBackup("the handover", func() {
		c.start(newcomer)
		c.until("the epoch has ended", func() bool { return v.health().Epoch == 1 })
	})
}

func TestALiveBackupOfALaggardHoldsTheLastProposal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, v := c.seats[:seven.Quorum], c.seats[6]
	var cut atomic.Pointer[mesh.Key]
	var keys []crypto.Signer
	for _, other := range up {
		other.WrapNetwork = func(s mesh.Sender) mesh.Sender { return muted{s, mesh.Key(other.public.GetNodeKey()), &cut} }
		keys = append(keys, other.Keys.Node)
	}
	c.start(v)
	c.start(up...)
	c.ready(v)
	cut.Store(new(mesh.Key(v.public.GetNodeKey())))
	c.add(0)
	decree, err := request.SignDecree(&wire.Proposal{
		Version: limits.Version, Consortium: v.Genesis.ID, Ledger: "main", Change: &wire.Proposal_Limits{Limits: &wire.Limits{}},
	}, keys...)
	c.must(err)
	before := up[0].health().Height
	c.enact(decree)
	defer time.AfterFunc(time.Second, func() { cut.Store(nil) }).Stop()
	if taken, _ := c.backUp(v); taken.Height <= before {
		t.Errorf("the backup ends at block %d, and the proposal came after block %d", taken.Height, before)
	}
}

func TestAValidatorOnANewDiskGivesNoBackupUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, v := c.seats[1:], c.seats[0]
	c.start(up...)
	c.add(0)
	c.stop(up...)
	c.start(v)
	c.until("it runs on its first state", func() bool { health := v.health(); return health.Name != "" && health.Seat == 0 })
	c.until("it refuses for that reason", func() bool {
		taken, err := validator.Backup(c.ctx, v.Config, io.Discard, 0)
		if err == nil {
			t.Fatalf("it gave the backup %+v", taken)
		}
		return strings.Contains(err.Error(), "not keeping up")
	})
	c.start(up...)
	c.ready(v)
	c.backUp(v)
}

func TestARunningValidatorGivesNoBackupWithoutTheSecretInItsFolder(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.start(c.seats[0])
	var door []byte
	c.until("it offers backups", func() bool {
		door, _ = os.ReadFile(filepath.Join(c.seats[0].Dir, "backup-door"))
		return door != nil
	})
	response, err := http.Get("http://" + strings.Fields(string(door))[0])
	c.must(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden {
		t.Fatal(response.Status)
	}
}

func TestPartsThatAreLinksAreBackedUpRestoredAndRebuiltInPlace(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		up := c.seats[:seven.Quorum]
		c.linkParts(up[0])
		c.start(up...)
		c.add(0)
		c.stop(up[:2]...)
		c.wantLinkedParts(up[0])
		_, backup := c.backUp(up[0])

		up[1].Dir = c.t.TempDir()
		c.linkParts(up[1])
		_, err := validator.Restore(up[1].Config, bytes.NewReader(backup))
		c.must(err)
		c.start(up[:2]...)
		c.add(0)
		c.wantLinkedParts(up[1])
	})
}

func TestBackupAndRestoreKeepAnOlderFormat(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	v := c.seats[0]
	c.start(v)
	c.until("it has a state", func() bool { return v.health().Name != "" && v.health().Seat == 0 })
	c.stop(v)
	marks := func() []string {
		found, _ := filepath.Glob(filepath.Join(v.Dir, "format-*"))
		return found
	}
	c.must(os.Rename(marks()[0], filepath.Join(v.Dir, "format-1")))
	_, backup := c.backUp(v)
	for _, step := range []string{"backup", "restore"} {
		if !slices.Equal(marks(), []string{filepath.Join(v.Dir, "format-1")}) {
			t.Errorf("after the %s the folder has %v", step, marks())
		}
		c.restore(backup, v)
	}
}

// The restore's clock is an hour ahead, which stands for a leader that keeps the ledger's time where the backup left it.
func TestARestoredLedgerCertifiesNoNewHeightUntilItsPeerConfirms(t *testing.T) {
	t.Parallel()
	c := newPair(t, []client.Signer{alice})
	left, right := c.seats[:seven.Quorum], c.seats[seven.Seats:][:seven.Quorum]
	call := func(within time.Duration) error {
		ctx, cancel := context.WithTimeout(c.ctx, within)
		defer cancel()
		_, err := c.client.Do(ctx, client.Call{
			Method: "left/pay.spread", Signers: []client.Signer{alice}, Args: []byte(`{"calls": 0}`), Patience: within,
		})
		return err
	}
	c.start(left...)
	c.must(call(patience))
	c.stop(left...)
	backups := make([][]byte, len(left))
	for i, v := range left {
		_, backups[i] = c.backUp(v)
		v.Clock = func() time.Time { return time.Now().Add(time.Hour) }
		c.restore(backups[i], v)
		v.Clock = nil
	}

	var markers []string
	for range 2 { // The blocks that the first start orders must not count as the backup's at the second.
		c.start(left...)
		if call(2*time.Second) == nil {
			t.Fatal("a call committed while the other ledger was down")
		}
		c.until("it has opened its log", func() bool { return left[0].health().Name != "" && left[0].health().Seat == 0 })
		c.stop(left...)
		marker, err := os.ReadFile(filepath.Join(left[0].Dir, "restored"))
		c.must(err)
		markers = append(markers, string(marker))
	}
	if _, err := fmt.Sscan(markers[0], new(int64), new(uint64)); errors.Is(err, io.EOF) || markers[0] != markers[1] {
		t.Errorf("the markers were %q", markers)
	}
	c.start(slices.Concat(left, right)...)
	c.must(call(patience))
}
