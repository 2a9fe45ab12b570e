package driver_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/wire"
)

// emptyHost executes empty blocks, and may give each a checkpoint.
type emptyHost struct {
	slowHost
	ledger      *testbed.Ledger
	checkpoints bool
}

type emptyState struct{ driver.State }

func (emptyState) Capture() int { return 0 }

func (h *emptyHost) Execute([]byte, *ledger.Block, time.Time) (*driver.Executed, error) {
	result, err := h.ledger.Execute(&wire.Payload{})
	done := &driver.Executed{Result: result, Work: time.Second}
	if h.checkpoints {
		done.State = emptyState{}
	}
	return done, err
}

type startingEngine struct {
	idleEngine
	caughtUp bool
}

func (e startingEngine) CaughtUp() bool { return e.caughtUp }

// No block gets a certificate. The engine must be held at the last that is executed, or it would order more.
func TestHowFarAValidatorExecutesWithNoCertificate(t *testing.T) {
	const usual, most = 66, blockpath.MostUncertified
	for name, c := range map[string]struct {
		logged, final, want   uint64
		caughtUp, checkpoints bool
	}{
		"new blocks":                        {want: usual},
		"a short log":                       {logged: 10, want: usual},
		"a log that is one longer":          {logged: usual + 1, want: usual + 1},
		"the longest log in reach":          {logged: most, want: most},
		"a log that is out of reach":        {logged: most + 1, want: usual},
		"blocks that it has to fetch":       {final: usual + 2, want: usual + 2},
		"those, once it has caught up":      {final: usual + 2, caughtUp: true, want: usual},
		"its own log with many checkpoints": {logged: most, checkpoints: true, want: driver.UnwrittenCheckpoints + 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			ledgers, err := testbed.New(testbed.Config{Ledgers: []testbed.LedgerConfig{{Name: "cash"}}})
			if err != nil {
				t.Fatal(err)
			}
			first := ledgers[0].View()
			config := configOf(&emptyHost{ledger: ledgers[0], checkpoints: c.checkpoints}, first)
			config.NewEngine = func(engine order.Config) (order.Engine, error) {
				return startingEngine{caughtUp: c.caughtUp}, engine.Opened(first.Height + c.logged)
			}
			ctx, stop := context.WithCancelCause(t.Context())
			defer stop(nil)
			d, err := driver.New(ctx, stop, config)
			if err != nil {
				t.Fatal(err)
			}
			go func() {
				var err error
				for n := uint64(1); err == nil; n++ {
					_, err = d.Deliver(order.Block{Height: first.Height + n, Behind: max(c.final, n) - n})
				}
			}()
			if synctest.Wait(); d.View().Height-first.Height != c.want {
				t.Errorf("%s: it is held at block %d, want %d", name, d.View().Height-first.Height, c.want)
			}
		})
	}
}
