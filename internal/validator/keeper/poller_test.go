package keeper_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/validator/keeper"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

type seat struct {
	wireconnect.UnimplementedValidatorServiceHandler
}

func (seat) Health(context.Context, *connect.Request[wire.HealthRequest]) (*connect.Response[wire.HealthResponse], error) {
	return connect.NewResponse(&wire.HealthResponse{}), nil
}

func TestPollsShareConnectionsOnlyWhileASeatKeepsItsKey(t *testing.T) {
	committee := certifytest.New("cash", wire.Scheme_SCHEME_ED25519)
	var connections atomic.Int32
	for n, validator := range committee.Set.Validators {
		certificate, err := pin.Certificate(committee.Keys[n].Node)
		if err != nil {
			t.Fatal(err)
		}
		_, handler := wireconnect.NewValidatorServiceHandler(seat{})
		server := httptest.NewUnstartedServer(handler)
		server.TLS = &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}}
		server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateNew {
				connections.Add(1)
			}
		}
		server.StartTLS()
		defer server.Close()
		validator.ApiAddress = server.Listener.Addr().String()
	}
	var poller keeper.Poller
	defer poller.Close()
	for range 5 {
		if !poller.Sealed(t.Context(), committee.Set) {
			t.Fatal("the seats did not answer")
		}
	}
	if made := connections.Load(); made != 7 {
		t.Errorf("five polls made %d connections", made)
	}
	for _, validator := range committee.Set.Validators {
		validator.NodeKey[0]++
	}
	if poller.Sealed(t.Context(), committee.Set) {
		t.Error("it believed those who had the addresses before")
	}
}
