package orders

import (
	"slices"
	"strings"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// Lost blocks may have had the outside system confirm any order that a cut finds open, and orders of which it has no trace. The
// book knows the deals of the first kind. Of the second it knows nothing until the witnesses have audited.

// Deal names a call.
type Deal struct{ Root, Submitter, ID string }

// dealIfEarlier returns the deal of an order from before the latest cut.
func (b *Book) dealIfEarlier(e Entry) (_ Deal, earlier bool) {
	if e.Open.Root == "" || e.ID().Series() == b.LastDrawn().Series() {
		return Deal{}, false
	}
	return Deal{e.Open.Root, e.Open.Signers[0], e.Open.Call}, true
}

func (b *Book) noteEarlier(e Entry) {
	if deal, earlier := b.dealIfEarlier(e); earlier {
		b.earlier[deal] = append(b.earlier[deal], e)
		slices.SortFunc(b.earlier[deal], func(x, y Entry) int { return x.ID().Compare(y.ID()) })
	}
}

func (b *Book) forgetEarlier(e Entry) {
	deal, earlier := b.dealIfEarlier(e)
	if !earlier {
		return
	}
	b.earlier[deal] = slices.DeleteFunc(b.earlier[deal], func(other Entry) bool { return other == e })
	if len(b.earlier[deal]) == 0 {
		delete(b.earlier, deal)
	}
}

// isUnsettled reports whether the ledger has not ordered an entry confirmed.
func isUnsettled(e Entry) bool { return e.Verb() != port.Confirm }

// UnsaidMs is zero unless the outside system may have paid lost deals that nobody has named. They had all been made by then.
func (b *Book) UnsaidMs() int64 { return max(b.UnheardMs, b.UnnamedMs) }

// HasSuspects is false if Suspects is false of every deal.
func (b *Book) HasSuspects() bool { return len(b.earlier)+len(b.Suspected) > 0 }

// Suspects reports whether the outside system may have paid a deal in lost blocks, going by its open orders and the witnesses.
func (b *Book) Suspects(deal Deal) bool {
	return slices.ContainsFunc(b.earlier[deal], isUnsettled) || b.isNamed(deal)
}

// AllSuspects yields the deals of which that is true, in no order.
func (b *Book) AllSuspects(yield func(Deal) bool) {
	for deal, entries := range b.earlier {
		if slices.ContainsFunc(entries, isUnsettled) && !yield(deal) {
			return
		}
	}
	for _, named := range b.Suspected {
		if !yield(Deal{named.Root, named.Signers[0], named.Call}) {
			return
		}
	}
}

func (b *Book) isNamed(deal Deal) bool {
	return slices.ContainsFunc(b.Suspected, func(named *wire.NamedOrder) bool {
		return deal == Deal{named.Root, named.Signers[0], named.Call}
	})
}

// MayBeOfAnotherDeal reports whether the witnesses have yet to vouch that what the outside system has under an open order's id
// is for that order's deal. A ledger that was put back before its cut has drawn ids of the lost history again.
func (b *Book) MayBeOfAnotherDeal(e Entry) bool {
	return e.Open.Root != "" && !b.IsAccountedFor() && !b.isNamed(Deal{e.Open.Root, e.Open.Signers[0], e.Open.Call})
}

// DoubtsRoot reports whether the outside system may have paid any deal of a root's that no repair has named.
func (b *Book) DoubtsRoot(root string) bool {
	for deal, entries := range b.earlier {
		if deal.Root == root && slices.ContainsFunc(entries, isUnsettled) {
			return true
		}
	}
	return b.UnsaidMs() > 0 || slices.ContainsFunc(b.Suspected, func(named *wire.NamedOrder) bool { return named.Root == root })
}

// AwaitAccount puts every deal up to a time in doubt, until the witnesses or the operators have spoken.
func (b *Book) AwaitAccount(untilMs int64) { b.UnheardMs, b.Accounts, b.Suspected = untilMs, nil, nil }

// takeAccount narrows that doubt to some deals, once a quorum have named the same. It uses up no id, which only operators can.
func (b *Book) takeAccount(seat int, account *wire.PortAccount) {
	if b.UnheardMs == 0 || account == nil {
		return
	}
	var deals []*wire.NamedOrder
	var parts [][]byte
	for _, deal := range account.Deals {
		root, submitter, id := strings.Clone(deal.Root), strings.Clone(deal.Signers[0]), strings.Clone(deal.Call)
		deals = append(deals, &wire.NamedOrder{Root: root, Signers: []string{submitter}, Call: id})
		parts = append(parts, []byte(root), []byte(submitter), []byte(id))
	}
	digest := identity.Hash("calltree account", parts...)
	var agreed bool
	b.Accounts, agreed = b.add(b.Accounts, 1<<seat, digest[:])
	if agreed {
		b.UnheardMs, b.Accounts, b.Suspected = 0, nil, deals
	}
}

// IsAccountedFor reports whether nothing is awaited of the witnesses, and no deal that they have named awaits a repair.
func (b *Book) IsAccountedFor() bool { return b.UnheardMs == 0 && len(b.Suspected) == 0 }

// TakeAllAsNamed is the operators' word. It says nothing of the open orders, which the outside system is still to end.
func (b *Book) TakeAllAsNamed() {
	b.AwaitAccount(0)
	b.UnnamedMs = 0
}

// HasOrdersInDoubt reports whether any deal's order from before the latest cut is open, and has not been ordered confirmed.
func (b *Book) HasOrdersInDoubt() bool {
	for _, entries := range b.earlier {
		if slices.ContainsFunc(entries, isUnsettled) {
			return true
		}
	}
	return false
}
