package validator

import (
	"bytes"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/snapshot"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// Send implements driver.Host.
func (r *replica) Send(messages ...mesh.Message) { r.sendAll(messages...) }

// Follow implements driver.Host.
func (r *replica) Follow(roster mesh.Roster) {
	r.mesh.Update(roster)
	r.noteSeat(roster.Validators)
}

// Decode implements driver.Host.
func (r *replica) Decode(payload []byte, verifier ledger.Verifier) *ledger.Block {
	return ledger.Decode(r.consortium, r.ledgerName, payload, verifier)
}

// Prepare implements driver.Host.
func (r *replica) Prepare(block *ledger.Block) {
	if block.Forged {
		return
	}
	for _, delivery := range block.Deliveries {
		if header := new(wire.Header); untrusted.Unmarshal(delivery.GetCertificate().GetHeader(), header) == nil {
			r.api.Overhear(header.Ledger, delivery)
		}
	}
	r.ahead.Block(block)
}

// Execute implements driver.Host.
func (r *replica) Execute(payload []byte, block *ledger.Block, delivered time.Time) (done *driver.Executed, err error) {
	r.metrics.observe(phaseDecode, delivered)
	r.executing.Lock()
	defer r.executing.Unlock()
	defer r.survive(&err)
	defer r.metrics.observe(phaseExecute, time.Now())
	var result *ledger.Result
	began := time.Now()
	r.crew.Begin(began, r.driver.IsReplaying())
	own := cpuTime(func() { result, err = r.ledger.Run(payload, block) })
	if err == nil && result.Header.GetNext() != nil {
		err = r.checkListing(result.Header.Next)
	}
	if err != nil {
		return nil, err
	}
	r.metrics.trials.Add(float64(result.Trials.Tried))
	r.metrics.accepted.Add(float64(result.Trials.Accepted))
	done = &driver.Executed{Result: result, At: time.Now(), Work: r.crew.End(time.Since(began), own)}
	done.Contention, r.final = r.contention.read(done.At), make(chan struct{})
	r.unfinal = append(r.unfinal, r.final)
	if r.Executed != nil {
		r.Executed(done.Work)
	}
	r.store.Crowded(r.driver.Crowding())
	r.space.inFlight.Store(uint64(r.ledger.KeptBytes()))
	if result.Checkpoint {
		done.State = &checkpoint{
			replica: r, writes: r.store.Freeze(), handovers: result.View.Handovers,
			record: &nodepb.Checkpoint{Consortium: r.consortium, Ledger: r.ledgerName, Height: result.View.Height},
		}
	}
	return done, nil
}

// Final implements driver.Host.
func (r *replica) Final(block *driver.Executed) {
	if err := r.folder.noteFormat(block.View.Format); err != nil {
		r.stop(err)
	}
	close(r.unfinal[0])
	r.unfinal = r.unfinal[1:]
}

func (r *replica) starts(call *request.Call) bool {
	r.executing.Lock()
	defer r.executing.Unlock()
	defer r.survive(new(error)) // The next block meets the same failure, and reports it.
	return r.ledger != nil && r.ledger.Starts(call)
}

// Publish implements driver.Host.
func (r *replica) Publish(block *driver.Executed, certificate *wire.Certificate) error {
	r.metrics.observe(phaseCertify, block.At)
	defer r.metrics.observe(phasePublish, time.Now())
	if err := r.archive.AppendExecuted(block.Result, certificate); err != nil {
		return fmt.Errorf("writing the archive: %w", err)
	}
	r.latest.Store(certificate)
	r.api.Publish(block.Result, certificate)
	r.shipping.add(block, certificate)
	r.metrics.count(block)
	r.space.noteWork(block.Steps)
	if state, due := block.State.(*checkpoint); due {
		state.syncArchive = r.SyncPublished()
		if newcomer := block.View.Rotation.GetNewcomer().GetNodeKey(); newcomer != nil && !bytes.Equal(newcomer, r.newcomer) {
			r.newcomer = newcomer
			r.snapshots.Expect(block.View.Height)
		}
	}
	return nil
}

// SyncPublished implements driver.Host.
func (r *replica) SyncPublished() func() error {
	syncArchive := r.archive.Seal()
	return func() error {
		if err := syncArchive(); err != nil {
			return fmt.Errorf("syncing the archive: %w", err)
		}
		return nil
	}
}

func (r *replica) archivedCertificates(from uint64, count int) (certificates []*wire.Certificate, read int) {
	// Whatever is missing, another validator may have.
	_ = r.archive.ReadLocal(from, func(block *nodepb.Archived) bool {
		certificates, read = append(certificates, block.GetCertificate()), read+proto.Size(block)
		return len(certificates) < count
	})
	return certificates, read
}

// checkpoint is a driver.State.
type checkpoint struct {
	*replica
	// record lacks what the ledger had in flight, which is in parts.
	record      *nodepb.Checkpoint
	parts       [][]byte
	writes      *store.Frozen
	syncArchive func() error
	handovers   []*wire.Certificate
}

// Capture implements driver.State.
func (c *checkpoint) Capture() (bytes int) {
	c.executing.Lock()
	defer c.executing.Unlock()
	c.crew.Rush(func() { c.parts = c.ledger.SaveInParts() })
	return store.SizeOf(c.parts)
}

// Save keeps as many blocks as the state weighs, because replaying them is the cheaper way to catch up until then.
func (c *checkpoint) Save() (keep driver.Retention, err error) {
	began := time.Now()
	if err := c.syncArchive(); err != nil {
		return keep, err
	}
	name := snapshot.Name(c.parts...)
	c.writes.Keeping = c.keeping()
	write := func(record ...[]byte) error { return c.store.Commit(c.writes, record...) }
	if err := withParts(c.record, c.parts, write); err != nil {
		return keep, err
	}
	c.noteBase(c.record.GetHeight(), name, c.writes.Changes)
	if err := c.archive.Checkpointed(c.record.GetHeight()); err != nil {
		return keep, fmt.Errorf("writing the archive: %w", err)
	}
	c.parts = nil // The block may be referred to for some time yet.
	c.savedEpoch.Store(uint64(len(c.handovers)))
	if len(c.handovers) > c.epochNoted {
		c.epochNoted = len(c.handovers)
		c.noteEpoch(c.handovers)
	}
	c.saved.note(c.record.GetHeight())
	c.shipping.saved(len(c.handovers), c.record.GetHeight())
	if err := c.muster.mark.Advance(); err != nil {
		return keep, err
	}
	c.metrics.observe(phaseCheckpoint, began)
	return driver.Retention{
		Offered: c.snapshots.Add(c.record.GetHeight(), c.store.Snapshot()), Bytes: max(c.LogBytes, int64(c.store.DiskBytes())),
	}, nil
}
