package courier

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client/internal/dial"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// seen is the latest certificate of a ledger. Every session shows it before it sends anything, so a ledger that has lost that
// block stops instead of answering. Only sessions replace it, or else a block of a second history could, before it was shown.
type seen struct {
	mu          sync.Mutex
	header      *wire.Header
	certificate *wire.Certificate
}

// Seen returns that certificate, or nil. Any goroutine may call it.
func (c *Courier) Seen() *wire.Certificate {
	c.seen.mu.Lock()
	defer c.seen.mu.Unlock()
	return c.seen.certificate
}

// recall passes over a certificate that is false or lost. Validators would hang up on a client that showed a false one.
func (c *Courier) recall() {
	if c.Recalled == nil {
		return
	}
	header := new(wire.Header)
	_, err := c.Trust.OpenHeader(c.Ledger, &wire.Excerpt{Certificate: c.Recalled})
	if (err == nil || errors.Is(err, receipt.ErrUnanchored)) && proto.Unmarshal(c.Recalled.Header, header) == nil {
		c.seen.note(header, func() *wire.Certificate { return c.Recalled })
	}
}

func (s *seen) note(header *wire.Header, certificate func() *wire.Certificate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cmp.Or(cmp.Compare(header.Cuts, s.header.GetCuts()), cmp.Compare(header.Height, s.header.GetHeight())) > 0 {
		s.header, s.certificate = header, proto.CloneOf(certificate())
	}
}

// height returns zero unless the certificate is from after so many cuts, since a cut takes heights back.
func (s *seen) height(cuts uint32) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.header.GetCuts() != cuts {
		return 0
	}
	return s.header.GetHeight()
}

func (s *seen) noteAll(statements []receipt.Statement) {
	var last *wire.Header
	for _, statement := range statements {
		if statement.Header() != last {
			last = statement.Header()
			s.note(last, func() *wire.Certificate { return statement.Receipt().Certificate })
		}
	}
}

// Show has a validator compare the latest certificate, and the known handovers, with its own blocks. Any goroutine may call it.
func (c *Courier) Show(ctx context.Context, conn *dial.Line) error {
	var shown []*wire.Certificate
	if latest := c.Seen(); latest != nil {
		shown = append(shown, latest)
	}
	return dial.Show(ctx, c.Trust, c.Ledger, conn, shown)
}
