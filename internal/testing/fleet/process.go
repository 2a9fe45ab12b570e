package fleet

import (
	"context"
	"errors"
	"slices"
	"time"

	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

const (
	// snapshotPatience is how long a validator looks for a snapshot.
	snapshotPatience = 3 * time.Second
	// retireEvery is how often a validator that has been replaced asks whether it may go.
	retireEvery = 500 * time.Millisecond
)

// process is one run of a validator's program.
type process struct {
	threads   *scheduler
	directory mesh.Directory
	// detours is nil unless the fleet has them.
	detours *detours
	// seatedIn is the last set in which it knows that it had a seat, or nil.
	seatedIn *wire.ValidatorSet
	// cautiousUntil is the driver's.
	cautiousUntil time.Time
}

func (m *machine) boot() {
	if m.process != nil || m.retired {
		return
	}
	m.tell("%s starts", m.member.Name)
	m.process = &process{
		threads:   &scheduler{machine: m, observe: m.observe},
		directory: mesh.NewDirectory(mesh.Roster{Validators: m.sets[0]}),
	}
	m.noteSeat(m.sets[0])
	m.startDetours()
	m.process.threads.Go(m.replicate)
	m.process.threads.Go(m.awaitRetirement)
}

// kill ends the process, and leaves the disk as it is.
func (m *machine) kill(noticed bool) {
	if m.process == nil {
		return
	}
	m.tell("%v, and stops", m)
	m.process.threads.killed = true
	m.process, m.replica = nil, nil
	for _, peer := range m.machines {
		m.disconnect(peer, noticed)
	}
}

// replicate keeps a replica running. Only a founder can start one without a checkpoint.
func (m *machine) replicate() {
	for {
		if m.disk.checkpoint == 0 && m.sets[0].Seat(m.key[:]) < 0 {
			m.fetch(1)
			continue
		}
		ctx, stop := context.WithCancelCause(context.Background())
		r := m.newReplica(ctx, stop)
		m.replica = r
		r.driver.Run(func(ctx context.Context) error {
			r.runtime.Done(ctx)
			m.tell("%v, and gives up: %v", m, context.Cause(ctx))
			m.replica = nil
			return nil
		})
		switch err := context.Cause(ctx); {
		case errors.Is(err, driver.ErrAbandoned):
			m.Tally["abandoned blocks"]++
			m.process.cautiousUntil = r.runtime.Now().Add(driver.CautiousFor)
		case driver.Behind(err):
			m.fetch(max(r.driver.Reached(), 1))
		default:
			m.Violate(Running, "%s stopped: %v", m.member.Name, err)
		}
	}
}

// fetch takes the newest checkpoint that f + 1 of the validators that it can reach have passed, if there is one in time.
func (m *machine) fetch(atLeast uint64) {
	for began := m.Now(); m.Now()-began <= snapshotPatience; {
		m.process.threads.sleep(tick)
		var held []uint64
		for _, peer := range m.machines {
			if m.links[peer.index] != nil && peer.replica != nil && peer.honest() &&
				peer.disk.checkpoint >= max(atLeast, peer.replica.approved) && m.process.directory.Validators(m.name).Seat(peer.key[:]) >= 0 {
				held = append(held, peer.disk.checkpoint)
			}
		}
		slices.Sort(held)
		if faulty := m.process.directory.Validators(m.name).Faulty(); len(held) > faulty {
			m.Tally["snapshots"]++
			m.disk.checkpoint = held[len(held)-1-faulty]
			m.disk.archivedAfter = m.disk.checkpoint
			return
		}
	}
}

func (m *machine) noteSeat(set *wire.ValidatorSet) {
	if set.Seat(m.key[:]) >= 0 {
		m.process.seatedIn = set
	}
}

// awaitRetirement stops a validator that has been replaced, once f + 1 seats say that they have saved the handover. Liars
// say so at once.
func (m *machine) awaitRetirement() {
	for p := m.process; !m.retired; {
		p.threads.sleep(retireEvery)
		newest := p.directory.Validators(m.name)
		if p.seatedIn == nil || newest.Epoch <= p.seatedIn.Epoch || newest.Seat(m.key[:]) >= 0 {
			continue
		}
		saved := 0
		for _, member := range newest.Validators {
			seat := m.find(member)
			if !seat.honest() || seat.replica != nil && uint64(len(m.chain[seat.disk.checkpoint].View.Handovers)) >= newest.Epoch {
				saved++
			}
		}
		m.retired = saved > newest.Faulty()
	}
	m.kill(true)
}
