// Package endpoint has the rules for reaching an outside system over HTTP. Its answers are believed, so nobody on the way may be
// able to change them.
package endpoint

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"
)

// Client refuses plain HTTP to any other machine, and follows no redirect.
func Client(to *url.URL, timeout time.Duration) (*http.Client, error) {
	if host := to.Hostname(); to.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return nil, fmt.Errorf("%.80q is not a loopback address, so it needs https", host)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &http.Client{Transport: transport, CheckRedirect: stay, Timeout: timeout}, nil
}
