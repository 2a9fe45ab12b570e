package validator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/wire"
)

// No block leads into a cut, so a validator whose state is from before one must not go on from there.
//
// One that has signed the cut has said that it signs no more in that epoch, and has noted so beside its key. It waits for its
// operator, who may be one of the few that can enter the cut. Any other learns of the cut from its peers. It sets aside all that
// the cut may have lost, which is evidence, and begins again from a snapshot.

const cutCheckEvery = 100 * time.Millisecond

var errLacksCut = errors.New("the ledger has gone on by a cut that this validator's state lacks")

// shownCuts are those of the validator's own ledger that its peers have shown it.
type shownCuts struct {
	mu   sync.Mutex
	cuts []anchor.Header
}

func (s *shownCuts) add(cut anchor.Header) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.cuts) == 0 || cut.Cut.Number > s.cuts[len(s.cuts)-1].Cut.Number {
		s.cuts = append(s.cuts, cut)
	}
}

func (s *shownCuts) all() []anchor.Header {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cuts
}

// latest is nil if there is none.
func (s *shownCuts) latest() *wire.Header {
	if cuts := s.all(); len(cuts) > 0 {
		return cuts[len(cuts)-1].Header
	}
	return nil
}

func (r *replica) lacksCut() bool { return r.cuts.latest().GetCut().GetNumber() > r.driver.View().Cuts }

func (r *replica) watchCuts(ctx context.Context) error {
	for ticks := time.Tick(cutCheckEvery); !r.lacksCut(); {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
	return errLacksCut
}

// setAsideLost moves the votes and the history that a cut has left behind, going by the last block of that history. It must come
// before a snapshot is taken into use, since the validator may have learnt of the cut only while it was fetching that.
func (n *node) setAsideLost(aside string) error {
	cuts := n.cuts.all()
	if len(cuts) == 0 {
		return nil
	}
	encoded, err := archive.LastHeader(n.folder.path(archiveDir))
	last, malformed := anchor.Decode(encoded)
	if err = errors.Join(err, malformed); err != nil || encoded == nil {
		return err
	}
	if latest := cuts[len(cuts)-1]; last.Epoch > latest.Epoch || bytes.Equal(encoded, latest.Encoded) {
		return nil
	}
	enteredRival := slices.ContainsFunc(cuts, func(cut anchor.Header) bool {
		return last.Cut != nil && last.Epoch+1 == cut.Cut.KeptEpoch && cut.AfterCut() != nil && !anchor.Follows(last, cut.Header)
	})
	if enteredRival { // Nothing shows where the two histories part.
		return n.clear(aside, orderDir, archiveDir)
	}
	lost := func(encoded []byte) bool {
		header, err := anchor.Decode(encoded)
		return err != nil || slices.ContainsFunc(cuts, func(cut anchor.Header) bool {
			return cut.Cut.KeptEpoch <= header.Epoch && header.Epoch <= cut.Epoch && anchor.Beyond(cut, header)
		})
	}
	if err := n.clear(aside, orderDir); err != nil {
		return err
	}
	if lost(encoded) {
		n.Log.Warn("setting aside the history that the ledger's cut has lost", "moved_to", n.folder.path(archiveDir, aside))
		if err := archive.SetAsideLost(n.folder.path(archiveDir), n.folder.path(archiveDir, aside), lost); err != nil {
			return err
		}
	}
	return n.setAsideFork(cuts)
}

// setAsideFork moves all of a history that reaches a cut with another block than it has kept. Nothing shows where they part.
// One that ends earlier gives up the blocks from any fork that the cut names. The rest is checked once the gap has been copied.
func (n *node) setAsideFork(cuts []anchor.Header) error {
	encoded, err := archive.LastHeader(n.folder.path(archiveDir))
	last, malformed := anchor.Decode(encoded)
	if err = errors.Join(err, malformed); err != nil || encoded == nil {
		return err
	}
	for _, cut := range slices.Backward(cuts) { // A later cut that goes back as far takes the place of an earlier one.
		if cut.Cut.KeptEpoch <= last.Epoch && last.Epoch <= cut.Epoch {
			running := last.StateDigest[:min(len(last.StateDigest), sha256.Size)]
			if last.Height+1 == cut.Height && !ledger.CutKeeps(cut.Header, running) {
				return n.clear(asideName()+"-fork", archiveDir)
			}
			if cut.PartedAt() <= last.Height && last.Height+1 < cut.Height {
				return n.setAsideFrom(cut.PartedAt())
			}
			break
		}
	}
	return nil
}

func (n *node) setAsideFrom(height uint64) error {
	aside := n.folder.path(archiveDir, asideName()+"-fork")
	n.Log.Warn("setting aside history that may be of the fork which the ledger's cut has given up", "moved_to", aside)
	return archive.SetAsideLost(n.folder.path(archiveDir), aside, func(encoded []byte) bool {
		header, err := anchor.Decode(encoded)
		return err != nil || header.Height >= height
	})
}

// leaveEpoch moves the state last, so that it begins again after a crash.
func (n *node) leaveEpoch() error {
	aside := asideName()
	if err := n.setAsideLost(aside); err != nil {
		return err
	}
	return n.clear(aside, orderDir, stateDir)
}

func (n *node) clear(aside string, parts ...string) error {
	for _, part := range parts {
		held, err := n.folder.holds(part)
		if err == nil && !held {
			continue
		}
		n.Log.Warn("setting aside what is from before the ledger's cut", "moved_to", n.folder.path(part, aside))
		if _, err = n.folder.stage(part); err == nil {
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

func (cfg Config) ownSignedCut() string { return cfg.ownCopy(cfg.signedCutFile(), cfg.signedCutFile()) }

// noteSignedCut comes before the signature.
func (cfg Config) noteSignedCut(ended uint64) error {
	if cfg.EpochFile == "" {
		return nil
	}
	if err := cfg.displace(cfg.signedCutFile()); err != nil {
		return err
	}
	return durable.Replace(cfg.signedCutFile(), fmt.Appendf(nil, "%s%d\n", cfg.epochPrefix(), ended), 0o600)
}

// signedCut returns the last epoch that this validator has signed a cut of.
func (cfg Config) signedCut() (ended uint64, signed bool, err error) {
	note, err := os.ReadFile(cfg.ownSignedCut())
	if cfg.EpochFile == "" || errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	}
	number, ours := strings.CutPrefix(string(note), cfg.epochPrefix())
	if err == nil && ours {
		_, err = fmt.Sscan(number, &ended)
	}
	if err != nil {
		return 0, false, fmt.Errorf("reading %s: %w", cfg.ownSignedCut(), err)
	}
	return ended, ours, nil
}

func (n *node) refuseEndedEpoch(view *ledger.View) error {
	ended, signed, err := n.signedCut()
	if signed && view.Validators.Epoch <= ended {
		return fmt.Errorf("this validator has signed a cut that ends epoch %d, and its folder is from before that: "+
			"run `calltree recover --cut` once the cut has all its signatures. "+
			"If that cut has been given up, and every copy destroyed, delete %s",
			ended, n.ownSignedCut())
	}
	return err
}

// awaitsCut reports whether a first state would be of an epoch that a cut has ended.
func (n *node) awaitsCut() bool {
	_, signed, _ := n.signedCut() // A note that cannot be read stops the replica.
	return signed || n.cuts.latest() != nil
}
