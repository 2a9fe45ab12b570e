package blockpath

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// ErrRolledBack means that the whole ledger was put back to a point behind what a witness has seen of it.
var ErrRolledBack = errors.New("this ledger has been rolled back")

// rollback watches for proof that the whole ledger has been put back.
type rollback struct {
	*core
	tenure *tenure
	chain  *chain

	timeline timeline
	// held is the highest block that a witness has shown, and that this validator has yet to compute (held.go).
	held    sighting
	doubted []doubted
	// logged is the last block that the engine's log had when it was opened, or nil until then.
	logged *uint64
}

const timelineMoments = 1024

// compareEvery is how often one certificate is looked up. Once is not enough, since that height may not have been published yet.
const compareEvery = 2 * time.Second

// timeline is the newest block, and those on either side of the latest few pauses.
//
// A ledger's time goes back only with a setback, and those are counted. So a certified header is not in our history if a
// block of ours is no higher but later, or no lower but earlier. A restored ledger pauses, and a header that was lost has a
// time within that pause, so one of the two blocks around it is such a block. A validator that is merely behind has none.
type timeline []moment

type moment struct {
	height, setbacks uint64
	timeMs           int64
	afterPause       bool
}

func (m moment) compareTime(other moment) int {
	return cmp.Or(cmp.Compare(m.setbacks, other.setbacks), cmp.Compare(m.timeMs, other.timeMs))
}

func (t *timeline) record(next moment) {
	const pauseMs = 2500 // Longer than an idle ledger takes between blocks.
	if last := len(*t) - 1; last >= 0 {
		next.afterPause = next.timeMs-(*t)[last].timeMs >= pauseMs || next.setbacks != (*t)[last].setbacks
		if !(*t)[last].afterPause && !next.afterPause {
			*t = (*t)[:last]
		}
	}
	*t = append((*t)[max(0, len(*t)-timelineMoments):], next)
}

func (t timeline) excludes(header *wire.Header) bool {
	shown := moment{height: header.GetHeight(), setbacks: header.GetSetbacks(), timeMs: header.GetTimeMs()}
	return slices.ContainsFunc(t, func(m moment) bool {
		return m.height <= shown.height && m.compareTime(shown) > 0 || m.height >= shown.height && m.compareTime(shown) < 0
	})
}

// checkPosition is checkRollback for all that a peer has shown. A rival handover comes first, since the certificates that follow
// it look like forgeries.
func (r *rollback) checkPosition(from mesh.Peer, p *peer, position *relaypb.Position, goOn func()) {
	r.checkRollback(from, p, position.GetRivalHandover(), func() {
		r.checkRollback(from, p, cmp.Or(position.GetHandover(), position.GetLatest()), goOn)
	})
}

// checkRollback stops the machine if a peer shows a certificate of this ledger that is not in its history, and otherwise
// goes on. p is nil if the peer's ledger is not registered.
func (r *rollback) checkRollback(from mesh.Peer, p *peer, latest *wire.Certificate, goOn func()) {
	header, err := certify.ParseHeader(r.Consortium, r.name, latest.GetHeader())
	var validators *wire.ValidatorSet
	if err == nil {
		validators = r.view.Certifiers(header, latest.GetSigners())
	}
	if validators == nil {
		goOn()
		return
	}
	prove := func() {
		r.verifyShown(from, validators, latest, func() { r.fail(RolledBack(from.Ledger, header)) }, goOn)
	}
	switch {
	case r.excludes(header), r.view.EndedOtherwise(header, latest.GetHeader()):
		prove()
	case (!r.current() || p == nil || !p.out.informed()) && header.GetHeight() > max(r.view.Height, r.held.GetHeight()):
		r.verifyShown(from, validators, latest, func() {
			r.hold(from.Ledger, header)
			if r.out.Err == nil {
				goOn()
			}
		}, goOn)
	case header.GetHeight() > r.chain.first,
		p != nil && p.compared == certify.HeaderDigest(latest.GetHeader()) && r.now.Sub(p.comparedAt) < compareEvery:
		goOn()
	default: // The timeline begins at this validator's start, and a lost batch may have reached the peer since then.
		var ours []*wire.Certificate
		var read int
		r.start(func() { ours, read = r.Archived(header.GetHeight(), 1) }, func() {
			r.bill(budget.Lookup + budget.Read(read))
			if len(ours) > 0 && !bytes.Equal(ours[0].GetHeader(), latest.GetHeader()) {
				prove()
				return
			}
			if p != nil {
				p.compared, p.comparedAt = certify.HeaderDigest(latest.GetHeader()), r.now
			}
			goOn()
		})
	}
}

// verifyShown checks a certificate that a peer has shown, and goes on with one of two functions.
func (r *rollback) verifyShown(from mesh.Peer, validators *wire.ValidatorSet, latest *wire.Certificate, valid, forged func()) {
	var err error
	r.start(func() { _, err = certify.Open(r.Verifier, r.Consortium, validators, latest) }, func() {
		if err != nil {
			if from.Key != (mesh.Key{}) {
				r.shun(from, err)
			}
			forged()
			return
		}
		valid()
	})
}

// RolledBack says that a witness has seen a block which the ledger has lost.
func RolledBack(witness string, seen *wire.Header) error {
	return fmt.Errorf("%w: %s has seen its block %d of %s, which is not in this history", ErrRolledBack,
		witness, seen.GetHeight(), time.UnixMilli(seen.GetTimeMs()).UTC().Format(time.RFC3339))
}

var lostBlock = regexp.MustCompile(`has seen its block (\d+) of (\S+), which`)

// LostBlockIn reads the text of that error, which is all that a folder keeps of it.
func LostBlockIn(text string) (height uint64, made time.Time, found bool) {
	parts := lostBlock.FindStringSubmatch(text)
	if parts == nil {
		return 0, made, false
	}
	height, heightErr := strconv.ParseUint(parts[1], 10, 64)
	made, timeErr := time.Parse(time.RFC3339, parts[2])
	return height, made, heightErr == nil && timeErr == nil
}

func (r *rollback) current() bool {
	const standsStillAfter = 2*heartbeatEvery + time.Second
	return r.caughtUp && !r.catchingUp && r.now.Sub(r.tenure.executedAt) < standsStillAfter
}

func (r *rollback) opened(logged uint64) { r.logged = &logged }

// replayed reports whether this validator has all that it had before it started. Unlike current, that needs no running ledger.
func (r *rollback) replayed() bool {
	return r.logged != nil && r.view.Height >= *r.logged && (r.Stale == nil || !r.Stale())
}

// witnessed leaves out a peer that has yet to accept this ledger's cut, since that has nothing from after it.
func (c *carrier) witnessed() bool {
	return slices.ContainsFunc(c.peers, func(p *peer) bool {
		answers := 0
		for _, s := range p.out.seats {
			if s.replayed && s.received.epoch >= c.view.CutEpoch {
				answers++
			}
		}
		return p.in.executed.Witness && answers > 0 && answers >= p.out.destination.Witnesses()
	})
}

// askAboutRollback asks a peer's seats in turn, from this validator's start until an honest one that has caught up has
// answered. A ledger that was put back by hand has nothing else to tell it so.
func (c *carrier) askAboutRollback(p *peer) {
	o := &p.out
	o.follow(c.Validators(p.name))
	if o.informed() || !c.due(o.askAt) {
		return
	}
	o.asked++
	o.askAt = c.after(silentEvery)
	c.offer(p, c.seat+o.asked)
}

func (c *carrier) latestOf(ledger string) *wire.Certificate {
	if p := c.peer(ledger); p != nil {
		return p.in.latest()
	}
	return nil
}

// ownHandovers lets a peer find one that it knows otherwise.
func (c *carrier) ownHandovers() *wire.HandoverMarks {
	if !rule.OutcomesWitnessed.In(c.view.Format) {
		return nil
	}
	all := c.view.Handovers
	return certify.MarkHandovers(all[min(c.view.CutEpoch, uint64(len(all))):], uint64(len(all)))
}

// rivalHandover returns the first of a ledger's handovers that is not the one which its validator has marked, or nil.
func (c *carrier) rivalHandover(ledger string, marks *wire.HandoverMarks) *wire.Certificate {
	known := func(epoch uint64) *wire.Certificate { return c.handoverOf(ledger, epoch) }
	if epoch, parted := certify.Parting(marks, known); parted {
		return known(epoch)
	}
	return nil
}

func (c *carrier) handoverOf(ledger string, epoch uint64) *wire.Certificate {
	p := c.peer(ledger)
	if p == nil {
		return nil
	}
	if newest := p.in.validators.GetEpoch(); epoch < newest {
		kept := slices.Concat(p.in.executed.Handovers, p.in.handovers)
		if back := newest - epoch; back <= uint64(len(kept)) {
			return kept[uint64(len(kept))-back]
		}
	}
	if c.Followed != nil {
		return c.Followed(ledger, epoch)
	}
	return nil
}
