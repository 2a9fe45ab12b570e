package mesh

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/mesh/meshpb"
	"harbourline.example/calltree/wire"
)

var (
	errOtherGenesis  = errors.New("it belongs to another consortium: its genesis differs from this validator's")
	errOtherFounding = errors.New("its ledger_genesis differs from this validator's")
	errOtherFormat   = errors.New("the one with the older binary must be upgraded")
	errUnregistered  = errors.New("its ledger has not registered this one")
	errCloned        = errors.New("its node key is in use by two processes, such as a validator and a copy of it")
)

// greeting is one end of an exchange of hellos, in which each side shows the handovers that the other has missed.
// Handovers are public, so they are shown even to a key that is then turned away: that is how a validator that was
// replaced while it was down finds out.
type greeting struct {
	mesh *Mesh
	conn *conn
	// theirs is the other side's ledger as far as this side has followed it. The other side's next handovers start there.
	theirs *wire.ValidatorSet
	said   *meshpb.Hello
	heard  *meshpb.Hello
	cloned bool
	futile int
	// seen and unregistered are for the next hello.
	seen         *wire.Certificate
	unregistered bool
}

// introduce is the dialler's half.
func (m *Mesh) introduce(c *conn, ledger string) error {
	g := greeting{mesh: m, conn: c, theirs: m.directory.newest(ledger)}
	if m.config.Witness != nil && ledger != m.ledger {
		g.seen = m.config.Witness.LatestOf(ledger)
	}
	for !g.finished() {
		if err := g.say(false); err != nil {
			return err
		}
		if err := g.hear(); errors.Is(err, io.EOF) && g.heard == nil {
			return fmt.Errorf("it hung up without a hello, as it would if it were stopping or still ran format 1: %w", err)
		} else if err != nil {
			return err
		}
	}
	c.cloned = g.heard.GetCloned()
	if g.heard.GetAdmitted() {
		return nil
	}
	g.showWitness()
	if g.heard.GetUnregistered() {
		return errUnregistered
	}
	return errors.New("it does not know this validator's node key")
}

// admit is the listener's half.
func (m *Mesh) admit(c *conn, key Key) (Peer, error) {
	g := greeting{mesh: m, conn: c}
	var dialler entry
	witness := m.config.Witness
	current := witness != nil && witness.Current() // Asked before the roster is, which may be about to change.
	for !g.finished() {
		if err := g.hear(); err != nil {
			if known, listed := m.directory.find(id{g.heard.GetLedger(), key}); listed {
				m.noteMismatch(known.Peer, err)
			}
			// The dialler can tell from this hello whether the two differ in version or genesis.
			return Peer{}, errors.Join(err, (&greeting{mesh: m, conn: c, theirs: g.theirs}).say(false))
		}
		if g.heard.GetSought() != "" {
			return Peer{}, m.answerSeeker(c, g.heard)
		}
		var listed bool
		dialler, listed = m.directory.find(id{g.theirs.GetLedger(), key})
		if listed && !g.said.GetAdmitted() {
			g.cloned = m.returns(dialler.Peer, g.heard.GetProcess())
		}
		g.unregistered = current && g.theirs == nil
		if !listed && witness != nil {
			g.seen = witness.HandoverOf(g.heard.GetLedger(), g.heard.GetEpoch())
		}
		if err := g.say(listed); err != nil {
			return Peer{}, err
		}
	}
	if g.said.GetAdmitted() {
		return dialler.Peer, nil
	}
	g.showWitness()
	if g.theirs == nil {
		return Peer{}, fmt.Errorf("its ledger %.64q is not registered here", g.heard.GetLedger())
	}
	return Peer{}, fmt.Errorf("node key %x is not a validator of %s", key, g.theirs.GetLedger())
}

// showWitness passes on what the other side has seen of this ledger, since no link will carry that.
func (g *greeting) showWitness() {
	witness, ledger := g.mesh.config.Witness, g.heard.GetLedger()
	if witness != nil && g.heard.GetSeen() != nil && request.ValidName(ledger) {
		// A refusal does no harm, since the other side dials again.
		_ = g.mesh.inTurn(func() error {
			witness.Shown(ledger, g.heard.GetSeen())
			return nil
		})
	}
}

// returns reports whether a process has come back after another had taken over its key, which no restart explains.
func (m *Mesh) returns(peer Peer, process uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	last := m.processes[peer.id()]
	if process == last[0] {
		return false
	}
	m.processes[peer.id()] = [2]uint64{process, last[0]}
	if process == last[1] {
		m.noteTrouble(peer, errCloned)
	}
	return process == last[1]
}

// finished reports whether each side has said that it knows all that the other can show. It depends only on the last two
// hellos, so both ends agree.
func (g *greeting) finished() bool {
	return g.heard != nil && g.heard.GetYourEpoch() >= g.said.GetEpoch() && g.said.GetYourEpoch() >= g.heard.GetEpoch()
}

func (g *greeting) say(admitted bool) error {
	handovers := g.mesh.directory.handovers()
	g.said = &meshpb.Hello{
		Version:      g.mesh.neededOf(g.theirs.GetLedger()),
		NewestFormat: limits.Format,
		Consortium:   g.mesh.config.Consortium,
		Founding:     g.mesh.config.Founding,
		Ledger:       g.mesh.ledger,
		Epoch:        uint64(len(handovers)),
		YourEpoch:    g.theirs.GetEpoch(),
		Admitted:     admitted,
		Process:      g.mesh.process,
		Cloned:       g.cloned,
		Unregistered: g.unregistered,
		Seen:         g.seen,
	}
	if g.heard != nil {
		if g.theirs == nil { // A ledger that is not registered has no handovers that could be followed.
			g.said.YourEpoch = g.heard.GetEpoch()
		}
		missed := handovers[min(g.heard.GetYourEpoch(), g.said.GetEpoch()):]
		g.said.Handovers = certify.Fitting(missed[:min(len(missed), helloHandovers)], helloBytes/2)
	}
	return g.conn.sendHello(g.said)
}

func (c *conn) sendHello(hello *meshpb.Hello) error {
	message, err := proto.Marshal(hello)
	if err != nil {
		return err
	}
	return c.send(frame{ping, message})
}

func (g *greeting) hear() error {
	f, err := g.conn.frames.next(helloBytes)
	if err != nil {
		return err
	}
	// From its second hello on, an honest side has either shown handovers or taken those that it was shown.
	last, epoch := g.heard, g.theirs.GetEpoch()
	if err := g.take(f.message); err != nil {
		return err
	}
	g.conn.process, g.conn.knownEpoch, g.conn.greetedAt = g.heard.GetProcess(), g.heard.GetYourEpoch(), time.Now()
	taken := last.GetYourEpoch() < g.heard.GetYourEpoch() && g.heard.GetYourEpoch() <= g.said.GetEpoch()
	if last != nil && !taken && g.theirs.GetEpoch() == epoch && !g.finished() {
		g.futile++
		if g.futile > 1 {
			return errors.New("its hellos lead nowhere")
		}
	}
	return nil
}

func (g *greeting) take(message []byte) error {
	g.heard = &meshpb.Hello{}
	if err := untrusted.Unmarshal(message, g.heard); err != nil {
		return fmt.Errorf("a malformed hello: %w", err)
	}
	if g.theirs == nil {
		g.theirs = g.mesh.directory.newest(g.heard.GetLedger())
	}
	g.conn.speaks = max(g.heard.GetVersion(), g.heard.GetNewestFormat())
	switch needed := g.mesh.neededOf(g.heard.GetLedger()); {
	case g.heard.GetVersion() > limits.Format:
		return fmt.Errorf("it needs format %d, and this validator knows %d: %w", g.heard.GetVersion(), limits.Format, errOtherFormat)
	case g.conn.speaks < needed:
		return fmt.Errorf("it knows format %d, and this validator needs %d: %w", g.conn.speaks, needed, errOtherFormat)
	case !bytes.Equal(g.heard.GetConsortium(), g.mesh.config.Consortium):
		return errOtherGenesis
	case g.heard.GetLedger() == g.mesh.ledger && !bytes.Equal(g.heard.GetFounding(), g.mesh.config.Founding):
		return errOtherFounding
	case g.theirs == nil:
		return nil // It is still shown this ledger's handovers, so that it can hear the same from the other seats.
	case g.theirs.GetLedger() != g.heard.GetLedger():
		return fmt.Errorf("it is a validator of %.64q, though %s lists it", g.heard.GetLedger(), g.theirs.GetLedger())
	}
	if len(g.heard.GetHandovers()) == 0 {
		return nil
	}
	if len(g.heard.GetHandovers()) > helloHandovers {
		return fmt.Errorf("its hello has %d handovers, and the limit is %d", len(g.heard.GetHandovers()), helloHandovers)
	}
	var err error
	g.theirs, err = g.mesh.follow(g.theirs, g.heard.GetHandovers())
	return err
}

// inTurn checks a greeting's certificates, when no other greeting's are being checked.
func (m *Mesh) inTurn(check func() error) error {
	defer m.followers.Add(-1)
	if m.followers.Add(1) > maxGreetings {
		return errors.New("too many handovers are waiting to be checked")
	}
	m.following.Lock()
	defer m.following.Unlock()
	return check()
}
