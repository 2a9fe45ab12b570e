package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/time/rate"

	"harbourline.example/calltree/client"
)

const (
	// issuerWait bounds each request to an identity provider.
	issuerWait = 10 * time.Second
	// A key that the provider has withdrawn works for no longer than keysKept.
	keysKept = 5 * time.Minute
	// Any stranger's token has the keys fetched again, so requests are spaced after the first few.
	issuerGap, issuerBurst = time.Second, 10
)

// Provider is an OpenID Connect identity provider, whose tokens say which key signs.
type Provider struct {
	newVerifier func() *oidc.IDTokenVerifier
	mu          sync.Mutex
	// current has kept the provider's keys since renewed.
	current *oidc.IDTokenVerifier
	renewed time.Time
	keys    map[string]client.Signer
}

// NewProvider asks an issuer where its keys are. Its tokens must be for the audience, and keys has the signer of each subject.
func NewProvider(ctx context.Context, issuer, audience string, keys map[string]client.Signer) (*Provider, error) {
	pace := rate.NewLimiter(rate.Every(issuerGap), issuerBurst)
	web := &http.Client{Timeout: issuerWait, Transport: guarded{http.DefaultTransport, pace}}
	ctx = oidc.ClientContext(ctx, web)
	provider, err := oidc.NewProvider(ctx, issuer)
	if err != nil {
		return nil, fmt.Errorf("asking the identity provider: %.500s", err.Error())
	}
	newVerifier := func() *oidc.IDTokenVerifier { return provider.VerifierContext(ctx, &oidc.Config{ClientID: audience}) }
	return &Provider{newVerifier: newVerifier, keys: keys}, nil
}

func (p *Provider) verifier(now time.Time) *oidc.IDTokenVerifier {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current == nil || now.Sub(p.renewed) > keysKept {
		p.current, p.renewed = p.newVerifier(), now
	}
	return p.current
}

// guarded keeps the provider's keys from coming in the clear, by way of its description or a redirect.
type guarded struct {
	http.RoundTripper
	pace *rate.Limiter
}

func (g guarded) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme != "https" && !isLoopback(r.URL) {
		return nil, errors.New("an identity provider must use https, unless it has a loopback address")
	}
	if err := g.pace.Wait(r.Context()); err != nil {
		return nil, err
	}
	return g.RoundTripper.RoundTrip(r)
}

func isLoopback(u *url.URL) bool { return net.ParseIP(u.Hostname()).IsLoopback() }

// caller is whoever has shown a good token.
type caller struct {
	client.Signer
	// until is when the token ends, or zero for never.
	until time.Time
}

func (p *Provider) callerOf(ctx context.Context, token string) (caller, error) {
	checked, err := p.verifier(time.Now()).Verify(ctx, token)
	if err != nil {
		return caller{}, fmt.Errorf("the token is not good: %.300s", err.Error())
	}
	signer, found := p.keys[checked.Subject]
	if !found {
		return caller{}, fmt.Errorf("the gateway has no key for the subject %.100q", checked.Subject)
	}
	return caller{signer, checked.Expiry}, nil
}
