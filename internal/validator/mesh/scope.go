package mesh

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"

	"harbourline.example/calltree/wire"
)

// Another ledger chooses its newcomers' addresses, and this ledger's operators never see them. A faulty one could name a
// service on this machine, or behind its firewall. So a validator dials another ledger only at an address that is at least as
// public as its own, which its operators have approved. Of any two validators, one may therefore dial the other, and that is
// enough for a link, unless each reaches the other over a private line. So it also dials where its operator has put that ledger.

// scope says from how far away an address can be reached.
type scope int

const (
	// neighbours is for link-local and multicast addresses, and those that name no host.
	neighbours scope = iota
	machine
	private
	public
)

var errTooLocal = errors.New("another ledger's address is dialled only if it is as public as this validator's own, " +
	"or is in the setting private_lines")

// carriers is the range that providers use inside their own networks.
var carriers = netip.MustParsePrefix("100.64.0.0/10")

func scopeOf(ip netip.Addr) scope {
	switch ip = ip.Unmap(); {
	case ip.IsLoopback():
		return machine
	case !ip.IsGlobalUnicast():
		return neighbours
	case ip.IsPrivate() || carriers.Contains(ip):
		return private
	}
	return public
}

// reach opens a connection to a validator. A name is judged by the very address that is about to be dialled. A proxy
// resolves names itself, so with one only what an address spells out can be judged.
func (m *Mesh) reach(ctx context.Context, to entry) (net.Conn, error) {
	if to.Ledger == m.ledger {
		return m.dialer.DialContext(ctx, "tcp", to.address)
	}
	if direct, ok := m.dialer.(*net.Dialer); ok {
		guarded := *direct
		guarded.ControlContext = func(ctx context.Context, _, resolved string, _ syscall.RawConn) error {
			if m.isPrivateLine(ctx, to, resolved) {
				return nil
			}
			return m.checkScope(ctx, resolved)
		}
		return guarded.DialContext(ctx, "tcp", to.address)
	}
	if err := m.checkScope(ctx, to.address); err != nil && !m.isPrivateLine(ctx, to, to.address) {
		return nil, err
	}
	return m.dialer.DialContext(ctx, "tcp", to.address)
}

// hostsFile answers from this machine's hosts file alone. A name server may be the other ledger's.
var hostsFile = (&net.Resolver{
	PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported },
}).LookupHost

// isPrivateLine reports whether the operator has listed an address, or has given it in the hosts file to a name with which
// that ledger was founded. Any other name there may be the operator's own service.
func (m *Mesh) isPrivateLine(ctx context.Context, to entry, resolved string) bool {
	address, err := netip.ParseAddrPort(resolved)
	if err != nil {
		return false
	}
	ip := address.Addr().Unmap()
	if slices.ContainsFunc(m.config.PrivateLines, func(line netip.Prefix) bool { return line.Contains(ip) }) {
		return scopeOf(ip) > neighbours
	}
	host := hostOf(to.address)
	founded := slices.ContainsFunc(m.config.Founders, func(ledger *wire.LedgerGenesis) bool {
		named := func(v *wire.Validator) bool { return hostOf(v.PeerAddress) == host }
		return ledger.Validators.Ledger == to.Ledger && slices.ContainsFunc(ledger.Validators.Validators, named)
	})
	if !founded || scopeOf(ip) != private || net.ParseIP(host) != nil {
		return false
	}
	listed, _ := hostsFile(ctx, host) // It is empty if the file lacks the name.
	return slices.Contains(listed, ip.String())
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address) // One that is malformed cannot be dialled.
	return host
}

func (m *Mesh) checkScope(ctx context.Context, address string) error {
	host, _, err := net.SplitHostPort(address)
	theirs := public
	if ip, notIP := netip.ParseAddr(host); notIP == nil {
		theirs = scopeOf(ip)
	} else if err == nil && (host == "" || strings.EqualFold(strings.TrimSuffix(host, "."), "localhost")) {
		theirs = machine
	}
	if theirs < public && theirs < m.ownScope(ctx) {
		return errTooLocal
	}
	return nil
}

// ownScope is that of the most local address that this validator's own name has. If that cannot be told, it is private.
func (m *Mesh) ownScope(ctx context.Context) scope {
	self, _ := m.directory.find(id{m.ledger, m.self})
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", hostOf(self.address))
	if err != nil {
		return private
	}
	own := public
	for _, ip := range ips {
		own = min(own, scopeOf(ip))
	}
	return max(own, machine)
}
