// Package keeper is what becomes of a validator that has been replaced: it lends its archive to the seats until enough of
// them have a copy.
//
// A newcomer takes its seat first and copies history afterwards, so after several quick rotations only those who have left
// may hold the old blocks. They have erased their keys by then, and need none. What they send is checked against its
// certificates, so a keeper does not prove who it is. The asker does, by a node key that has a seat.
//
// A keeper stops once five seats, its own old one among them, have read their archives through, and say that they want
// nothing that it has. Three of those are honest, and each becomes a keeper in its turn, so history outlasts any number of
// rotations. A seat with a retention may want less than the keeper has, so all of that must also be with the keeper's
// successor, which leaves as many copies as before, or with three seats, which is as many as a reader needs. A validator
// whose seat has been removed has no successor.
//
// It also stays while other ledgers may know no address but its own, as signpost.go says.
package keeper

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/lobby"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

const (
	// The copy may take hours, so polls become rarer as the wait goes on.
	firstPoll, lastPoll = time.Second, 30 * time.Second
	waitPerPoll         = 3

	connections   = 64
	questionBytes = 1 << 20
	// questionHeld lets a seat have two questions open: its own, and one that it has given up on.
	questionHeld = budget.HeldBytes / 2
	readTimeout  = 5 * time.Second
	writeTimeout = 30 * time.Second
)

// Config describes a keeper.
type Config struct {
	Consortium []byte
	Retirement *nodepb.Retirement
	Archive    *archive.Archive
	// Founders are the ledger's first validators.
	Founders *wire.ValidatorSet
	// Limit is how many bytes of history its operator has chosen to keep, or zero for all.
	Limit int64
	// Clock times the seats' budgets.
	Clock func() time.Time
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
	accounts *budget.Accounts

	// claimedAt is when the seats first claimed to have the history.
	claimedAt             time.Time
	warned, warnedOfUnmet sync.Once

	mu    sync.Mutex
	seats *wire.ValidatorSet
	// ended has the handovers that lead from the founders to traced, by the epochs that they ended.
	ended  map[uint64]*wire.Certificate
	traced *wire.ValidatorSet
}

// ErrStopped means that a keeper's context ended while it was still needed.
var ErrStopped = errors.New("stopped before a quorum of seats had the history; start it again, and do not delete its data")

// Run returns nil only when the history is safe with the seats.
func Run(ctx context.Context, config Config) error {
	k := &keeper{
		Config: config, lender: archive.Lender{Archive: config.Archive}, poller: Poller{Dialer: config.Dialer},
		verifier: certify.NewVerifier(), seats: config.Retirement.GetValidators(), accounts: budget.New(config.Clock),
		ended: map[uint64]*wire.Certificate{}, traced: config.Founders,
	}
	defer k.Listener.Close()
	defer k.poller.Close()
	certificate, err := pin.Certificate(identity.GenerateKey())
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler: k, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, MaxHeaderBytes: 4 << 10,
		ErrorLog:     slog.NewLogLogger(k.Log.Handler(), slog.LevelDebug),
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){mesh.SignpostProtocol: k.showTheWay},
	}
	defer server.Close()
	failed := make(chan error, 1)
	// The lobby only paces the handshakes. It is never full, so it closes no seat's connection.
	listener := lobby.Listen(netutil.LimitListener(k.Listener, connections), lobby.Room{Places: connections, Bytes: math.MaxInt})
	go func() {
		failed <- server.Serve(tls.NewListener(listener, &tls.Config{
			MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, ClientAuth: tls.RequireAnyClientCert,
			NextProtos: []string{mesh.SignpostProtocol, "http/1.1"},
		}))
	}()
	k.Log.Info("keeping the history until a quorum of seats has it; leave this running, and do not delete its data")
	if first, next := k.Archive.Span(); first == next {
		k.Log.Warn("its archive is empty, so it can lend nothing: if that disk is not mounted, mount it and start again")
	}
	for began := time.Now(); !k.safe(ctx); {
		select {
		case <-ctx.Done():
			return ErrStopped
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
	k.seats, _ = certify.FollowCuts(k.verifier, k.Consortium, k.seats, handovers) // It goes as far as they are genuine.
	return k.seats
}

func (k *keeper) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var asked nodepb.Past
	body, err := io.ReadAll(io.LimitReader(request.Body, questionBytes))
	if err != nil || untrusted.Unmarshal(body, &asked) != nil {
		http.Error(w, "this validator has been replaced, and only lends its history", http.StatusBadRequest)
		return
	}
	key, err := pin.Key(*request.TLS)
	if err != nil || k.follow(asked.GetHandovers()).Seat(key) < 0 {
		http.Error(w, "only the ledger's validators may copy its history", http.StatusForbidden)
		return
	}
	seat := budget.Peer(key)
	if !k.accounts.Hold(seat, questionHeld) {
		http.Error(w, "this seat has too many questions open", http.StatusTooManyRequests)
		return
	}
	defer k.accounts.Release(seat, questionHeld)
	for {
		wait := k.accounts.Admit(seat, budget.Seat, budget.Lookup)
		if wait <= 0 {
			break
		}
		select {
		case <-request.Context().Done():
			return
		case <-time.After(wait):
		}
	}
	run, read := k.lender.Answer(&asked)
	k.accounts.Charge(seat, budget.Read(read))
	if run == nil {
		http.Error(w, "its storage does not answer", http.StatusServiceUnavailable)
		return
	}
	answer, _ := proto.Marshal(run) // It has no strings, which alone can make this fail.
	_, _ = w.Write(answer)          // The asker will try again.
}
