package validator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/validator/store"
)

// A validator that has lost its data folder has forgotten every handover, and four kept keys of a past epoch look to it just like
// the present set. So it notes its latest epoch outside that folder. With an empty folder, it takes no state and casts no vote
// until its peers have shown handovers that lead at least that far.

// epochPrefix comes before the number in the note. Keys may serve again in a consortium that is founded anew.
func (n *node) epochPrefix() string { return fmt.Sprintf("%x %s ", n.consortium, n.ledgerName) }

// notedEpoch is 0 without a note of this ledger.
func (n *node) notedEpoch() (uint64, error) {
	note, err := os.ReadFile(n.EpochFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	number, ours := strings.CutPrefix(strings.TrimSpace(string(note)), n.epochPrefix())
	if !ours {
		return 0, nil
	}
	epoch, err := strconv.ParseUint(number, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s does not end with an epoch: %w", n.EpochFile, err)
	}
	return epoch, nil
}

// noteEpoch does not stop the validator if it fails, since keys may be on a disk that cannot be written.
func (n *node) noteEpoch(epoch uint64) {
	if n.EpochFile == "" {
		return
	}
	noted, err := n.notedEpoch()
	if noted < epoch {
		err = durable.Replace(n.EpochFile, fmt.Appendln(nil, n.epochPrefix()+strconv.FormatUint(epoch, 10)), 0o600)
	}
	if err != nil {
		n.Log.Warn("cannot note the epoch beside the keys, so it would be lost with the data folder", "error", err)
	}
}

// awaitNotedEpoch does not wait if the engine's log is there, which leads through the same handovers.
func (n *node) awaitNotedEpoch(ctx context.Context) error {
	noted, err := n.notedEpoch()
	if logged, _ := store.Contents(n.folder.path(orderDir)); err != nil || len(logged) > 0 {
		return err
	}
	report := rate.Sometimes{Interval: 30 * time.Second}
	const looksPerGreeting = 20
	for looks := 1; n.newestValidators().GetEpoch() < noted; looks++ {
		if looks%looksPerGreeting == 0 {
			n.mesh.Regreet()
		}
		report.Do(func() {
			n.Log.Info("waiting to hear from the validators of an epoch that it has been in", "epoch", noted, "noted_in", n.EpochFile)
		})
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(100 * time.Millisecond):
		}
	}
	return nil
}
