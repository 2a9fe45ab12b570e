package validator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

const (
	spaceCheckEvery = 500 * time.Millisecond
	// spaceCheckSteps is the work after which it is measured sooner. So many steps write about 8 MiB at most.
	spaceCheckSteps = 1 << 20
	// fullFor is how long another seat's word that its disk is full is believed.
	fullFor = 5 * time.Second
	// reserveBytes, and a quarter of the state for its compactions, are left for what must go on when new calls do not.
	reserveBytes = 256 << 20
)

// space is how much room the disk has. History is never deleted to make room, so a validator warns while its disk is
// filling, and takes no new calls once only the reserve is left. Nor does it while f + 1 other seats are that full: the
// ledger cannot do without them all, and two liars are not enough to claim it.
type space struct {
	filling, full, refusing atomic.Bool
	// tight is set a little before the disk of the archive is full.
	tight atomic.Bool
	// othersFull is set while f + 1 other seats are full.
	othersFull atomic.Bool
	// steps is the work published since the last measurement, and due is raised when the next should not wait.
	steps atomic.Int64
	due   thread.Signal
	// inFlight is what the undecided trees keep. The next checkpoint needs that much beside the reserve.
	inFlight atomic.Uint64

	mu     sync.Mutex
	fullAt map[mesh.Key]time.Time
}

// warning returns a sentence for an operator, or nothing.
func (s *space) warning() string {
	switch {
	case s.full.Load():
		return "its disk is nearly full, so it answers new calls with busy: add space, or set local_history_mib or archive_mib"
	case s.refusing.Load():
		return "the disks of more seats than the ledger can spare are nearly full, so it answers new calls with busy"
	case s.filling.Load():
		return reason.DiskFilling
	}
	return ""
}

func (s *space) noteWork(steps int) {
	if s.steps.Add(int64(steps)) >= spaceCheckSteps {
		s.steps.Store(0)
		s.due.Raise()
	}
}

func (s *space) noteFull(peer mesh.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.fullAt[peer]) > fullFor {
		s.due.Raise()
	}
	s.fullAt[peer] = time.Now()
}

func (s *space) countFull(seats []mesh.Key) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(slices.DeleteFunc(seats, func(seat mesh.Key) bool { return time.Since(s.fullAt[seat]) > fullFor }))
}

func (n *node) ownDiskFull() bool {
	r := n.current.Load()
	return r != nil && r.space.full.Load() && !r.space.othersFull.Load()
}

// disks measures the disk of each part of the folder. They may be one and the same.
func (n *node) disks() (disks []vfs.DiskUsage, err error) {
	for _, part := range parts {
		usage, err := n.Files.GetDiskUsage(n.folder.path(part))
		if err != nil {
			return nil, fmt.Errorf("measuring the disk of %s: %w", n.folder.path(part), err)
		}
		disks = append(disks, usage)
	}
	return disks, nil
}

func reserveOf(disk vfs.DiskUsage, wanted uint64) uint64 { return min(wanted, disk.TotalBytes/10) }

func isTight(disk vfs.DiskUsage, wanted uint64) bool {
	return disk.AvailBytes < 2*reserveOf(disk, wanted)
}

// judge takes the disks of the folder's parts, and the reserve that they should have.
func (s *space) judge(disks []vfs.DiskUsage, wanted uint64) (full, filling bool) {
	for n, usage := range disks {
		reserve, free := reserveOf(usage, wanted), usage.AvailBytes
		if parts[n] == stateDir {
			free -= min(free, s.inFlight.Load())
		}
		full, filling = full || free < reserve, filling || free < max(4*reserve, usage.TotalBytes/10)
	}
	return full, filling
}

func (r *replica) measureSpace() error {
	disks, err := r.disks()
	if err != nil {
		return err
	}
	wanted := reserveBytes + r.store.DiskBytes()/4
	full, filling := r.space.judge(disks, wanted)
	othersFull := r.space.countFull(r.otherSeats()) > r.driver.View().Validators.Faulty()
	r.space.othersFull.Store(othersFull)
	r.space.tight.Store(isTight(disks[slices.Index(parts, archiveDir)], wanted))
	r.space.filling.Store(filling)
	r.space.full.Store(full)
	r.space.refusing.Store(full || othersFull)
	if full {
		notice, _ := proto.Marshal(&nodepb.Past{DiskFull: true}) // It has no strings, which alone can make this fail.
		for _, seat := range r.otherSeats() {
			r.network.Send(seat, mesh.Archive, notice)
		}
	}
	return nil
}

func (r *replica) watchSpace(ctx context.Context) error {
	ticker := time.NewTicker(spaceCheckEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case <-r.space.due:
		}
		if err := r.measureSpace(); err != nil {
			return err
		}
	}
}
