package dial

import (
	"encoding/binary"
	"io"
	"net/http"

	"harbourline.example/calltree/wire/wireconnect"
)

// prefixBytes is the length of what Connect writes before each message of a stream: a byte of flags, and the message's length.
const prefixBytes = 5

// wholeMessages sends each message of a session in one write. Connect hands over the prefix by itself, which would cost a packet,
// and wake the validator for nothing.
type wholeMessages struct{ http.RoundTripper }

func (w wholeMessages) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == wireconnect.ValidatorServiceSessionProcedure && request.Body != nil {
		request = request.Clone(request.Context())
		request.Body = &messages{ReadCloser: request.Body}
	}
	return w.RoundTripper.RoundTrip(request)
}

// messages never ends a read with a prefix whose message is yet to come.
type messages struct {
	io.ReadCloser
	// left is how much of the present message has not been read.
	left int
}

func (m *messages) Read(buffer []byte) (n int, err error) {
	if m.left == 0 {
		if len(buffer) < prefixBytes {
			return 0, io.ErrShortBuffer
		}
		if n, err = io.ReadFull(m.ReadCloser, buffer[:prefixBytes]); err != nil {
			return n, err
		}
		m.left = int(binary.BigEndian.Uint32(buffer[1:]))
	}
	rest := buffer[n:min(len(buffer), n+m.left)]
	if len(rest) == 0 {
		return n, nil
	}
	more, err := m.ReadCloser.Read(rest)
	m.left -= more
	return n + more, err
}
