package snapshot

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/nodepb"
)

const (
	renewEvery = pinIdle / 10
	// A source is left when the next part is slower than this. It doubles whenever all of them in a row have been.
	firstPatience = 500 * time.Millisecond
	lastPatience  = 8 * time.Second
	// patiencesPerTurn ends the turn of a source that is never quite too slow, so an honest one gets its share of the time.
	patiencesPerTurn = 10
)

// turns says whom to ask for parts.
type turns struct {
	sources  []order.NodeKey
	turn     int
	began    time.Time
	patience time.Duration
	// stalls counts the turns that have ended since the last part came.
	stalls int
}

func (t *turns) source() order.NodeKey { return t.sources[t.turn%len(t.sources)] }

func (t *turns) pass() { t.turn, t.began = t.turn+1, time.Now() }

// stalled passes the turn on, and reports whether there is still hope.
func (t *turns) stalled() bool {
	t.pass()
	if t.stalls++; t.stalls%len(t.sources) == 0 {
		t.patience *= 2
	}
	return t.patience <= lastPatience
}

// progressed reports whether the turn has passed on even so.
func (t *turns) progressed() (passed bool) {
	t.stalls = 0
	if passed = time.Since(t.began) > patiencesPerTurn*t.patience; passed {
		t.pass()
	}
	return passed
}

// download hands over the parts in order.
func (f *Fetcher) download(ctx context.Context, o *offer, use func(index uint32, part []byte) error) error {
	hashes := slices.Collect(slices.Chunk(o.GetParts(), sha256.Size))
	arrived := map[uint32][]byte{}
	var next, asked uint32
	t := &turns{sources: o.sources, began: time.Now(), patience: firstPatience}
	slow, renew := time.NewTimer(t.patience), time.NewTicker(renewEvery)
	defer slow.Stop()
	defer renew.Stop()
	for int(next) < len(hashes) {
		for ; int(asked) < len(hashes) && asked < next+partsInFlight; asked++ {
			wanted := &nodepb.Part{Height: o.GetHeight(), Index: asked}
			f.send(t.source(), &nodepb.Transfer{Step: &nodepb.Transfer_Fetch{Fetch: wanted}})
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-renew.C:
			f.ask(f.seats(), &nodepb.Transfer{Step: &nodepb.Transfer_Pin{Pin: o.GetHeight()}})
		case <-slow.C:
			if !t.stalled() {
				return ErrUnavailable
			}
			asked = next
			slow.Reset(t.patience)
		case m := <-f.inbox:
			index := m.GetPart().GetIndex()
			if m.GetPart().GetHeight() != o.GetHeight() || index < next || index >= asked {
				continue
			}
			if part := expand(m.GetPart().GetData()); bytes.Equal(hashPart(part), hashes[index]) {
				arrived[index] = part
			}
			for ; arrived[next] != nil; next++ {
				if err := use(next, arrived[next]); err != nil {
					return err
				}
				delete(arrived, next)
				slow.Reset(t.patience)
			}
			if next > index && t.progressed() {
				asked = next
			}
		}
	}
	return nil
}
