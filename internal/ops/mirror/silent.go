package mirror

import (
	"context"
	"slices"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

// A mirror is up to date once it has caught up with every ledger, so it names one that gives no blocks. It goes on without that
// ledger only if all the others have expelled it. It asks them how things stand now, since the deals that wait for the silent one
// may keep it from reading as far as the expulsion.

const silentAfter, askLimit = 5 * time.Second, 2 * time.Second

// heedSilence looks, from time to time, at the ledgers that are behind and give no blocks.
func (p *pass) heedSilence(ctx context.Context) {
	if time.Since(p.looked) < retryAfter {
		return
	}
	var silent, others []string
	for _, ledger := range p.Ledgers() {
		if f := p.feeds[ledger]; f != nil && !p.sieve.Lanes[ledger].caughtUp && f.silence() > silentAfter {
			silent = append(silent, ledger)
		} else {
			others = append(others, ledger)
		}
	}
	for _, ledger := range silent {
		l, f := p.sieve.Lanes[ledger], p.feeds[ledger]
		keeps := func(other string) bool { return !p.hasExpelled(ctx, other, ledger) }
		switch {
		case l.gone:
		case len(others) > 0 && !slices.ContainsFunc(others, keeps):
			l.gone, p.unsaved, p.heard = true, true, time.Now()
			p.Note("%s does not answer, and the other ledgers have expelled it. The mirror goes on without it.", ledger)
		case !f.named:
			f.named = true
			p.Note("%s has given no changes for %v. The mirror cannot be up to date until it does, or is expelled.", ledger, silentAfter)
		}
	}
	p.looked = time.Now()
}

// hasExpelled is false if the ledger does not say.
func (p *pass) hasExpelled(ctx context.Context, ledger, peer string) bool {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	span := client.ChangeRange{FromNow: true, Streams: true, ObserverAlone: slices.Contains(p.Alone, ledger)}
	expels := func(c *wire.StreamCount) bool { return c.Ledger == peer && c.Expelled }
	for block, err := range p.Source.Changes(ctx, p.Member, ledger, span) {
		return err == nil && slices.ContainsFunc(block.Streams, expels)
	}
	return false
}
