package blockpath

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// Each validator signs the header of each block that it executes, and sends that share to the leader. The leader joins
// a quorum's, checks the result once, and sends the certificate along with its next proposal. A follower checks it together with
// the foreign certificates in that proposal, which costs less than half as much as checking it alone.
//
// A distant follower asks for the shares and joins them itself if someone is waiting for it, or if the leader's certificate is
// late (quiet.go). Shares go to everyone at the end of an epoch, when it is unclear who leads. Validators share that
// last header only once they have every earlier certificate, since without the leaver the honest ones could not make those
// any more.
//
// A validator that has waited too long asks everyone, and is answered with certificates where they exist and with shares
// where they do not. That one request covers lost messages, a dead or lying leader, a validator that replays old blocks,
// and a whole ledger that restarts.
const (
	// Window is how many heights, from the oldest without a certificate, are worked on.
	Window = 128
	// MostUncertified is how many blocks a driver executes past the last certificate, if that takes it to the end of its log. It
	// otherwise stops at about half a Window. The difference is for the empty blocks that changes of leader then add to the log.
	MostUncertified = Window * 3 / 4

	recentCertificates = 4096
	// With this many headers waiting, the validator is replaying blocks whose shares were sent long ago.
	replayBacklog = 12
	// stuckAfter is when a missing certificate is warned of, or given up if the others have dropped it.
	stuckAfter = 2 * time.Second
	// shareBytes bounds what is kept of one peer's word on one height. The largest is a handover to 31 long addresses.
	shareBytes = 32 << 10
	// clientsStay is how long after a request its client is assumed to wait.
	clientsStay = 5 * time.Second
)

var (
	// ErrDiverged means that this validator computed another header than its ledger did.
	ErrDiverged = errors.New("this validator's state differs from the certified state")
	// ErrGone means that the others no longer keep a certificate that this validator needs.
	ErrGone = errors.New("the missing certificates have been pruned")
)

// chain is the certifier's record of headers and certificates, which lower parts read.
type chain struct {
	// Heights up to first needed no certificate, and those up to height have one.
	first, height uint64
	rounds        map[uint64]*round
	// executed are the rounds that have a header, oldest first.
	executed []*round
	recent   [recentCertificates]*wire.Certificate
}

// recentAt returns the certificate of a height if that is still in memory, or nil.
func (c *chain) recentAt(height uint64) *wire.Certificate {
	if height <= c.first || height > c.height || c.height-height >= recentCertificates {
		return nil
	}
	return c.recent[height%recentCertificates]
}

type certifier struct {
	*core
	links    *links
	clock    *clock
	rotation *rotation
	rollback *rollback
	carrier  *carrier

	*chain

	checking bool
	// untold are the latest certificates in a row that it has made from shares that were meant for a leader, while it did not lead.
	untold []*nodepb.Share

	// askedAt is when the last question was sent, and asked the highest height that it covered.
	askedAt   time.Time
	asked     uint64
	clientsAt time.Time
	// releasedAt is when shares were last let go. The wait for their certificates begins only then.
	releasedAt time.Time
	// neededUntil is until when this validator counts as needed.
	neededUntil time.Time
	routes      routes
}

func (c *certifier) round(height uint64) *round {
	if c.rounds[height] == nil {
		c.rounds[height] = &round{height: height}
	}
	return c.rounds[height]
}

// Signed is a validator's signatures for one block. It is empty for one without a seat.
type Signed struct {
	share   []byte
	reading *wire.Reading
}

// beginRound takes an executed block's header.
func (c *certifier) beginRound(b Block, before *ledger.View) *round {
	r := c.round(c.view.Height)
	r.result, r.set, r.seen, r.at = b.Result, before.Validators, b.Seen, c.now
	r.header, r.digest = b.Result.HeaderBytes, certify.HeaderDigest(b.Result.HeaderBytes)
	c.executed = append(c.executed, r)
	if handovers := c.view.Handovers; len(handovers) > 0 {
		// The leaver may be gone before it has signed, so the log's certificate may be the only one.
		last := handovers[len(handovers)-1]
		for _, sealed := range c.executed {
			if sealed.certificate == nil && bytes.Equal(sealed.header, last.GetHeader()) {
				sealed.certificate, sealed.fromLeader = last, true
			}
		}
	}
	if r.anticipation != nil && !bytes.Equal(r.anticipation.id, b.ID) {
		r.anticipation = nil // Its payload has been ordered again in another block, which the record does not cover.
	}
	if b.Signed.reading != nil {
		c.clock.hearOwn(b.Signed.reading)
	}
	return r
}

// adoptShare takes this validator's share of a final block, whose digest is on disk, and sends it unless it has been sent.
func (c *certifier) adoptShare(r *round, share *nodepb.Share, reading *wire.Reading) {
	if r.result.Header.GetNext() != nil && r.height > c.height+1 {
		r.deferred = share
		return
	}
	r.own = share
	if r.anticipation != nil && r.anticipation.shared && !r.anticipation.misrouted {
		r.keep(c.Self, share, c.now)
	} else {
		c.share(r, reading)
	}
}

func (c *certifier) share(r *round, reading *wire.Reading) {
	if r.own == nil {
		return
	}
	r.keep(c.Self, r.own, c.now)
	if !c.clock.mayShowReadings() {
		reading = nil
	}
	notice := &nodepb.Notice{Shares: []*nodepb.Share{r.own}, Reading: reading, Prompt: c.hurried()}
	switch {
	case r.result.Header.GetNext() != nil:
		c.send(c.audience(), mesh.Shares, notice)
	case c.pace.far():
		c.shareAfar(r.own, reading)
	default:
		c.send(c.toLeader(), mesh.Shares, notice)
	}
	if c.pace.far() && c.caughtUp && r.anticipation == nil {
		c.carrier.sendShortcuts(r.result, r.own.GetSignature(), c.isOutpaced())
	}
}

func (c *certifier) newLeader() {
	c.askedAt = time.Time{} // The last leader may have stretched the wait between two questions.
	c.shareAgain()
}

// noteRelease is told that withheld shares have been let go.
func (c *certifier) noteRelease() { c.releasedAt = c.now }

// expectClients is told that a client has just sent a request, and will wait for certificates.
func (c *certifier) expectClients() { c.clientsAt = c.now }

func (c *certifier) shareAgain() {
	c.routes.presentAt, c.routes.outpaced = time.Time{}, 0
	for _, r := range c.rounds {
		if r.anticipation != nil {
			r.anticipation.misrouted = r.anticipation.recorded
		}
	}
	for _, r := range c.executed {
		c.share(r, nil)
	}
}

// hurried reports whether someone is likely to be waiting for this validator to certify a block.
func (c *certifier) hurried() bool {
	return c.now.Sub(c.clientsAt) < clientsStay || c.view.Unsealed != nil ||
		c.carrier.tip == nil || slices.ContainsFunc(c.carrier.peers, c.carrier.carries)
}

func (c *certifier) takeNotice(from mesh.Peer, notice *nodepb.Notice) {
	if notice.GetReading() != nil {
		c.clock.hear(from, notice.GetReading())
	}
	if notice.GetPrompt() || notice.GetWanted() > 0 {
		c.routes.prompt[from.Key] = c.now.Add(c.patience())
	}
	for _, share := range notice.GetShares() {
		if height := share.GetHeight(); c.height < height && height <= c.height+Window && proto.Size(share) <= shareBytes {
			r := c.round(height)
			r.keep(from.Key, share, c.now)
			if r.quorumAt.IsZero() && len(r.words) >= c.view.Validators.Quorum() {
				r.quorumAt = c.now
			}
		}
	}
}

func (c *certifier) unchecked() (claims []certify.Claim) {
	for _, r := range c.executed {
		if w := r.candidate(); w != nil {
			claims = append(claims, certify.Claim{Set: r.set, Certificate: w.certificate})
		}
	}
	return claims
}

func (c *certifier) checked(claims []certify.Claim, verdicts []bool) {
	for _, r := range c.executed {
		w := r.candidate()
		i := slices.IndexFunc(claims, func(c certify.Claim) bool { return w != nil && c.Certificate == w.certificate })
		if i < 0 {
			continue
		}
		w.tried = true
		theirs := w.certificate.GetHeader()
		if verdicts[i] && bytes.Equal(theirs, r.header) {
			r.certificate, r.fromLeader = w.certificate, c.isLeader(w.from)
			if r.quorumAt.IsZero() {
				r.quorumAt = w.at
			}
		} else if header, err := certify.ParseHeader(c.Consortium, c.name, theirs); verdicts[i] && err == nil &&
			header.GetHeight() == r.height && header.GetEpoch() == r.set.GetEpoch() {
			digest := certify.HeaderDigest(theirs)
			c.fail(r.diverged(digest[:]))
		}
	}
}

// handOn publishes the blocks that have their certificates, and returns their rounds.
func (c *certifier) handOn() (ended []*round) {
	var last *round
	for len(c.executed) > 0 && c.executed[0].certificate != nil {
		last, c.executed = c.executed[0], c.executed[1:]
		c.publish(last)
		ended = append(ended, last)
	}
	if last != nil && c.caughtUp {
		c.carrier.carryFrom(&certified{last.result, last.certificate})
	}
	return ended
}

// certify works on the blocks that lack their certificates.
func (c *certifier) certify() {
	if len(c.executed) == 0 {
		return
	}
	if r := c.executed[0]; r.deferred != nil {
		r.own, r.deferred = r.deferred, nil
		c.share(r, nil)
	}
	if !c.checking {
		c.checkRounds()
	}
	oldest := c.executed[0]
	since := later(oldest.at, c.releasedAt)
	waited := max(c.askedAt.Sub(since), 0)
	askAt := since.Add(waited + min(waited, stuckAfter/2) + c.patience() + c.links.queueing())
	replaying := (len(c.executed) >= replayBacklog || !c.caughtUp || c.asked == 0) && oldest.height > c.asked
	if oldest.candidate() == nil && !c.checking && (replaying || c.passedOver(oldest) || c.due(askAt)) {
		c.ask(oldest)
	}
}

// passedOver reports whether a newcomer has a later certificate than that of a round for which it has not asked yet. It needs
// them all before it takes its seat, and the new epoch may have no quorum without it. A liar can make it ask once for each block.
func (c *certifier) passedOver(oldest *round) bool {
	return c.rotation.isNewcomer() && !oldest.asked &&
		slices.ContainsFunc(c.executed, func(r *round) bool { return r.certificate != nil || r.candidate() != nil })
}

func (c *certifier) ask(oldest *round) {
	if oldest.gone() > oldest.set.Faulty() && c.now.Sub(oldest.at) >= stuckAfter {
		c.fail(ErrGone)
	}
	c.askedAt, c.asked, oldest.asked = c.now, oldest.height+Window-1, true
	c.after(c.patience())
	c.showShares(&nodepb.Notice{Wanted: oldest.height})
}

// showShares sends everyone a notice, with this validator's shares of all the blocks that lack a certificate.
func (c *certifier) showShares(notice *nodepb.Notice) {
	for _, r := range c.executed {
		if r.own != nil {
			notice.Shares = append(notice.Shares, r.own)
		}
	}
	c.send(c.audience(), mesh.Shares, notice)
}

// checkRounds starts one Task for all the certificates that cannot wait, and all the shares that may make one.
func (c *certifier) checkRounds() {
	var joins []*join
	urgent := false
	for _, r := range c.executed {
		if w := r.candidate(); w != nil {
			waits := !c.hurried() && c.isLeader(w.from) && r.at.After(c.askedAt)
			urgent = urgent || !waits || c.due(w.at.Add(c.pace.longestGap()))
		} else if !c.awaitsLeader(r) {
			j, err := r.join()
			c.fail(err)
			if j != nil {
				joins = append(joins, j)
			}
		}
	}
	if !urgent && len(joins) == 0 {
		return
	}
	c.checking = true
	claims := c.unchecked()
	var verdicts []bool
	c.start(func() {
		for _, j := range joins {
			j.run(c.Gather)
		}
		verdicts = c.Verifier.Certificates(claims)
	}, func() {
		c.checking = false
		c.checked(claims, verdicts)
		for _, j := range joins {
			j.finish()
		}
	})
}

// awaitsLeader reports whether a distant follower leaves a round's shares alone for now, in the hope of the leader's certificate.
func (c *certifier) awaitsLeader(r *round) bool {
	return c.pace.far() && c.caughtUp && !c.leads() && !c.hurried() && r.at.After(c.askedAt) &&
		!c.due(r.at.Add(c.pace.trip+2*c.pace.gap()))
}

func (c *certifier) publish(r *round) {
	delete(c.rounds, r.height)
	c.pace.learnTurnaround(c.leads() && c.caughtUp, c.now.Sub(r.seen))
	c.noteNeeded(r)
	c.followRoutes(r)
	c.height, c.recent[r.height%recentCertificates] = r.height, r.certificate
	c.rollback.followCertificate(r.height)
	c.out.Certified = append(c.out.Certified, r.certificate)
	if r.result.Header.GetNext() != nil {
		c.rotation.handOver(r.certificate)
	}
	if r.joined && !c.leads() && !c.pace.far() && !r.asked && r.result.Header.GetNext() == nil && len(c.untold) < leastWindow {
		c.untold = append(c.untold, &nodepb.Share{Height: r.height, Certificate: r.certificate})
	} else {
		c.untold = nil
	}
	if c.leads() && c.caughtUp {
		c.notify(c.subscribers(), &nodepb.Notice{Shares: []*nodepb.Share{{Height: r.height, Certificate: r.certificate}}})
	}
}

// tellUntold is for a validator that the others took for their leader before it knew that itself. Nobody else will send those.
func (c *certifier) tellUntold() {
	if c.leads() && len(c.untold) > 0 {
		c.send(c.subscribers(), mesh.Shares, &nodepb.Notice{Shares: c.untold})
		c.untold = nil
	}
}
