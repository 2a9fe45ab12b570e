package fleet

import (
	"time"

	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/internal/testing/geography"
	"harbourline.example/calltree/internal/validator/mesh"
)

// trouble is what a workload's faults have done to a machine.
type trouble struct {
	// From sickFrom until sickUntil it is stopped for the first half of every fault.SickPeriod.
	sickFrom, sickUntil time.Duration
	// lossPercent of the packets to and from it are lost.
	lossPercent float64
	// lossUnseen says that its own kernel counts none of those, as when its firewall drops them.
	lossUnseen bool
	// lossUncounted says that no kernel does, as behind a proxy.
	lossUncounted bool
}

// Apply does what a workload's fault would do to a devnet, for a time. It reports false for a kind that it has no model of.
func (f *Fleet) Apply(what fault.Fault, lasts time.Duration) bool {
	switch what.Kind {
	case "outage":
		f.Outage(what.Site, lasts)
		return true
	case "sites":
		f.Layout = what.Layout
		f.lay()
	case "unlink":
		f.unlink(what.Links, lasts)
	case "sicken", "throttle", "slow-disk", "pause", "lose":
		for _, m := range f.named(what.Ledger).targets(what.Validator) {
			m.suffer(what, lasts)
		}
	default:
		return false
	}
	f.tell("%.200s, for %v", what, lasts)
	f.disturb(lasts)
	return true
}

func (g *group) targets(target fault.Target) []*machine {
	switch seat, fixed := target.Seat(); {
	case fixed:
		return g.seated()[seat : seat+1]
	case target == fault.Leader:
		return []*machine{g.followed()}
	default:
		return g.seated()
	}
}

func (m *machine) suffer(what fault.Fault, lasts time.Duration) {
	const quotaPeriod = 100 * time.Millisecond
	switch what.Kind {
	case "sicken":
		m.sickFrom, m.sickUntil = m.Now(), m.Now()+lasts
	case "throttle":
		for at := time.Duration(0); at < lasts; at += quotaPeriod {
			m.After(at, func() { m.freeze(min(quotaPeriod*3/4, lasts-at)) })
		}
	case "slow-disk":
		m.slowSync += what.Duration()
		m.After(lasts, func() { m.slowSync -= what.Duration() })
	case "pause":
		m.freeze(lasts)
	case "lose":
		m.lossPercent = *what.Percent
		m.After(lasts, func() { m.lossPercent = 0 })
	}
}

func (f *Fleet) unlink(links fault.Links, lasts time.Duration) {
	var names []string
	for _, g := range f.groups {
		names = append(names, g.name)
	}
	for _, l := range must(links.Parse(names)) {
		a, b := f.named(l[0].Ledger).targets(fault.Seat(l[0].Seat)), f.named(l[1].Ledger).targets(fault.Seat(l[1].Seat))
		f.sever(a, b, lasts)
		f.sever(b, a, lasts)
	}
}

// stoppedFor is how long its sickness will still keep it from running.
func (m *machine) stoppedFor() time.Duration {
	if m.Now() >= m.sickUntil {
		return 0
	}
	return max(0, fault.SickPeriod/2-(m.Now()-m.sickFrom)%fault.SickPeriod)
}

// resending is how much later lost packets make a write arrive.
func (m *machine) resending(to *machine, bytes int) time.Duration {
	percent := max(m.lossPercent, to.lossPercent)
	if percent == 0 {
		return 0
	}
	return geography.Resending(bytes, 2*m.delayTo(to), func() bool { return 100*m.Float64() < percent })
}

// linkQuality is what the kernel would say of a link.
func (m *machine) linkQuality(key mesh.Key) (excess time.Duration, loss float64) {
	l := m.linkTo(key)
	if l == nil {
		return 0, 0
	}
	if !m.lossUnseen && !m.lossUncounted && !l.to.lossUncounted {
		loss = max(m.lossPercent, l.to.lossPercent) / 100
	}
	least, usual := l.measured()
	return usual - least, loss
}
