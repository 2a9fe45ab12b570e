package keeper

import (
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

const pollTimeout = 3 * time.Second

// Poller asks a ledger's seats again and again. It keeps its connections, since a handshake costs a seat far more than an
// answer does. It is not safe for concurrent use.
type Poller struct {
	Dialer
	seats [limits.MostSeats]polled
}

type polled struct {
	key    string
	client *http.Client
}

// Close hangs up.
func (p *Poller) Close() {
	for _, seat := range p.seats {
		seat.close()
	}
}

func (p polled) close() {
	if p.client != nil {
		p.client.CloseIdleConnections()
	}
}

// Sealed reports whether the handover to a set will outlast any power cut. Its certificate does not show that, since liars
// can make one with shares that they keep from the others. Nor does its place in the log, since certificates reach the disk
// only with a checkpoint. The word of f + 1 seats that they have written that checkpoint does.
func (p *Poller) Sealed(ctx context.Context, set *wire.ValidatorSet) bool {
	return len(p.poll(ctx, set, func(ctx context.Context, _ int, seat wireconnect.ValidatorServiceClient) bool {
		health, err := seat.Health(ctx, connect.NewRequest(&wire.HealthRequest{}))
		return err == nil && health.Msg.GetSavedEpoch() >= set.GetEpoch()
	})) > set.Faulty()
}

// poll puts a question to every seat's public API, and returns the seats that say yes.
func (p *Poller) poll(
	ctx context.Context, set *wire.ValidatorSet, ask func(context.Context, int, wireconnect.ValidatorServiceClient) bool,
) (ayes []int) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	for seat, v := range set.GetValidators() {
		if key := string(v.GetNodeKey()); p.seats[seat].key != key {
			p.seats[seat].close()
			p.seats[seat] = polled{key, p.client(pin.Client(v.GetNodeKey()))}
		}
		asking.Go(func() {
			service := wireconnect.NewValidatorServiceClient(p.seats[seat].client, "https://"+v.GetApiAddress(),
				connect.WithCodec(untrusted.Codec{}), connect.WithReadMaxBytes(limits.APIReplyBytes))
			if ask(ctx, seat, service) {
				mu.Lock()
				defer mu.Unlock()
				ayes = append(ayes, seat)
			}
		})
	}
	asking.Wait()
	return ayes
}

func handoversAfter(ctx context.Context, seat wireconnect.ValidatorServiceClient, epoch uint64) []*wire.Certificate {
	reply, err := seat.Handovers(ctx, connect.NewRequest(&wire.HandoversRequest{Epoch: epoch}))
	if err != nil {
		return nil
	}
	return reply.Msg.GetHandovers()
}

func healthOf(ctx context.Context, seat wireconnect.ValidatorServiceClient, asked *wire.HealthRequest) *wire.HealthResponse {
	reply, err := seat.Health(ctx, connect.NewRequest(asked))
	if err != nil {
		return nil
	}
	return reply.Msg
}
