package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/validator/lobby"

	"harbourline.example/calltree/client"
)

func TestOnlyTheTokenKeepsAConnection(t *testing.T) {
	const places = 4
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(Config{Tokens: map[string]client.Signer{"secret": {}}}, nil)
	defer server.Close()
	go func() { _ = server.Serve(lobby.Listen(listener, lobby.Room{Places: places, Bytes: strangerBytes})) }()
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		return conn
	}
	member := dial()
	ask := func() {
		fmt.Fprint(member, "GET /v1/nothing HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer secret\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(member), nil)
		if err != nil || response.StatusCode != http.StatusNotFound {
			t.Fatalf("the member got %v, %v", response, err)
		}
		response.Body.Close()
	}
	ask()
	for range 3 * places {
		dial()
	}
	stranger := dial()
	fmt.Fprint(stranger, "POST /v1/calls HTTP/1.1\r\nHost: x\r\nContent-Length: 10\r\n\r\n")
	if answer, err := io.ReadAll(stranger); err != nil || !strings.Contains(string(answer), "401") {
		t.Errorf("a request whose body never comes got %q, %v", answer, err)
	}
	ask()
}
