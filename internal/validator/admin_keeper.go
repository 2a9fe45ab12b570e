package validator

import (
	"context"

	"harbourline.example/calltree/internal/validator/admin"
	"harbourline.example/calltree/wire"
)

// serveKeepersAdmin tells probes that a keeper lives, until the function that it returns is called. Its metrics are those of the
// process alone, so no alert about a seat or a ledger is raised. History is lent even if the address is taken, as by a successor.
func (c *Config) serveKeepersAdmin(ctx context.Context, seats *wire.ValidatorSet) (stop func()) {
	health := Health{
		Ledger: seats.GetLedger(), Name: c.Name, Version: c.Version, Epoch: seats.GetEpoch(), Seat: -1, Leader: -1,
		Stalled: "it has been replaced, and keeps its history until the seats have it: leave it running",
	}
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := c.serveAdmin(ctx, func() Health { return health }, admin.Metrics()); err != nil {
			c.Log.Warn("this keeper serves no health and metrics", "error", err)
		}
	}()
	return func() {
		cancel()
		<-ended
	}
}
