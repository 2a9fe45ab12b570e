package drive

import (
	"strconv"
	"time"
)

var allLedgers = append([]string{"insurance", bystander}, ledgers...)

// restarts brings each seat onto this release in turn. Halfway, the leaders are killed and a seat goes back for a while.
func (a *author) restarts() (beats []beat) {
	order := a.Perm(seats)
	for n, seat := range order {
		beats = append(beats, a.beat(300*time.Millisecond, each("upgrade %s "+strconv.Itoa(seat), allLedgers...)...))
		if n == seats/2 {
			first := strconv.Itoa(order[0])
			beats = append(beats,
				a.beat(time.Second, each("kill %s leader", ledgers...)...), a.beat(2*time.Second, each("recover %s", ledgers...)...),
				a.beat(time.Second, each("downgrade %s "+first, ledgers...)...), a.beat(0, each("upgrade %s "+first, ledgers...)...))
		}
	}
	return beats
}

// switches takes the ledgers into the newest format one at a time, each with deals in flight and beside another trouble.
func (a *author) switches() []beat {
	const lasts = 2 * time.Second
	l := shuffled(a, ledgers...)
	return []beat{
		a.beat(lasts, slowLinks),
		a.beat(lasts, "switch "+l[0]),
		a.beat(lasts, "wipe "+l[0]+" leader", "wipe "+l[1]+" leader", "delay 0"),
		a.beat(lasts, "recover "+l[0], "recover "+l[1]),
		a.beat(lasts/4, "isolate "+l[2]),
		a.beat(lasts/4, "switch "+l[2]),
		a.beat(lasts, "heal"),
		a.beat(0, "switch "+l[1]),
		a.beat(lasts, append(each("lie %s leader "+pick(a, lyingKinds...), l[0], l[3]), "kill "+l[1]+" all")...),
		a.beat(lasts, each("recover %s", ledgers...)...),
		a.beat(lasts, "rotate "+l[3]+" leader"),
		a.beat(0, each("switch %s", l[3], "insurance", bystander)...),
		a.beat(lasts, "rewind "+l[2]+" 2", "rewind "+l[2]+" 5", "pause "+l[3]+" leader"),
		a.beat(lasts, "recover "+l[2], "recover "+l[3]),
		a.beat(lasts, "grow "+l[0], "shrink "+l[1]+" leader"),
	}
}
