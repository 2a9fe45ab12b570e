package config

import (
	"errors"
	"io/fs"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// A cut that has been seen and not accepted is kept out of the checkpoint. It may never have been entered, and must not then stop
// the folder's members for good. It only counts while its ledger cannot be asked.

func (n *Network) offerFile(ledger string) string {
	return filepath.Join(n.Dir, OfferedFolder, ledger+".cut")
}

// RememberOffers saves the cuts that have been seen, and not accepted.
func (n *Network) RememberOffers(trust *receipt.Trust) (err error) {
	for _, ledger := range trust.Ledgers() {
		seen, path := trust.Unaccepted(ledger), n.offerFile(ledger)
		if seen == nil {
			continue
		}
		saved, _ := cut.Read(path) // One that cannot be read is replaced.
		if !proto.Equal(saved, seen.File) && cut.Of(saved).GetCut().GetNumber() <= seen.Cut.Cut.Number {
			err = errors.Join(err, saveOffer(path, seen.File))
		}
	}
	return err
}

func saveOffer(path string, file *wire.Succession) error {
	text, err := cut.Marshal(file)
	if err = errors.Join(err, durable.MkdirShared(filepath.Dir(path))); err != nil {
		return err
	}
	return durable.ReplacePublic(path, text)
}

// RecallOffer shows a trust the cut of a ledger that RememberOffers has saved, if any.
func (n *Network) RecallOffer(trust *receipt.Trust, ledger string) error {
	if trust.Validators(ledger) == nil {
		return nil
	}
	saved, err := cut.Read(n.offerFile(ledger))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	trust.Offer(ledger, saved)
	return err
}
