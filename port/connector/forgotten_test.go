package connector_test

import (
	"fmt"
	"testing"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/wire"
)

func TestAWitnessNamesTheLostDealsOnlyIfItCanNameThemAll(t *testing.T) {
	paid, held := port.NewID(idOf(1).Series()-1, 7), port.NewID(idOf(1).Series()-1, 8)
	for name, each := range map[string]struct {
		change func(*world)
		want   string
	}{
		"all have terms":           {func(*world) {}, "[shop/alice/held shop/alice/paid]"},
		"the ledger has not asked": {func(w *world) { w.unheardMs = 0 }, "none"},
		"a contract of its own":    {func(w *world) { w.callers = nil }, "none"},
		"a payment has no terms":   {func(w *world) { delete(w.terms, paid) }, "none"},
		"a hold has no terms":      {func(w *world) { delete(w.terms, held) }, "none"},
		"the system has lost one":  {func(w *world) { delete(w.states, idOf(2)) }, "none"},
	} {
		inWorld(t, func(w *world) {
			w.past(3)
			w.stopped, w.unheardMs, w.callers, w.terms = true, 1, []string{"shop/shop"}, map[port.ID][]byte{}
			w.states[paid], w.states[held] = port.Confirmed, port.Held
			for id, call := range map[port.ID]string{paid: "paid", held: "held"} {
				w.terms[id] = fmt.Appendf(nil, `{"root":"shop","signers":["alice","bob"],"id":%q}`, call)
			}
			each.change(w)
			stop := w.start()
			time.Sleep(time.Second)
			stop()
			got, deals := "none", []string{}
			for _, deal := range w.account.GetDeals() {
				deals = append(deals, deal.Root+"/"+deal.Signers[0]+"/"+deal.Call)
			}
			if w.account != nil {
				got = fmt.Sprint(deals)
			}
			if got != each.want {
				t.Errorf("%s: it names %s, and want %s", name, got, each.want)
			}
		})
	}
}

func TestAnAuditComparesTheDealsOfOpenOrders(t *testing.T) {
	for name, each := range map[string]struct {
		state   port.State
		call    string
		split   bool
		callers []string
		want    string
	}{
		"paid for another":           {port.Confirmed, "lost", true, []string{"shop/shop"}, "[forgotten] [lost]"},
		"paid for another, unasked":  {port.Confirmed, "lost", false, []string{"shop/shop"}, "[forgotten] [lost]"},
		"paid for its own":           {port.Confirmed, "own", true, []string{"shop/shop"}, "[split] [own]"},
		"paid for its own, unasked":  {port.Confirmed, "own", false, []string{"shop/shop"}, "[] none"},
		"paid for one that is blind": {port.Confirmed, "own", false, nil, "[split] none"},
		"held for another":           {port.Held, "lost", false, []string{"shop/shop"}, "[problem] none"},
		"held for its own":           {port.Held, "own", false, []string{"shop/shop"}, "[] none"},
	} {
		inWorld(t, func(w *world) {
			id := port.NewID(idOf(1).Series()-1, 7)
			w.stopped, w.unheardMs, w.callers, w.states[id] = true, 1, each.callers, each.state
			w.terms = map[port.ID][]byte{id: fmt.Appendf(nil, `{"root":"shop","signers":["alice"],"id":%q}`, each.call)}
			w.splits = []*wire.OpenOrder{{
				Order: &wire.PortOrder{Verb: uint32(port.Try), Id: id[:]}, Split: each.split, Found: uint32(each.state),
				Root: "shop", Signers: []string{"alice"}, Call: "own",
			}}
			audit := must(w.witness().Audit(w.t.Context()))
			stop := w.start()
			time.Sleep(time.Second)
			stop()
			kinds, named := []connector.FindingKind{}, "none"
			for _, finding := range audit.Findings {
				kinds = append(kinds, finding.Kind)
			}
			for _, deal := range w.account.GetDeals() {
				named = "[" + deal.Call + "]"
			}
			if got := fmt.Sprint(kinds, " ", named); got != each.want || audit.Unnamed() != (port.Tally{}) {
				t.Errorf("%s: got %s and a difference of %v, and want %s", name, got, audit.Unnamed(), each.want)
			}
		})
	}
}
