// Package dial connects to validators' client API.
package dial

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

const (
	handshakeTimeout = 10 * time.Second
	discoveryTimeout = 3 * time.Second
	// A host that has lost power closes nothing, and TCP would go on trying its old connections for minutes.
	// So a quiet connection is pinged, and ends if not one byte follows. On a slow link, the ping's own answer may wait far longer.
	pingAfter   = 2 * time.Second
	silenceTime = 3 * time.Second
	pingTimeout = 10 * time.Minute
	// Those pings cost both sides, so a connection that is not in use is closed.
	idleTimeout = 10 * time.Second
)

// Line is an HTTP/2 connection of its own to one validator, made when it is first used. It carries sessions and handovers.
type Line struct {
	// Close hangs up, which fails the requests that are under way.
	Close context.CancelFunc
	// Received counts the bytes that have arrived.
	Received *atomic.Int64

	client *http.Client
	url    string
}

// Conn is a Line with every method of the service, which take 40 KB to set up.
type Conn struct {
	*Line
	wireconnect.ValidatorServiceClient
	// Wary is for replies that the client acts on by itself. It refuses one that would swell when decoded, which an
	// honest inspection or export may do.
	Wary wireconnect.ValidatorServiceClient
}

var (
	usual = connect.WithClientOptions(
		connect.WithReadMaxBytes(limits.APIReplyBytes), connect.WithAcceptCompression("gzip", nil, nil))
	wary = connect.WithClientOptions(usual, connect.WithCodec(untrusted.Codec{}))
)

// Validator returns a connection that talks only to the holder of the validator's node key.
func Validator(validator *wire.Validator) *Conn {
	line := LineTo(validator)
	return &Conn{
		Line:                   line,
		ValidatorServiceClient: wireconnect.NewValidatorServiceClient(line.client, line.url, usual),
		Wary:                   wireconnect.NewValidatorServiceClient(line.client, line.url, wary),
	}
}

// LineTo is Validator for those who need only a Line.
func LineTo(validator *wire.Validator) *Line {
	return open(validator.GetApiAddress(), pin.Client(validator.GetNodeKey()))
}

// OpenSession begins a session, whose updates are decoded warily.
func (l *Line) OpenSession(ctx context.Context) *connect.BidiStreamForClient[wire.SubmitRequest, wire.Update] {
	return method[wire.SubmitRequest, wire.Update](l, wireconnect.ValidatorServiceSessionProcedure).CallBidiStream(ctx)
}

func method[Request, Reply any](l *Line, procedure string) *connect.Client[Request, Reply] {
	return connect.NewClient[Request, Reply](l.client, l.url+procedure, wary)
}

func open(address string, config *tls.Config) *Line {
	life, hangUp := context.WithCancel(context.Background())
	received := new(atomic.Int64)
	transport := &http.Transport{
		DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
			return dial(life, network, address, received)
		},
		TLSClientConfig:     config,
		TLSHandshakeTimeout: handshakeTimeout,
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
		Protocols:           new(http.Protocols),
	}
	transport.Protocols.SetHTTP2(true)
	client := &http.Client{Transport: wholeMessages{transport}, CheckRedirect: noRedirect}
	return &Line{Close: hangUp, Received: received, client: client, url: "https://" + address}
}

func noRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// Tests that count requests on a clock of their own put pipes in the place of these.
var (
	Connect = hosts.connect
	LookUp  = hosts.await
)

// dial ties a socket to a context. The transport by itself closes only those that it knows to be idle.
func dial(life context.Context, network, address string, received *atomic.Int64) (net.Conn, error) {
	conn, err := Connect(life, network, address)
	if err != nil {
		return nil, err
	}
	return &socket{Conn: conn, untie: context.AfterFunc(life, func() { _ = conn.Close() }), received: received}, nil
}

type socket struct {
	net.Conn
	untie    func() bool
	received *atomic.Int64
	// heard is set by the first byte. Until then, the handshake's own timeout applies.
	heard bool
}

// Read waits twice, so that a process which has itself stood still gives the ping its time.
func (s *socket) Read(buffer []byte) (n int, err error) {
	for _, wait := range []time.Duration{pingAfter, silenceTime} {
		if s.heard {
			_ = s.SetReadDeadline(time.Now().Add(wait)) // If the socket is closed, Read says so.
		}
		if n, err = s.Conn.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	s.heard = s.heard || n > 0
	s.received.Add(int64(n))
	return n, err
}

func (s *socket) Close() error {
	s.untie()
	return s.Conn.Close()
}

// Discover asks a ledger's known validators, and the seeds, for handovers that the trust lacks, and follows them. It
// returns when a newer set or a cut is known, or nobody has one, and says how many have answered by then.
func Discover(ctx context.Context, trust *receipt.Trust, ledger string, seeds []string) (heard int) {
	addresses := slices.Clone(seeds)
	for _, validator := range trust.Validators(ledger).GetValidators() {
		addresses = append(addresses, validator.ApiAddress)
	}
	return DiscoverAt(ctx, trust, ledger, addresses)
}

// DiscoverAt is Discover for some addresses alone.
func DiscoverAt(ctx context.Context, trust *receipt.Trust, ledger string, addresses []string) (heard int) {
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses))) // A seed that has a seat counts once.
	LookUp(ctx, addresses)
	conns := make([]*Line, len(addresses))
	for i, address := range addresses {
		// No key is pinned: handovers are public and prove themselves, and a newcomer may have taken over the address.
		conns[i] = open(address, &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true})
		defer conns[i].Close()
	}
	return DiscoverOn(ctx, trust, ledger, conns)
}

// DiscoverOn is Discover over some connections, which it leaves open.
func DiscoverOn(ctx context.Context, trust *receipt.Trust, ledger string, conns []*Line) (heard int) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	type answer struct {
		heard, news bool
		rival       *receipt.RivalError
	}
	answers := make(chan answer, len(conns))
	for _, conn := range conns {
		go func() {
			moved, err := Follow(ctx, trust, ledger, conn) // Another may have what this one could not give.
			_, cut := errors.AsType[*receipt.UnacceptedError](err)
			rival, _ := errors.AsType[*receipt.RivalError](err)
			answers <- answer{err == nil, moved || cut, rival}
		}()
	}
	rivals := 0
	for range conns {
		a := <-answers
		if a.rival != nil {
			rivals++
			if rivals == trust.Validators(ledger).Witnesses() {
				trust.Contest(a.rival)
				break
			}
		}
		if a.heard {
			heard++
		}
		if a.news {
			break
		}
	}
	return heard
}

// Follow follows every handover that one server has, and reports whether a newer set is then known.
func Follow(ctx context.Context, trust *receipt.Trust, ledger string, conn *Line) (advanced bool, _ error) {
	handovers := method[wire.HandoversRequest, wire.HandoversResponse](conn, wireconnect.ValidatorServiceHandoversProcedure)
	for {
		epoch := trust.Validators(ledger).Epoch
		asked := &wire.HandoversRequest{Epoch: epoch, Cuts: new(trust.LatestCut(ledger)), Cut: trust.CutDigest(ledger)}
		reply, err := handovers.CallUnary(ctx, connect.NewRequest(asked))
		if err == nil {
			err = trust.Follow(ledger, reply.Msg.Handovers)
		}
		if err != nil || trust.Validators(ledger).Epoch == epoch {
			return advanced, err
		}
		advanced = true
	}
}
