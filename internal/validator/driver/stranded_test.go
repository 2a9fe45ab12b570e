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
)

// stuckHost does not finish its first block until it is let go.
type stuckHost struct {
	*emptyHost
	letGo <-chan struct{}
}

func (h stuckHost) Execute(payload []byte, block *ledger.Block, at time.Time) (*driver.Executed, error) {
	<-h.letGo
	return h.emptyHost.Execute(payload, block, at)
}

// The archive has lost every certificate since the checkpoint, as a power cut may have it, and no peer gives any.
func TestAValidatorThatLostCertificatesIsStrandedOnlyAtTheEndOfWhatItHad(t *testing.T) {
	for name, c := range map[string]struct {
		logged            uint64
		checkpoints, want bool
	}{
		"a log in reach":                              {logged: blockpath.MostUncertified, want: true},
		"a log that is out of reach":                  {logged: blockpath.MostUncertified + 1},
		"a log that it had never executed to its end": {logged: 10, checkpoints: true, want: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ledgers, err := testbed.New(testbed.Config{Ledgers: []testbed.LedgerConfig{{Name: "cash"}}})
			if err != nil {
				t.Fatal(err)
			}
			first, letGo := ledgers[0].View(), make(chan struct{})
			config := configOf(stuckHost{&emptyHost{ledger: ledgers[0], checkpoints: c.checkpoints}, letGo}, first)
			config.NewEngine = func(engine order.Config) (order.Engine, error) {
				return startingEngine{}, engine.Opened(first.Height + c.logged)
			}
			ctx, stop := context.WithCancelCause(t.Context())
			defer stop(nil)
			d, err := driver.New(ctx, stop, config)
			if err != nil {
				t.Fatal(err)
			}
			go func() {
				var err error
				for n := uint64(1); n <= c.logged && err == nil; n++ {
					_, err = d.Deliver(order.Block{Height: first.Height + n})
				}
			}()
			if time.Sleep(time.Minute); d.Stranded(first.Height) {
				t.Errorf("%s: it is stranded in the middle of a block", name)
			}
			close(letGo)
			if time.Sleep(time.Minute); d.Stranded(first.Height) != c.want {
				t.Errorf("%s: after %d blocks, it is stranded: %v", name, d.View().Height-first.Height, !c.want)
			}
		})
	}
}
