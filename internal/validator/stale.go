package validator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/mark"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/snapshot"
	"harbourline.example/calltree/wire"
)

const (
	musterEvery = 100 * time.Millisecond
	// musterWarnsAfter is longer than links usually take to come up.
	musterWarnsAfter = 5 * time.Second
)

// muster keeps validators with stale folders from vouching for each other.
//
// At every start an engine asks the others how far the ledger has come, and votes only once they make a quorum with it. Their
// answers are worth nothing if they have forgotten too. So a stale validator does not answer a request for its snapshots, and its
// engine hears only the seats that do, and only once those are enough. A ledger in which too many are stale therefore stands
// still, however often they are restarted. A folder stops being stale when it has a new block.
type muster struct {
	mark  *mark.Mark
	began time.Time

	mu    sync.Mutex
	sound map[mesh.Key]bool
	// enough is set once the engine may hear the sound seats.
	enough bool
}

func (cfg Config) readMark(f *folder) (*mark.Mark, error) {
	if cfg.MarkFile == "" {
		return nil, nil //nolint:nilnil // A nil mark keeps nothing.
	}
	return mark.Read(cfg.MarkFile, f.path(orderDir), fmt.Sprintf("%x/%s", cfg.Genesis.ID, cfg.nameOfLedger()))
}

func newMuster(m *mark.Mark) *muster {
	return &muster{mark: m, began: time.Now(), sound: map[mesh.Key]bool{}}
}

// admits reports whether a message may be passed on.
func (m *muster) admits(from mesh.Key, channel mesh.Channel, message []byte) bool {
	if !m.mark.Stale() {
		return true
	}
	answered := channel == mesh.Snapshot && snapshot.IsList(message)
	m.mu.Lock()
	defer m.mu.Unlock()
	if answered {
		m.sound[from] = true
	}
	return channel != mesh.Order || m.enough && m.sound[from]
}

// count divides a set's other seats into those that have answered and those that have not.
func (m *muster) count(self mesh.Key, set *wire.ValidatorSet) (sound, silent []mesh.Key) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, seat := range driver.Others(self, set.GetValidators()) {
		if m.sound[seat] {
			sound = append(sound, seat)
		} else {
			silent = append(silent, seat)
		}
	}
	return sound, silent
}

// open lets the engine hear the sound seats. It may vote from then on, so its farewell no longer holds.
func (m *muster) open() error {
	if m.isOpen() {
		return nil
	}
	if err := m.mark.Withdraw(); err != nil {
		return fmt.Errorf("withdrawing the farewell of its last stop: %w", err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.enough = true
	return nil
}

func (m *muster) isOpen() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.enough
}

// warning says what a stale validator is waiting for, if it has waited long.
func (m *muster) warning(self mesh.Key, set *wire.ValidatorSet) string {
	if !m.mark.Stale() || m.isOpen() || time.Since(m.began) < musterWarnsAfter {
		return ""
	}
	sound, _ := m.count(self, set)
	return fmt.Sprintf("its data folder is empty or out of date, so it signs nothing until %d validators that have their data "+
		"answer, and %d have: start those, mount the right disk, or run `calltree recover`", set.Quorum()-1, len(sound))
}

// runMuster returns once the folder is not stale.
func (n *node) runMuster(ctx context.Context) error {
	ticker := time.NewTicker(musterEvery)
	defer ticker.Stop()
	heard := map[mesh.Key]bool{}
	for n.muster.mark.Stale() {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		set := n.newestValidators()
		sound, silent := n.muster.count(n.self, set)
		for _, seat := range silent {
			snapshot.AskForList(n.channel(mesh.Snapshot), seat)
		}
		if len(sound) < set.Quorum()-1 {
			continue
		}
		if err := n.muster.open(); err != nil {
			return err
		}
		if r := n.current.Load(); r != nil && r.driver.KeepsUp() {
			n.warnUnmarked(n.muster.mark.Renew())
			sound = append(sound, silent...)
		}
		for _, seat := range sound {
			if !heard[seat] {
				heard[seat] = true
				n.Connected(seat) // Its earlier messages were dropped.
			}
		}
	}
	return nil
}

// warnUnmarked does not stop the validator, since keys may be on a disk that cannot be written.
func (n *node) warnUnmarked(err error) {
	if err != nil {
		n.unmarked.Do(func() {
			n.Log.Warn("cannot keep its mark beside the keys, so it could not tell if its data folder were emptied or put back",
				"error", err)
		})
	}
}
