package mesh

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// troubleLasts is how long a fault is reported after it was last seen. Links are dialled again several times as often.
const troubleLasts = 5 * redialEvery

// troubles are the faults of set-up that an operator must put right, at most one for each validator of this ledger.
type troubles struct {
	mu     sync.Mutex
	latest map[Key]trouble
}

type trouble struct {
	warning string
	at      time.Time
}

// noteTrouble passes over an observer, which could otherwise make every seat warn, and so make the ledger seem unhealthy.
func (m *Mesh) noteTrouble(with Peer, fault error) {
	if with.Ledger == m.ledger && !m.directory.observes(with.Key) {
		m.troubles.mu.Lock()
		defer m.troubles.mu.Unlock()
		m.troubles.latest[with.Key] = trouble{fmt.Sprintf("%s: %v", with.Name, fault), time.Now()}
	}
}

// noteMismatch notes why a link has failed, if that will not pass by itself.
func (m *Mesh) noteMismatch(with Peer, err error) {
	if errors.Is(err, errOtherGenesis) || errors.Is(err, errOtherFounding) || errors.Is(err, errOtherFormat) {
		m.noteTrouble(with, err)
	}
}

// Warnings says which of this ledger's validators have lately turned out to be set up wrongly.
func (m *Mesh) Warnings() (warnings []string) {
	m.troubles.mu.Lock()
	defer m.troubles.mu.Unlock()
	maps.DeleteFunc(m.troubles.latest, func(_ Key, t trouble) bool { return time.Since(t.at) > troubleLasts })
	for _, t := range m.troubles.latest {
		warnings = append(warnings, t.warning)
	}
	slices.Sort(warnings)
	return warnings
}
