package api

import (
	"context"
	"errors"
	"net"
	"testing"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/lobby"
	"harbourline.example/calltree/wire"
)

type viewing struct{ Backend }

func (viewing) View() *ledger.View { return &ledger.View{} }

func TestAForgeryCostsItsSenderTheConnectionAndTheValidatorOneCheck(t *testing.T) {
	checks := 0
	server := New(Config{Backend: viewing{}, Show: func(shown []*wire.Certificate) (string, error) {
		if checks++; shown[0].Signers == 0 {
			return "", ErrForged
		}
		return "", nil
	}})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, dialErr := net.Dial("tcp", listener.Addr().String())
	socket, err := lobby.Listen(listener, lobby.Room{Places: 1, Bytes: 1 << 20}).Accept()
	if err := errors.Join(dialErr, err); err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	ctx := context.WithValue(t.Context(), visitorKey{}, &visitor{socket: socket.(*lobby.Conn), place: make(place, 1)})
	show := func(certificates ...*wire.Certificate) (open bool) {
		_, _ = server.Show(ctx, connect.NewRequest(&wire.ShowRequest{Certificates: certificates}))
		_, err := socket.Write([]byte{0})
		return err == nil
	}
	if show(make([]*wire.Certificate, limits.ShownCertificates+1)...); checks > 0 {
		t.Error("it has looked at a request that is over the limit")
	}
	if !show(&wire.Certificate{Signers: 1}) {
		t.Error("it has hung up on a genuine certificate")
	}
	if checks = 0; show(&wire.Certificate{}, &wire.Certificate{}) || checks != 1 {
		t.Errorf("two forgeries have cost %d checks, or have left the connection open", checks)
	}
}
