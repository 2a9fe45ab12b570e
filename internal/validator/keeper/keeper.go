// Package keeper is what becomes of a validator that has been replaced: it lends its archive to the seats until enough of
// them have a copy.
//
// A newcomer takes its seat first and copies history afterwards, so after several quick rotations only those who have left
// may hold the old blocks. They have erased their keys by then, and need none. What they send is checked against its
// certificates, so a keeper does not prove who it is. The asker does, by a node key that has a seat.
//
// A keeper stops once five seats, its own old one among them, say that they have all that it has. Three of those are
// honest, and each becomes a keeper in its turn, so history outlasts any number of rotations.
package keeper

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/netutil"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

const (
	// The copy may take hours, so polls become rarer as the wait goes on.
	firstPoll, lastPoll = time.Second, 30 * time.Second
	waitPerPoll         = 3

	connections   = 64
	questionBytes = 1 << 20
	readTimeout   = 5 * time.Second
	writeTimeout  = 30 * time.Second
)

// Config describes a keeper.
type Config struct {
	Consortium []byte
	Retirement *nodepb.Retirement
	Archive    *archive.Archive
	// Listener is at the validator's old peer address. Run closes it.
	Listener net.Listener
	Dialer   Dialer
	Log      *slog.Logger
}

type keeper struct {
	Config
	lender   archive.Lender
	verifier *certify.Verifier
	poller   Poller

	mu    sync.Mutex
	seats *wire.ValidatorSet
}

// Run returns when the history is safe with the seats, or the context ends.
func Run(ctx context.Context, config Config) error {
	k := &keeper{
		Config: config, lender: archive.Lender{Archive: config.Archive}, poller: Poller{Dialer: config.Dialer},
		verifier: certify.NewVerifier(), seats: config.Retirement.GetValidators(),
	}
	defer k.Listener.Close()
	defer k.poller.Close()
	certificate, err := pin.Certificate(identity.GenerateKey())
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler: k, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, MaxHeaderBytes: 4 << 10,
		ErrorLog: slog.NewLogLogger(k.Log.Handler(), slog.LevelDebug),
	}
	defer server.Close()
	failed := make(chan error, 1)
	go func() {
		failed <- server.Serve(tls.NewListener(netutil.LimitListener(k.Listener, connections), &tls.Config{
			MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, ClientAuth: tls.RequireAnyClientCert,
		}))
	}()
	k.Log.Info("keeping the history until five seats have it; leave this running, and do not delete its data")
	for began := time.Now(); !k.safe(ctx); {
		select {
		case <-ctx.Done():
			k.Log.Warn("stopped before five seats had the history; start it again, and do not delete its data")
			return nil
		case err := <-failed:
			return err
		case <-time.After(min(firstPoll+time.Since(began)/waitPerPoll, lastPoll)):
		}
	}
	k.Log.Info("the history is safe with the seats; this validator's data may be deleted")
	return nil
}

// follow takes handovers from anyone, and returns the newest set.
func (k *keeper) follow(handovers []*wire.Certificate) *wire.ValidatorSet {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.seats, _ = certify.Follow(k.verifier, k.Consortium, k.seats, handovers) // It goes as far as they are genuine.
	return k.seats
}

func (k *keeper) safe(ctx context.Context) bool {
	first, next := k.Archive.Span()
	if first == next {
		return true
	}
	seats := k.follow(nil)
	holders := k.poller.poll(ctx, seats, func(ctx context.Context, seat wireconnect.ValidatorServiceClient) bool {
		k.follow(handoversAfter(ctx, seat, seats.GetEpoch()))
		health := healthOf(ctx, seat)
		return health.GetReady() && health.GetHeight()+1 >= next && (health.GetHistoryWhole() || health.GetHistoryFrom() <= first)
	})
	return len(holders) >= limits.Quorum && slices.Contains(holders, int(k.Retirement.GetSeat())) && k.follow(nil) == seats
}

func (k *keeper) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var asked nodepb.Past
	body, err := io.ReadAll(io.LimitReader(request.Body, questionBytes))
	if err != nil || untrusted.Unmarshal(body, &asked) != nil {
		http.Error(w, "this validator has been replaced, and only lends its history", http.StatusBadRequest)
		return
	}
	if key, err := pin.Key(*request.TLS); err != nil || k.follow(asked.GetHandovers()).Seat(key) < 0 {
		http.Error(w, "only the ledger's validators may copy its history", http.StatusForbidden)
		return
	}
	run, _ := k.lender.Answer(&asked)
	answer, _ := proto.Marshal(run) // It has no strings, which alone can make this fail.
	_, _ = w.Write(answer)          // The asker will try again.
}
