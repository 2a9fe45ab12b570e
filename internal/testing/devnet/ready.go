package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/internal/validator"
)

const (
	askEvery    = 50 * time.Millisecond
	askPatience = time.Second
)

func (v *seated) health(ctx context.Context) (h validator.Health, err error) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+v.settings.AdminListen+"/health", nil)
	if err != nil {
		return h, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return h, err
	}
	defer response.Body.Close()
	return h, json.NewDecoder(response.Body).Decode(&h)
}

// await returns when a validator's health meets a condition, or the validator has stopped.
func (v *seated) await(ctx context.Context, condition func(validator.Health) bool) error {
	for {
		if h, err := v.health(ctx); err == nil && condition(h) {
			return nil
		}
		select {
		case <-time.After(askEvery):
		case <-v.process.Load().ended:
			return fmt.Errorf("%s %w", v.public.Name, v.process.Load().obituary())
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s: %w", v.public.Name, context.Cause(ctx))
		}
	}
}

// Ready returns when every validator has caught up and answers clients, or one has stopped.
func (n *Network) Ready(ctx context.Context) error {
	waiting, ctx := errgroup.WithContext(ctx)
	for _, v := range n.seated() {
		waiting.Go(func() error { return v.await(ctx, func(h validator.Health) bool { return h.Ready }) })
	}
	return waiting.Wait()
}

// leader returns the seat that a ledger's first honest validator to answer takes for the leader, or the last one known.
func (n *Network) leader(ctx context.Context, ledger string) int {
	for _, v := range n.seats(ledger) {
		if state := v.describe(); state.PID == 0 || state.Paused || state.Lie != "" {
			continue
		}
		if h, err := v.health(ctx); err == nil && h.Ready {
			n.ledgers[ledger].leader.Store(int32(h.Leader))
			break
		}
	}
	return int(n.ledgers[ledger].leader.Load())
}
