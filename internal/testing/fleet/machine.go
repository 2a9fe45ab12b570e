package fleet

import (
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// A validator looks for a snapshot for this long, and gives up on an epoch after the same.
const (
	snapshotPatience = 3 * time.Second
	retireAfter      = 500 * time.Millisecond
)

// machine is where one validator runs.
type machine struct {
	*group
	index  int
	member *wire.Validator
	key    mesh.Key
	keys   certify.Keys
	// liar is nil for an honest machine.
	liar *liar
	// offset is the error of its clock, and starved is added to the unit of its work.
	offset, starved time.Duration
	disk            *disk
	// published is the last height that its latest replica had the certificate of, or a snapshot for.
	published uint64
	retired   bool
	// While it is paused, what falls due waits in stalled.
	pauses  int
	stalled []func()
	// links has an entry for each machine, which is nil while the two are not connected.
	links []*link
	// cuts counts the faults that stop its messages to each machine.
	cuts map[*machine]int

	// session is nil while no process runs, and replica is also nil while the process looks for a snapshot.
	session *session
	replica *replica
}

// session is what lasts as long as a process: whom its mesh knows.
type session struct {
	known map[string]*wire.ValidatorSet
	// guests are the others that follow its ledger.
	guests []*wire.Validator
	// sealed is how many handovers it can show.
	sealed int
}

func (g *group) add(member *wire.Validator) *machine {
	m := &machine{
		group: g, index: len(g.machines), member: member, key: mesh.Key(member.NodeKey),
		offset: g.upTo(2*g.skew) - g.skew, disk: newDisk(), cuts: map[*machine]int{},
	}
	_, m.keys = g.Keys.Member(member.Name)
	g.machines = append(g.machines, m)
	for _, each := range g.machines {
		each.links = append(each.links, make([]*link, len(g.machines)-len(each.links))...)
	}
	return m
}

func (m *machine) honest() bool { return m.liar == nil }

// takes returns how long some units of work take this time.
func (m *machine) takes(units int) time.Duration {
	return m.about(time.Duration(units) * (m.unit + m.starved))
}

func (m *machine) clock() time.Time { return m.wall().Add(m.offset) }

// whenAwake does something now, or when the machine's pause ends.
func (m *machine) whenAwake(do func()) {
	if m.pauses > 0 {
		m.stalled = append(m.stalled, do)
	} else {
		do()
	}
}

func (m *machine) boot() {
	if m.session != nil || m.retired {
		return
	}
	m.tell("%s starts", m.member.Name)
	m.session = &session{known: map[string]*wire.ValidatorSet{m.name: m.sets[0]}}
	m.advance()
}

// advance starts a replica. Only a founder can do that without a checkpoint.
func (m *machine) advance() {
	if m.disk.checkpoint == 0 && m.sets[0].Seat(m.key[:]) < 0 {
		m.fetch(1, m.Now())
	} else {
		m.startReplica()
	}
}

// kill ends the process, and leaves the disk as it is.
func (m *machine) kill(noticed bool) {
	m.tell("%v, and stops", m)
	m.session, m.replica = nil, nil
	for _, peer := range m.machines {
		m.disconnect(peer, noticed)
	}
}

// rebuild gives up the replica for a snapshot.
func (m *machine) rebuild() {
	m.tell("%v, and wants a snapshot", m)
	m.fetch(max(m.replica.view.Height, 1), m.Now())
}

// fetch takes the newest checkpoint that three of the validators that it can reach have passed.
func (m *machine) fetch(atLeast uint64, began time.Duration) {
	session := m.session
	m.replica = nil
	m.After(tick, func() {
		m.whenAwake(func() {
			if m.session != session {
				return
			}
			var held []uint64
			for _, peer := range m.machines {
				if m.links[peer.index] != nil && peer.replica != nil && peer.honest() && peer.disk.checkpoint >= atLeast &&
					session.known[m.name].Seat(peer.key[:]) >= 0 {
					held = append(held, peer.disk.checkpoint)
				}
			}
			switch slices.Sort(held); {
			case len(held) > limits.Faulty:
				m.Tally["snapshots"]++
				m.disk.checkpoint = held[len(held)-1-limits.Faulty]
				m.disk.archivedAfter = m.disk.checkpoint
				m.advance()
			case m.Now()-began > snapshotPatience:
				m.advance()
			default:
				m.fetch(atLeast, began)
			}
		})
	})
}

// follow tells the mesh who is who. Until a handover is sealed, the old set is still needed.
func (m *machine) follow(view *ledger.View) {
	s, own := m.session, view.Validators
	before := len(s.guests)
	if s.guests, s.sealed = nil, len(view.Handovers); view.Unsealed != nil {
		own, s.guests = view.Previous, view.Validators.Validators
	} else if view.Rotation != nil {
		s.guests = []*wire.Validator{view.Rotation.Newcomer}
	}
	changed := s.learn(own) || len(s.guests) != before
	if own.Epoch < s.known[m.name].Epoch {
		s.guests = slices.Concat(s.guests, own.Validators)
	}
	for _, g := range m.groups {
		if peer := view.Peers[g.name]; peer != nil {
			changed = s.learn(peer.Validators) || changed
		}
	}
	if changed {
		m.reconcile()
	}
}

func (s *session) learn(set *wire.ValidatorSet) bool {
	known := s.known[set.Ledger]
	if known != nil && set.Epoch <= known.Epoch {
		return false
	}
	s.known[set.Ledger] = set
	return true
}

func (m *machine) lists(peer *machine) bool {
	isPeer := func(v *wire.Validator) bool { return v.Name == peer.member.Name }
	return slices.ContainsFunc(m.session.known[peer.name].GetValidators(), isPeer) || slices.ContainsFunc(m.session.guests, isPeer)
}

// reconcile drops the links to strangers, and stops a validator that has learned that it was replaced.
func (m *machine) reconcile() {
	for _, peer := range m.machines {
		if m.links[peer.index] != nil && !m.lists(peer) {
			m.disconnect(peer, true)
		}
	}
	newest := m.session.known[m.name]
	seatedIn := func(set *wire.ValidatorSet) bool { return set.Seat(m.key[:]) >= 0 }
	if !seatedIn(newest) && slices.ContainsFunc(m.sets[:newest.Epoch], seatedIn) {
		m.After(m.upTo(retireAfter), func() {
			m.retired = true
			m.kill(true)
		})
	}
}

func (m *machine) String() string {
	text := m.member.Name
	if m.liar != nil {
		text += fmt.Sprintf(" %q", m.liar.lies)
	}
	switch r := m.replica; {
	case m.retired:
		return text + " has retired"
	case m.session == nil:
		return text + " is down"
	case r == nil:
		return text + " looks for a snapshot"
	default:
		return text + fmt.Sprintf(" is at %d, certified %d, epoch %d, seat %d, leader %d, caught up %t, gap %v, waiting %d",
			r.view.Height, r.certified, r.view.Validators.Epoch, r.view.Validators.Seat(m.key[:]), r.engine.leader,
			r.engine.caughtUp, r.path.Stretch(), r.path.Load().Waiting)
	}
}
