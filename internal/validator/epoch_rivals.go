package validator

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/wire"
)

// A key must never begin the epoch of one cut twice, since that would be a second history which no cut tells of. As a rule, the
// noted epoch sees to that by only going up. But operators may give up a history that has had cuts, for a rival cut of an earlier
// epoch. The note then follows them, and the cuts that it loses are listed beside it for good. Votes and headers name their cut,
// so nothing that the key has signed after those counts after the rival.

// cutLine has the cuts among some handovers, oldest first, by their digests in hex.
type cutLine struct {
	cuts []string
	// known also has those that they supersede.
	known []string
}

func cutLineOf(handovers []*wire.Certificate) (line cutLine) {
	for _, handover := range handovers {
		end, err := anchor.Decode(handover.GetHeader())
		if err != nil || end.Cut == nil {
			continue
		}
		name := cutBehind(handover)
		line.cuts, line.known = append(line.cuts, name), append(line.known, name)
		for _, earlier := range end.Cut.Earlier {
			line.known = append(line.known, hex.EncodeToString(earlier))
		}
	}
	return line
}

// cutBehind names the cut that a certificate is of, or else the last before its block. It is empty if that names none.
func cutBehind(certificate *wire.Certificate) string {
	header, err := anchor.Decode(certificate.GetHeader())
	switch {
	case err != nil:
		return ""
	case header.Cut == nil:
		return hex.EncodeToString(header.AfterCut())
	}
	digest := certify.CutDigest(header.Encoded)
	return hex.EncodeToString(digest[:])
}

// lostTo returns the cuts that another line lacks, unless this one has entered or superseded that one's last.
func (l cutLine) lostTo(other cutLine) []string {
	if len(other.cuts) == 0 || slices.Contains(l.known, other.last()) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(l.cuts), func(own string) bool { return slices.Contains(other.cuts, own) })
}

func (l cutLine) last() string { return l.cuts[len(l.cuts)-1] }

func (cfg Config) forsakenFile() string {
	return strings.TrimSuffix(cfg.EpochFile, ".epoch") + ".forsaken"
}

// forsaken lists the cuts that the key has entered and has since given up, in any consortium.
func (cfg Config) forsaken() ([]string, error) {
	listed, err := os.ReadFile(cfg.forsakenFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(listed)), err
}

// forsakeFor prepares the notes for some handovers, and reports whether those are of a rival to the noted ones. A line that the
// key has given up is none, since only an old image of the folder can lead there.
func (cfg Config) forsakeFor(handovers []*wire.Certificate) (isRival bool, _ error) {
	line := cutLineOf(handovers)
	lost := cutLineOf(cfg.notedHandovers()).lostTo(line)
	if len(lost) == 0 {
		return false, nil
	}
	forsaken, err := cfg.forsaken()
	if err != nil || slices.Contains(forsaken, line.last()) {
		return false, err
	}
	if err := durable.Replace(cfg.forsakenFile(), []byte(strings.Join(append(forsaken, lost...), "\n")), 0o600); err != nil {
		return false, err
	}
	ended, signed, err := cfg.signedCut()
	if epoch := uint64(len(handovers)); signed && ended >= epoch { // That was an epoch of the other history.
		err = cfg.noteSignedCut(epoch - 1)
	}
	return true, err
}
