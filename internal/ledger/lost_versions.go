package ledger

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A call binds a version by its number. Blocks that a cut has lost may have given the next numbers to sources. So may blocks
// after an earlier cut that this one has lost, or after a rival. No signature from then starts any more, but a program that was
// set up with such a number would sign it afresh. Each cut therefore has numbers of its own: its number chooses a range, and
// its digest a place in that. A version that is built in has its meaning from the binary, and needs none of this.

const (
	// versionGap is more versions of one contract than a cut is taken to lose.
	versionGap = 1000
	// versionRange is how many numbers one cut and its rivals choose from.
	versionRange = 10_000_000
)

// versionPlace may be any number in the range. Rivals then meet only if they are fewer numbers apart than one of them uses.
func versionPlace(cutDigest []byte) uint64 {
	return binary.BigEndian.Uint64(cutDigest) % (versionRange - versionGap)
}

// highestVersions has the highest version of each contract that has ever been enacted.
func (l *losses) highestVersions() map[string]uint32 {
	highest := map[string]uint32{}
	for _, known := range l.charter.Known {
		highest[known.Name] = max(highest[known.Name], known.Version)
	}
	return highest
}

func (l *losses) skipLostVersions(entered *wire.Cut) {
	if !l.has(rule.CutsSkipVersions) {
		return
	}
	highest, before := l.highestVersions(), l.charter.SkippedVersions
	highest[""], l.charter.SkippedVersions = 0, nil
	start := uint64(entered.Number) * versionRange
	for _, name := range slices.Sorted(maps.Keys(highest)) {
		last := max(start, uint64(max(highest[name], wire.LastSkipped(before, name)))+versionGap) + versionPlace(l.cutDigest)
		skipped := &wire.ContractVersion{Name: name, Version: uint32(min(last, math.MaxUint32-versionGap))}
		l.charter.SkippedVersions = append(l.charter.SkippedVersions, skipped)
	}
}

func (l *losses) checkNotSkipped(key programKey) *wire.Fault {
	if last := wire.LastSkipped(l.charter.SkippedVersions, key.name); last > 0 && key.version <= last {
		return l.fault(contract.Invalid, reason.VersionSkipped, key.name, last)
	}
	return nil
}
