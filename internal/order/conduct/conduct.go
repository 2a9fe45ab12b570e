// Package conduct judges a leader by its blocks. An engine replaces a leader that makes none, and the pool and the
// relay one that leaves something out. This covers one that orders everything, and slows its ledger down all the same.
//
// An honest leader proposes only what it has checked, so one forgery is enough. The other two faults can be chance, so
// they run up a debt of wasted time. Neither is measured by how long blocks take, which on a busy machine or over slow
// links is no leader's fault:
//
//   - Dawdling is time for which this validator stood idle, though the next block shows that there was work. An honest
//     leader proposes as soon as the first input ends a lull, so that block seldom has inputs from several parties.
//   - Replaying is time spent on inputs that had been executed before. Anyone may send one again, so only their excess
//     over the fresh ones counts.
//
// If the waste was not the leader's after all, the next will seem as bad. So each that goes for it doubles the patience.
package conduct

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// leadSettled is more blocks than a leader has under way, so after that many the blocks are the present leader's own.
	leadSettled = 6
	// resendBlocks is how long a new leader is sent again what its predecessor may have ordered.
	resendBlocks = 16

	// A leader may leave honestGap between blocks, besides three message delays and its own execution. A lull past
	// longestLull is an idle ledger, or else a leader that the checks for censorship catch.
	honestGap   = 50 * time.Millisecond
	longestLull = time.Second
	crowd       = 3 // parties

	// A leader may waste one part in wasteAllowed of the time, and one block counts for at most greatestCharge.
	wasteAllowed   = 10
	greatestCharge = 200 * time.Millisecond

	leastPatience = 400 * time.Millisecond
	mostDoublings = 10
	// calmFor is how long without much debt undoes one doubling.
	calmFor = time.Minute
	// longestSample keeps an outage from teaching much.
	longestSample = time.Second
)

// Fault is what a leader should be replaced for.
type Fault string

// The faults, as they read in a log.
const (
	None      Fault = ""
	Forgery   Fault = "it has proposed a forgery"
	Dawdling  Fault = "it keeps inputs waiting"
	Replaying Fault = "it fills blocks with old inputs"
)

// Block is what a validator saw of one block.
type Block struct {
	// Leader is the seat that led as it was delivered.
	Leader int
	// The validator worked on it from Began until Ended.
	Began, Ended time.Time
	Inputs
}

// Judge follows one ledger's leaders. One goroutine may call Certified while another calls Executed.
type Judge struct {
	// delay is the usual wait from executing a block to having its certificate. That is one message delay and the peers'
	// lag, which a leader cannot draw out as it can the votes on its block.
	delay atomic.Int64
	// work is the usual time for executing a block with fresh inputs.
	work time.Duration
	// ended is when the last block was executed, and fed the last with fresh inputs.
	ended, fed time.Time

	doublings int
	calmSince time.Time
	term
}

// term is what a change of leader forgets.
type term struct {
	leader, blocks int
	debt           time.Duration
	blamed         bool
}

// Certified takes the time for which an executed block waited for its certificate.
func (j *Judge) Certified(wait time.Duration) {
	j.delay.Store(int64(smooth(time.Duration(j.delay.Load()), wait)))
}

// Executed takes each block in turn, and returns the fault for which the leader should now be replaced, if any.
func (j *Judge) Executed(b Block) Fault {
	if b.Leader != j.leader {
		if j.blamed {
			j.doublings = min(j.doublings+1, mostDoublings)
		}
		j.term, j.fed = term{leader: b.Leader}, time.Time{}
	}
	dawdled, replayed := j.dawdled(b), j.replayed(b)
	overdrawn := j.charge(b.Ended, dawdled+replayed)
	j.blocks++
	if b.Fresh > 0 {
		j.fed, j.work = b.Ended, smooth(j.work, b.work())
	}
	switch {
	case b.Forged && j.blocks >= leadSettled:
		return Forgery
	case !overdrawn:
		return None
	case dawdled > replayed:
		return Dawdling
	}
	return Replaying
}

func (j *Judge) dawdled(b Block) time.Duration {
	lull := b.Began.Sub(j.fed)
	if b.Parties < crowd || lull > longestLull {
		return 0
	}
	return max(lull-honestGap-3*time.Duration(j.delay.Load())-j.work, 0)
}

func (j *Judge) replayed(b Block) time.Duration {
	if b.Stale <= b.Fresh || j.blocks < resendBlocks {
		return 0
	}
	return b.work() * time.Duration(b.Stale-b.Fresh) / time.Duration(b.Stale+b.Fresh)
}

func (b Block) work() time.Duration { return b.Ended.Sub(b.Began) }

// charge adds a block's waste to the debt, and reports whether that has exhausted the patience.
func (j *Judge) charge(now time.Time, waste time.Duration) bool {
	j.debt = max(j.debt+min(waste, greatestCharge)-now.Sub(j.ended)/wasteAllowed, 0)
	j.ended = now
	if j.debt > leastPatience {
		j.calmSince = now
	} else if now.Sub(j.calmSince) >= calmFor {
		j.doublings, j.calmSince = max(j.doublings-1, 0), now
	}
	patience := leastPatience << j.doublings
	if waste == 0 || j.debt <= patience {
		return false
	}
	j.debt, j.blamed = patience, true
	return true
}

func smooth(usual, sample time.Duration) time.Duration {
	sample = min(sample, longestSample)
	usual = cmp.Or(usual, sample)
	return usual + (sample-usual)/8
}
