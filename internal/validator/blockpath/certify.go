package blockpath

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/budget"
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
// Distant validators send their shares to everyone, and each joins them for itself. So do all of them at the end of an
// epoch, when it is unclear who leads. They share that last header only once they have every earlier certificate, since
// without the leaver the honest ones could not make those any more.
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

	recentCertificates = 1024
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

type certifier struct {
	// Heights up to first needed no certificate, and those up to height have one.
	first, height uint64
	rounds        map[uint64]*round
	// executed are the rounds that have a header, oldest first.
	executed []*round
	recent   [recentCertificates]*wire.Certificate
	checking bool
	// untold are the latest certificates in a row that it has made from shares that were meant for a leader, while it did not lead.
	untold []*nodepb.Share
	// anticipated is the last height whose share took the shortcut before its block was final.
	anticipated uint64

	// askedAt is when the last question was sent, and asked the highest height that it covered.
	askedAt   time.Time
	asked     uint64
	clientsAt time.Time
	// neededUntil is until when this validator counts as needed.
	neededUntil time.Time
	// prompt is until when each follower is sent certificates at once.
	prompt map[mesh.Key]time.Time
}

func newCertifier(height uint64) certifier {
	return certifier{first: height, height: height, rounds: map[uint64]*round{}, prompt: map[mesh.Key]time.Time{}}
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

// Sign makes this validator's share of a header that a set is to certify. It may be called on any goroutine.
func (m *Machine) Sign(result *ledger.Result, set *wire.ValidatorSet) (signed Signed, err error) {
	if set.Seat(m.Self[:]) < 0 {
		return signed, nil
	}
	if signed.share, err = m.Keys.Sign(set.GetScheme(), result.HeaderBytes); err != nil {
		return signed, fmt.Errorf("signing header %d: %w", result.View.Height, err)
	}
	signed.reading, err = m.read(result.View.Height)
	return signed, err
}

// beginRound shares an executed block's header.
func (m *Machine) beginRound(b Block, before *ledger.View) {
	c := &m.certifier
	r := c.round(m.view.Height)
	r.result, r.set, r.seen, r.at = b.Result, before.Validators, b.Seen, m.now
	r.header, r.digest = b.Result.HeaderBytes, certify.HeaderDigest(b.Result.HeaderBytes)
	c.executed = append(c.executed, r)
	if handovers := m.view.Handovers; len(handovers) > 0 {
		// The leaver may be gone before it has signed, so the log's certificate may be the only one.
		last := handovers[len(handovers)-1]
		for _, sealed := range c.executed {
			if sealed.certificate == nil && bytes.Equal(sealed.header, last.GetHeader()) {
				sealed.certificate, sealed.fromLeader = last, true
			}
		}
	}
	if b.Signed.share != nil {
		m.clock.readAt = m.now
		m.hear(mesh.Peer{Key: m.Self}, b.Signed.reading)
		share := &nodepb.Share{Height: r.height, Digest: r.digest[:], Signature: b.Signed.share}
		if !m.withhold(r, b.Record, share) {
			m.release(r, share, b.Signed.reading)
		}
	}
}

func (m *Machine) share(r *round, reading *wire.Reading) {
	if r.own == nil {
		return
	}
	if r.keep(m.Self, r.own, m.now); !m.mayShowReadings() {
		reading = nil
	}
	to := m.toLeader()
	if m.far() || r.result.Header.GetNext() != nil {
		to = m.audience()
	}
	m.send(to, mesh.Shares, &nodepb.Notice{Shares: []*nodepb.Share{r.own}, Reading: reading, Prompt: m.hurried()})
	if m.far() && m.caughtUp && r.height != m.certifier.anticipated {
		m.sendShortcuts(r.result, r.own.GetSignature())
	}
}

func (m *Machine) shareAgain() {
	for _, r := range m.certifier.executed {
		m.share(r, nil)
	}
}

// hurried reports whether someone is likely to be waiting for this validator to certify a block.
func (m *Machine) hurried() bool {
	return m.now.Sub(m.certifier.clientsAt) < clientsStay || m.view.Unsealed != nil ||
		m.tip == nil || slices.ContainsFunc(m.peers, m.carries)
}

func (m *Machine) resign() { m.send(m.otherSeats(), mesh.Shares, &nodepb.Notice{Resigns: true}) }

func (m *Machine) takeNotice(from mesh.Peer, notice *nodepb.Notice) {
	c := &m.certifier
	if notice.GetReading() != nil {
		m.hear(from, notice.GetReading())
	}
	if notice.GetPrompt() || notice.GetWanted() > 0 {
		c.prompt[from.Key] = m.now.Add(m.patience())
	}
	if notice.GetResigns() { // The engine may have moved the lead already.
		m.judge.resignations.note(m.now, m.view.Validators.Seat(from.Key[:]))
	}
	if notice.GetResigns() && m.isLeader(from.Key) {
		m.complain(resigned)
	}
	for _, share := range notice.GetShares() {
		if height := share.GetHeight(); c.height < height && height <= c.height+Window && proto.Size(share) <= shareBytes {
			r := c.round(height)
			r.keep(from.Key, share, m.now)
			if r.quorumAt.IsZero() && len(r.words) >= m.view.Validators.Quorum() {
				r.quorumAt = m.now
			}
		}
	}
	m.replay.noteAnswer(from.Key, min(notice.GetAnswered(), c.height+Window+1))
	if notice.GetWanted() > 0 {
		m.bill(2 * budget.Lookup)
		m.answer(from.Key, notice.GetWanted())
	}
	// The leader may be keeping blocks from this validator, so that the others lack its shares. Its engine then has to ask.
	if notice.GetWanted() > m.view.Height && !m.leads() {
		m.wake()
	}
}

func (m *Machine) answer(to mesh.Key, from uint64) {
	c := &m.certifier
	inMemory := max(c.first, c.height-min(c.height, recentCertificates)) + 1
	shares, replaying, again := m.replay.recorded(from), m.replay.underWay(), max(from, c.height+1)
	for height := max(from, inMemory); height <= m.view.Height && height-from < Window; height++ {
		if height <= c.height {
			shares = append(shares, &nodepb.Share{Height: height, Certificate: c.recent[height%recentCertificates]})
		} else if own := c.rounds[height].own; own != nil {
			shares = append(shares, own)
		}
	}
	read := 0
	addArchived := func(from, count uint64) (found bool) {
		certificates, bytes := m.Archived(from, int(count))
		for i, certificate := range certificates {
			shares = append(shares, &nodepb.Share{Height: from + uint64(i), Certificate: certificate})
		}
		read += bytes
		return len(certificates) > 0
	}
	m.start(func() {
		if replaying && again-from < Window {
			addArchived(again, Window-(again-from))
		}
		if from < inMemory && !addArchived(from, min(inMemory-from, Window)) {
			shares = append(shares, &nodepb.Share{Height: from, Gone: true})
		}
	}, func() {
		m.bill(budget.Read(read))
		each := 2*mesh.Shares.Limit()/shareBytes - 1 // No two blocks in a row are handovers, and any other is small.
		for ; len(shares) > each; shares = shares[each:] {
			m.send([]mesh.Key{to}, mesh.Shares, &nodepb.Notice{Shares: shares[:each]})
		}
		m.send([]mesh.Key{to}, mesh.Shares, &nodepb.Notice{Shares: shares, Answered: from + Window})
	})
}

// Unchecked returns the certificates of this ledger that wait to be checked. A driver that is about to check others
// should add these to its batch, and hand the verdicts to Checked.
func (m *Machine) Unchecked() (claims []certify.Claim) {
	for _, r := range m.certifier.executed {
		if w := r.candidate(); w != nil {
			claims = append(claims, certify.Claim{Set: r.set, Certificate: w.certificate})
		}
	}
	return claims
}

// Checked takes the verdicts on claims from Unchecked.
func (m *Machine) Checked(now time.Time, claims []certify.Claim, verdicts []bool) {
	m.now = now
	for _, r := range m.certifier.executed {
		w := r.candidate()
		i := slices.IndexFunc(claims, func(c certify.Claim) bool { return w != nil && c.Certificate == w.certificate })
		if i < 0 {
			continue
		}
		w.tried = true
		theirs := w.certificate.GetHeader()
		if verdicts[i] && bytes.Equal(theirs, r.header) {
			if r.certificate, r.fromLeader = w.certificate, m.isLeader(w.from); r.quorumAt.IsZero() {
				r.quorumAt = w.at
			}
		} else if header, err := certify.ParseHeader(m.Consortium, m.name, theirs); verdicts[i] && err == nil &&
			header.GetHeight() == r.height && header.GetEpoch() == r.set.GetEpoch() {
			digest := certify.HeaderDigest(theirs)
			m.fail(r.diverged(digest[:]))
		}
	}
}

// certify hands on the blocks that have their certificates, and works on the rest.
func (m *Machine) certify() {
	c := &m.certifier
	var last *round
	for len(c.executed) > 0 && c.executed[0].certificate != nil {
		last, c.executed = c.executed[0], c.executed[1:]
		m.publish(last)
	}
	if last != nil && m.caughtUp {
		m.carryFrom(&certified{last.result, last.certificate})
	}
	if len(c.executed) == 0 {
		return
	}
	if r := c.executed[0]; r.deferred != nil {
		r.own, r.deferred = r.deferred, nil
		m.share(r, nil)
	}
	if !c.checking {
		m.checkRounds()
	}
	oldest := c.executed[0]
	since := later(oldest.at, m.replay.releasedAt)
	waited := max(c.askedAt.Sub(since), 0)
	askAt := since.Add(waited + min(waited, stuckAfter/2) + m.patience() + m.queueing())
	replaying := (len(c.executed) >= replayBacklog || !m.caughtUp || c.asked == 0) && oldest.height > c.asked
	if oldest.candidate() == nil && !c.checking && (replaying || m.passedOver(oldest) || m.due(askAt)) {
		m.ask(oldest)
	}
}

// passedOver reports whether a newcomer has a later certificate than that of a round for which it has not asked yet. It needs
// them all before it takes its seat, and the new epoch may have no quorum without it. A liar can make it ask once for each block.
func (m *Machine) passedOver(oldest *round) bool {
	return m.isNewcomer() && !oldest.asked &&
		slices.ContainsFunc(m.certifier.executed, func(r *round) bool { return r.certificate != nil || r.candidate() != nil })
}

func (m *Machine) ask(oldest *round) {
	c := &m.certifier
	if oldest.gone() > oldest.set.Faulty() && m.now.Sub(oldest.at) >= stuckAfter {
		m.fail(ErrGone)
	}
	c.askedAt, c.asked, oldest.asked = m.now, oldest.height+Window-1, true
	m.after(m.patience())
	m.showShares(&nodepb.Notice{Wanted: oldest.height})
}

// showShares sends everyone a notice, with this validator's shares of all the blocks that lack a certificate.
func (m *Machine) showShares(notice *nodepb.Notice) {
	for _, r := range m.certifier.executed {
		if r.own != nil {
			notice.Shares = append(notice.Shares, r.own)
		}
	}
	m.send(m.audience(), mesh.Shares, notice)
}

// checkRounds starts one Task for all the certificates that cannot wait, and all the shares that may make one.
func (m *Machine) checkRounds() {
	var joins []*join
	urgent := false
	for _, r := range m.certifier.executed {
		if w := r.candidate(); w != nil {
			waits := !m.hurried() && m.isLeader(w.from) && r.at.After(m.certifier.askedAt)
			urgent = urgent || !waits || m.due(w.at.Add(m.longestGap()))
		} else if j, err := r.join(); j != nil {
			joins = append(joins, j)
		} else {
			m.fail(err)
		}
	}
	if !urgent && len(joins) == 0 {
		return
	}
	m.certifier.checking = true
	claims := m.Unchecked()
	var verdicts []bool
	m.start(func() {
		for _, j := range joins {
			j.run(m.Gather)
		}
		verdicts = m.Verifier.Certificates(claims)
	}, func() {
		m.certifier.checking = false
		m.Checked(m.now, claims, verdicts)
		for _, j := range joins {
			j.finish()
		}
	})
}

func (m *Machine) publish(r *round) {
	c := &m.certifier
	delete(c.rounds, r.height)
	m.learnTurnaround(r)
	m.noteNeeded(r)
	c.height, c.recent[r.height%recentCertificates] = r.height, r.certificate
	if m.judge.lastLag = 0; !r.quorumAt.IsZero() {
		m.judge.lastLag = max(r.at.Sub(r.quorumAt), 0)
	}
	m.reviewRound(r)
	m.out.Certified = append(m.out.Certified, r.certificate)
	if r.result.Header.GetNext() != nil {
		m.rotation.handover = r.certificate
		m.followRotation()
	}
	if r.joined && !m.leads() && !m.far() && !r.asked && r.result.Header.GetNext() == nil && len(c.untold) < leastWindow {
		c.untold = append(c.untold, &nodepb.Share{Height: r.height, Certificate: r.certificate})
	} else {
		c.untold = nil
	}
	if m.leads() && m.caughtUp {
		encoded := encode(&nodepb.Notice{Shares: []*nodepb.Share{{Height: r.height, Certificate: r.certificate}}})
		for _, to := range m.subscribers() {
			message := mesh.Message{To: to, Channel: mesh.Shares, Bytes: encoded}
			if m.now.After(c.prompt[to]) {
				message.Within = 2 * m.Gap()
			}
			m.out.Sends = append(m.out.Sends, message)
		}
	} else if m.caughtUp && r.asked && !r.fromLeader && !m.far() && m.judge.past(settledBlocks) {
		m.charge(m.patience(), withholding)
	}
}

// tellUntold is for a validator that the others took for their leader before it knew that itself. Nobody else will send those.
func (m *Machine) tellUntold() {
	if c := &m.certifier; m.leads() && len(c.untold) > 0 {
		m.send(m.subscribers(), mesh.Shares, &nodepb.Notice{Shares: c.untold})
		c.untold = nil
	}
}

// Split says which seats have signed what, while a certificate is overdue and they differ. Otherwise it returns "".
func (m *Machine) Split(now time.Time) string {
	if c := &m.certifier; len(c.executed) > 0 && now.Sub(c.executed[0].at) >= stuckAfter {
		return c.executed[0].split()
	}
	return ""
}
