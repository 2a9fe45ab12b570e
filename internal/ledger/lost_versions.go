package ledger

import (
	"maps"
	"math"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A draft binds a version by its number. Blocks that a cut has lost may have given the next numbers to sources, and parties may
// have signed for those. So such a cut leaves a gap in every contract's numbers. The gap grows with the cut's number, since this
// cut may also have lost the one before. A version that is built in has its meaning from the binary, and needs no gap.

// versionGap is more versions of one contract than a cut is taken to lose.
const versionGap = 1000

// highestVersions has the highest version of each contract that has ever been enacted.
func (l *Ledger) highestVersions() map[string]uint32 {
	highest := map[string]uint32{}
	for _, known := range l.charter.Known {
		highest[known.Name] = max(highest[known.Name], known.Version)
	}
	return highest
}

func (l *Ledger) skipLostVersions(entered *wire.Cut) {
	if entered.Whole || !l.has(rule.CutsSkipVersions) {
		return
	}
	highest, before := l.highestVersions(), l.charter.SkippedVersions
	highest[""], l.charter.SkippedVersions = 0, nil
	for _, name := range slices.Sorted(maps.Keys(highest)) {
		last := uint64(max(highest[name], wire.LastSkipped(before, name))) + uint64(entered.Number)*versionGap
		skipped := &wire.ContractVersion{Name: name, Version: uint32(min(last, math.MaxUint32-versionGap))}
		l.charter.SkippedVersions = append(l.charter.SkippedVersions, skipped)
	}
}

func (l *Ledger) checkNotSkipped(key programKey) *wire.Fault {
	if last := wire.LastSkipped(l.charter.SkippedVersions, key.name); last > 0 && key.version <= last {
		return l.fault(contract.Invalid, reason.VersionSkipped, key.name, last)
	}
	return nil
}
