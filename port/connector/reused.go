package connector

import (
	"context"
	"fmt"
	"slices"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// A ledger that is put back to an old state draws ids again until it is stopped, and its cut keeps those blocks. What the outside
// system has under an open order's id may therefore be for another deal, of the lost history. Only its terms can say.

// isPaidUnordered reports whether the outside system has confirmed an open order of its own accord, as far as the kept blocks
// know. A try is confirmed during most audits, so that counts only while a cut is being accounted for.
func isPaidUnordered(status *wire.PortStatus, o *wire.OpenOrder, state port.State) bool {
	switch verb := port.Verb(o.Order.Verb); {
	case state != port.Confirmed || verb != port.Try && verb != port.Cancel:
		return false
	case verb == port.Cancel || o.Split:
		return true
	}
	return isBeingAccounted(status) && port.ID(o.Order.Id).Series() != lastDrawn(status).Series()
}

func isBeingAccounted(status *wire.PortStatus) bool {
	return status.GetUnheardMs() > 0 || status.GetSuspected() > 0
}

func isOfDeal(call *port.Call, o *wire.OpenOrder) bool {
	return call.Root == o.Root && call.ID == o.Call && len(o.Signers) > 0 && call.Signers[0] == o.Signers[0]
}

// wholeOrders returns the open orders with their deals. They may be of several blocks.
func (w Witness) wholeOrders(ctx context.Context) (map[port.ID]*wire.OpenOrder, error) {
	whole := map[port.ID]*wire.OpenOrder{}
	for after := []byte{}; ; {
		reply, _, err := w.ask(ctx, &wire.PortQuery{Action: &wire.PortQuery_OpenAfter{OpenAfter: after}})
		for _, o := range reply.GetOpen() {
			whole[port.ID(o.Order.Id)], after = o, o.Order.Id
		}
		if err != nil || !reply.GetMore() {
			return whole, err
		}
	}
}

// compareHeld adds a finding for each hold that has other terms than its open order. That order would confirm it. A lost hold
// with the very same terms does just what the order asks, and its own deal has been paid nothing.
func (w Witness) compareHeld(ctx context.Context, audit *Audit, held []Hold) error {
	held = slices.DeleteFunc(slices.Clone(held), func(h Hold) bool { return len(h.Terms) == 0 || string(h.Terms) == "null" })
	if len(held) == 0 {
		return nil
	}
	whole, err := w.wholeOrders(ctx)
	for _, hold := range held {
		const text = "it is held outside for another deal than the ledger's, so the ledger has lost blocks; "
		const differ = "its terms differ, which may also be a fault in the outside system's listing"
		switch o, call := whole[hold.ID], audit.callOf(hold.Terms); {
		case o.GetRoot() == "":
		case call != nil && !isOfDeal(call, o):
			audit.Findings = append(audit.Findings, Finding{Kind: Problem, Hold: &hold, Text: text + submission(call)})
		case len(o.Order.Terms) > 0 && !w.keeps(ctx, hold.Terms, o.Order.Terms):
			audit.Findings = append(audit.Findings, Finding{Kind: Problem, Hold: &hold, Text: text + differ})
		}
	}
	return err
}

// keeps reports whether a hold has the terms of an order. If the system cannot say, it does not.
func (w Witness) keeps(ctx context.Context, kept, ordered []byte) bool {
	if sameTerms(kept, ordered) {
		return true
	}
	recoder, recodes := w.Outside.(Recoder)
	if !recodes {
		return false
	}
	ordered, err := recoder.AsKept(ctx, ordered)
	return err == nil && sameTerms(kept, ordered)
}

// namePaid says for which deals the outside system has confirmed open orders. One that was for another deal is forgotten.
func (w Witness) namePaid(ctx context.Context, audit *Audit) error {
	inquiry := Inquiry{Through: lastDrawn(audit.Status), Thorough: true}
	for _, f := range audit.Findings {
		if f.unordered {
			series, count := f.Hold.ID.Series(), f.Hold.ID.Count()
			inquiry.Gaps = append(inquiry.Gaps, Gap{port.NewID(series, count-1), port.NewID(series, count+1)})
		}
	}
	if len(inquiry.Gaps) == 0 || len(audit.Status.GetPort().GetCallers()) == 0 {
		return nil
	}
	books, err := w.Outside.Books(ctx, inquiry)
	if err != nil {
		return err
	}
	whole, err := w.wholeOrders(ctx)
	for _, hold := range books.InGaps {
		i := slices.IndexFunc(audit.Findings, func(f Finding) bool { return f.unordered && f.Hold.ID == hold.ID })
		switch o, call := whole[hold.ID], audit.callOf(hold.Terms); {
		case i < 0 || o == nil || call == nil:
		case o.Root != "" && !isOfDeal(call, o):
			text := "it is confirmed outside for another deal than the ledger's, which has drawn its id twice; " + submission(call)
			audit.Findings[i] = Finding{Kind: Forgotten, Hold: &hold, Call: call, Text: text}
			audit.Confirmed = audit.Confirmed.With(hold.ID)
		case o.Split || port.Verb(o.Order.Verb) == port.Cancel:
			audit.Findings[i].Call = call
		default: // Its own deal may yet commit.
			audit.Findings = slices.Delete(audit.Findings, i, i+1)
		}
	}
	return err
}

func submission(call *port.Call) string {
	return fmt.Sprintf("%s submitted its deal to %s as %s", call.Signers[0], call.Root, call.ID)
}
