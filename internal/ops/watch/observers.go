package watch

import (
	"context"
	"fmt"
	"sync"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

// Observer is the state of one observer, by its own word.
type Observer struct {
	Name    string `json:"name"`
	Answers bool   `json:"answers"`
	// Ready means that it is keeping up with new blocks.
	Ready  bool   `json:"ready"`
	Height uint64 `json:"height"`
	// BehindBlocks and BehindMs are how far it is behind the validators, in blocks and in the ledger's time.
	BehindBlocks uint64 `json:"behind_blocks"`
	BehindMs     int64  `json:"behind_ms"`
	// HistoryFrom is the height from which it has all history.
	HistoryFrom uint64 `json:"history_from"`
	Version     string `json:"version"`

	newestFormat uint32
}

// addObservers only ever warns, since the ledger needs none of them.
func (h *Health) addObservers(ctx context.Context, c *client.Client, seats []reply[*wire.HealthResponse]) {
	var said []*wire.HealthResponse
	for _, seat := range seats {
		said = append(said, seat.value)
	}
	observers := c.ObserversIn(h.Validators, said)
	ctx, cancel := client.Within(ctx, patience, observers...)
	defer cancel()
	replies := make([]*wire.HealthResponse, len(observers))
	var asking sync.WaitGroup
	for i, observer := range observers {
		asking.Go(func() { replies[i], _ = observer.Health(ctx) }) // It is nil for one that is silent.
	}
	asking.Wait()
	for i, observer := range observers {
		h.judgeObserver(observer.Validator, replies[i])
	}
}

func (h *Health) judgeObserver(listed *wire.Validator, said *wire.HealthResponse) {
	warn := func(format string, args ...any) {
		h.ails(fmt.Sprintf("observer %s %s", listed.Name, fmt.Sprintf(format, args...)))
	}
	o := Observer{
		Name: listed.Name, Answers: said != nil, Height: said.GetHeight(), HistoryFrom: said.GetHistoryFrom(),
		Version: fmt.Sprintf("%.80s", said.GetVersion()), newestFormat: said.GetNewestFormat(),
	}
	if o.Height < h.Height {
		o.BehindBlocks = h.Height - o.Height
	}
	if o.BehindBlocks > 0 && said.GetTimeMs() > 0 {
		o.BehindMs = max(h.TimeMs-said.TimeMs, 0)
	}
	switch {
	case said == nil:
		warn("(%s) does not answer", listed.ApiAddress)
	case said.Ledger != h.Ledger:
		warn("(%s) serves another ledger, %.80q", listed.ApiAddress, said.Ledger)
	case !said.Answers():
		warn("%s, at block %d", notStarted(said), o.Height)
	case !said.Ready:
		warn("is not ready, at block %d: %.400q", o.Height, said.Stalled)
	case o.BehindBlocks > lagBlocks:
		warn("is %d blocks behind", o.BehindBlocks)
	default:
		o.Ready = true
	}
	for _, warning := range said.GetWarnings()[:min(len(said.GetWarnings()), mostWarnings)] {
		h.relay("observer "+listed.Name+" warns", warning)
	}
	h.Observers = append(h.Observers, o)
}
