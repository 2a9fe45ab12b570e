package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"harbourline.example/calltree/wire"
)

// With no third ledger, the last addresses that two ledgers know of each other are their leavers'. So a leaver stays at its
// address for as long as some ledger knows too few of the seats, and shows the handovers to whoever asks.
//
// It has no key by then. The address is another ledger's choice, so the asker says nothing unless the server has agreed to this
// protocol in the handshake. Any other server sees no more than it does of a dial that finds the wrong key.

// SignpostProtocol is the name of that exchange in TLS.
const SignpostProtocol = "calltree-signpost"

var errNoSignpost = errors.New("no leaver is at that address")

// SeekAtLeaver asks for a ledger's next few handovers at the last known address of one of its own seats, and follows them.
func (m *Mesh) SeekAtLeaver(ctx context.Context, ledger string, seat int) error {
	return m.seek(ctx, ledger, ledger, seat, func(raw net.Conn, _ Key) *conn {
		return newConn(raw, tls.Client, &tls.Config{
			MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{m.certificate}, NextProtos: []string{SignpostProtocol},
			InsecureSkipVerify: true, // The question is no secret, and the answer proves itself.
			VerifyConnection: func(state tls.ConnectionState) error {
				if state.NegotiatedProtocol != SignpostProtocol {
					return errNoSignpost
				}
				return nil
			},
		})
	})
}

// ShowTheWay is the leaver's half. The function returns the handover that ended an epoch of its ledger, or nil.
func ShowTheWay(seeker *tls.Conn, ended func(epoch uint64) *wire.Certificate) error {
	c := &conn{Conn: seeker, socket: &socket{Conn: seeker.NetConn()}, frames: frameReader{from: seeker}}
	asked, err := c.readHello()
	if err != nil {
		return err
	}
	return c.showHandovers(asked.GetYourEpoch(), ended)
}

// HasMet reports whether f + 1 seats of another ledger have answered this validator since it started.
func (m *Mesh) HasMet(ledger string) bool {
	set, met := m.Validators(ledger), 0
	for _, v := range set.GetValidators() {
		if l := m.link(id{ledger, Key(v.GetNodeKey())}); l != nil && !l.lastHeard().IsZero() {
			met++
		}
	}
	return met > set.Faulty()
}
