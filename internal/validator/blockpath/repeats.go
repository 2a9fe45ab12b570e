package blockpath

import (
	"cmp"
	"math"
	"strconv"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// Old requests cost every validator as much to check as new ones, and a block does not show who sent them again. So a leader
// answers for its blocks, and an honest one must keep them clean whatever it is sent.
//
// Looking every request up would be a waste while nobody replays any. A validator does so only while it is wary: after a block
// that was padded with old inputs, when a request is late, and for as long as it then keeps finding repeats. Its pool rations
// those, so an honest leader pads only the few blocks that were under way before it became wary.
const (
	// waryFor is long enough for followers to forgive those blocks before there can be more.
	waryFor = 10 * time.Second
	// Followers put up with mostPadded such blocks, and forgive one in each forgivePaddedMs. A new leader has some of its
	// predecessor's, and is sent again what that one may have ordered.
	mostPadded      = 16
	forgivePaddedMs = 1000
	// expiringSoon is the longest that a query or a dry run is expected to wait for its block.
	expiringSoon = 5 * time.Second
)

type sifter struct {
	*core

	waryUntil time.Time
	sifting   bool
}

// padded reports whether a block has more old inputs than a wary leader would have put in it, by number or by size.
func (in inputs) padded() bool {
	return in.stale-in.deferred > in.fresh+pool.Repeats || 2*in.staleBytes > in.bytes+pool.RepeatedBytes
}

// weighStaleBatches goes through the batches that a block did not consume. Those of a stream that the ledger has just held up
// are excused, once each, unless they were consumed before the leader could have proposed the block. A batch that only follows
// a gap has no weight, since the proposal before it may have been lost.
func (in *inputs) weighStaleBatches(b Block, before, settled *ledger.View) {
	type place struct {
		source   string
		sequence uint64
	}
	seen := map[place]bool{}
	for _, delivery := range b.Decoded.Deliveries {
		var header wire.Header
		if untrusted.Unmarshal(delivery.GetCertificate().GetHeader(), &header) != nil {
			continue
		}
		name := header.GetLedger()
		source := cmp.Or(before.Peers[name], &ledger.Peer{Received: math.MaxUint64})
		earlier, after := cmp.Or(settled.Peers[name], source), cmp.Or(b.Result.View.Peers[name], source)
		heldUp := source.Deferred || after.Deferred || after.WaitsUntilMs != earlier.WaitsUntilMs && after.WaitsUntilMs != 0
		for n, batch := range delivery.GetBatches() {
			at := place{name, delivery.GetFirst() + uint64(n)}
			switch {
			case !seen[at] && source.Received < at.sequence && at.sequence <= after.Received:
			case !seen[at] && heldUp && at.sequence > earlier.Received:
				in.deferred++
			case at.sequence <= source.Received || after.WaitsUntilMs != 0:
				in.staleBytes += len(batch)
			}
			seen[at] = true
		}
	}
}

func (s *sifter) beware() {
	s.waryUntil = s.now.Add(waryFor)
	s.pool.Beware(true)
}

// followRepeats takes note of the old inputs in a block that has just been executed.
func (s *sifter) followRepeats(in inputs) {
	if in.stale > in.staleBatches {
		s.pool.ExcuseRepeats(s.now)
	}
	if in.padded() {
		s.beware()
	}
}

// replayedQueries counts a block's queries that have expired, or that this leader is sure to remember from an earlier block.
// The ledger does not remember them.
func (j *judge) replayedQueries(b Block) (count, bytes int) {
	if b.Result.Skipped {
		return 0, 0
	}
	seen := map[[32]byte]bool{}
	for _, query := range b.Decoded.Queries {
		if query.ExpiresMs < b.Result.View.TimeMs || seen[query.Claim.Digest] || j.pool.LatelyDelivered(query.Raw, j.began) {
			count, bytes = count+1, bytes+len(query.Raw)
		}
		seen[query.Claim.Digest] = true
	}
	return count, bytes
}

// sift starts a Task that gives a wary validator's requests their verdicts.
func (s *sifter) sift() {
	wary := s.now.Before(s.waryUntil)
	s.pool.Beware(wary)
	if !wary || s.sifting {
		return
	}
	verdicts := s.pool.Unsifted(offerRequests)
	if len(verdicts) == 0 {
		return
	}
	s.sifting = true
	soonMs, view := max(s.view.TimeMs, s.Clock().UnixMilli())+expiringSoon.Milliseconds(), s.view
	s.start(func() {
		for i, v := range verdicts {
			verdicts[i].Subject = s.subjectOf(v.Request, soonMs, view)
		}
	}, func() {
		s.sifting = false
		for i, v := range verdicts {
			if v.Kind == pool.Query && s.pool.DeliveredAfter(v.Raw, 0) {
				verdicts[i].Subject = ""
			}
		}
		repeats, dropped := s.pool.Sift(verdicts)
		if repeats > 0 {
			s.beware()
		}
		for seat, count := range dropped[:s.view.Validators.Seats()] {
			s.Budget.Charge(keyOf(s.view.Validators, seat), budget.Cost(count)*budget.Signature)
		}
	})
}

// subjectOf names what a request would use up, or returns "" if a block would count it as old.
func (s *sifter) subjectOf(r pool.Request, soonMs int64, view *ledger.View) string {
	switch r.Kind {
	case pool.Call:
		call, err := request.ParseCall(s.Consortium, r.Raw)
		if err == nil && (!call.DryRun || call.ExpiresMs >= soonMs) && s.Starts(call) {
			return r.Submitter + "/" + call.Id + "/" + strconv.FormatBool(call.DryRun)
		}
	case pool.Query:
		if query, err := request.ParseQuery(s.Consortium, r.Raw); err == nil && query.ExpiresMs >= soonMs {
			return string(query.Claim.Digest[:])
		}
	case pool.Decree:
		if decree, err := request.ParseDecree(s.Consortium, r.Raw); err == nil && view.Awaits(decree) {
			if decree.StaysOpen() {
				return string(decree.Digest[:])
			}
			return strconv.FormatUint(decree.Number, 10)
		}
	}
	return ""
}
