package client_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"harbourline.example/calltree/client/internal/dial"
	"harbourline.example/calltree/wire"
)

// pipes has the open pipeListeners by address. A test that uses only those can run on the clock of package synctest.
var (
	pipes     sync.Map
	pipeCount atomic.Int64
)

func init() {
	dial.LookUp = func(context.Context, []string) {} // No name server knows the pipes, and the sockets have no names.
	socket := dial.Connect
	dial.LookUp = func(context.Context, []string) {}
	dial.Connect = func(ctx context.Context, network, address string) (net.Conn, error) {
		if l, piped := pipes.Load(address); piped {
			return l.(*pipeListener).connect()
		}
		return socket(ctx, network, address)
	}
}

type pipeListener struct {
	arriving chan net.Conn
	closed   chan struct{}
	close    sync.Once
}

func listenInMemory(validator *wire.Validator) net.Listener {
	l := &pipeListener{arriving: make(chan net.Conn), closed: make(chan struct{})}
	validator.ApiAddress, validator.PeerAddress = fmt.Sprintf("pipe%d.invalid:1", pipeCount.Add(1)), validator.Name+".invalid:1"
	pipes.Store(validator.ApiAddress, l)
	return l
}

func (l *pipeListener) connect() (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case l.arriving <- far:
		return near, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.arriving:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.close.Do(func() { close(l.closed) })
	return nil
}

func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
