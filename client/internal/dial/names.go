package dial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// While a name server is down, each look-up takes longer than a validator is given to answer. So a look-up outlives whoever
// began it, and its answer stands in for the next one if that is slow too.
const (
	lookUpTimeout = 30 * time.Second
	// freshWithin is how long a name that has been answered before waits for a new answer.
	freshWithin = 100 * time.Millisecond
	// nextAddressAfter is the start that each of a name's addresses has over the next.
	nextAddressAfter = 300 * time.Millisecond
)

type names struct {
	resolve  func(ctx context.Context, host string) ([]string, error)
	underWay singleflight.Group
	known    sync.Map
}

// hosts reads the default resolver each time, since a program may replace that.
var hosts = &names{resolve: func(ctx context.Context, host string) ([]string, error) {
	return net.DefaultResolver.LookupHost(ctx, host)
}}

func (n *names) lookUp(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, nil
	}
	answers := n.underWay.DoChan(host, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookUpTimeout)
		defer cancel()
		ips, err := n.resolve(ctx, host)
		if err == nil {
			n.known.Store(host, ips)
		}
		return nil, err
	})
	var slow <-chan time.Time
	if _, known := n.known.Load(host); known {
		slow = time.After(freshWithin)
	}
	var answer singleflight.Result
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case answer = <-answers:
	case <-slow:
	}
	if ips, known := n.known.Load(host); known {
		return ips.([]string), nil
	}
	return nil, answer.Err
}

// await returns when over two thirds of some addresses have been looked up, since the rest may be a liar's.
func (n *names) await(ctx context.Context, addresses []string) {
	ended := make(chan struct{}, len(addresses))
	for _, address := range addresses {
		go func() {
			host, _, _ := net.SplitHostPort(address) // Dialling reports what is wrong with an address, or its name.
			if _, known := n.known.Load(host); !known {
				_, _ = n.lookUp(ctx, host)
			}
			ended <- struct{}{}
		}()
	}
	for range len(addresses) - (len(addresses)-1)/3 {
		<-ended
	}
}

// connect takes the first of a name's addresses that answers.
func (n *names) connect(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := n.lookUp(ctx, host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	opened, failed := make(chan net.Conn), make(chan error, len(ips))
	try := func(ip string) {
		conn, err := (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, network, net.JoinHostPort(ip, port))
		if err != nil {
			failed <- err
			return
		}
		select {
		case opened <- conn:
		case <-ctx.Done():
			failed <- errors.Join(ctx.Err(), conn.Close())
		}
	}
	var failures []error
	for begun := 0; len(failures) < len(ips); begun++ {
		if begun < len(ips) {
			go try(ips[begun])
		}
		select {
		case conn := <-opened:
			return conn, nil
		case err := <-failed:
			failures = append(failures, err)
		case <-time.After(nextAddressAfter):
		}
	}
	return nil, failures[0]
}
