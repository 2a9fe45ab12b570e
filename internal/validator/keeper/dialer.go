package keeper

import (
	"bytes"
	"context"
	"crypto"
	"crypto/tls"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

const (
	pollTimeout = 3 * time.Second
	// shownHandovers is the most that fit in a question.
	shownHandovers = 256
)

// Dialer reaches validators outside the mesh, which links only those who have seats.
type Dialer struct {
	// Proxy is the address of a SOCKS5 proxy to dial through, with Name as the user, or empty.
	Proxy, Name string
}

func (d Dialer) client(config *tls.Config) *http.Client {
	transport := &http.Transport{TLSClientConfig: config, DisableKeepAlives: true, DisableCompression: true}
	if d.Proxy != "" {
		transport.Proxy = http.ProxyURL(&url.URL{Scheme: "socks5", Host: d.Proxy, User: url.UserPassword(d.Name, "-")})
	}
	return &http.Client{
		Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// Sealed reports whether the handover to a set will outlast any power cut. Its certificate does not show that, since liars
// can make one with shares that they keep from the others. Nor does its place in the log, since certificates reach the disk
// only with a checkpoint. Three seats' word that they have written that checkpoint does.
func (d Dialer) Sealed(ctx context.Context, set *wire.ValidatorSet) bool {
	return len(d.poll(ctx, set, func(ctx context.Context, seat wireconnect.ValidatorServiceClient) bool {
		health, err := seat.Health(ctx, connect.NewRequest(&wire.HealthRequest{}))
		return err == nil && health.Msg.GetSavedEpoch() >= set.GetEpoch()
	})) > limits.Faulty
}

// poll puts a question to every seat's public API, and returns the seats that say yes.
func (d Dialer) poll(
	ctx context.Context, set *wire.ValidatorSet, ask func(context.Context, wireconnect.ValidatorServiceClient) bool,
) (ayes []int) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	for seat, v := range set.GetValidators() {
		asking.Go(func() {
			service := wireconnect.NewValidatorServiceClient(d.client(pin.Client(v.GetNodeKey())), "https://"+v.GetApiAddress(),
				connect.WithCodec(untrusted.Codec{}), connect.WithReadMaxBytes(limits.APIReplyBytes))
			if ask(ctx, service) {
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

func healthOf(ctx context.Context, seat wireconnect.ValidatorServiceClient) *wire.HealthResponse {
	reply, err := seat.Health(ctx, connect.NewRequest(&wire.HealthRequest{}))
	if err != nil {
		return nil
	}
	return reply.Msg
}

// Ask puts a seat's question to the keeper at an address, and returns nil if no answer comes. The handovers begin with the
// one that took the keeper's seat.
func (d Dialer) Ask(
	ctx context.Context, key crypto.Signer, address string, handovers []*wire.Certificate, asked *nodepb.Past,
) *nodepb.Run {
	certificate, err := pin.Certificate(key)
	if err != nil {
		return nil
	}
	asked.Handovers = handovers[:min(len(handovers), shownHandovers)]
	question, _ := proto.Marshal(asked) // It has no strings, which alone can make this fail.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address, bytes.NewReader(question))
	if err != nil {
		return nil
	}
	response, err := d.client(&tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate},
		InsecureSkipVerify: true, // A keeper has no key. The question is no secret, and the answer proves itself.
	}).Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var run nodepb.Run
	answer, err := io.ReadAll(io.LimitReader(response.Body, mesh.MessageBytes))
	if err != nil || response.StatusCode != http.StatusOK || untrusted.Unmarshal(answer, &run) != nil {
		return nil
	}
	return &run
}
