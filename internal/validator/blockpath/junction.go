package blockpath

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

const (
	// A seat may have shares in so many headers that lack a certificate, and so many bytes of deliveries waiting.
	shortcuts     = 16
	shortcutBytes = 2 * pushBytes
	// shortcutLasts is longer than the certified batches take to follow.
	shortcutLasts = time.Second
	// spoiledFor is how long a source has no shortcut after one whose shares were false to the end. Finding that out takes
	// several pairings, for which the honest seats in a join cannot be charged.
	spoiledFor = time.Second
	// carefulFor is how long a source's shares are checked as they are joined, once a sum of them has turned out to be false. So a
	// liar can cause one check in vain in that time.
	carefulFor = time.Minute
)

// junction is where one source's shares and uncertified deliveries wait for each other. Each seat has its own room in it, so a
// liar can neither push out nor stand in for what honest seats have sent.
type junction struct {
	open                       []*shortcut // oldest first
	spoiledUntil, carefulUntil time.Time
}

// shortcut is a block of another ledger, whose shares this validator joins itself.
type shortcut struct {
	round
	// deliveries wait for the certificate, and then for the batches before them.
	deliveries []*arrival
	// news says that something has come since the last join began, and failed that the last join made no certificate.
	news, joining, failed bool
	// summed says that its certificate has not been checked.
	summed bool
}

func (s *shortcut) heard(seat mesh.Key) bool {
	return slices.ContainsFunc(s.words, func(w *word) bool { return w.from == seat })
}

// take keeps a seat's first word on a header, if the seat has room for it. A delivery must be of the source's epoch.
func (j *junction) take(source *wire.ValidatorSet, share *relaypb.Share, a *arrival) {
	seat, digest := a.from.Key, share.GetDigest()
	if a.at.Before(j.spoiledUntil) || source.Seat(seat[:]) < 0 ||
		len(digest) != len(identity.Digest{}) || len(share.GetSignature()) > shareBytes {
		return
	}
	shares, held := j.heldFor(seat)
	if shares >= shortcuts {
		return
	}
	s := j.find(source, identity.Digest(digest), a.at)
	if s.heard(seat) {
		return
	}
	s.keep(seat, &nodepb.Share{Digest: s.digest[:], Signature: bytes.Clone(share.GetSignature())}, a.at)
	s.news = true
	header := a.GetCertificate().GetHeader()
	if header != nil && len(header) <= shareBytes && held+a.size <= shortcutBytes && certify.HeaderDigest(header) == s.digest {
		s.deliveries = append(s.deliveries, a)
		if s.header == nil {
			s.header, s.set = bytes.Clone(header), source // The first share may have overtaken the handover to this set.
		}
	}
}

func (j *junction) heldFor(seat mesh.Key) (shares, bytes int) {
	for _, s := range j.open {
		if s.certificate == nil && s.heard(seat) {
			shares++
		}
		for _, a := range s.deliveries {
			if a.from.Key == seat {
				bytes += a.size
			}
		}
	}
	return shares, bytes
}

// find returns a header's shortcut, which may be new. The latest that have been joined are kept for the seats that are late.
func (j *junction) find(source *wire.ValidatorSet, digest identity.Digest, now time.Time) *shortcut {
	var joined []int
	for i, s := range j.open {
		if s.digest == digest {
			return s
		}
		if s.certificate != nil {
			joined = append(joined, i)
		}
	}
	if len(joined) >= 2*shortcuts {
		j.open = slices.Delete(j.open, joined[0], joined[0]+1)
	}
	s := &shortcut{round: round{set: source, digest: digest, seen: now}}
	j.open = append(j.open, s)
	return s
}

// takeBack has the shares of a delivery whose sum was false joined again, with care.
func (j *junction) takeBack(a *arrival, now time.Time) {
	s := a.summed
	j.carefulUntil = now.Add(carefulFor)
	again := &arrival{Delivery: proto.CloneOf(a.Delivery), from: a.from, size: a.size, patient: a.patient}
	s.deliveries = append(s.deliveries, again)
	if s.summed {
		s.certificate, s.summed, s.news = nil, false, true
		for _, w := range s.words {
			w.added = false
		}
	}
}

func (j *junction) dropOldest(now time.Time) {
	if j.open[0].failed {
		j.open, j.spoiledUntil = nil, now.Add(spoiledFor)
	} else {
		j.open = slices.Delete(j.open, 0, 1)
	}
}
