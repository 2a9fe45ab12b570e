package devnet

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
)

func TestASilentValidatorsClientHearsNothingUntilTheOutageEnds(t *testing.T) {
	for name, speak := range map[string]func(net.Conn){
		"an answer": func(conn net.Conn) { _, _ = conn.Write([]byte{1}) },
		"a hang-up": func(conn net.Conn) { conn.Close() },
	} {
		synctest.Test(t, func(t *testing.T) {
			outage, heard := &silence{ctx: t.Context()}, make(chan struct{}, 1)
			client, server := net.Pipe()
			outage.begin()
			go speak(&silencedConn{server, outage})
			go func() {
				_, _ = io.ReadFull(client, make([]byte, 1))
				heard <- struct{}{}
			}()
			synctest.Wait()
			if len(heard) > 0 {
				t.Errorf("%s got through", name)
			}
			outage.end()
			<-heard
		})
	}
}
