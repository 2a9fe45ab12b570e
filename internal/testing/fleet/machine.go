package fleet

import (
	"fmt"
	"time"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// machine is where one validator runs.
type machine struct {
	*group
	trouble
	index  int
	member *wire.Validator
	key    mesh.Key
	keys   certify.Keys
	// liar is nil for an honest machine.
	liar *liar
	// watcher is nil unless it began as an observer.
	watcher *watcher
	// offset is the error of its clock, and starved is added to the unit of its work.
	offset, starved time.Duration
	// distance is added to the delay of its messages, both ways, and slowSync to each sync of its log.
	distance, slowSync time.Duration
	disk               *disk
	// steppingDown is its leader, if that has been told to step down.
	steppingDown *machine
	// ledUntil is when it last saw a term of its own end.
	ledUntil time.Duration
	// site is empty unless the fleet has a layout. outages counts those that it is in.
	site    string
	outages int
	// published is the last height that its latest replica had the certificate of, or a snapshot for.
	published uint64
	retired   bool
	// While it is paused, what falls due waits in stalled.
	pauses  int
	stalled []func()
	// links has an entry for each machine, which is nil while the two are not connected.
	links []*link
	// sending are the links that have something for its uplink, in the order of their turns.
	sending []*link
	// host, if it is set, is the machine whose uplink it uses.
	host *machine
	// cuts counts the faults that stop its messages to each machine.
	cuts map[*machine]int

	// decodable is the last message of its own that is known to be well formed.
	decodable []byte

	// process is nil while none runs, and replica is also nil while the process looks for a snapshot.
	process *process
	replica *replica
}

func (g *group) add(member *wire.Validator) *machine {
	m := &machine{
		group: g, index: len(g.machines), member: member, key: mesh.Key(member.NodeKey), site: g.siteFor(member),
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

func (m *machine) peer() mesh.Peer { return mesh.Peer{Key: m.key, Ledger: m.name, Name: m.member.Name} }

func (m *machine) String() string {
	text := m.member.Name
	if m.site != "" {
		text += " in " + m.site
	}
	if m.liar != nil {
		text += fmt.Sprintf(" %q", m.liar.lies)
	}
	switch r := m.replica; {
	case m.retired:
		return text + " has retired"
	case m.process == nil:
		return text + " is down"
	case r == nil:
		return text + " looks for a snapshot"
	default:
		view := r.driver.View()
		return text + fmt.Sprintf(" is at %d, certified %d, epoch %d, seat %d, leader %d, caught up %t, gap %v",
			view.Height, r.certified, view.Validators.Epoch, r.driver.Seat(), r.driver.Leader(), r.driver.CaughtUp(), r.driver.Gap())
	}
}
