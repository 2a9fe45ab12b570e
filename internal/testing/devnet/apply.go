package devnet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/devnet/faultproxy"
	"harbourline.example/calltree/internal/testing/fault"
)

var errNoProxy = errors.New("this devnet was started without network faults")

// Apply returns when a fault has taken effect. A rotation takes effect when the newcomer signs blocks; a restarted
// validator may still be catching up.
func (n *Network) Apply(ctx context.Context, f fault.Fault) error {
	if err := f.Check(n.Ledgers()); err != nil {
		return err
	}
	if err := n.apply(ctx, f); err != nil {
		return fmt.Errorf("%s: %w", f, err)
	}
	return nil
}

func (n *Network) apply(ctx context.Context, f fault.Fault) error {
	if (f.Kind == "sever" || f.Kind == "lose") && n.proxy != nil {
		targets, err := n.targets(ctx, f)
		for _, v := range targets {
			if f.Kind == "lose" {
				n.proxy.Lose(v.place, *f.Percent)
			} else {
				n.proxy.Cut(faultproxy.Abroad(f.Ledger, v.place.Seat))
			}
		}
		return err
	}
	if f.Kind == "cores" {
		return n.confine(*f.Percent)
	}
	if f.Ledger == "" || fault.Kinds[f.Kind].Network {
		return n.applyToNetwork(f)
	}
	if f.Kind == "switch" {
		return n.switchFormat(ctx, f.Ledger)
	}
	if f.Kind == "grow" {
		return n.grow(ctx, f.Ledger)
	}
	targets, err := n.targets(ctx, f)
	if err != nil {
		return err
	}
	if f.Kind == "upgrade" || f.Kind == "downgrade" {
		return n.reinstall(ctx, f.Ledger, targets, f.Kind == "downgrade")
	}
	return each(targets, func(v *seated) error {
		switch f.Kind {
		case "kill":
			return v.kill()
		case "stop":
			return v.stop()
		case "pause":
			return v.pause()
		case "restart":
			return n.reinstall(ctx, f.Ledger, []*seated{v}, v.earlier)
		case "throttle":
			return v.throttle(quotaPeriod, quotaPeriod*3/4)
		case "sicken":
			return v.throttle(fault.SickPeriod, fault.SickPeriod/2)
		case "slow-disk":
			return v.slowDisk(f.Duration())
		case "wipe":
			return v.wipe()
		case "rewind":
			return v.rewind()
		case "lie":
			return v.restart(f.How)
		case "skew":
			return v.skew(f.Duration())
		case "rotate":
			return n.rotate(ctx, faultproxy.Place{Ledger: f.Ledger, Seat: slices.Index(n.seats(f.Ledger), v)})
		case "shrink":
			return n.shrink(ctx, v)
		default:
			return v.revive()
		}
	})
}

func (n *Network) targets(ctx context.Context, f fault.Fault) ([]*seated, error) {
	seat, ok := f.Validator.Seat()
	if f.Validator == fault.Leader {
		seat, ok = n.leader(ctx, f.Ledger)%len(n.seats(f.Ledger)), true
	}
	switch seats := n.seats(f.Ledger); {
	case f.Validator == fault.Observers && len(n.observers(f.Ledger)) == 0:
		return nil, fmt.Errorf("%s has no observers", f.Ledger)
	case f.Validator == fault.Observers:
		return n.observers(f.Ledger), nil
	case f.Kind == "recover" && f.Validator == "":
		return append(seats, n.observers(f.Ledger)...), nil
	case !ok:
		return seats, nil
	case seat >= len(seats):
		return nil, fmt.Errorf("%s has seats 0 to %d", f.Ledger, len(seats)-1)
	default:
		return seats[seat : seat+1], nil
	}
}

func (n *Network) applyToNetwork(f fault.Fault) error {
	switch {
	case n.proxy == nil && f.Kind == "heal":
	case n.proxy == nil:
		return errNoProxy
	case f.Kind == "heal":
		n.heal()
	case f.Kind == "sites":
		n.proxy.Lay(f.Layout)
	case f.Kind == "outage":
		return n.beginOutage(f.Site)
	case f.Kind == "delay" && f.Between == "ledgers":
		n.proxy.Delay(0, f.Duration())
	case f.Kind == "delay":
		n.proxy.Delay(f.Duration(), f.Duration())
	case f.Kind == "cut":
		n.proxy.Cut(faultproxy.Between(f.Ledger, f.Peer))
	case f.Kind == "unlink":
		links, err := f.Links.Parse(n.Ledgers())
		n.proxy.Cut(faultproxy.Links(links))
		return err
	case f.Kind == "split":
		n.proxy.Cut(faultproxy.Within(f.Ledger, len(n.seats(f.Ledger))/2))
	case f.Kind == "detach":
		n.proxy.Cut(faultproxy.Within(f.Ledger, faultproxy.FirstObserver))
	case f.Direction == "in":
		n.proxy.Cut(faultproxy.Inbound(f.Ledger))
	case f.Direction == "out":
		n.proxy.Cut(faultproxy.Outbound(f.Ledger))
	default:
		n.proxy.Cut(faultproxy.Inbound(f.Ledger), faultproxy.Outbound(f.Ledger))
	}
	return nil
}

// Severed reports whether a fault drops what one ledger sends to another, or given one ledger twice, splits it.
func (n *Network) Severed(from, to string) bool {
	last := faultproxy.Place{Ledger: to, Seat: limits.MostSeats - 1}
	return n.proxy != nil && n.proxy.Drops(faultproxy.Place{Ledger: from}, last)
}

// Lateness is how much longer than asked the proxy has delayed traffic, on average.
func (n *Network) Lateness() time.Duration {
	if n.proxy == nil {
		return 0
	}
	return n.proxy.Lateness()
}

// Undo ends every fault: partitions, distances, skew, and whatever has hit a validator. Ready waits for the result.
func (n *Network) Undo() error {
	if n.proxy != nil {
		n.heal()
		n.proxy.Delay(0, 0)
	}
	if n.confined.Load() {
		if err := n.confine(100); err != nil {
			return err
		}
	}
	return each(append(n.seated(), n.allObservers()...), func(v *seated) error {
		if err := v.skew(0); err != nil {
			return err
		}
		return v.revive()
	})
}
