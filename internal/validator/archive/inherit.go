package archive

import (
	"errors"
	"io/fs"
	"slices"

	"harbourline.example/calltree/internal/order"
)

// Blocks that every seat lacks may have been pruned, or may be with keepers that are down. A keeper that is down cannot be told
// from one that has finished, so the seats must know which it is from their own past.
//
// An archive that begins empty above height 0 is inheriting, and has a file to say so. That ends once it has all that it
// wants, or has learnt that there is no more to be had. From then on, it tells others of its floor.
// A validator that is inheriting waits for a silent keeper, unless a quorum of others has given up those blocks. That is as many
// as a reader needs in order to believe that they are pruned.
//
// Only a newcomer needs a quorum, since its own leaver may have what f + 1 seats have pruned. One that has lost its disk takes
// the word of f + 1, which may be all that are left. A newcomer's file is not empty.
const inheritingName = "inheriting"

// NoteNewcomer says that the validator has yet to take its seat. It is called before the archive is shared.
func (a *Archive) NoteNewcomer() error {
	if !a.inheriting || a.newcomer {
		return nil
	}
	a.newcomer = true
	return a.replace(a.files.PathJoin(a.dir, inheritingName), []byte("newcomer\n"))
}

func (a *Archive) findInheriting() error {
	info, err := a.files.Stat(a.files.PathJoin(a.dir, inheritingName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	a.inheriting, a.newcomer = true, err == nil && info.Size() > 0
	return err
}

func (a *Archive) beginInheriting() error {
	if err := a.findInheriting(); err != nil || a.inheriting {
		return err
	}
	if a.next == 1 || slices.ContainsFunc(a.segments, func(s segment) bool { return s.bytes > 0 }) {
		return nil
	}
	a.inheriting = true
	return a.replace(a.files.PathJoin(a.dir, inheritingName), nil)
}

// endInheriting does not sync. If a power cut undoes it, the others are asked again.
func (a *Archive) endInheriting() error {
	a.mu.Lock()
	was := a.inheriting
	a.inheriting = false
	a.mu.Unlock()
	if !was {
		return nil
	}
	return a.files.RemoveAll(a.files.PathJoin(a.dir, inheritingName))
}

// givenUpBelow returns the floor, or zero if the archive is inheriting.
func (a *Archive) givenUpBelow() uint64 {
	floor := a.Floor()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.inheriting {
		return 0
	}
	return floor
}

// awaitsKeepers reports whether the end of a gap may yet come from a keeper that has not answered.
func (b *Backfill) awaitsKeepers(missing gap) bool {
	set := b.Validators(uint64(len(b.Handovers())))
	givenUp, enough := 0, set.Witnesses()
	if b.Archive.newcomer {
		enough = set.Quorum()
	}
	for _, below := range b.givenUp {
		if below >= missing.end {
			givenUp++
		}
	}
	mayHave := func(keeper order.NodeKey) bool {
		return b.lacks[keeper] != missing.end && b.givenUp[keeper] < missing.end
	}
	return b.Archive.givenUpBelow() == 0 && givenUp < enough && slices.ContainsFunc(b.Keepers(), mayHave)
}
