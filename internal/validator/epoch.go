package validator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/validator/mark"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// A validator that has lost its data folder has forgotten every handover, and four kept keys of a past epoch look to it just like
// the present set. So it notes its latest epoch outside that folder. Until its peers have shown handovers that lead that far, its
// own seat does not count among the five that confirm a set. Five others still do, as after a restore from an older backup.

// epochPrefix comes before the number in the note. Keys may serve again in a consortium that is founded anew.
func (cfg Config) epochPrefix() string {
	return fmt.Sprintf("%x %s ", cfg.Genesis.ID, cfg.nameOfLedger())
}

// notedEpoch is 0 without a note of this ledger.
func (cfg Config) notedEpoch() (uint64, error) {
	note, err := os.ReadFile(cfg.ownCopy(cfg.EpochFile, cfg.EpochFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	number, ours := strings.CutPrefix(strings.TrimSpace(string(note)), cfg.epochPrefix())
	if !ours {
		return 0, nil
	}
	epoch, err := strconv.ParseUint(number, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s does not end with an epoch: %w", cfg.EpochFile, err)
	}
	return epoch, nil
}

// noteEpoch does not stop the validator if it fails, since the disk may be full.
func (n *node) noteEpoch(handovers []*wire.Certificate) {
	if err := n.writeEpoch(handovers); err != nil {
		n.Log.Warn("cannot note the epoch beside the keys, so it would be lost with the data folder", "error", err)
	}
}

// writeEpoch keeps the handovers that lead to the epoch too, since a cut must end that epoch even if no backup reaches it.
func (cfg Config) writeEpoch(handovers []*wire.Certificate) error {
	if cfg.EpochFile == "" {
		return nil
	}
	epoch := uint64(len(handovers))
	isRival, err := cfg.forsakeFor(handovers)
	if err != nil {
		return err
	}
	if noted, err := cfg.notedEpoch(); noted >= epoch && !isRival {
		return err
	}
	if err := cfg.displace(cfg.EpochFile, cfg.handoversFile()); err != nil {
		return err
	}
	encoded, err := proto.Marshal(&wire.Lineage{Handovers: handovers})
	return errors.Join(err, durable.Replace(cfg.handoversFile(), encoded, 0o600),
		durable.Replace(cfg.EpochFile, fmt.Appendln(nil, cfg.epochPrefix()+strconv.FormatUint(epoch, 10)), 0o600))
}

func (cfg Config) handoversFile() string {
	return strings.TrimSuffix(cfg.EpochFile, ".epoch") + ".handovers"
}

// notedHandovers are unchecked. If they cannot be read, the noted epoch still refuses a cut that lacks them.
func (cfg Config) notedHandovers() []*wire.Certificate {
	var noted wire.Lineage
	encoded, err := os.ReadFile(cfg.ownCopy(cfg.EpochFile, cfg.handoversFile()))
	if cfg.EpochFile == "" || err != nil || proto.Unmarshal(encoded, &noted) != nil {
		return nil
	}
	return noted.Handovers
}

// hasForgotten reports whether this validator has been in a later epoch than any that it now knows.
func (n *node) hasForgotten() bool { return n.newestValidators().GetEpoch() < n.forgottenEpoch.Load() }

// agrees implements the snapshots' Agrees.
func (n *node) agrees(asker mesh.Key) bool {
	return !n.hasForgotten() && (asker == n.self || n.mesh.Knows(asker, n.forgottenEpoch.Load()))
}

// mayStartOver reports whether a founder with no state may replay from the genesis. It may if the engine's log is there, which
// leads through the same handovers.
func (n *node) mayStartOver() bool {
	logged, _ := store.Contents(n.folder.path(orderDir), mark.Stamp)
	return len(logged) > 0 || !n.hasForgotten()
}
