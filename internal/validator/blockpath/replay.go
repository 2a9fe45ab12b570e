package blockpath

import (
	"bytes"
	"fmt"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// A validator may come back with another binary, other contracts or another time zone, and then compute another header
// for a block that has been certified. If a quorum did, they would certify that height twice. So the share of a replayed
// block is withheld until the header has been compared with everything that is known of that height:
//
//   - If the validator's own archive or a peer has a certificate of the same header, that is adopted and nothing is
//     signed. This is also how a validator that once signed a wrong header carries on after it has been repaired.
//   - If either has a certificate of another header, the validator stops.
//   - If a quorum has answered with no certificate, it signs, unless its own log says that it signed another header.
//   - In that case it stops, because a client may hold a certificate that no validator does. The exception is a ledger
//     that was split. Once a quorum of other seats say that they did not sign that header, f + 1 of them are honest, so it
//     cannot have had a quorum. Fewer may include liars who did sign it, so f + 1 count only with the operator's word.
//
// Each header commits to all those before it, so shares are released in the order of their heights. No share is sent or used
// until its digest is synced in the log, or else a power cut of a quorum could erase every trace of a certificate.

const (
	// stragglersFor is how long a validator that has heard from a quorum waits for the other seats' certificates.
	stragglersFor = 500 * time.Millisecond
	// unheardFor is how long one that contradicts its own signature waits for a quorum to answer, before it stops.
	unheardFor = 10 * time.Second
)

const remedy = "start it with the binary, the contracts and the time zone with which that header was made"

// Record is what a validator's own disk says of a height. It is empty for a block that is executed for the first time.
type Record struct {
	// Signed is the digest of the header that it signed.
	Signed      []byte
	Certificate *wire.Certificate
}

// replay is the state of that comparison.
type replay struct {
	*core
	certifier *certifier
	fitness   *fitness
	rollback  *rollback

	// withheld are the rounds whose shares have not been released, oldest first.
	withheld []*withheld
	// answered is the height below which each peer has sent all the certificates that it had.
	answered map[mesh.Key]uint64
	// quorumAt is when a quorum had first answered, and askAt when to ask again.
	quorumAt, askAt time.Time
	// lastReleased is the height of the last share that was let go after being withheld.
	lastReleased uint64
	// unrecorded has what is to follow each digest that is on its way to the disk, oldest first.
	unrecorded []func()
}

type withheld struct {
	*round
	Record
	share *nodepb.Share
}

// takeShare sends this validator's share of an executed block on its way.
func (p *replay) takeShare(r *round, b Block) {
	if b.Signed.share != nil {
		share := &nodepb.Share{Height: r.height, Digest: r.digest[:], Signature: b.Signed.share}
		if !p.withhold(r, b.Record, share) {
			p.release(r, share, b.Signed.reading)
		}
	}
}

// withhold takes charge of a round's share if the block may have been executed before, and reports whether it has.
func (p *replay) withhold(r *round, record Record, share *nodepb.Share) bool {
	replayed := p.catchingUp || len(p.withheld) > 0 || record.Signed != nil || record.Certificate != nil
	p.catchingUp, r.signedBefore = !p.caughtUp, bytes.Equal(record.Signed, r.digest[:])
	if !replayed {
		return false
	}
	if bytes.Equal(record.Certificate.GetHeader(), r.header) {
		r.certificate = record.Certificate
	} else {
		p.withheld = append(p.withheld, &withheld{r, record, share})
	}
	return true
}

// record has the engine sync a digest, and then goes on.
func (p *replay) record(signed order.Signed, then func()) {
	began := p.now
	p.out.Signed, p.unrecorded = append(p.out.Signed, signed), append(p.unrecorded, func() {
		p.fitness.noteSync(p.now.Sub(began))
		then()
	})
}

func (p *replay) synced(count int) {
	for ; count > 0 && p.out.Err == nil; count-- {
		then := p.unrecorded[0]
		p.unrecorded = p.unrecorded[1:]
		then()
	}
}

// release lets a round's share go, unless a witness has shown a later block to which this one may not lead.
func (p *replay) release(r *round, share *nodepb.Share, reading *wire.Reading) {
	doubted := p.rollback.doubt(r, share)
	if !doubted {
		p.letGo(r, share, reading)
	}
}

func (p *replay) releaseDoubted() {
	for _, cleared := range p.rollback.clearDoubted() {
		p.letGo(cleared.round, cleared.share, nil)
	}
}

// letGo sends a round's share once it has been recorded.
func (p *replay) letGo(r *round, share *nodepb.Share, reading *wire.Reading) {
	send := func() {
		p.certifier.adoptShare(r, share, reading)
		if r.height == p.lastReleased {
			// The leader may not be known yet. To ask again at every block would use up this validator's budget with its peers.
			p.certifier.showShares(&nodepb.Notice{})
			p.certifier.noteRelease()
		}
	}
	if r.anticipation != nil {
		r.anticipation.onceRecorded(send)
	} else {
		p.record(order.Signed{Height: r.height, Digest: r.digest[:]}, send)
	}
}

// checkReplay releases the shares that may go, and stops the validator if it has computed something else than before.
func (p *replay) checkReplay() {
	p.catchingUp = p.catchingUp || !p.caughtUp
	for ; len(p.withheld) > 0 && p.out.Err == nil; p.withheld = p.withheld[1:] {
		w := p.withheld[0]
		if w.certificate != nil {
			continue
		}
		heard, contradiction := p.heardPeers(w.round), p.contradiction(w)
		if heard && contradiction == nil {
			p.release(w.round, w.share, nil)
			p.lastReleased = w.height
			p.certifier.noteRelease()
			continue
		}
		stay := unheardFor
		if heard || w.Certificate != nil {
			stay = stuckAfter // It is sure, but the others may still need its certificates.
		}
		// If the others have dropped the certificate, asking again leads to a snapshot.
		if contradiction != nil && (w.Certificate != nil || w.gone() <= w.set.Faulty()) && p.due(w.at.Add(stay)) {
			p.fail(contradiction)
		}
		if w.candidate() == nil && p.due(p.askAt) {
			p.askAt = p.after(retryEvery)
			p.certifier.ask(w.round)
		}
		break
	}
}

// heardPeers reports whether the peers have had their chance to show a certificate of a round.
func (p *replay) heardPeers(r *round) bool {
	seats := 1
	for _, key := range p.others(r.set.GetValidators()) {
		if p.answered[key] > r.height {
			seats++
		}
	}
	if seats >= r.set.Quorum() && p.quorumAt.IsZero() {
		p.quorumAt = p.now
	}
	return r.candidate() == nil && !p.certifier.checking &&
		(seats == r.set.Seats() || seats >= r.set.Quorum() && p.due(p.quorumAt.Add(stragglersFor)))
}

// contradiction returns why the validator's own record forbids it to sign a header, or nil.
func (p *replay) contradiction(w *withheld) error {
	if w.Certificate != nil {
		digest := certify.HeaderDigest(w.Certificate.GetHeader())
		return w.replayedOtherwise("was certified", digest[:])
	}
	if w.Signed == nil || bytes.Equal(w.Signed, w.digest[:]) {
		return nil
	}
	dissenters := 0
	for digest, seats := range w.camps(finalOnly) {
		if digest != string(w.Signed) {
			dissenters += len(seats)
		}
	}
	// The blocks that were executed while the split lasted are split too.
	declared := p.SplitAt != 0 && p.SplitAt <= w.height && w.height-p.SplitAt < Window
	if dissenters >= w.set.Quorum() || declared && dissenters > w.set.Faulty() {
		return nil
	}
	err := w.replayedOtherwise("was signed by this validator", w.Signed)
	if dissenters > w.set.Faulty() {
		return fmt.Errorf("%w. %d other seats say that they did not sign it: if their operators confirm that, "+
			"start it with --split-at %d", err, dissenters, w.height)
	}
	return err
}

func (r *round) replayedOtherwise(fate string, digest []byte) error {
	return fmt.Errorf("%w: replaying height %d of %s gave header %x, but header %x %s before the restart; %s",
		ErrDiverged, r.height, r.set.GetLedger(), r.digest, digest, fate, remedy)
}

// recorded returns what this validator had signed at the heights whose shares it withholds, without the signatures.
func (p *replay) recorded(from uint64) (shares []*nodepb.Share) {
	for _, w := range p.withheld {
		if w.Signed != nil && w.height >= from && w.height-from < Window {
			shares = append(shares, &nodepb.Share{Height: w.height, Digest: w.Signed})
		}
	}
	return shares
}

// underWay reports whether the archive may have certificates of heights that have not been certified again.
func (p *replay) underWay() bool { return p.catchingUp || len(p.withheld) > 0 }

func (p *replay) noteAnswer(from mesh.Key, below uint64) {
	if p.underWay() && below > 0 {
		p.answered[from] = max(p.answered[from], below)
	}
}
