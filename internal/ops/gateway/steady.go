package gateway

import (
	"net/http"
	"slices"
	"time"
)

const (
	// replyBytes is the size at which a reply of entries or changes takes no further entry or block.
	replyBytes = 8 << 20
	// A program that does not take so many bytes of a reply in so long is hung up on, since the reply is held in memory.
	pieceBytes = 64 << 10
	pieceTime  = time.Minute
)

// steadyWriter gives each piece of a reply a deadline, and a stream none while it has nothing to send.
type steadyWriter struct{ http.ResponseWriter }

func (w steadyWriter) setDeadline(at time.Time) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(at) // Only a closed connection fails.
}

func (w steadyWriter) hurry() { w.setDeadline(time.Now().Add(pieceTime)) }

func (w steadyWriter) Write(text []byte) (written int, _ error) {
	for piece := range slices.Chunk(text, pieceBytes) {
		w.hurry()
		n, err := w.ResponseWriter.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// FlushError is what an http.ResponseController calls.
func (w steadyWriter) FlushError() error {
	defer w.setDeadline(time.Time{})
	return http.NewResponseController(w.ResponseWriter).Flush()
}
