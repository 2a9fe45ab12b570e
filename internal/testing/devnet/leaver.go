package devnet

import (
	"errors"
	"os"
	"path/filepath"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/testing/devnet/faultproxy"
)

// release does for a leaver what its operator would. One that works is left to lend its history until it ends by itself.
// Any other is discarded at once, and has had no chance to erase its keys.
func (n *Network) release(leaver *seated) error {
	if !leaver.works() {
		return leaver.discard()
	}
	p := leaver.process.Load()
	n.chores.Go(func() {
		<-p.ended
		if !p.dismissed.Load() && p.command.ProcessState.Success() {
			if err := leaver.discard(); err != nil {
				n.crashed(err)
			}
		}
	})
	return nil
}

func (v *seated) discard() error {
	copied := filepath.Join(v.dir, copyFolder)
	return errors.Join(v.retire(), v.settings.EraseKeys(), os.RemoveAll(v.settings.Data), os.RemoveAll(copied))
}

// resumeKeepers starts the leavers that still had their data when the devnet was stopped.
func (n *Network) resumeKeepers() error {
	left, err := n.leavers()
	if err != nil {
		return err
	}
	folders, _ := filepath.Glob(filepath.Join(n.Dir, validatorsFolder, "*", config.DefaultValidator().Data))
	for _, data := range folders {
		name := filepath.Base(filepath.Dir(data))
		place, ok := left[name]
		if !ok {
			continue
		}
		leaver, err := n.load(name, place)
		if err != nil {
			return err
		}
		if err := errors.Join(leaver.restart(""), n.release(leaver)); err != nil {
			return err
		}
	}
	return nil
}

// leavers returns the last place of each validator that has had a seat, and has none now.
func (n *Network) leavers() (map[string]faultproxy.Place, error) {
	trust, err := n.Trust()
	if err != nil {
		return nil, err
	}
	left := map[string]faultproxy.Place{}
	for _, ledger := range n.Ledgers() {
		sets, _ := trust.Epochs(ledger)
		for _, set := range sets {
			for seat, v := range set.Validators {
				left[v.Name] = faultproxy.Place{Ledger: ledger, Seat: seat}
			}
		}
	}
	for _, v := range n.seated() {
		delete(left, v.public.Name)
	}
	return left, nil
}
