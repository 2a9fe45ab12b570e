package devnet

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/devnet/faultproxy"
)

// release does for a leaver what its operator would. One that works is left to lend its history until it ends by itself.
// Any other is discarded at once, and has had no chance to erase its keys.
func (n *Network) release(leaver *seated) error {
	p := leaver.process.Load()
	if !p.running() || p.paused.Load() || p.lie != "" {
		return leaver.discard()
	}
	n.chores.Go(func() {
		if <-p.ended; !p.dismissed.Load() && p.command.ProcessState.Success() {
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
	folders, _ := filepath.Glob(filepath.Join(n.Dir, validatorsFolder, "*", config.DefaultValidator().Data))
	for _, data := range folders {
		name := filepath.Base(filepath.Dir(data))
		place, ok := n.placeOf(name)
		if !ok || !n.hasLeft(name, place) {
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

func (n *Network) hasLeft(name string, place faultproxy.Place) bool {
	seats := n.seats(place.Ledger)
	return place.Seat >= len(seats) || precedes(name, seats[place.Seat].public.Name)
}

// precedes orders the names of one seat's validators by generation.
func precedes(a, b string) bool { return len(a) < len(b) || len(a) == len(b) && a < b }

func (n *Network) placeOf(name string) (faultproxy.Place, bool) {
	for _, ledger := range n.Ledgers() {
		for seat := range limits.MostSeats {
			if strings.HasPrefix(name+"-", validatorName(ledger, seat)+"-") {
				return faultproxy.Place{Ledger: ledger, Seat: seat}, true
			}
		}
	}
	return faultproxy.Place{}, false
}
