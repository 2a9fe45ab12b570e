package gateway

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
)

func TestAReplyOfChangesEndsAtItsLimitInBytes(t *testing.T) {
	block := &client.ChangedBlock{Deals: []client.Deal{{Args: fmt.Appendf(nil, "%q", strings.Repeat("x", replyBytes/4))}}}
	found, err := gather(func(yield func(*client.ChangedBlock, error) bool) {
		for n := 0; n < 10 && yield(block, nil); {
			n++
		}
	}, mostEntries)
	require.NoError(t, err)
	require.Equal(t, 4, len(found.Blocks))
	require.True(t, found.More)
}

// pipes is a listener whose connections have no buffer.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}
func (p pipes) Close() error { close(p); return nil }
func (pipes) Addr() net.Addr { return &net.TCPAddr{} }

func TestAProgramThatStopsReadingIsHungUpOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, server := make(pipes), NewServer(Config{Tokens: map[string]client.Signer{"secret": {}}}, nil)
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		for pause, wantsAll := range map[time.Duration]bool{pieceTime / 2: true, 2 * pieceTime: false} {
			program, served := net.Pipe()
			listener <- served
			fmt.Fprint(program, "GET /openapi.json HTTP/1.0\r\nAuthorization: Bearer secret\r\n\r\n")
			time.Sleep(pause)
			got, err := io.ReadAll(program)
			require.NoError(t, err)
			require.Equal(t, wantsAll, len(got) > len(Description), pause)
		}
	})
}
