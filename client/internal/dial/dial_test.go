package dial_test

import (
	"context"
	"net"
	"os"
	"testing"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client/internal/dial"
	"harbourline.example/calltree/wire"
)

func TestCloseHangsUpInTheMiddleOfAHandshake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, failed := dial.Validator(&wire.Validator{ApiAddress: listener.Addr().String()}), make(chan error)
	go func() {
		_, err := conn.Health(context.WithoutCancel(t.Context()), connect.NewRequest(&wire.HealthRequest{}))
		failed <- err
	}()
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	conn.Close()
	if err := <-failed; err == nil || os.IsTimeout(err) {
		t.Errorf("the request ended with %v", err)
	}
}
