package blockpath

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

const (
	// heartbeatEvery is how long a validator lets the ledger's time stand before it wants a block for that alone.
	heartbeatEvery = 2 * time.Second
	// freshFor is how much older than one gap a reading may be when it is proposed. With older ones, a tree would start
	// in the past and meet its deadline early.
	freshFor = 36 * time.Millisecond
	// closeEnough is how far from this validator's clock the ledger's time may be, and still need no reading of it.
	closeEnough = 250 * time.Millisecond
)

var errFalseReading = errors.New("the signature of its clock reading is false")

// clock is the readings that this validator has heard. They ride on shares, so the leader of a busy ledger always has
// fresh ones, and it asks for them only after a lull. It waits for a quorum, since f may be lies and the ledger takes the
// highest but f.
//
// A validator is content with a block that carries a recent reading of its own, or that shows its time anyway. If it has
// not been content for a heartbeat, it wants blocks until it is, and then another leader. So the ledger's time is right,
// or f + 1 honest validators complain. One whose own clock is wrong is still content with an honest leader.
type clock struct {
	heard [limits.MostSeats]*heard
	late  [limits.MostSeats]lateness
	// proposed is the height of each seat's last reading in this validator's proposals, which the view may not show yet.
	proposed                   [limits.MostSeats]uint64
	askedAt, readAt, contentAt time.Time
	// wait began with the first block that did not content this validator.
	wait pool.Wait
	// introduced is set once a block has been executed at the tip, whose certificate other ledgers can be shown.
	introduced bool
}

type heard struct {
	*wire.Reading
	from     mesh.Peer
	at       time.Time
	verified bool
}

// rotation has the inputs of a rotation: the newcomer's reading, those for a change of size, and the old epoch's last
// certificate.
type rotation struct {
	newcomer *wire.Reading
	handover *wire.Certificate
	resize   resize
	wait     pool.Wait
	// handedOverAt is when this validator executed the last handover.
	handedOverAt time.Time
}

func (m *Machine) fresh(h *heard) bool { return h != nil && m.now.Sub(h.at) < m.longestGap()+freshFor }

// choose returns the readings for a block, or nil if too few are fresh. Every validator must check each one, so it leaves
// out those that are below the ledger's next time and near it: they change neither the time nor anyone's contentment.
func (m *Machine) choose() []*heard {
	var fresh []*heard
	set := m.view.Validators
	for seat, h := range m.clock.heard[:set.Seats()] {
		// A block with only f + 1 readings cannot spare one that the ledger passes over, for its height or as a leaver's.
		lowest, highest := max(m.view.ReadAt[seat], m.clock.proposed[seat]), m.view.Height+uint64(len(m.proposer.proposals))
		if m.fresh(h) && lowest <= h.GetHeight() && h.GetHeight() <= highest && h.from.Key == keyOf(set, seat) {
			fresh = append(fresh, h)
		}
	}
	if len(fresh) < set.Quorum() {
		return nil
	}
	slices.SortStableFunc(fresh, func(a, b *heard) int { return cmp.Compare(b.GetTimeMs(), a.GetTimeMs()) })
	next := fresh[set.Faulty()].GetTimeMs()
	if next < m.view.TimeMs {
		return fresh // Setting the time back takes a quorum.
	}
	near := func(h *heard) bool { return h.GetTimeMs() > next-closeEnough.Milliseconds()/2 && !h.GetDiskFull() }
	return slices.Concat(fresh[:set.Witnesses()], slices.DeleteFunc(fresh[set.Witnesses():], near))
}

// askForReadings asks more often once a question has not been enough. A quorum may need a seat that is further away than
// the rest, and its answers could otherwise always arrive when theirs have grown old.
func (m *Machine) askForReadings() {
	every := m.Gap() + m.pace.trip + freshFor
	if m.now.Sub(m.proposer.openedAt) >= every {
		every = m.Gap() + freshFor/2
	}
	if c := &m.clock; m.due(c.askedAt.Add(every)) {
		c.askedAt = m.now
		m.after(every)
		m.send(m.otherSeats(), mesh.Clock, &nodepb.Pulse{WantsReadings: true})
		m.report(nil, false)
	}
}

// followClock takes note of the readings in a block that has just been executed.
func (m *Machine) followClock(b Block) {
	c, own := &m.clock, m.Clock()
	recent := func(timeMs int64) bool {
		return own.Add(-closeEnough-m.patience()).UnixMilli() <= timeMs && timeMs <= own.Add(closeEnough).UnixMilli()
	}
	// No block moves the time until a handover is sealed.
	content := recent(m.view.TimeMs) || m.view.Unsealed != nil
	for _, reading := range b.Decoded.Readings {
		seat := m.view.Validators.Seat(reading.GetSignature().GetPublicKey())
		if seat >= 0 && !b.Result.Skipped && reading.GetHeight() < m.view.Height {
			content = content || seat == m.seat && recent(reading.GetTimeMs())
		}
	}
	if c.introduced = c.introduced || m.caughtUp; content {
		c.wait, c.contentAt = pool.Wait{}, m.now
	} else if c.wait.Since.IsZero() && m.seat >= 0 {
		c.wait = m.beginWait()
	}
}

// wantsTime reports whether this validator has just started, or has waited a heartbeat and some grace for the time to move.
func (m *Machine) wantsTime(grace time.Duration) bool {
	return m.seat >= 0 && m.caughtUp && (!m.clock.introduced || m.due(m.clock.contentAt.Add(heartbeatEvery+grace)))
}

// pulse sends the readings that do not ride on shares.
func (m *Machine) pulse() {
	var to []mesh.Key
	every, wantsBlock := m.patience()/2, false
	switch {
	case m.isNewcomer() && m.caughtUp && m.behind < Window && m.couldSign():
		to = m.otherSeats()
	case m.seat < 0:
		return
	case !m.leads() && m.wantsTime(m.patience()/2):
		to, wantsBlock = m.toLeader(), true
	case m.far() && m.view.WakeAtMs != 0:
		to, every = m.toLeader(), m.Gap()+freshFor/2 // A distant leader would lose a round trip by asking.
	default:
		return
	}
	if m.due(m.clock.readAt.Add(every)) {
		m.after(every)
		m.report(to, wantsBlock)
	}
}

// mayShowReadings keeps a validator that was upgraded early from helping two liars. Three readings in format 4 switch an older
// ledger to it, but seats on the old binary would certify that block as an empty one, and their replay would then differ. Those
// seats do not link with this one, so once five seats have, too few are left on the old one to order anything.
func (m *Machine) mayShowReadings() bool {
	if m.view.Format >= limits.SharedFormat {
		return true
	}
	unheard := slices.DeleteFunc(m.otherSeats(), func(seat mesh.Key) bool { return m.RoundTrip(seat) > 0 })
	return len(unheard) <= m.view.Validators.Faulty()
}

// report signs the time, and sends it.
func (m *Machine) report(to []mesh.Key, wantsBlock bool) {
	if m.clock.readAt = m.now; !m.mayShowReadings() {
		return
	}
	var reading *wire.Reading
	var err error
	height := m.view.Height
	m.start(func() { reading, err = m.read(height) }, func() {
		if m.fail(err); err == nil {
			m.hear(mesh.Peer{Key: m.Self}, reading)
			m.send(to, mesh.Clock, &nodepb.Pulse{Reading: reading, WantsBlock: wantsBlock})
		}
	})
}

func (m *Machine) read(height uint64) (*wire.Reading, error) {
	reading := &wire.Reading{TimeMs: m.Clock().UnixMilli(), Height: height, DiskFull: m.DiskFull != nil && m.DiskFull()}
	signature, err := identity.Sign(m.Keys.Node, m.claimOf(reading).Digest)
	if err != nil {
		return nil, fmt.Errorf("signing a clock reading: %w", err)
	}
	reading.Signature = signature
	return reading, nil
}

func (m *Machine) claimOf(reading *wire.Reading) identity.Claim {
	digest := request.DigestOfReading(limits.Format, m.Consortium, m.name, reading)
	return identity.Claim{Digest: digest, Signature: reading.GetSignature()}
}

// hear keeps a seat's reading. Its signature is checked only if it is chosen for a block.
func (m *Machine) hear(from mesh.Peer, reading *wire.Reading) {
	seat := m.view.Validators.Seat(from.Key[:])
	if seat < 0 || !bytes.Equal(reading.GetSignature().GetPublicKey(), from.Key[:]) {
		return
	}
	waited := m.clock.late[seat].waited(m.now, m.Clock().Sub(time.UnixMilli(reading.GetTimeMs())))
	if !waited && (!m.fresh(m.clock.heard[seat]) || reading.GetHeight() >= m.clock.heard[seat].GetHeight()) {
		m.clock.heard[seat] = &heard{reading, from, m.now, from.Key == m.Self}
	}
	m.hearReadiness(seat, from, reading)
}

func (m *Machine) takePulse(from mesh.Peer, pulse *nodepb.Pulse) {
	// A newcomer answers nobody, since its first reading takes the seat.
	if pulse.GetWantsReadings() && m.seat >= 0 {
		m.bill(budget.Signing)
		m.report([]mesh.Key{from.Key}, false)
	}
	reading := pulse.GetReading()
	if seat := m.view.Validators.Seat(from.Key[:]); seat >= 0 {
		if m.hear(from, reading); pulse.Contention != nil {
			m.takeContention(seat, pulse.GetContention())
		}
		if pulse.GetLarge() > 0 && m.isLeader(from.Key) {
			m.takeWarning(pulse.GetLarge())
		}
		// One that has yet to execute the last block may be content with it.
		if pulse.GetWantsBlock() && m.leads() && reading.GetHeight() >= m.view.Height {
			m.proposer.dueAt = m.now
		}
		return
	}
	if bytes.Equal(reading.GetSignature().GetPublicKey(), from.Key[:]) && m.rotation.newcomer == nil {
		var genuine bool
		m.bill(budget.Signature)
		m.start(func() { genuine = m.Verifier.Signatures([]identity.Claim{m.claimOf(reading)})[0] }, func() {
			if genuine && m.rotation.newcomer == nil {
				m.rotation.newcomer = reading
				m.followRotation()
			}
		})
	}
}

// followRotation drops the inputs of a rotation once they have done their work, and times the leader until then.
func (m *Machine) followRotation() {
	r := &m.rotation
	if m.view.RotationHeld || !bytes.Equal(r.newcomer.GetSignature().GetPublicKey(), m.view.Rotation.GetNewcomer().GetNodeKey()) {
		r.newcomer = nil
	}
	if !bytes.Equal(r.handover.GetHeader(), m.view.Unsealed) {
		r.handover = nil
	}
	m.followResize()
	if !r.pending() {
		r.wait = pool.Wait{}
	} else if r.wait.Since.IsZero() {
		r.wait = m.beginWait()
	}
}

func (r *rotation) pending() bool {
	return r.newcomer != nil && r.resize.from == 0 || r.resize.quorum != nil || r.handover != nil
}

// couldSign reports whether a newcomer's shares would count. Its first reading takes the seat from a leaver whose shares do.
func (m *Machine) couldSign() bool {
	needsBLS := m.view.Validators.GetScheme() == wire.Scheme_SCHEME_BLS
	return !needsBLS || m.Keys.HasBLS(m.view.Rotation.GetNewcomer())
}

func (m *Machine) isNewcomer() bool {
	return bytes.Equal(m.view.Rotation.GetNewcomer().GetNodeKey(), m.Self[:])
}
