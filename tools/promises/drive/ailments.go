package drive

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
)

// ailments has sick machines, sites that come and go, and broken links between distant validators. A machine is one seat of
// every ledger. Some episodes leave no quorum, since no answer may be wrong even then.
func (a *author) ailments() []beat {
	const lasts = 3 * time.Second
	s := shuffled(a, "0", "1", "2", "3", "4", "5", "6")
	everywhere := func(rest time.Duration, format string) beat { return a.beat(rest, each(format, ledgers...)...) }
	lying := func(seat string) beat { return everywhere(0, "lie %s "+seat+" "+pick(a, lyingKinds...)) }
	// A newcomer may need the links to be mended, since it must reach a quorum directly.
	rotation := func(r *run, ctx context.Context) error { return r.command(ctx, "devnet", "rotate", "fx", "leader") }
	return a.distant(
		slices.Concat([]beat{everywhere(0, "sicken %s leader"), everywhere(0, "sicken %s "+s[0])}, a.flapping(), []beat{a.mend()}),
		[]beat{everywhere(0, "lose %s leader 10"), everywhere(lasts, "slow-disk %s "+s[1]+" 50"), a.mend()},
		[]beat{a.beat(lasts, a.unlink(30)), everywhere(lasts, "kill %s leader"), a.mend()},
		[]beat{a.beat(lasts/3, a.unlink(20)), a.beat(lasts/3, "heal"), a.beat(lasts, a.unlink(50)), a.mend()},
		[]beat{lying(s[2]), lying(s[3]), a.beat(2*lasts, a.unlink(30)), a.mend()},
		a.far(a.beat(lasts, a.unlink(20)), beside(rotation, []beat{
			a.beat(0, "wipe cash leader", "rewind title leader"), a.beat(2*lasts, "recover cash", "recover title"), a.beat(0, "heal"),
		})),
	)
}

func (a *author) flapping() (beats []beat) {
	site := pick(a, "london", "frankfurt", "amsterdam", "virginia")
	awhile := func() time.Duration { return time.Duration(200+a.IntN(1500)) * time.Millisecond }
	for range 4 {
		beats = append(beats, a.beat(awhile(), "outage "+site), a.beat(awhile(), "heal"))
	}
	return beats
}

// unlink cuts each link with some chance, within the ledgers and between them.
func (a *author) unlink(percent int) string {
	var ends, links []string
	for _, ledger := range ledgers {
		for seat := range seats {
			end := fmt.Sprintf("%s/%d", ledger, seat)
			for _, other := range ends {
				if a.chance(percent) {
					links = append(links, other+":"+end)
				}
			}
			ends = append(ends, end)
		}
	}
	return "unlink " + strings.Join(links, ",")
}
