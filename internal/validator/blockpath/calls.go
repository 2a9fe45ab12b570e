package blockpath

import (
	"errors"
	"fmt"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// This file has the calls that the Machine hands to one of its parts.

// Gap is the usual time that this validator would leave between two proposals.
func (m *Machine) Gap() time.Duration { return m.pace.gap() }

// Crowding is how much the validators' waits for cores have stretched the gap. It is about zero with cores to spare.
func (m *Machine) Crowding() time.Duration { return m.pace.usualStretch() - m.LeastGap }

// Stretch is the gap without its upper limit, or more while a large block is on its way. Timeouts follow it.
func (m *Machine) Stretch() time.Duration { return m.stretch() }

// Interval is how long an honest leader may take from one block to the next. The engine's timeout follows it. A leader proposes
// only a few blocks past the last that it has executed, so large ones hold it up for about as long as they take here.
func (m *Machine) Interval() time.Duration { return m.stretch() + m.pace.work }

// Submit takes requests from this validator's clients, and reports for each whether there was room for it.
func (m *Machine) Submit(now time.Time, requests []pool.Request) []bool {
	m.now = now
	m.certifier.expectClients()
	return m.intake.submit(requests)
}

// Propose returns the payload for the block at a height, or nil if it is not yet time for one.
func (m *Machine) Propose(now time.Time, height uint64) []byte {
	m.now = now
	return m.proposer.propose(height)
}

// NextBlock returns when this validator will next gather a block's inputs at the soonest, or the zero time if it does not lead.
func (m *Machine) NextBlock() (soonest time.Time) {
	if m.leads() {
		soonest, _ = m.proposer.opening()
	}
	return soonest
}

// Load returns how full this validator is.
func (m *Machine) Load() Load {
	return Load{m.pool.Len(), m.intake.admission.throttle.Limit(), m.intake.admission.strain}
}

// Sign makes this validator's share of a header that a set is to certify. It may be called on any goroutine.
func (m *Machine) Sign(result *ledger.Result, set *wire.ValidatorSet) (signed Signed, err error) {
	if set.Seat(m.Self[:]) < 0 {
		return signed, nil
	}
	if signed.share, err = m.Keys.Sign(set.GetScheme(), result.HeaderBytes); err != nil {
		return signed, fmt.Errorf("signing header %d: %w", result.View.Height, err)
	}
	signed.reading, err = m.clock.read(result.View.Height)
	return signed, err
}

// Needed reports whether the ledger has lately been held up by this validator.
func (m *Machine) Needed() bool { return m.now.Before(m.certifier.neededUntil) }

// Split says which seats have signed what, while a certificate is overdue and they differ. Otherwise it returns "".
func (m *Machine) Split(now time.Time) string {
	if c := m.certifier; len(c.executed) > 0 && now.Sub(c.executed[0].at) >= stuckAfter {
		return c.executed[0].split()
	}
	return ""
}

// Refute is called if a voucher's certificate is false.
func (m *Machine) Refute(voucher *Voucher) {
	m.shun(voucher.from, errors.New("it has sent a false certificate"))
}

// Lost reports that the link to a validator of this ledger has broken. That shows a crashed leader at once.
func (m *Machine) Lost(now time.Time, peer mesh.Key) {
	m.now = now
	if m.caughtUp && m.isLeader(peer) {
		m.judge.complain(unlinked)
	}
}

// Withholds reports whether the validator is keeping its shares back, after a restart or a restore.
func (m *Machine) Withholds() bool { return len(m.replay.withheld) > 0 }

// Shown takes a certificate of this ledger from a validator to which there is no link, such as one of a ledger that was
// registered in a lost block. The mesh bounds how many of those are checked at once.
func (m *Machine) Shown(now time.Time, ledger string, seen *wire.Certificate) {
	m.now = now
	m.rollback.checkRollback(mesh.Peer{Ledger: ledger}, m.carrier.peer(ledger), seen, func() {})
}

// Unchecked returns the certificates of this ledger that wait to be checked. A driver that is about to check others
// should add these to its batch, and hand the verdicts to Checked.
func (m *Machine) Unchecked() (claims []certify.Claim) { return m.certifier.unchecked() }

// Checked takes the verdicts on claims from Unchecked.
func (m *Machine) Checked(now time.Time, claims []certify.Claim, verdicts []bool) {
	m.now = now
	m.certifier.checked(claims, verdicts)
}

// Voucher returns what peers have sent for a block that is about to be executed at a height, under a set, or nil.
// Nothing in it has been verified.
func (m *Machine) Voucher(block *ledger.Block, height uint64, set *wire.ValidatorSet) *Voucher {
	return m.certifier.vouch(block, height, set)
}

// Anticipates reports whether the next block is worth executing before it is final. It is not while the share might have
// to be held back, after a restart, a restore or a handover.
func (m *Machine) Anticipates() bool { return m.replay.anticipates() }

// Anticipated sends the share of a block that may yet be abandoned. It returns what to give Executed for that block, or nil if
// the block is to be signed again.
func (m *Machine) Anticipated(now time.Time, id []byte, result *ledger.Result, signed Signed) *Signed {
	m.now = now
	return m.replay.anticipate(id, result, signed)
}

// Recorded says that so many more of the digests in Output.Signed are on disk.
func (m *Machine) Recorded(now time.Time, count int) {
	m.now = now
	m.replay.synced(count)
}

// Lag returns how long after the others this validator executes blocks, if that is too long, and otherwise zero.
func (m *Machine) Lag() time.Duration { return m.judge.excessLag() }

// Limp says why this validator would hold blocks up much more than most seats, if it led. It returns "" if it would not.
func (m *Machine) Limp() string { return m.fitness.cause }

// Current reports whether this validator has executed again all that it had executed before it started, and its ledger
// is making blocks. One that stands still may have a block under way with batches that this validator has never seen.
func (m *Machine) Current() bool { return m.rollback.current() }

// Excludes reports whether this validator's latest blocks rule a header out.
func (m *Machine) Excludes(header *wire.Header) bool { return m.rollback.excludes(header) }

// Hold takes a header whose certificate has been checked against the view's Certifiers. Until this validator has computed that
// header, it signs no new block. It reports whether the header is beyond all that the validator has, or has been shown.
func (m *Machine) Hold(now time.Time, witness string, header *wire.Header) (news bool) {
	m.now = now
	return m.rollback.hold(witness, header)
}

// Unreached says what to do about a held header, if the validator has long signed nothing for its sake, or else "".
func (m *Machine) Unreached(now time.Time) string { return m.rollback.unreached(now) }

// Opened says how far the engine's log went when it was opened.
func (m *Machine) Opened(logged uint64) { m.rollback.opened(logged) }

// Witnessed reports whether an honest seat of a peer that witnesses this ledger has shown all that its log has of it.
func (m *Machine) Witnessed() bool { return m.carrier.witnessed() }

// CutOffFrom returns the ledgers whose carriers this validator cannot reach, though its batches get through.
func (m *Machine) CutOffFrom(now time.Time) []string { return m.carrier.cutOffFrom(now) }

// LatestOf returns the newest certificate of another ledger that this validator has, or nil.
func (m *Machine) LatestOf(ledger string) *wire.Certificate { return m.carrier.latestOf(ledger) }

// HandoverOf returns the handover that ended an epoch of another ledger, or nil if none is kept. A ledger that is put back
// to that epoch can check no later certificate.
func (m *Machine) HandoverOf(ledger string, epoch uint64) *wire.Certificate {
	return m.carrier.handoverOf(ledger, epoch)
}

// Ahead returns the other ledgers whose time has lately been far ahead of this one's, and by how much.
func (m *Machine) Ahead(now time.Time) map[string]time.Duration { return m.carrier.ahead(now) }
