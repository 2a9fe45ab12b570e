package validator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/mark"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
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
// answers are worth nothing if they have forgotten too. So a stale validator lists no snapshots when it is asked, and its
// engine hears only the seats that do, and only once those are enough. A ledger in which too many are stale therefore stands
// still, however often they are restarted. A folder stops being stale when it has a new block, and one for every
// slot in which the validator may have voted ahead.
//
// A folder that an earlier release left unstamped has the same bytes as an old copy of itself, and if a whole ledger is upgraded
// at once no seat is sound. Only the absent seats could show that the others are copies. So such a folder also stops being
// stale once every other seat has shown its checkpoint, and none of those is beyond the folder's own blocks.
type muster struct {
	mark  *mark.Mark
	began time.Time
	// engine is the latest that has been opened.
	engine atomic.Pointer[order.Engine]

	mu    sync.Mutex
	sound map[mesh.Key]bool
	// checkpoints has the latest of each seat that is sound or unstamped.
	checkpoints map[mesh.Key]uint64
	// enough is set once the engine may hear the sound seats.
	enough bool
}

func newMuster(m *mark.Mark) *muster {
	return &muster{mark: m, began: time.Now(), sound: map[mesh.Key]bool{}, checkpoints: map[mesh.Key]uint64{}}
}

// admits reports whether a message may be passed on.
func (m *muster) admits(from mesh.Key, channel mesh.Channel, message []byte) bool {
	if !m.mark.Stale() {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if channel == mesh.Snapshot {
		held, stale := snapshot.ParseAnswer(message)
		m.sound[from] = held != nil || m.sound[from] && stale == nil
		m.checkpoints[from] = slices.Max(append(held.GetHeights(), stale.GetUnstamped(), m.checkpoints[from]))
	}
	return channel != mesh.Order || m.enough && m.sound[from]
}

// noneIsBeyond reports whether every other seat has shown a checkpoint, and none is above a height.
func (m *muster) noneIsBeyond(height uint64, self mesh.Key, set *wire.ValidatorSet) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !slices.ContainsFunc(driver.Others(self, set.GetValidators()), func(seat mesh.Key) bool {
		return m.checkpoints[seat] == 0 || m.checkpoints[seat] > height
	})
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
		return err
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

// isPastForgotten is called only while a replica runs.
func (m *muster) isPastForgotten() bool {
	rejoiner, is := (*m.engine.Load()).(order.Rejoiner)
	return !is || rejoiner.PastForgotten()
}

// renew makes the folder sound.
func (m *muster) renew() error {
	if err := m.mark.Renew(); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.enough = false
	clear(m.sound)
	return nil
}

// staleAnswer implements the snapshots' Stale.
func (n *node) staleAnswer() *nodepb.Stale {
	if !n.muster.mark.Stale() {
		return nil
	}
	answer := &nodepb.Stale{Mustered: n.muster.isOpen()}
	if r := n.unstamped(); r != nil {
		answer.Unstamped = r.saved.last()
	}
	return answer
}

// unstamped returns the replica if all that speaks against its folder is the lack of a stamp, and otherwise nil. If the key has a
// mark, the folder must have blocks from after that was written, as when a ledger has gone back to an earlier release and run on.
func (n *node) unstamped() *replica {
	r, m := n.current.Load(), n.muster.mark
	if r == nil || m.Found() != mark.Unstamped || m.ServedAfter(time.UnixMilli(r.driver.View().TimeMs)) {
		return nil
	}
	return r
}

// folderWarnings say what a validator that lacks data has waited long for, and what would make it wait after the next power cut.
func (n *node) folderWarnings() (warnings []string) {
	m, set := n.muster, n.newestValidators()
	if m.mark.Found() == mark.Unmarked {
		warnings = append(warnings, "its mark was gone when it started. If its keys are put in place at each boot, a power cut "+
			"would stop the ledger: "+moveNotes+". A restart that finds the mark ends this warning")
	}
	if m.mark.Stale() && !m.isOpen() && time.Since(m.began) >= musterWarnsAfter {
		sound, _ := m.count(n.self, set)
		cause, remedy := "is empty or out of date", "start those, mount the right disk, or run `calltree recover`"
		if m.mark.Found() != mark.Old {
			cause = "has no mark to show that it is not out of date"
			remedy = "start every validator. If that is not enough, stop it and run `calltree validator mark-latest` if it last ran " +
				"on this very folder, or `calltree recover` if the folder is a copy"
		}
		warnings = append(warnings, fmt.Sprintf("its data folder %s, so it signs nothing until %d validators that have their data "+
			"answer, and %d have: %s", cause, set.Quorum()-1, len(sound), remedy))
	}
	if n.impasse.reached.Load() {
		warnings = append(warnings, fmt.Sprintf("it needs a snapshot, and fewer than %d of the validators that answer have one: "+
			"start any others that have their data, or else stop the ledger and run `calltree recover`", set.Witnesses()))
	}
	return warnings
}

func (n *node) keepsUp() bool {
	r := n.current.Load()
	return r != nil && r.driver.KeepsUp()
}

func (n *node) lags() bool {
	r := n.current.Load()
	return r == nil || r.driver.Lags()
}

// runMuster heals the folder whenever it is stale.
func (n *node) runMuster(ctx context.Context) error {
	ticker := time.NewTicker(musterEvery)
	defer ticker.Stop()
	heard := map[mesh.Key]bool{}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if !n.muster.mark.Stale() {
			clear(heard)
			continue
		}
		audible, err := n.callRoll()
		if err != nil {
			return err
		}
		maps.DeleteFunc(heard, func(seat mesh.Key, _ bool) bool { return !slices.Contains(audible, seat) })
		for _, seat := range audible {
			if !heard[seat] {
				heard[seat] = true
				n.Connected(seat) // Its earlier messages were dropped.
			}
		}
	}
}

// callRoll asks the seats that are not known to be sound, and returns those that the engine may hear by now.
func (n *node) callRoll() (audible []mesh.Key, err error) {
	m, set := n.muster, n.newestValidators()
	sound, silent := m.count(n.self, set)
	for _, seat := range silent {
		snapshot.AskForList(n.channel(mesh.Snapshot), seat)
	}
	switch r := n.unstamped(); {
	case m.isOpen() && n.keepsUp() && m.isPastForgotten(), r != nil && m.noneIsBeyond(r.driver.View().Height, n.self, set):
		return append(sound, silent...), m.renew()
	case m.isOpen() || len(sound) >= set.Quorum()-1:
		return sound, m.open()
	}
	return nil, nil
}
