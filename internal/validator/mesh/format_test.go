package mesh

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/validator/mesh/meshpb"
	"harbourline.example/calltree/wire"
)

// A validator of format 1 tells a caller nothing, so only its own calls show what it runs.
func TestAValidatorOfAnotherFormatIsNamedInAWarning(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash := newHistory("cash", 0)
		upgraded, old := n.start(cash.seat(0, 0)), n.start(cash.seat(0, 1))
		old.stop()
		for key, warnings := range map[Key]int{{}: 0, old.self: 1} {
			dialled, accepted := net.Pipe()
			near := newConn(dialled, tls.Client, pin.Client(upgraded.self[:]))
			serving := &tls.Config{Certificates: []tls.Certificate{upgraded.certificate}, SessionTicketsDisabled: true}
			far := newConn(accepted, tls.Server, serving)
			go func() {
				hello, _ := proto.Marshal(&meshpb.Hello{Version: 1, Consortium: consortium, Ledger: "cash"})
				_ = near.send(frame{ping, hello})
				near.close()
			}()
			clear(upgraded.troubles.latest)
			_, _ = upgraded.admit(far, key)
			far.close()
			if got := upgraded.Warnings(); len(got) != warnings || warnings > 0 && !strings.Contains(got[0], "knows format 1") {
				t.Errorf("the warnings are %q, and there should be %d", got, warnings)
			}
		}
	})
}

// 397c831 takes only a hello of version 4, and sends no newest format.
func TestTheReleaseBeforeIsGreetedUntilItsOwnLedgerHasSwitched(t *testing.T) {
	for _, c := range []struct {
		ours    uint32
		theirs  string
		version uint32
	}{{4, "cash", 4}, {4, "fx", 4}, {5, "fx", 4}, {5, "cash", 5}} {
		config := newHistory("cash", 0).seat(0, 0)
		config.Roster.Format, config.Roster.Peers = c.ours, []*wire.ValidatorSet{newHistory("fx", 0).set(0)}
		m, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		hello, _ := proto.Marshal(&meshpb.Hello{Version: 4, Consortium: consortium, Ledger: c.theirs})
		g := greeting{mesh: m, conn: &conn{}}
		if err := g.take(hello); (err == nil) != (c.version == 4) || g.conn.speaks != 4 || m.neededOf(c.theirs) != c.version {
			t.Errorf("%+v: it speaks %d, and is answered in version %d: %v", c, g.conn.speaks, m.neededOf(c.theirs), err)
		}
	}
}
