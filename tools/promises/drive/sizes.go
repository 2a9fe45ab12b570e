package drive

import (
	"slices"
	"time"
)

// mixedSizes are those of cash, title, customs, insurance, fx and pool.
const mixedSizes = "4,7,5,4,10,4"

// sizes grows and shrinks each ledger across a size at which it tolerates another number of faults, while as much goes wrong as
// both sizes allow. It also puts the observers through every fault.
func (a *author) sizes() []beat {
	const lasts = 1500 * time.Millisecond
	kind := func() string { return pick(a, lyingKinds...) }
	mend := a.beat(lasts, append(each("recover %s", ledgers...), "heal")...)
	resize := func(commands ...string) beat {
		change := a.beat(lasts/3, commands...)
		change.then = (*run).refresh
		return change
	}
	episodes := shuffled(a,
		[]beat{a.beat(lasts, each("kill %s leader", ledgers...)...), mend},
		[]beat{a.beat(lasts, each("wipe %s leader", ledgers...)...), mend, a.beat(2 * lasts)},
		[]beat{
			a.beat(0, "lie fx +1 "+kind(), "lie fx +2 "+kind(), "lie title +1 "+kind()),
			a.beat(3*lasts, each("lie %s leader "+kind(), ledgers...)...), mend,
		},
		[]beat{a.beat(lasts, each("split %s", "cash", "fx")...), mend},
		[]beat{a.beat(lasts, "kill cash observers", "wipe title observers", "pause customs observers", "detach fx"), mend},
		[]beat{a.beat(3*lasts, each("lie %s observers mislead", ledgers...)...), mend},
	)
	return slices.Concat(slices.Concat(episodes...), []beat{
		a.beat(0, "kill title 1", "pause fx 2", "isolate customs", "detach cash"),
		resize("grow cash", "shrink title 0", "grow customs", "shrink fx 5"),
		resize("grow cash", "grow customs"),
		mend,
		a.beat(0, "lie customs 1 "+kind(), slowLinks),
		resize("grow cash", "shrink title leader", "shrink customs 0", "grow fx"),
		a.beat(lasts, "kill cash all", "kill title all", "delay 0"),
		mend,
		resize("shrink cash leader", "shrink title leader", "rotate fx leader"),
		a.beat(lasts, each("kill %s leader", ledgers...)...),
		mend,
	})
}
