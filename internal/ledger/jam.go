package ledger

import "harbourline.example/calltree/internal/protocol/rule"

// A jammed stream takes no more aborts, notices, votes or failures, so that a peer which never acknowledges cannot make this
// ledger keep more and more. But each of those would have ended a hold somewhere, and a list of them would grow too.
//
// So the sender remembers only that it has withheld something, and says that once the jam has ended. The receiver then fails
// every tree that needs the sender, which stands for the votes and failures. It also asks about every tree of the sender's
// that it has, which brings the aborts. Some of the trees that fail would have committed, but all can be retried.

// withholds reports whether a message must be left out of a stream, and if so remembers that.
func (l *peering) withholds(to *peer) bool {
	if !to.Jammed() {
		return false
	}
	l.inTurn()
	to.Withheld = to.Withheld || l.has(rule.WithholdingNoted)
	return true
}

// makeUpForJam tells a peer that messages have been withheld, once it can be told. The peer first hears of those parts of its
// trees that it does not know of, so that it fails these trees too.
func (p *peer) makeUpForJam() {
	if !p.Withheld || p.Jammed() {
		return
	}
	p.trees.each(func(part *presence) {
		if !part.Known {
			part.notify()
		}
	})
	p.Open(0).Withheld, p.Withheld = true, false
}

// recoverFromJams acts once in a block for each peer that has withheld messages, however many batches have said so.
func (l *Ledger) recoverFromJams() {
	for _, from := range l.peers {
		if !from.saidWithheld {
			continue
		}
		from.saidWithheld = false
		l.lose(from)
		from.trees.each(func(p *presence) {
			p.AskAtMs = l.clock.ActiveMs
			l.setAlarm(p)
		})
		l.settle()
	}
}
