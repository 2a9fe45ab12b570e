package validator

import (
	"cmp"
	"context"
	"runtime"

	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// survey reads a snapshot, so it holds up no block.
func (n *node) survey(ctx context.Context, contract string, forValidator bool) (*wire.SurveyResponse, error) {
	source, snapshot, release, err := readState(n.inspect, (*store.Store).Present)
	if err != nil {
		return nil, err
	}
	defer release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(source.ctx, cancel)()
	state := &surveyed{exported: exported{snapshot: snapshot}, ctx: ctx}
	found := source.driver.View().Survey(state, contract, forValidator)
	return found, cmp.Or(state.err, ctx.Err())
}

// surveyed is a snapshot that seems empty once a context has ended.
type surveyed struct {
	exported
	ctx  context.Context
	keys int
}

// keysPerTurn take under a millisecond. A block would otherwise wait for up to ten on a validator that has no idle core.
const keysPerTurn = 128

func (s *surveyed) Scan(prefix, after string, yield func(key string, value []byte) bool) {
	err := s.snapshot.Scan(prefix, after, func(key string, value []byte) bool {
		s.keys++
		if s.keys%keysPerTurn == 0 {
			runtime.Gosched()
		}
		return s.ctx.Err() == nil && yield(key, value)
	})
	s.err = cmp.Or(s.err, err)
}
