package validator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/wire"
)

// A cut ends an epoch for good, and no block leads into it. So a validator whose state is from before one must not go on from there.
//
// One that has signed the cut has said that it signs no more in that epoch, and has noted so beside its key. It waits for its
// operator, who may be one of the few that can enter the cut. Any other learns of the cut from its peers. It sets aside all that the
// cut may have lost, which is evidence, and begins again from a snapshot.

const cutCheckEvery = 100 * time.Millisecond

// lacksCutError stops a replica that has been shown a cut which its state lacks.
type lacksCutError struct {
	cut *wire.Header
	// beyond says that its history may have blocks that the cut has lost.
	beyond bool
}

func (e *lacksCutError) Error() string {
	return fmt.Sprintf("the ledger has gone on by a cut at block %d, which ended epoch %d", e.cut.Height, e.cut.Epoch)
}

// noteCut is the mesh's. It shows one at a time.
func (n *node) noteCut(header *wire.Header) {
	if header.Cut.Number > n.cut.Load().GetCut().GetNumber() {
		n.cut.Store(header)
	}
}

func (r *replica) watchCuts(ctx context.Context) error {
	for ticks := time.Tick(cutCheckEvery); ; {
		if shown, view := r.cut.Load(), r.driver.View(); shown.GetCut().GetNumber() > view.Cuts {
			sure := shown.Height - uint64(len(shown.Cut.Uncertified))
			return &lacksCutError{shown, view.Validators.Epoch > shown.Cut.KeptEpoch || max(view.Height, r.archive.Highest()) >= sure}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

// leaveEpoch moves the state last, so that it begins again after a crash.
func (n *node) leaveEpoch(lacked *lacksCutError) error {
	aside, left := asideName(), []string{orderDir, stateDir}
	if lacked.beyond {
		left = []string{archiveDir, orderDir, stateDir}
	}
	n.Log.Warn("setting its data aside, to begin again from a snapshot", "reason", lacked, "parts", left, "moved_to", aside)
	for _, part := range left {
		_, err := n.folder.stage(part)
		if err == nil {
			err = n.folder.setAside(part, aside)
		}
		if err == nil {
			err = n.folder.adopt(part)
		}
		if err != nil {
			return fmt.Errorf("setting %s aside: %w", n.folder.path(part), err)
		}
	}
	return nil
}

func (cfg Config) signedCutFile() string { return strings.TrimSuffix(cfg.EpochFile, ".epoch") + ".cut" }

// noteSignedCut comes before the signature.
func (cfg Config) noteSignedCut(ended uint64) error {
	if cfg.EpochFile == "" {
		return nil
	}
	return durable.Replace(cfg.signedCutFile(), fmt.Appendf(nil, "%s%d\n", cfg.epochPrefix(), ended), 0o600)
}

// signedCut returns the last epoch that this validator has signed a cut of.
func (cfg Config) signedCut() (ended uint64, signed bool, err error) {
	note, err := os.ReadFile(cfg.signedCutFile())
	if cfg.EpochFile == "" || errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	}
	number, ours := strings.CutPrefix(string(note), cfg.epochPrefix())
	if err == nil && ours {
		_, err = fmt.Sscan(number, &ended)
	}
	if err != nil {
		return 0, false, fmt.Errorf("reading %s: %w", cfg.signedCutFile(), err)
	}
	return ended, ours, nil
}

func (n *node) refuseEndedEpoch(view *ledger.View) error {
	ended, signed, err := n.signedCut()
	if signed && view.Validators.Epoch <= ended {
		return fmt.Errorf("this validator has signed a cut that ends epoch %d, and its folder is from before that: run `calltree recover "+
			"--cut` once the cut has all its signatures. If that cut has been given up, and every copy destroyed, delete %s",
			ended, n.signedCutFile())
	}
	return err
}

// awaitsCut reports whether a first state would be of an epoch that a cut has ended.
func (n *node) awaitsCut() bool {
	_, signed, _ := n.signedCut() // A note that cannot be read stops the replica.
	return signed || n.cut.Load() != nil
}
