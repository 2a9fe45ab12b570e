package validator

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/shipment"
	"harbourline.example/calltree/wire"
)

// finishWithin leaves a validator that is stopping time to close its files.
const finishWithin = stopPatience - 2*time.Second

// shipping is a replica's part in its backup. Its methods do nothing if the validator has no storage.
type shipping struct{ *shipment.Shipper }

// shelf is the validator's own place in its storage.
func (cfg Config) shelf() shipment.Shelf {
	shelf := shipment.ShelfOf(cfg.Backup, cfg.shelvedUnder(), cfg.nameOfLedger(), cfg.Name)
	shelf.NoteFile = filepath.Join(cfg.Dir, shipment.NoteName)
	if cfg.MarkFile != "" {
		shelf.NoteFile = shippingNote(cfg.MarkFile)
	}
	return shelf
}

func shippingNote(markFile string) string {
	return strings.TrimSuffix(markFile, filepath.Ext(markFile)) + "." + shipment.NoteName
}

// InitBackup lets the validator that has some mark ship its backup to a folder.
func InitBackup(ctx context.Context, folder, markFile string) error {
	backup, err := storage.Open(storage.Config{Location: folder})
	if err != nil {
		return err
	}
	return shipment.Shelf{Storage: backup, NoteFile: shippingNote(markFile)}.Init(ctx)
}

// awaitsShipping keeps history that archive_mib has no room for until the backup has it. Storage that is down must cost no deal,
// so that ends before the disk is full, and the shipper then reports the hole.
func (r *replica) awaitsShipping(first, end uint64) bool {
	return r.Backup != nil && !r.space.tight.Load() && (r.shipping.Shipper == nil || !r.shipping.Covers(first, end))
}

// trimAtStart applies archive_mib before anything is written, since the disk may be full.
func (n *node) trimAtStart() error {
	dir := n.folder.path(archiveDir)
	if n.Backup != nil {
		if usage, err := n.Files.GetDiskUsage(dir); err != nil || !isTight(usage, reserveBytes) {
			return err
		}
	}
	return archive.Trim(n.Files, dir, n.ArchiveBytes)
}

func (r *replica) newShipping(view *ledger.View) shipping {
	if r.Backup == nil {
		return shipping{}
	}
	var contracts []string
	for _, definition := range r.Contracts {
		contracts = append(contracts, fmt.Sprint(definition.Name, " ", definition.Version))
	}
	return shipping{shipment.New(shipment.Config{
		Shelf: r.shelf(), Key: r.Keys.Node, Store: r.store, Archive: r.archive, Cold: r.LocalHistoryBytes > 0,
		Handovers: func() []*wire.Certificate { return r.driver.View().Handovers },
		Entitled:  func() bool { return r.driver.Seat() >= 0 || r.driver.View().IsObserver(r.self[:]) },
		Crowding:  r.driver.Crowding, Failed: r.metrics.backupFailures.Inc, Log: r.Log, Contracts: contracts, Founding: r.founding(),
		Saw: r.sawInBackup, Found: r.foundInBackup, IsOtherEnd: func(end *wire.Certificate) bool { return r.otherEnd(end) != nil },
	}, shipment.Point{Epoch: view.Validators.GetEpoch(), Height: view.Height})}
}

func (s shipping) add(block *driver.Executed, certificate *wire.Certificate) {
	if s.Shipper != nil {
		s.Add(shipment.Block{
			CertifiedBlock: &nodepb.CertifiedBlock{Payload: block.Payload, Certificate: certificate},
			Epoch:          block.Header.GetEpoch(), Height: block.Header.GetHeight(),
		})
	}
}

func (s shipping) saved(epoch int, height uint64) {
	if s.Shipper != nil {
		s.Saved(shipment.Point{Epoch: uint64(epoch), Height: height})
	}
}

func (s shipping) isProved() bool { return s.Shipper != nil && s.IsProved() }

func (s shipping) run(ctx context.Context) error {
	if s.Shipper == nil {
		<-ctx.Done() // A part that returns would stop the others.
		return nil
	}
	return s.Run(ctx)
}

// finish ships what is left at a clean stop.
func (s shipping) finish() {
	if s.Shipper == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), finishWithin)
	defer cancel()
	if err := s.Finish(ctx); errors.Is(err, shipment.ErrUnlisted) {
		s.Log.Warn("it has shipped all its blocks, but had no time to check its backup", "backup_height", s.Status().Height)
		return
	} else if err != nil {
		s.Log.Error("its backup lacks its last blocks, so keep its data folder", "backup_height", s.Status().Height, "error", err)
		return
	}
	s.Log.Info("its backup has all its blocks", "backup_height", s.Status().Height)
}

func (s shipping) warnings() []string {
	if s.Shipper == nil {
		return nil
	}
	status := s.Status()
	return slices.DeleteFunc([]string{status.Exposure, status.Warning}, func(warning string) bool { return warning == "" })
}

func (s shipping) report(to scrape) {
	var status shipment.Status
	if s.Shipper != nil {
		status = s.Status()
	}
	to.put("backup_height", "The last block that the backup can bring back.", float64(status.Height))
	to.put("backup_behind_seconds", "For how long the backup has lacked a certified block.", status.Behind.Seconds())
}
