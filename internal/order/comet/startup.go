package comet

import (
	"math/rand/v2"
	"time"
)

// startup guards against votes that the disk has forgotten, since an old disk looks like any other.
//
// A validator that voted at height h had seen a quorum precommit h-1, having delivered h-2. Of any peers that
// make a quorum with it now, f are among those, and only f - 1 other validators may be faulty. So once it has
// delivered as much as they report, it cannot have voted more than two heights past that tip, and it abstains
// through those. If the ledger cannot make them without it, it trusts its record after all: should the record be stale,
// it is one of the faults that the ledger tolerates.
//
// Those peers must be of the set that decides both heights, so a handover among them calls for the proof again. And a
// validator with no seat is not one of that set's faults, so it needs a whole quorum.
//
// A decision erases its height's vote record. A validator whose state is older than its log comes to such heights again, so
// until it has passed them all it neither votes nor answers another starter.
type startup struct {
	decided  uint64 // the last height that its log had decided, even if that block has been pruned
	question uint64 // tells answers since the start from older messages
	proved   bool
	through  uint64 // the last height at which it may have voted, once that is proved
	resumed  bool
	timeout  <-chan time.Time
	timedAt  uint64 // the height that the timeout is for
}

func newStartup() startup { return startup{question: rand.Uint64() | 1} }

func (r *replica) rebuilding() bool { return r.chain.height <= r.startup.decided }

func (r *replica) starting() bool { return !r.startup.proved || r.chain.height <= r.startup.through }

func (r *replica) abstains() bool { return r.starting() && !r.startup.resumed }

// progressStartup is called whenever the replica or a peer has moved.
func (r *replica) progressStartup() error {
	if !r.startup.proved {
		reached := r.countPeers(func(p *peer) bool { return r.seated(p) && p.answered != 0 && p.answered <= r.chain.height })
		if r.hasSeat() {
			reached++
		}
		if reached < r.chain.set.Quorum() || r.rebuilding() {
			return nil
		}
		r.startup.proved, r.startup.through = true, r.chain.height+1
		r.caughtUp.Store(true)
		if err := r.receiveEarly(); err != nil {
			return err
		}
	}
	if !r.starting() || !r.takesPart() {
		r.startup.timeout = nil
		return nil
	}
	starters := 1 + r.countPeers(func(p *peer) bool {
		return r.seated(p) && p.status.GetStarting() && p.height <= r.startup.through
	})
	if r.abstains() && starters > r.chain.set.Faulty() {
		return r.resumeVoting()
	}
	if r.startup.timedAt == r.chain.height {
		return nil
	}
	r.startup.timedAt, r.startup.timeout = r.chain.height, time.After(resumeAfter+4*r.slack())
	if err := r.openInstance(nil); err != nil {
		return err
	}
	r.askAll()
	return nil
}

func (r *replica) resumeVoting() error {
	if !r.abstains() {
		return nil
	}
	r.Log.Info("voting from this validator's own record, since the ledger has no quorum without it", "height", r.chain.height)
	r.startup.resumed = true
	return r.reopenInstance()
}
