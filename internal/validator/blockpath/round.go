package blockpath

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// round is what has been said about one height. Words may arrive before the block has been executed here.
type round struct {
	height uint64
	words  []*word
	// quorumAt is when others first showed that a quorum had executed the block.
	quorumAt time.Time

	result *ledger.Result
	set    *wire.ValidatorSet
	header []byte
	digest identity.Digest
	// The block was first seen at seen, and had been executed at at.
	seen, at time.Time
	// own is this validator's share. That of a handover is deferred until the earlier rounds have ended.
	own, deferred *nodepb.Share
	// signedBefore says that this validator had signed the same header before it started.
	signedBefore bool
	// anticipation is set if this validator signed the block before it was final.
	anticipation *anticipation

	gathering   Gathering
	certificate *wire.Certificate
	// asked says that it was overdue, and fromLeader that the leader sent the certificate.
	asked, fromLeader bool
	// joined says that its shares have been given to a Task.
	joined bool
}

// word is what one peer has said. Each peer has one share and one certificate checked, at most.
type word struct {
	from              mesh.Key
	digest, signature []byte
	certificate       *wire.Certificate
	at                time.Time
	gone              bool
	added, tried      bool
	// anticipated says that the peer may yet sign another header.
	anticipated bool
}

func (r *round) keep(from mesh.Key, share *nodepb.Share, now time.Time) {
	i := slices.IndexFunc(r.words, func(w *word) bool { return w.from == from })
	if i < 0 {
		i, r.words = len(r.words), append(r.words, &word{from: from})
	}
	w := r.words[i]
	w.gone = share.GetGone()
	if w.signature == nil || w.anticipated && share.GetDigest() != nil {
		w.digest, w.signature, w.anticipated = share.GetDigest(), share.GetSignature(), share.GetAnticipated()
	}
	if w.certificate == nil {
		w.certificate, w.at = share.GetCertificate(), now
	}
}

// ranAt is when this validator had executed the block, final or not.
func (r *round) ranAt() time.Time {
	if r.anticipation != nil {
		return r.anticipation.at
	}
	return r.at
}

// candidate returns the word with the next certificate to check, or nil.
func (r *round) candidate() *word {
	for _, w := range r.words {
		if w.certificate != nil && !w.tried && r.certificate == nil {
			return w
		}
	}
	return nil
}

// seated yields the words of the seats that certify this height.
func (r *round) seated(yield func(int, *word) bool) {
	for _, w := range r.words {
		if seat := r.set.Seat(w.from[:]); seat >= 0 && !yield(seat, w) {
			return
		}
	}
}

func (r *round) gone() (seats int) {
	for _, w := range r.seated {
		if w.gone {
			seats++
		}
	}
	return seats
}

// Which shares make the camps. An anticipated one does not show that its seat signs no other header.
const finalOnly, anticipatedToo = false, true

// camps returns the seats that have signed each digest.
func (r *round) camps(anticipated bool) map[string][]int {
	camps := map[string][]int{}
	for seat, w := range r.seated {
		if len(w.digest) == len(r.digest) && (anticipated || !w.anticipated) {
			camps[string(w.digest)] = append(camps[string(w.digest)], seat)
		}
	}
	return camps
}

// join is an attempt to make a certificate with the shares that have come since the last attempt.
type join struct {
	round       *round
	shares      [limits.MostSeats][]byte
	certificate *wire.Certificate
}

// join returns nil unless a quorum agrees with this validator, and one of them is new.
func (r *round) join() (*join, error) {
	if r.certificate != nil || len(r.words) < r.set.Quorum() {
		return nil, nil
	}
	camps := r.camps(anticipatedToo)
	for digest, seats := range camps {
		// Links are authenticated, so a quorum's word needs no signature check.
		if len(seats) >= r.set.Quorum() && digest != string(r.digest[:]) {
			return nil, r.diverged([]byte(digest))
		}
	}
	if len(camps[string(r.digest[:])]) < r.set.Quorum() {
		return nil, nil
	}
	var j *join
	for seat, w := range r.seated {
		if !w.added && w.signature != nil && bytes.Equal(w.digest, r.digest[:]) {
			if j == nil {
				j, r.joined = &join{round: r}, true
			}
			w.added, j.shares[seat] = true, w.signature
		}
	}
	return j, nil
}

// run is part of a Task. One runs at a time, and nothing else touches a round's gathering.
func (j *join) run(gather func(*wire.ValidatorSet, []byte) Gathering) {
	for seat, share := range j.shares {
		if share != nil && j.certificate == nil {
			j.certificate = j.round.gathered(gather).Add(seat, share)
		}
	}
}

// sum is like run, but checks nothing. It reports whether the shares could be added up.
func (j *join) sum(gather func(*wire.ValidatorSet, []byte) Gathering) bool {
	j.certificate = j.round.gathered(gather).Sum(j.shares[:])
	return j.certificate != nil
}

func (r *round) gathered(gather func(*wire.ValidatorSet, []byte) Gathering) Gathering {
	if r.gathering == nil {
		r.gathering = gather(r.set, r.header)
	}
	return r.gathering
}

func (j *join) finish() {
	if j.round.certificate == nil {
		j.round.certificate = j.certificate
	}
}

// split describes the seats' shares, unless they are all for one header.
func (r *round) split() string {
	camps := r.camps(finalOnly)
	if len(camps) < 2 {
		return ""
	}
	var parts []string
	for _, digest := range slices.Sorted(maps.Keys(camps)) {
		slices.Sort(camps[digest])
		parts = append(parts, fmt.Sprintf("seats %v signed %.8x", camps[digest], digest))
	}
	return fmt.Sprintf("no %d validators agree on the header at height %d: %s; check that all run the same release",
		r.set.Quorum(), r.height, strings.Join(parts, ", "))
}

func (r *round) diverged(theirs []byte) error {
	return fmt.Errorf("%w: at height %d of %s it computed header %x, and %d validators signed %x; %s",
		ErrDiverged, r.height, r.set.GetLedger(), r.digest, r.set.Quorum(), theirs, remedy)
}
