package cli

import (
	"crypto/tls"
	"sync"
	"time"
)

// renewable is a TLS certificate whose files are replaced from time to time.
type renewable struct {
	certificateFile, keyFile string

	mu     sync.Mutex
	pair   *tls.Certificate
	readAt time.Time
}

// get reads the files again at most once a second. While they are no pair, as in the middle of a renewal, the last one stays.
func (r *renewable) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.readAt) < time.Second {
		return r.pair, nil
	}
	pair, err := tls.LoadX509KeyPair(r.certificateFile, r.keyFile)
	if err == nil {
		r.pair = &pair
	} else if r.pair == nil {
		return nil, err
	}
	r.readAt = time.Now()
	return r.pair, nil
}
