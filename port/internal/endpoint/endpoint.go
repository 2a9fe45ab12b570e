// Package endpoint has the rules for reaching an outside system over HTTP. Its answers are believed, so nobody on the way may be
// able to change them.
package endpoint

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"
)

// A connection that is open may fall silent for good, as when a balancer fails over. So it is tested after quietFor, by TCP and
// by HTTP/2, and given up after as long again.
const quietFor = 3 * time.Second

// Client refuses plain HTTP to any other machine, and follows no redirect.
func Client(to *url.URL, timeout time.Duration) (*http.Client, error) {
	if host := to.Hostname(); to.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return nil, fmt.Errorf("%.80q is not a loopback address, so it needs https", host)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: quietFor, PingTimeout: quietFor, WriteByteTimeout: 2 * quietFor}
	probes := net.KeepAliveConfig{Enable: true, Idle: quietFor, Interval: time.Second}
	transport.DialContext = (&net.Dialer{Timeout: timeout, KeepAliveConfig: probes, Control: limitSilence}).DialContext
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &http.Client{Transport: transport, CheckRedirect: stay, Timeout: timeout}, nil
}

// Do makes a request. If that has no reply, the idle connections may be as dead, and each would cost another request its time.
// Its error leaves out the URL, which may hold a secret.
func Do(client *http.Client, request *http.Request) (*http.Response, error) {
	response, err := client.Do(request)
	if err != nil {
		client.CloseIdleConnections()
		return nil, fmt.Errorf("%w: %w", ErrNoReply, errors.Unwrap(err))
	}
	return response, nil
}
