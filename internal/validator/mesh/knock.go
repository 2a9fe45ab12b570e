package mesh

import (
	"sync/atomic"
	"time"
)

// While a dial finds nobody, the first packet of the next shows soonest that the network is back, and costs the other end
// nothing until then. So a seat that has lately fallen silent is dialled several times a second. The far more numerous links to
// other ledgers are not. They are dialled when any link comes back, since a site's validators return together.
const (
	soonestKnock = 100 * time.Millisecond
	// knocksPerSilence spaces the dials as the silence grows.
	knocksPerSilence = 20
	// beckonEvery bounds how often other links' returns have one dialled.
	beckonEvery = redialEvery / 2
)

// knocker follows the attempts to make one connection.
type knocker struct {
	// at is when the last began, and repeated says that the one before it was still unanswered.
	at       time.Time
	repeated atomic.Bool
	// greetings counts those that have been accepted, and have not ended.
	greetings atomic.Int32
}

// next returns when to dial again, if the last attempt still hangs by then.
func (k *knocker) next(l *link, state linkState) (at time.Time, knocks bool) {
	switch {
	case k.greetings.Load() > 0 || state.heard.IsZero() || !state.needed && l.foreign:
		return at, false
	case state.beckonedAt.After(k.at):
		return state.beckonedAt, true
	}
	return k.at.Add(max(k.at.Sub(state.heard)/knocksPerSilence, soonestKnock)), !l.foreign
}

// beckon tells the links that are away that one has come back.
func (m *Mesh) beckon() {
	now := time.Now()
	for _, links := range *m.byKey.Load() {
		for _, l := range links {
			l.mu.Lock()
			if (l.current == nil || l.current.doubted) && now.Sub(l.beckonedAt) >= beckonEvery {
				l.beckonedAt = now
				l.signal()
			}
			l.mu.Unlock()
		}
	}
}
