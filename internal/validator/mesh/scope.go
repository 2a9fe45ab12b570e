package mesh

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"syscall"
)

// Another ledger chooses its newcomers' addresses, and this ledger's operators never see them. A faulty one could name a
// service on this machine, or behind its firewall. So a validator dials another ledger only at an address that is at least as
// public as its own, which its operators have approved. Of any two validators, one may therefore dial the other, and that is
// enough for a link.

// scope says from how far away an address can be reached.
type scope int

const (
	// neighbours is for link-local and multicast addresses, and those that name no host.
	neighbours scope = iota
	machine
	private
	public
)

var errTooLocal = errors.New("another ledger's address is dialled only if it is as public as this validator's own")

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
			return m.checkScope(ctx, resolved)
		}
		return guarded.DialContext(ctx, "tcp", to.address)
	}
	if err := m.checkScope(ctx, to.address); err != nil {
		return nil, err
	}
	return m.dialer.DialContext(ctx, "tcp", to.address)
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
	host, _, _ := net.SplitHostPort(self.address)
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return private
	}
	own := public
	for _, ip := range ips {
		own = min(own, scopeOf(ip))
	}
	return max(own, machine)
}
