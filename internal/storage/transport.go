package storage

import (
	"fmt"
	"mime"
	"net"
	"net/http"
	"net/url"
	"syscall"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sys/unix"
)

// unsentBytes is how much of an upload may wait in the kernel. With the usual few MiB, a slow link would seem to have stalled.
const unsentBytes = 128 << 10

// transport reports the progress of each request, and refuses the answers that no S3 server gives.
type transport struct{ inner http.RoundTripper }

func newTransport(address *url.URL) (transport, error) {
	inner, err := minio.DefaultTransport(address.Scheme == "https")
	if err != nil {
		return transport{}, err
	}
	dialer := net.Dialer{Timeout: inner.TLSHandshakeTimeout, Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes) // Only a slow link needs it.
		})
	}}
	inner.Proxy, inner.DialContext = onlyTo(address.Hostname()), dialer.DialContext
	return transport{inner}, nil
}

// onlyTo chooses no proxy, and refuses any other host. The library would exchange one of Amazon's for that of the region.
func onlyTo(host string) func(*http.Request) (*url.URL, error) {
	return func(request *http.Request) (direct *url.URL, err error) {
		if wanted := request.URL.Hostname(); wanted != host {
			err = fmt.Errorf("that region is served by %s, so give that in the place of %s", wanted, host)
		}
		return direct, err
	}
}

// RoundTrip implements http.RoundTripper.
func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if request.ContentLength > 0 {
		request = request.Clone(ctx)
		request.Body = progressing{request.Body, ctx}
	}
	response, err := t.inner.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if isWebPage(request, response) {
		_ = response.Body.Close()
		return nil, fmt.Errorf("the answer, with status %d, is a web page and not that of an S3 server", response.StatusCode)
	}
	noteProgress(ctx)
	response.Body = progressing{response.Body, ctx}
	return response, nil
}

// isWebPage reports whether a front end has answered in the server's place. The library would take that for a write that has
// succeeded, an empty list, an object, or the lack of one.
func isWebPage(request *http.Request, response *http.Response) bool {
	kind, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	switch {
	case response.StatusCode == http.StatusNotFound:
		return kind != "application/xml" && kind != "text/xml"
	case response.StatusCode >= http.StatusMultipleChoices:
		return false
	case request.Method == http.MethodPut && response.Header.Get("ETag") == "":
		return true
	}
	return kind == "text/html" && response.ContentLength != 0
}
