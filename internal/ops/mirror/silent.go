package mirror

import (
	"context"
	"slices"
	"time"

	"harbourline.example/calltree/client"
)

// A mirror names a ledger that it waits for and that gives no blocks. It goes on without that ledger only if the others have
// expelled it. It asks them how things stand now, since the deals that wait for the silent one may keep it from reading as far as
// the expulsion.

const silentAfter, askLimit = 5 * time.Second, 2 * time.Second

// heedSilence looks, from time to time, at the ledgers that the mirror waits for and that give no blocks.
func (p *pass) heedSilence(ctx context.Context) {
	if time.Since(p.looked) < retryAfter {
		return
	}
	var silent, others []string
	for _, ledger := range p.Ledgers() {
		switch f := p.feeds[ledger]; {
		case f == nil || f.silence() <= silentAfter || !p.sieve.waitsFor(ledger):
			others = append(others, ledger)
		case !p.sieve.Lanes[ledger].gone:
			silent = append(silent, ledger)
		}
	}
	said := standings{}
	if len(silent) > 0 {
		for _, ledger := range others {
			said[ledger] = p.peersOf(ctx, ledger)
		}
	}
	for _, ledger := range silent {
		switch l, f := p.sieve.Lanes[ledger], p.feeds[ledger]; {
		case said.excuse(ledger):
			l.gone, l.caughtUp, p.unsaved = true, false, true
			p.Note("%s does not answer, and the other ledgers have expelled it. The mirror goes on without it.", ledger)
		case !f.named:
			f.named = true
			p.Note("%s has given no changes for %v. The mirror cannot be up to date until it does, or is expelled.", ledger, silentAfter)
		}
	}
	p.looked = time.Now()
}

// waitsFor reports whether a ledger has not been caught up with, or keeps another from being read. Otherwise its silence means
// nothing, since an idle ledger gives no blocks either.
func (s *sieve) waitsFor(ledger string) bool {
	for name := range s.Lanes {
		if s.awaits(name, ledger) && !s.wants(name) {
			return true
		}
	}
	return !s.Lanes[ledger].caughtUp
}

// standings has what peersOf has returned for each ledger that was asked.
type standings map[string]map[string]bool

// excuse reports whether a ledger has been expelled, and so has every other that might have said otherwise and did not answer.
func (s standings) excuse(ledger string) bool {
	for other, peers := range s {
		if peers == nil && !s.expel(other) {
			return false
		}
	}
	return s.expel(ledger)
}

// expel reports whether some ledger has expelled one, and none still deals with it. One that never has, such as a later ledger,
// has no say.
func (s standings) expel(ledger string) (some bool) {
	for _, peers := range s {
		expelled, found := peers[ledger]
		if found && !expelled {
			return false
		}
		some = some || expelled
	}
	return some
}

// peersOf has the peers that a ledger has dealt with or expelled, and is true for the latter. It is nil with no answer.
func (p *pass) peersOf(ctx context.Context, ledger string) map[string]bool {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	span := client.ChangeRange{FromNow: true, Streams: true, ObserverAlone: slices.Contains(p.Alone, ledger)}
	for block, err := range p.Source.Changes(ctx, p.Member, ledger, span) {
		if err != nil {
			return nil
		}
		peers := map[string]bool{}
		for _, c := range block.Streams {
			peers[c.Ledger] = c.Expelled
		}
		return peers
	}
	return nil
}
