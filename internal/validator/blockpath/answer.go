package blockpath

import (
	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// answerer gives others the certificates that they ask for, and this validator's shares where there is none yet.
type answerer struct {
	*core
	chain  *chain
	replay *replay
}

func (a *answerer) takeNotice(from mesh.Key, notice *nodepb.Notice) {
	if notice.GetWanted() > 0 {
		a.bill(2 * budget.Lookup)
		a.answer(from, notice.GetWanted())
	}
}

// answerObserver handles all that an observer says. It may ask for certificates. It has no share, reading or request to give,
// and a height that it asks for is no reason to expect a block.
func (a *answerer) answerObserver(observer mesh.Key, message *Message) {
	if notice, ok := message.body.(*nodepb.Notice); ok {
		a.takeNotice(observer, notice)
	}
}

func (a *answerer) answer(to mesh.Key, from uint64) {
	c := a.chain
	inMemory := max(c.first, c.height-min(c.height, recentCertificates)) + 1
	shares, replaying, again := a.replay.recorded(from), a.replay.underWay(), max(from, c.height+1)
	for height := max(from, inMemory); height <= a.view.Height && height-from < Window; height++ {
		if height <= c.height {
			shares = append(shares, &nodepb.Share{Height: height, Certificate: c.recent[height%recentCertificates]})
		} else if own := c.rounds[height].own; own != nil {
			shares = append(shares, own)
		}
	}
	read := 0
	addArchived := func(from, count uint64) (found bool) {
		certificates, bytes := a.Archived(from, int(count))
		for i, certificate := range certificates {
			shares = append(shares, &nodepb.Share{Height: from + uint64(i), Certificate: certificate})
		}
		read += bytes
		return len(certificates) > 0
	}
	a.start(func() {
		if replaying && again-from < Window {
			addArchived(again, Window-(again-from))
		}
		if from < inMemory && !addArchived(from, min(inMemory-from, Window)) {
			shares = append(shares, &nodepb.Share{Height: from, Gone: true})
		}
	}, func() {
		a.bill(budget.Read(read))
		each := 2*mesh.Shares.Limit()/shareBytes - 1 // No two blocks in a row are handovers, and any other is small.
		for ; len(shares) > each; shares = shares[each:] {
			a.send([]mesh.Key{to}, mesh.Shares, &nodepb.Notice{Shares: shares[:each]})
		}
		a.send([]mesh.Key{to}, mesh.Shares, &nodepb.Notice{Shares: shares, Answered: from + Window})
	})
}
