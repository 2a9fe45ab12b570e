package validator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/keeper"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

const (
	retirementCheckEvery = 500 * time.Millisecond
	// handoversSearched bounds the work of an observer, which never finds a seat of its own.
	handoversSearched = 16
	// A seat calls on those who held it long ago ever more rarely, since most of them have finished.
	firstVisit, lastVisit, visitTimeout = time.Second, 10 * time.Minute, 5 * time.Second
	// retiredFile holds a nodepb.Retirement. It is written before the keys are erased, so that a restart needs none.
	retiredFile = "retired"
	// reservedFile becomes retiredFile. It takes its room beforehand, since the disk may be full by then.
	reservedFile, reservedBytes = "retired.reserved", 32 << 10
)

var errRetired = errors.New("this validator has been replaced")

// Retired reports whether a data folder is of a validator that has been replaced. Run then needs no keys.
func Retired(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, retiredFile))
	return err == nil
}

func (c *Config) dialer() keeper.Dialer { return keeper.Dialer{Proxy: c.Proxy, Name: c.Name} }

// awaitRetirement returns errRetired once a handover that took this validator's seat is sealed in the log. Until then the
// ledger may still need its signature of that handover.
func (n *node) awaitRetirement(ctx context.Context) error {
	ticker := time.NewTicker(retirementCheckEvery)
	defer ticker.Stop()
	poller := keeper.Poller{Dialer: n.dialer()}
	defer poller.Close()
	_ = overwrite(n.folder.path(reservedFile), make([]byte, reservedBytes)) // There may be room when it is needed.
	noted := n.notedHandovers()
	for warned := false; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		newest := n.newestValidators()
		seated := n.lastSeat(noted)
		if seated == nil || newest.GetEpoch() <= seated.GetEpoch() || newest.Seat(n.self[:]) >= 0 || !poller.Sealed(ctx, newest) {
			continue
		}
		if r := n.current.Load(); r != nil && r.lacksCut() {
			continue // It must lend nothing that the cut has lost.
		}
		retirement := &nodepb.Retirement{Validators: newest, Seat: uint32(seated.Seat(n.self[:]))}
		heir := newest.Validators[newest.Heir(int(retirement.Seat))]
		retirement.NoSuccessor = newest.Seats() != seated.Seats() || seated.Seat(heir.NodeKey) >= 0
		retirement.NodeKey, retirement.BlsKey = n.publicKeys()
		record, err := proto.Marshal(retirement)
		if err == nil {
			err = n.folder.noteRetired(record)
		}
		if err == nil {
			return errRetired
		}
		if !warned { // With neither the record nor its keys, it could never start again to lend its history.
			n.Log.Error("this validator has been replaced, but keeps its keys until it can record that: fix its disk", "error", err)
			warned = true
		}
	}
}

// lastSeat returns the last set in which this validator is known to have had a seat, or nil. One that has entered a cut has only
// its state's handovers to show that. One whose folder is empty has only those beside its keys.
func (n *node) lastSeat(noted []*wire.Certificate) *wire.ValidatorSet {
	if seated := n.seatedIn.Load(); seated != nil {
		return seated
	}
	if r := n.current.Load(); r != nil {
		handovers := r.driver.View().Handovers
		return n.lastSeatIn(handovers[max(len(handovers)-handoversSearched, 0):])
	}
	followed := func(epoch uint64) *wire.Certificate { return n.mesh.Followed(n.ledgerName, epoch) }
	return n.lastSeatIn(notUndone(noted, n.cuts.all(), followed))
}

// notUndone returns those of a validator's noted handovers that still count. A cut of which it knew nothing may have undone any
// in the blocks that it did not keep, so those count only if its peers have shown them too.
func notUndone(noted []*wire.Certificate, cuts []anchor.Header, followed func(uint64) *wire.Certificate) []*wire.Certificate {
	isNoted := func(epoch uint64, header []byte) bool {
		return epoch < uint64(len(noted)) && bytes.Equal(noted[epoch].GetHeader(), header)
	}
	kept := uint64(len(noted))
	for _, cut := range cuts {
		if !isNoted(cut.Epoch, cut.Encoded) {
			kept = min(kept, cut.Cut.KeptEpoch)
		}
	}
	for isNoted(kept, followed(kept).GetHeader()) {
		kept++
	}
	return noted[:kept]
}

func (n *node) lastSeatIn(handovers []*wire.Certificate) *wire.ValidatorSet {
	for _, handover := range slices.Backward(handovers) {
		header, err := certify.ParseHeader(n.consortium, n.ledgerName, handover.GetHeader())
		if err == nil && header.GetNext().Seat(n.self[:]) >= 0 {
			return header.Next
		}
	}
	return nil
}

func (f *folder) noteRetired(record []byte) error {
	if err := overwrite(f.path(reservedFile), record); err != nil {
		return err
	}
	return errors.Join(os.Rename(f.path(reservedFile), f.path(retiredFile)), f.sync())
}

// overwrite gives a file new contents in the room that it has, and syncs it.
func overwrite(path string, contents []byte) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(contents); err == nil {
		err = file.Truncate(int64(len(contents)))
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// publicKeys returns nil for a key that the validator does not have.
func (c *Config) publicKeys() (node, bls []byte) {
	if c.Keys.Node != nil {
		node, _ = identity.PublicKey(c.Keys.Node) // It was checked when it was read.
	}
	if c.Keys.BLS != nil {
		bls, _ = c.Keys.BLS.Public().([]byte)
	}
	return node, bls
}

// readRetirement fails if the validator has keys that are not the retired ones, as when it has been given a leaver's disk.
func (c *Config) readRetirement() (*nodepb.Retirement, error) {
	path, retirement := filepath.Join(c.Dir, retiredFile), new(nodepb.Retirement)
	record, err := os.ReadFile(path)
	if err = errors.Join(err, proto.Unmarshal(record, retirement)); err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	node, bls := c.publicKeys()
	if node != nil && !bytes.Equal(node, retirement.GetNodeKey()) || bls != nil && !bytes.Equal(bls, retirement.GetBlsKey()) {
		return nil, fmt.Errorf("%s is of a validator that has been replaced, and does not name the keys of %s, so they have not "+
			"been erased: destroy them if they are the retired ones, or else delete %s", c.Dir, c.Name, path)
	}
	return retirement, nil
}

// keep erases the keys, which to anyone who has not seen the handover would still be a vote. It then lends the archive to
// the seats until they have it.
func keep(ctx context.Context, config Config) error {
	retirement, err := config.readRetirement()
	if err != nil {
		return err
	}
	if err := config.EraseKeys(); err != nil {
		return fmt.Errorf("%w, but its keys could not be erased: %w; destroy them by hand, and start it again to lend its history",
			errRetired, err)
	}
	if config.Keys.Node != nil && config.Relaunch != nil && ctx.Err() == nil { // Nothing else reaches every copy in memory.
		config.Log.Warn("the erased keys stay in memory until this validator is restarted", "error", config.Relaunch())
	}
	f, err := openFolder(config.Dir)
	if err != nil {
		return err
	}
	defer f.close()
	config.Log.Info("replaced by another validator; the keys have been erased", "epoch", retirement.GetValidators().GetEpoch())
	if config.AdminListen != "" {
		defer config.serveKeepersAdmin(ctx, retirement.GetValidators())()
	}
	debug.FreeOSMemory() // A keeper makes too little garbage to be collected soon, and its successor may need the memory.
	past, err := archive.OpenOn(config.Files, f.path(archiveDir), 0, 0)
	if err != nil {
		return fmt.Errorf("opening the archive: %w", err)
	}
	defer past.Close()
	config.cool(ctx, past, config.keepersView)
	listener, err := listen(ctx, "other validators", config.PeerListen)
	if err != nil {
		return err
	}
	return keeper.Run(ctx, keeper.Config{
		Consortium: config.Genesis.ID, Retirement: retirement, Archive: past, Limit: config.ArchiveBytes, Listener: listener,
		Clock: time.Now, Dialer: config.dialer(), Log: config.Log, Founders: config.Ledger.GetValidators(),
	})
}

// keepersView has the handovers that were noted beside the keys, which show what a cut has lost of the history in storage.
func (c Config) keepersView() *ledger.View { return &ledger.View{Handovers: c.notedHandovers()} }

// leavers returns the validator that each handover replaced, in order.
func (r *replica) leavers() (left []*wire.Validator) {
	before := r.validatorsOf(0)
	for epoch := range uint64(len(r.driver.View().Handovers)) {
		after := r.validatorsOf(epoch + 1)
		left, before = append(left, before.GetValidators()[max(before.Leaver(after), 0)]), after
	}
	return left
}

func (r *replica) keepers() []mesh.Key {
	left := r.leavers()
	slices.Reverse(left)
	return driver.Others(r.self, left)
}

func (r *replica) askKeeper(ctx context.Context, key mesh.Key, asked *nodepb.Past) *nodepb.Run {
	for epoch, v := range slices.Backward(r.leavers()) {
		if mesh.Key(v.GetNodeKey()) == key {
			return r.dialer().Ask(ctx, r.Keys.Node, v.GetPeerAddress(), r.driver.View().Handovers[epoch:], asked)
		}
	}
	return nil
}

// visitKeepers shows the handovers to those who once had this validator's seat, if too few of the seats that they knew are left
// to be sure of an answer. A keeper that was down meanwhile has no other way to find the ledger, and could never finish.
func (r *replica) visitKeepers(ctx context.Context) error {
	for began := time.Now(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(min(firstVisit+time.Since(began)/3, lastVisit)):
		}
		now := r.driver.View().Validators
		seat := now.Seat(r.self[:])
		for epoch := uint64(0); seat >= 0 && epoch < now.GetEpoch() && ctx.Err() == nil; epoch++ {
			before, known := r.validatorsOf(epoch), r.validatorsOf(epoch+1)
			left := before.Leaver(known)
			if left >= 0 && now.Heir(left) == seat && sharedSeats(known, now) <= known.Faulty() {
				ctx, cancel := context.WithTimeout(ctx, visitTimeout)
				r.askKeeper(ctx, mesh.Key(before.Validators[left].GetNodeKey()), new(nodepb.Past))
				cancel()
			}
		}
	}
}

func sharedSeats(a, b *wire.ValidatorSet) (shared int) {
	for _, v := range a.GetValidators() {
		if b.Seat(v.GetNodeKey()) >= 0 {
			shared++
		}
	}
	return shared
}
