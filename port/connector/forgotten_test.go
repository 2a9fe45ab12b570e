package connector_test

import (
	"fmt"
	"testing"
	"time"

	"harbourline.example/calltree/port"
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
