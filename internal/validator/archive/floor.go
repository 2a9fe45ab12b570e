package archive

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Where an archive's first file begins does not show why: a retention may have deleted the older blocks, or they may be lost. So
// the archive has a floor, which is the lowest height that nobody has chosen to do without. Blocks below the floor are pruned.
// Blocks that it lacks above the floor are missing, which is an error to readers and a warning to operators.
//
// The floor begins at 1, and only three things raise it: the archive's own limit, the floors of more validators than may lie, and
// its operator's word. It is the name of an empty file, so that it can change on a full disk.
const floorName = "pruned-below-%d"

// The common floor is the highest that more other validators than may lie have been seen to reach. A recovery may give it to any
// validator, whereas the floor may be one operator's choice.
const commonFloorName = "others-pruned-below-%d"

// A backup keeps what a limit prunes, so only an operator's word excuses a gap there. That height is therefore noted apart.
const forgottenName = "forgotten-below-%d"

// An earlier release prunes without raising the floor. So the archive notes the last segment that it has begun itself. A later
// one shows that such a release has run since, and the floor is then found as at the first upgrade. That does not
// excuse what was missing before: while anything is, the note has the greatest height.
const floorKeptName = "floor-kept-to-%d"

func (a *Archive) noteFloorName(name string) {
	for pattern, floor := range map[string]*uint64{
		floorName: &a.floor, commonFloorName: &a.commonFloor, forgottenName: &a.forgotten, floorKeptName: &a.floorKeptTo,
	} {
		var height uint64
		if _, err := fmt.Sscanf(name, pattern, &height); err == nil && name == fmt.Sprintf(pattern, height) {
			*floor = height
		}
	}
}

// Floors are an archive's floor, its common floor, and the height below which its operator has accepted a loss. One that is
// unknown is zero.
type Floors struct{ Own, Common, Forgotten uint64 }

// Floors returns them all.
func (a *Archive) Floors() Floors {
	own := a.Floor()
	a.mu.Lock()
	defer a.mu.Unlock()
	return Floors{own, min(own, a.commonFloor), a.forgotten}
}

// Floor returns the height below which history has been pruned. It is never above the first height of Span.
func (a *Archive) Floor() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.floor != 0 && len(a.segments) == 0:
		return a.floor
	case a.floor != 0 && !a.floorOutrun:
		return min(a.floor, a.oldest())
	case a.inheriting || totalBytes(a.segments) == 0:
		return 1
	}
	return a.oldest() // Earlier releases kept no floor, and have told readers that all before this is pruned.
}

// LacksOldest reports whether blocks that have not been pruned are missing below the first height of Span.
func (a *Archive) LacksOldest() bool {
	a.flooring.Lock() // A limit drops segments before it raises the floor.
	defer a.flooring.Unlock()
	first, _ := a.Span()
	return a.Floor() < first
}

// FloorsOf is Floors for an archive that is not open. It changes nothing.
func FloorsOf(dir string) (Floors, error) {
	a, err := closed(vfs.Default, dir, 0)
	if err = errors.Join(err, a.findInheriting()); err != nil {
		return Floors{}, err
	}
	return a.Floors(), nil
}

// NoteFloor sets the floor of an archive that is not open.
func NoteFloor(dir string, height uint64) error {
	a, err := closed(vfs.Default, dir, 0)
	if err != nil {
		return err
	}
	return errors.Join(a.setFloor(height), a.syncDir())
}

// setFloor syncs only the first floor. If a power cut undoes a later one, whatever has raised it does so again. The caller holds
// flooring, or has the archive to itself.
func (a *Archive) setFloor(height uint64) error {
	return errors.Join(a.moveFloor(&a.floor, floorName, height), a.moveFloor(&a.forgotten, forgottenName, min(a.forgotten, height)))
}

// noteFloorKept does nothing in a closed archive. The caller holds flooring.
func (a *Archive) noteFloorKept() error {
	if a.buffer == nil {
		return nil
	}
	a.mu.Lock()
	height := max(a.last().first, a.aheadTo)
	if a.floor < a.oldest() {
		height = math.MaxUint64
	}
	a.mu.Unlock()
	return a.moveFloor(&a.floorKeptTo, floorKeptName, height)
}

func (a *Archive) moveFloor(floor *uint64, name string, height uint64) (err error) {
	path := func(height uint64) string { return a.files.PathJoin(a.dir, fmt.Sprintf(name, height)) }
	switch *floor {
	case height:
	case 0:
		err = errors.Join(a.touch(path(height)), a.syncDir())
	default:
		err = a.files.Rename(path(*floor), path(height))
	}
	if err == nil {
		a.mu.Lock()
		*floor = height
		a.mu.Unlock()
	}
	return err
}

// noteCommonFloor keeps the highest floor that f + 1 others have told of.
func (b *Backfill) noteCommonFloor() error {
	a, common := b.Archive, b.othersFloor()
	a.flooring.Lock()
	defer a.flooring.Unlock()
	if common <= max(a.commonFloor, 1) {
		return nil
	}
	return a.moveFloor(&a.commonFloor, commonFloorName, common)
}

// othersFloor returns the floor that f + 1 others reach, or zero.
func (b *Backfill) othersFloor() uint64 {
	floors := slices.Sorted(maps.Values(b.givenUp))
	if len(floors) == 0 {
		return 0
	}
	witnesses := b.Validators(uint64(len(b.Handovers()))).Witnesses()
	if len(floors) < witnesses {
		return 0
	}
	return floors[len(floors)-witnesses]
}

// adoptFloor raises the floor as far as f + 1 others have, once nobody can give this archive older blocks.
func (b *Backfill) adoptFloor() error {
	a, others := b.Archive, b.othersFloor()
	if others == 0 {
		return nil
	}
	a.flooring.Lock()
	defer a.flooring.Unlock()
	first, _ := a.Span()
	return a.setFloor(max(a.Floor(), min(others, first)))
}

// Warning says, in a sentence for an operator, which history is missing and cannot be copied. It is empty if there is none.
func (b *Backfill) Warning() string {
	holding := b.Holding()
	if holding.Whole || holding.Copying || holding.From <= b.Archive.Floor() {
		return ""
	}
	return fmt.Sprintf("history below block %d is missing, though no retention has deleted it, and no other validator has it: "+
		"bring it back with `calltree recover`, or accept the loss with `calltree validator forget-history FOLDER %[1]d`", holding.From)
}
