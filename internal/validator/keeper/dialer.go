package keeper

import (
	"bytes"
	"context"
	"crypto"
	"crypto/tls"
	"io"
	"net/http"
	"net/url"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// shownHandovers is the most that fit in a question.
const shownHandovers = 256

// Dialer reaches validators outside the mesh, which links only those who have seats.
type Dialer struct {
	// Proxy is the address of a SOCKS5 proxy to dial through, with Name as the user, or empty.
	Proxy, Name string
}

func (d Dialer) client(config *tls.Config) *http.Client {
	transport := &http.Transport{TLSClientConfig: config, DisableCompression: true}
	if d.Proxy != "" {
		transport.Proxy = http.ProxyURL(&url.URL{Scheme: "socks5", Host: d.Proxy, User: url.UserPassword(d.Name, "-")})
	}
	return &http.Client{
		Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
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
	asked.Handovers = certify.Fitting(handovers[:min(len(handovers), shownHandovers)], questionBytes-1<<10)
	question, _ := proto.Marshal(asked) // It has no strings, which alone can make this fail.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address, bytes.NewReader(question))
	if err != nil {
		return nil
	}
	request.Close = true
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
