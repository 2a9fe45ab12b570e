package validator

import (
	"fmt"

	"harbourline.example/calltree/wire"
)

func isSplit(p *wire.PortStatus) bool {
	return p.Splits > 0 || p.Stop == wire.PortStop_PORT_STOP_BOOKS_DIFFER
}

func portWarnings(ports []*wire.PortStatus) (warnings []string) {
	for _, p := range ports {
		if isSplit(p) {
			warnings = append(warnings,
				fmt.Sprintf("SPLIT: the outside system behind port %s differs from the ledger; see `port audit`", p.Port.Name))
		}
	}
	return warnings
}

func (s scrape) ports(ports []*wire.PortStatus) {
	var troubled float64
	for _, p := range ports {
		troubled += flag(p.Splits > 0 || p.Silent || p.Stop != wire.PortStop_PORT_STOP_UNSPECIFIED)
		s.port(p)
	}
	s.put("troubled_ports", "How many ports are split, silent or stopped.", troubled)
}

func (s scrape) port(p *wire.PortStatus) {
	name := p.Port.Name
	for stage, count := range map[string]uint32{"try": p.Tries, "held": p.Held, "ending": p.Endings, "split": p.Splits} {
		s.put("port_orders", "A port's open orders.", float64(count), "port", name, "stage", stage)
	}
	s.put("port_booked_total", "Confirms that the outside system has carried out.", float64(p.Booked.GetCount()), "port", name)
	s.put("port_oldest_ending_seconds", "How long the oldest confirm or cancel has waited.", float64(p.OldestEndingMs)/1000, "port",
		name)
	s.put("port_window", "How many tries may wait at once.", float64(p.Window), "port", name)
	s.put("port_silent", "1 if the port refuses deals for want of answers.", flag(p.Silent), "port", name)
	s.put("port_stopped", "1 if the port awaits an audit.", flag(p.Stop != wire.PortStop_PORT_STOP_UNSPECIFIED), "port", name)
	for seat, witness := range p.Port.Witnesses {
		s.put("port_heard_time_seconds", "The ledger's time at a witness's last report.", float64(p.HeardMs[seat])/1000,
			"port", name, "witness", witness)
	}
}
