package drive

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/tools/promises/record"
)

// tradingLasts is how long Setting.Deals are offered.
const tradingLasts = 20 * time.Second

// together has faults of each family on ledgers of mixed sizes, whose validators and observers are at four sites.
func (a *author) together() []beat {
	const lasts = 2 * time.Second
	l := shuffled(a, ledgers...)
	everywhere := func(rest time.Duration, format string) beat { return a.beat(rest, each(format, ledgers...)...) }
	return a.distant(
		a.far(everywhere(lasts, "pause %s leader"), a.mend(), everywhere(0, "kill %s leader")),
		[]beat{a.beat(2*lasts, "outage london"), a.mend()},
		[]beat{a.beat(lasts, "outage frankfurt"), everywhere(0, "kill %s all"), everywhere(lasts, "recover %s"), a.mend()},
		[]beat{everywhere(2*lasts, "lie %s leader "+pick(a, lyingKinds...)), a.mend()},
		[]beat{a.beat(lasts, "kill "+l[0]+" observers", "wipe "+l[1]+" observers", "lie "+l[2]+" observers mislead"), a.mend()},
		[]beat{a.beat(lasts, "isolate "+l[0], "wipe "+l[1]+" leader", "rewind "+l[2]+" leader", "split "+l[3]), a.mend(), a.mend()},
		[]beat{{commands: []string{"grow cash", "shrink title leader", "rotate fx leader"}, rest: 2 * lasts, then: (*run).refresh}},
	)
}

// trading has the same consortium carry many deals. Meanwhile a leader is killed, and then a site is lost that
// every ledger can do without.
func (a *author) trading() []beat {
	const stage = tradingLasts / 6
	ledger := pick(a, ledgers...)
	faults := []beat{
		{rest: 2 * stage},
		{commands: []string{"kill " + ledger + " leader"}, rest: stage / 2},
		{commands: []string{"recover " + ledger}, rest: 3 * stage / 2},
		{commands: []string{"outage amsterdam"}, rest: stage}, a.mend(),
	}
	return a.distant([]beat{beside((*run).offerDeals, faults)})
}

// beside plays some beats while a load runs.
func beside(load func(*run, context.Context) error, beats []beat) beat {
	return beat{then: func(r *run, ctx context.Context) error {
		var group errgroup.Group
		group.Go(func() error { return load(r, ctx) })
		group.Go(func() error { return r.inflict(ctx, beats) })
		return group.Wait()
	}}
}

func (s Setting) allDeals() int { return s.Deals * int(tradingLasts.Seconds()) }

// offerDeals sends sales, remittances and loans from the hot pool, however the network is doing. Their cargoes are those that
// follow the usual load's stock.
func (r *run) offerDeals(ctx context.Context) error {
	a, began := newAuthor(r.Seed, record.DealPrefix), time.Now()
	var users sync.WaitGroup
	for n := 0; n < r.allDeals() && ctx.Err() == nil; n++ {
		time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / time.Duration(r.Deals))))
		call := a.plainDeal(r.stock + n)
		var keys []string
		if a.chance(3) {
			keys = a.keyOnEachLedger(call)
		}
		users.Go(func() {
			r.send(ctx, r.main, call, client.DefaultPatience)
			r.readBack(keys)
		})
	}
	users.Wait()
	return ctx.Err()
}

func (a *author) plainDeal(cargo int) *record.Call {
	insurer := pick(a, workload.Insurers...)
	switch n := a.IntN(100); {
	case n < 20:
		return a.loan(cargo, insurer)
	case n < 60:
		sale := a.sale(cargo, pick(a, insurer, ""))
		sale.Drafted = false
		return sale
	default:
		return a.remittance()
	}
}
