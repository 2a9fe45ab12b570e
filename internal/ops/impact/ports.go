package impact

import (
	"slices"

	"harbourline.example/calltree/wire"
)

// portIn returns the port that takes the calls to a name which no contract has. A port with no callers takes none.
func portIn(charter *wire.Inspection, name string) (*version, error) {
	for _, status := range charter.Ports {
		if port := status.Port; port.GetName() == name && len(port.Callers) > 0 {
			return &version{address: charter.Ledger + "/" + name, port: port}, nil
		}
	}
	return nil, errNoContract
}

// checkOrder tries a site's call on a port. Only the outside system knows which methods and arguments it takes.
func (k *check) checkOrder(s site, port *wire.Port) {
	switch {
	case !slices.Contains(port.Callers, k.next.address):
		k.add(Breaks, Calls, "line %d calls %s, whose port does not allow that caller", s.line, s.method)
	case port.Closed:
		k.add(Breaks, Calls, "line %d calls %s, whose port is closed", s.line, s.method)
	default:
		k.add(Unchecked, Calls, "line %d calls %s, which a port passes on to its outside system", s.line, s.method)
	}
}
