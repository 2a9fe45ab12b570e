package dial_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client/internal/dial"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/pin"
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

// A slow link delivers a TLS record, and so a frame, only long after its first byte.
func TestAConnectionOutlastsAFrameThatIsStillArriving(t *testing.T) {
	t.Parallel()
	key := identity.GenerateKey()
	certificate, err := pin.Certificate(key)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dribbled := make(chan error, 1)
	go func() {
		raw, err := listener.Accept()
		if err != nil {
			dribbled <- err
			return
		}
		defer raw.Close()
		err = tls.Server(raw, &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2"}}).Handshake()
		record := append([]byte{23, 3, 3, 16, 0}, make([]byte, 70)...) // Its header promises 4,096 bytes.
		for n := 0; n < len(record) && err == nil; n++ {
			time.Sleep(100 * time.Millisecond)
			_, err = raw.Write(record[n : n+1])
		}
		dribbled <- err
	}()
	conn := dial.Validator(&wire.Validator{ApiAddress: listener.Addr().String(), NodeKey: key.Public().(ed25519.PublicKey)})
	defer conn.Close()
	_, _ = conn.Health(t.Context(), connect.NewRequest(&wire.HealthRequest{}))
	if err := <-dribbled; err != nil {
		t.Errorf("the client hung up: %v", err)
	}
}

func TestAConnectionToAHostThatHasFallenSilentEnds(t *testing.T) {
	key := identity.GenerateKey()
	certificate, err := pin.Certificate(key)
	if err != nil {
		t.Fatal(err)
	}
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2"}}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if socket, err := listener.Accept(); err == nil {
			_, _ = io.Copy(io.Discard, socket)
		}
	}()
	conn := dial.Validator(&wire.Validator{ApiAddress: listener.Addr().String(), NodeKey: key.Public().(ed25519.PublicKey)})
	defer conn.Close()
	hung, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := conn.Health(hung, connect.NewRequest(&wire.HealthRequest{})); err == nil || hung.Err() != nil {
		t.Errorf("the request ended with %v", err)
	}
}
